package dev.mayfly.sql.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.task.TableCommit;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.storage.ForwardingStore;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.tables.Table;
import dev.mayfly.tables.TableChange;
import dev.mayfly.tables.TableWrite;
import dev.mayfly.tables.Upkeep;
import dev.mayfly.tables.commit.Retention;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a change of a few rows reads and stores. */
class ChangeCostsTest {
  private final Lake lake = new Lake();
  private final AtomicLong stored = new AtomicLong();
  private final Set<String> read = ConcurrentHashMap.newKeySet();
  private volatile String lost = "nothing";
  private long tableBytes;

  private final class Watched extends ForwardingStore {
    Watched() {
      super(lake.store);
    }

    @Override
    public String put(String key, byte[] bytes) throws IOException {
      stored.addAndGet(bytes.length);
      return super.put(key, bytes);
    }

    @Override
    public InputStream read(String key, long offset, long length, @Nullable String etag)
        throws IOException {
      if (key.endsWith(lost)) {
        throw new NoSuchObjectException(key);
      }
      read.add(key);
      return super.read(key, offset, length, etag);
    }

    @Override
    public InputStream readUnchecked(String key, long offset, long length, @Nullable String etag)
        throws IOException {
      return read(key, offset, length, etag);
    }
  }

  /** A hundredth of s is the source, but the planner can't know that it is so little. */
  @BeforeEach
  void createTables() throws IOException {
    String rows =
        """
        SELECT n AS id, md5(to_utf8(CAST(n AS VARCHAR))) AS code, n % 4 AS day, CAST(0 AS BIGINT) AS v
        FROM (SELECT a * 1000 + b AS n FROM UNNEST(sequence(0, 99)) AS x(a), UNNEST(sequence(0, 999)) AS y(b))\
        """;
    lake.createAs("t", lake.query(rows), "day");
    lake.createAs("s", lake.query(rows));
    tableBytes =
        lake.described("t", "files").stream()
            .mapToLong(file -> file.getLong("file_size_in_bytes"))
            .sum();
    lake.tester = new JobTester(new Watched());
  }

  private long merge(String on, String value) throws IOException {
    String changes =
        "SELECT \"$path\", \"$pos\", TRUE, s.id, s.code, s.day, %s FROM (SELECT * FROM s WHERE id %% 101 = 0 UNION ALL SELECT * FROM s WHERE id < 0) s LEFT JOIN t_ids t ON %s"
            .formatted(value, on);
    return lake.commit("t", lake.plan(TableWrite.merge(lake.table("t")), lake.query(changes)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "s.id = t.id | t.v + length(t.code)",
        "s.code = t.code | t.v + 16",
        "s.id = t.id | t.v + length(t.code) + (SELECT min(v) FROM s)"
      })
  void aMergeStoresNoRowThatItLeavesAlone(String on, String value) throws IOException {
    lake.mergeOnRead("t", true);

    assertThat(merge(on, value)).isEqualTo(991);

    assertThat(stored.get()).isLessThan(tableBytes / 8);
    assertThat(lake.rows("SELECT count(*), sum(v) FROM t")).containsExactly("100000," + 991 * 16);
  }

  @Test
  void oneThatRewritesStoresEachRowOnceAndLeavesNoMoreFiles() throws IOException {
    merge("s.id = t.id", "t.v + length(t.code)");

    assertThat(stored.get()).isBetween(tableBytes * 7 / 8, tableBytes * 9 / 8);
    assertThat(lake.files("SELECT * FROM t")).hasSize(4);
  }

  @Test
  void oneOfADayReadsNoOtherDay() throws IOException {
    List<String> others = lake.files("SELECT * FROM t WHERE day <> 2");

    merge("s.id = t.id AND t.day = 2", "s.v");

    assertThat(read).isNotEmpty().doesNotContainAnyElementsOf(others);
  }

  @Test
  void lostPositionsAreBlamedOnStorageAndNotOnTheTable() {
    lost = ".vectors";
    assertThatThrownBy(() -> merge("s.id = t.id", "s.v"))
        .hasStackTraceContaining(".vectors is missing or damaged");
  }

  @Test
  void optimizeSortsEachPartitionOnce() throws IOException {
    lake.alter("t", new TableChange.SetSortedBy(List.of("id DESC")));
    Table table = lake.table("t");

    lake.commit("t", Upkeep.optimize(table, table.scan(), 1, lake.tester.catalog()).orElseThrow());

    assertThat(stored.get()).isLessThan(tableBytes * 9 / 8);
    assertThat(lake.rows("SELECT id FROM t_ids WHERE \"$pos\" = 0"))
        .containsExactly("99996", "99997", "99998", "99999");
    Table sorted = lake.table("t");
    assertThat(Upkeep.optimize(sorted, sorted.scan(), 1 << 30, lake.tester.catalog())).isEmpty();
  }

  @Test
  void anErasureMeetsAConflictIfMoreRowsAreHiddenMeanwhile() throws IOException {
    lake.mergeOnRead("t", true);
    Retention none = new Retention(Duration.ZERO, 1);
    List<TaskGraph> late = new ArrayList<>(List.of(lake.expiring("t", none)));
    lake.commit("t", lake.deleting("t", "id = 0"));
    late.add(lake.expiring("t", none));
    lake.commit("t", lake.deleting("t", "id = 1"));
    late.add(lake.expiring("t", none));
    lake.commit("t", lake.deleting("t", "id = 4"));

    for (TaskGraph erasure : late) {
      assertThat(lake.attempt("t", erasure)).isInstanceOf(TableCommit.Conflict.class);
    }
    lake.commit("t", lake.expiring("t", none));

    assertThat(lake.owned).noneMatch(key -> key.endsWith("deletes.parquet"));
  }

  @Test
  void leavingOutHiddenRowsCountsAsErasingThem() throws IOException {
    lake.mergeOnRead("t", true);
    lake.commit("t", lake.deleting("t", "id = 0"));
    lake.insert("t", "SELECT * FROM s WHERE id = 0");
    // No snapshot is left in which the row shows.
    lake.commit("t", lake.expiring("t", new Retention(Duration.ZERO, 2)));

    var heads =
        (TableCommit.NewHeads)
            lake.attempt("t", lake.expiring("t", new Retention(Duration.ZERO, 1)));

    assertThat(heads.tables().getFirst().survivors().allRows()).isFalse();
  }
}
