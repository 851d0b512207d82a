package dev.mayfly.formats;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.Speeds;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScanWidthTest {
  /** A link carries 78 MB a second, and the store serves 5,500 reads. */
  @ParameterizedTest
  @CsvSource({
    "a.csv, 5242880, 500000, 369, 380",
    "a.csv, 1000000, 500000, 70, 73",
    "a.csv, 100, 500000, 5, 7",
    "a.csv.gz, 5242880, 500000, 553, 570",
    "a.parquet, 5242880, 500000, 369, 380",
    "a.parquet, 128000000, 300000, 3000, 5000",
    "a.csv, 2700000000, 15000, 3000, 2147483647",
    "a.csv, 100, 5000, 3000, 2147483647"
  })
  void aScanIsAsWideAsTheRequestRateKeepsBusy(
      String key, long size, int count, int least, int most) {
    List<InputFile> files = Collections.nCopies(count, new InputFile(key, size, "e", List.of()));
    assertThat(ScanWidth.of(files, TableOptions.parse(Map.of()), Speeds.CLOUD))
        .isBetween(least, most);
  }
}
