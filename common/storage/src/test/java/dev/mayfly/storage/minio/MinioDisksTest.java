package dev.mayfly.storage.minio;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MinioDisksTest {
  @ParameterizedTest
  @CsvSource({
    "1, 4, 2, 0, 3, true",
    "1, 4, 2, 0, 1, false",
    "1, 4, 2, 1, 3, true",
    "1, 4, 2, 1, 2, false",
    "2, 16, 12, 0, 24, true",
    "2, 4, 2, 0, 5, false"
  })
  void namesNeedOnlyADiskOfEveryWriteQuorum(
      int sets, int size, int data, int healing, int heard, boolean suffices) {
    var set = new MinioDisks.ErasureSet(size, data, size, healing);
    var disks = new MinioDisks(Collections.nCopies(sets, set), new TreeMap<>());

    assertThat(disks.areShownBy(heard)).isEqualTo(suffices);
  }

  /** A disk is up, down or healing, and a slash divides two sets. */
  @ParameterizedTest
  @CsvSource({
    "uuuu, 2, true",
    "uudd, 2, true",
    "uuuh, 2, true",
    "uuhd, 2, false",
    "uuuud, 3, true",
    "uuudd, 3, false",
    "uuuuh, 3, true",
    "uuuuuuh, 4, true",
    "uuuuuhdd, 4, false",
    "uuuuuudd, 4, true",
    "uuuuuddd, 4, false",
    "uuud/uuud/uuud, 2, true",
    "uuuu/dddd, 2, false"
  })
  void aListingCountsOnlyIfEveryWriteQuorumWouldShow(String sets, int data, boolean counts) {
    int size = sets.split("/", -1)[0].length();
    String states = sets.replace("/", "");
    String json =
        IntStream.range(0, states.length())
            .mapToObj(
                disk ->
                    "{\"endpoint\":\"e\",%s\"state\":\"%s\",\"pool_index\":0,\"set_index\":%d}"
                        .formatted(
                            states.charAt(disk) == 'h' ? "\"healing\":true," : "",
                            states.charAt(disk) == 'd' ? "offline" : "ok",
                            disk / size))
            .collect(
                Collectors.joining(
                    ",",
                    "{\"Disks\":[",
                    "],\"Backend\":{\"StandardSCData\":[%d],\"TotalSets\":[%d],\"DrivesPerSet\":[%d]}}"
                        .formatted(data, states.length() / size, size)));

    MinioDisks disks = MinioDisks.parse(json).orElseThrow();
    assertThat(disks.doubt().isEmpty()).isEqualTo(counts);
    assertThat(disks.allAnswer()).isEqualTo(!sets.contains("d"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "ok      | 'availspace':300000000,'used_inodes':9,'free_inodes':1000 |",
        "ok      | 'availspace':300000000,'healing':true  | is still healing",
        "ok      | 'availspace':6291456                   | is full, with 6 MiB free",
        "ok      | 'healing':true                         | is full, with 0 MiB free",
        "ok      | 'availspace':300000000,'used_inodes':9 | is out of inodes",
        "offline | 'major':0                              | is offline"
      },
      quoteCharacter = '`')
  void aDiskInTroubleIsNamed(String state, String fields, @Nullable String trouble) {
    String json =
        "{'Disks':[{'endpoint':'http://a:1/d','state':'%s','totalspace':9000000000,%s}]}"
            .formatted(state, fields);

    assertThat(MinioDisks.troubles(json.replace('\'', '"')))
        .isEqualTo(trouble == null ? List.of() : List.of("http://a:1/d " + trouble));
  }

  /** Of the four, only the second answers. The hashes were worked out with another XXH64. */
  @ParameterizedTest
  @CsvSource({
    "'', ''",
    "sales/, a:1",
    "logs/2027/01/07/región=south/part-, c:1",
    "abcdefghijklmnopqrstuvwxy, ''"
  })
  void thePrefixPicksTheKeeperOfAWalk(String prefix, String missing) {
    var nodes = new TreeMap<>(Map.of("a:1", false, "b:1", true, "c:1", false, "d:1", false));

    assertThat(new MinioDisks(List.of(), nodes).missingKeeper("bucket", prefix).orElse(""))
        .isEqualTo(missing);
  }
}
