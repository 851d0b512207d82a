package dev.mayfly.sql.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.tables.Table;
import dev.mayfly.tables.TableChange;
import dev.mayfly.tables.TableColumn;
import dev.mayfly.tables.TableDefinition;
import dev.mayfly.tables.TableSettings;
import dev.mayfly.tables.TableWrite;
import dev.mayfly.testkit.JobOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WritingTest {
  private final Lake lake = new Lake();

  @Test
  void everyPartitioningGivesBackItsRows() throws IOException {
    Plan rows = EdgeRows.random(1, 100);
    for (List<String> partitioning : EdgeRows.PARTITIONINGS) {
      lake.createAs("t", rows, partitioning.toArray(String[]::new));
      assertThat(lake.rows("SELECT * FROM t")).as("%s", partitioning).isEqualTo(lake.rows(rows));
      assertThat(lake.table("t").definition().partitioning()).isEqualTo(partitioning);
      assertThat(lake.rows(lake.table("t").metadataTable("files").orElseThrow().whole()))
          .hasSameSizeAs(
              lake.rows(lake.table("t").metadataTable("partitions").orElseThrow().whole()));
    }
  }

  @Test
  void nestedColumnsSurviveARenameAndARewrite() throws IOException {
    Plan rows = EdgeRows.nested();
    lake.createAs("t", rows, "\"a name\"");
    assertThat(lake.table("t").schema()).isEqualTo(rows.schema());
    assertThat(lake.rows("SELECT id FROM t WHERE \"a name\" = 'b'")).containsExactly("2", "3");
    lake.alter("t", new TableChange.RenameColumn("device", "gadget"));
    lake.alter(
        "t",
        new TableChange.AddColumn(new TableColumn("device", rows.schema().type(3), false, null)));
    assertThat(lake.commit("t", lake.deleting("t", "id > 2"))).isEqualTo(2);
    assertThat(
            lake.rows("SELECT id, prices, devices, gadget, \"a name\" FROM t WHERE device IS NULL"))
        .isEqualTo(lake.rows(rows).subList(0, 2));
    assertThat(lake.rows("SELECT id FROM t WHERE t.gadget.os = 'android'")).containsExactly("1");
    for (TableChange change :
        List.of(
            new TableChange.SetPartitioning(List.of("prices")),
            new TableChange.SetSortedBy(List.of("prices")))) {
      assertThatThrownBy(() -> lake.alter("t", change)).isInstanceOf(BadInputException.class);
    }
  }

  /** Half of the rows are in one partition. */
  private void createSkewedSource(int rows, int partitions) throws IOException {
    List<Row> values =
        IntStream.range(0, rows)
            .mapToObj(id -> Row.of(id, id % 2 == 0 ? 0 : id / 2 % partitions, "text " + id))
            .toList();
    // With zstd it would be too small to split.
    lake.create("source", "id INTEGER, part INTEGER, s VARCHAR");
    lake.alter("source", new TableChange.SetProperty(TableSettings.CODEC, "snappy"));
    Table source = lake.table("source");
    lake.commit(
        "source", lake.plan(TableWrite.append(source), new Plan.Values(source.schema(), values)));
    lake.tuning = new Tuning(200_000, 0);
  }

  @Test
  void thousandsOfSkewedPartitionsGetAFileEachInLittleMemory() throws IOException {
    createSkewedSource(60_000, 2000);
    lake.tester = lake.tester.withHeap(32 << 20);
    lake.createAs("t", lake.query("SELECT * FROM source"), "part");
    assertThat(lake.lastJob.stages().getFirst()).doesNotStartWith("1 ");
    assertThat(lake.files("SELECT * FROM t")).hasSize(2000);
    assertThat(lake.rows("SELECT * FROM t")).isEqualTo(lake.rows("SELECT * FROM source"));
  }

  @Test
  void writersCheckpointHandOffAndSplit() throws IOException {
    createSkewedSource(40_000, 20);
    List<String> expected = lake.rows("SELECT * FROM source");
    List<JobOutput.Faults> faults = new ArrayList<>();
    for (int seed = 0; seed < 6; seed++) {
      lake.tester = lake.tester.withFaults(seed).withHeap(4 << 20);
      lake.costs = seed < 3 ? Costs.CLOUD : Costs.AS_IF_LARGE;
      lake.createAs(
          "t",
          lake.query("SELECT * FROM source"),
          seed % 3 == 0 ? new String[0] : new String[] {"part"});
      faults.add(lake.lastJob.faults());
      assertThat(lake.rows("SELECT * FROM t")).as("seed %d", seed).isEqualTo(expected);
      assertThat(lake.rows("SELECT count(*) FROM t WHERE part = 7")).containsExactly("1000");
      assertThat(lake.rows("SELECT count(*) FROM t")).containsExactly("40000");
    }
    assertThat(faults)
        .allMatch(each -> each.kills() > 0 && each.resumes() > 0)
        .anyMatch(each -> each.splits() > 0);
  }

  @Test
  void filesAreSortedAndRefuseNulls() throws IOException {
    var column = new TableColumn("n", Type.INTEGER, true, "a number");
    var definition =
        new TableDefinition(List.of(column), List.of(), List.of("n DESC NULLS LAST"), "numbers");
    lake.store("t", Table.define("t", definition, Lake.BUCKET, Table.SETTINGS_LEVEL));
    assertThat(lake.table("t").definition()).isEqualTo(definition);
    assertThatThrownBy(() -> lake.insert("t", "VALUES (1), (NULL)"))
        .hasMessageContaining("Column n of t is NOT NULL");
    assertThat(lake.insert("t", "VALUES (1), (3), (2)")).isEqualTo(3);
    assertThat(lake.rows("SELECT \"$pos\", n FROM t_ids")).containsExactly("0,3", "1,2", "2,1");
  }

  @Test
  void aValueWithNoPartitionIsRefused() throws IOException {
    lake.create("t", "n INTEGER, s VARCHAR", "truncate(n, 10)", "s");
    assertThatThrownBy(() -> lake.insert("t", "VALUES (-2147483647, 'a')"))
        .hasMessageContaining("beyond the range of the partitions");
    assertThatThrownBy(() -> lake.insert("t", "VALUES (1, '" + "a".repeat(3000) + "')"))
        .hasMessageContaining("take over 2048 bytes");
  }

  @Test
  void manifestsAreMergedAndEverySnapshotStillOpens() throws IOException {
    lake.create("t", "n INTEGER");
    assertThat(lake.rows("SELECT * FROM t")).isEmpty();
    assertThat(lake.insert("t", "SELECT * FROM t")).isZero();
    TaskGraph insert = lake.inserting("t", "VALUES (1)");
    for (int commit = 0; commit < 105; commit++) {
      lake.commit("t", insert);
    }
    assertThat(lake.rows("SELECT sum(n) FROM t")).containsExactly("105");
    Table table = lake.table("t");
    int files = 0;
    for (Row snapshot : lake.described("t", "snapshots")) {
      assertThat(table.scanVersion((Long) snapshot.get("snapshot_id")).index().files(List.of()))
          .hasSize(files++)
          .doesNotHaveDuplicates();
    }
    var summary = (Map<?, ?>) lake.described("t", "snapshots").getLast().get("summary");
    assertThat(Integer.parseInt((String) summary.get("manifests-kept"))).isLessThan(10);
  }

  @Test
  void damageToAnyObjectIsAnError() throws IOException {
    Random random = new Random(1);
    lake.createAs(
        "t",
        new Plan.Values(
            Schema.parse("n BIGINT"), random.longs(300_000).mapToObj(n -> Row.of(n)).toList()));
    var objects = lake.store.list("");
    assertThat(objects).hasSize(4).anyMatch(each -> each.size() > 2 << 20);
    for (var object : objects) {
      byte[] sound = lake.store.get(object.key());
      byte[] damaged = sound.clone();
      damaged[damaged.length / 2] ^= 1;
      lake.store.put(object.key(), damaged);
      assertThatThrownBy(() -> lake.rows("SELECT max(n) FROM t"))
          .hasMessageContainingAll(object.key(), "checksum");
      lake.store.delete(List.of(object.key()));
      assertThatThrownBy(() -> lake.rows("SELECT max(n) FROM t"))
          .hasMessageContaining(object.key());
      lake.store.put(object.key(), sound);
    }
    assertThat(lake.rows("SELECT count(n) FROM t")).containsExactly("300000");
  }
}
