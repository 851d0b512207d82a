package dev.mayfly.sql.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.CheckedInput;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.formats.OtherScans;
import dev.mayfly.formats.RowFilter;
import dev.mayfly.formats.Scan;
import dev.mayfly.formats.TableFiles;
import dev.mayfly.formats.TableFormat;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.tables.Table;
import dev.mayfly.tables.TableChange;
import dev.mayfly.tables.TableSettings;
import dev.mayfly.testkit.JobTester;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How a table's files are compressed and checked. */
class StoredBytesTest {
  /** Each row has 16 bytes that don't compress, and then a column that takes almost none. */
  private static final String ROWS =
      """
      SELECT n, md5(to_utf8(CAST(n AS VARCHAR))) AS noise, 'kind ' || CAST(n % 3 AS VARCHAR) AS kind
      FROM (SELECT a * 1000 + b AS n FROM UNNEST(sequence(0, 399)) AS x(a), UNNEST(sequence(0, 999)) AS y(b))\
      """;

  private static final String KINDS = "SELECT kind, count(*) FROM t GROUP BY kind";

  private final Lake lake = new Lake();

  private InputFile writeOneFileOfManyGroups() throws IOException {
    lake.tester = new JobTester(lake.store).withSlots(1).withHeap(12 << 20);
    lake.create("t", "n BIGINT, noise VARBINARY, kind VARCHAR");
    lake.commit("t", lake.inserting("t", ROWS));
    assertThat((List<?>) lake.described("t", "files").getFirst().get("split_offsets"))
        .hasSizeGreaterThan(3);
    return lake.table("t").scan().index().files(List.of()).getFirst();
  }

  /** What storage sends for a scan of the narrow column, on a link that is the only cost. */
  private long bytesForKinds(InputFile file) throws IOException {
    AtomicLong sent = new AtomicLong();
    CheckedInput checked =
        new CheckedInput(
            (wanted, offset, length) -> {
              sent.addAndGet(length);
              return new ByteArrayInputStream(
                  lake.store.get(wanted.key()), (int) offset, (int) length);
            });
    Plan.Scan scan = lake.table("t").scan();
    var options = TableOptions.parse(Map.of());
    var format =
        new TableFormat(
            "t",
            scan.table(),
            new int[] {2},
            options,
            Map.of(),
            Map.of(),
            new RowFilter.KeepsAll(),
            OtherScans.NONE,
            scan.index().fields());
    TaskGraph.Task all = TableFiles.of(List.of(file), options).whole();
    long rows = 0;
    try (Scan reading = format.open(checked::read, all.payload(), all.start(), all.end(), null)) {
      for (Batch batch = reading.next(Batch.ROWS);
          batch != null;
          batch = reading.next(Batch.ROWS)) {
        rows += batch.size();
      }
    }
    assertThat(rows).isEqualTo(400_000);
    return sent.get();
  }

  @Test
  void aNarrowColumnCostsLittleMoreThanTheLastBlocks() throws IOException {
    lake.level = Table.SETTINGS_LEVEL - 1;
    InputFile old = writeOneFileOfManyGroups();
    assertThat(lake.text(old.key())).doesNotContain("mayfly.crc32c");
    assertThat(bytesForKinds(old)).isGreaterThan(3 << 20);

    lake.level = Table.SETTINGS_LEVEL;
    InputFile file = writeOneFileOfManyGroups();
    assertThat(bytesForKinds(file)).isLessThan(3 << 19);
    assertThat(file.size()).isLessThan(old.size());
  }

  @ParameterizedTest
  @ValueSource(ints = {Table.SETTINGS_LEVEL - 1, Table.SETTINGS_LEVEL})
  void damageToAPagesHeaderOrToTheFooterIsFound(int level) throws IOException {
    lake.level = level;
    InputFile file = writeOneFileOfManyGroups();
    byte[] sound = lake.store.get(file.key());
    long secondGroup =
        (Long) ((List<?>) lake.described("t", "files").getFirst().get("split_offsets")).get(1);
    for (long at : List.of(secondGroup + 3, file.size() - 40)) {
      byte[] damaged = sound.clone();
      damaged[(int) at] ^= 2;
      lake.store.put(file.key(), damaged);
      assertThatThrownBy(() -> lake.rows("SELECT max(n) FROM t"))
          .hasMessageContaining("is corrupt");
    }
  }

  @Test
  void aTableMayHaveFilesOfEachCodec() throws IOException {
    lake.create("t", "n BIGINT, noise VARBINARY, kind VARCHAR");
    Set<Object> sizes = new HashSet<>();
    for (String codec : TableSettings.valuesOf(TableSettings.CODEC)) {
      lake.alter("t", new TableChange.SetProperty(TableSettings.CODEC, codec));
      lake.insert("t", ROWS.replace("399", "2"));
    }
    lake.described("t", "files").forEach(file -> sizes.add(file.get("file_size_in_bytes")));
    assertThat(sizes).hasSize(4);
    assertThat(lake.rows(KINDS)).containsExactly("kind 0,4000", "kind 1,4000", "kind 2,4000");
  }
}
