package dev.mayfly.client.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.storage.ObjectInfo;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which empty objects could stand for a folder, and which are plainly files. */
class FolderMarkersTest {
  private static final String ONE_REQUEST = "\"d41d8cd98f00b204e9800998ecf8427e\"";
  private static final String ONE_PART = "\"59adb24ef3cdbe0297f05b395827453f-1\"";

  @ParameterizedTest
  @CsvSource({
    "t/app.log.1, t/other.csv",
    "t/app.log-20270105, t/other.csv",
    "t/access_log, t/access_log.1",
    "t/2027-01-05, t/2027-01-04",
    "t/x/day=2, t/x/day=1"
  })
  void anotherToolsEmptyFileIsKnownByItsNameOrItsNeighbour(String empty, String withRows) {
    assertThat(suspects(empty, ONE_REQUEST, withRows)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "t/archive, t/a.csv",
    "t/2027-01-05, t/2027-01-04/a.csv",
    "t/2027-01-05, t/2027-01-04.csv",
    "t/1/2027-01-05, t/2/2027-01-04",
    "t/v1.2, t/README"
  })
  void anyOtherMayBeAMarker(String empty, String withRows) {
    assertThat(suspects(empty, ONE_REQUEST, withRows)).containsExactly(empty);
  }

  @Test
  void whatAPutStoredIsAFile() {
    assertThat(suspects("t/archive", ONE_PART, "t/a.csv")).isEmpty();
  }

  private static List<String> suspects(String empty, String etag, String withRows) {
    NavigableMap<String, ObjectInfo> listed = new TreeMap<>();
    listed.put(empty, new ObjectInfo(empty, 0, etag));
    listed.put(withRows, new ObjectInfo(withRows, 1, "\"other\""));
    return FolderMarkers.in(listed).keys();
  }
}
