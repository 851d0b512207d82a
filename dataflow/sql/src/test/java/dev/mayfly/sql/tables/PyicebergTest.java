package dev.mayfly.sql.tables;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.tables.Table;
import dev.mayfly.tables.TableChange;
import dev.mayfly.tables.TableColumn;
import dev.mayfly.tables.TableDefinition;
import dev.mayfly.tables.TableSettings;
import dev.mayfly.tables.TableWrite;
import dev.mayfly.tables.Upkeep;
import dev.mayfly.tables.commit.Retention;
import dev.mayfly.testkit.JobOutput;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A second engine reads what Mayfly wrote, and computes every count, bound and partition again. */
class PyicebergTest {
  private static final Path HOME = Path.of(System.getProperty("mayfly.home"));
  private static final Path PYTHON = HOME.resolve(".tools/pyiceberg/bin/python");

  private final Lake lake = new Lake();
  private final List<String> arguments = new ArrayList<>();
  private final List<String> counts = new ArrayList<>();

  @TempDir Path folder;

  @Test
  void pyicebergAgreesWithEveryFile() throws Exception {
    assumeTrue(Files.exists(PYTHON) || Boolean.getBoolean("mayfly.ci"), "run scripts/get-checks");
    lake.tester = lake.tester.withFaults(1);
    Plan rows = EdgeRows.eachValue();
    for (List<String> partitioning : EdgeRows.PARTITIONINGS) {
      lake.createAs("t", rows, partitioning.toArray(String[]::new));
      expect(rows);
    }
    lake.createAs("t", EdgeRows.nested(), "\"a name\"");
    expect(EdgeRows.nested());
    writeAHistory();
    hideRows();
    for (var object : lake.store.list("")) {
      Files.createDirectories(folder.resolve(object.key()).getParent());
      Files.write(folder.resolve(object.key()), lake.store.get(object.key()));
    }
    arguments.addAll(
        0,
        List.of(
            PYTHON.toString(),
            HOME + "/dataflow/sql/src/test/python/check_tables.py",
            folder.toString()));
    Process python = new ProcessBuilder(arguments).redirectErrorStream(true).start();
    String printed = new String(python.getInputStream().readAllBytes(), UTF_8);
    assertThat(python.waitFor()).as(printed).isZero();
    assertThat(printed.lines()).containsSubsequence(counts);
  }

  private void writeAHistory() throws IOException {
    List<TableColumn> columns =
        EdgeRows.COLUMNS.columns().stream()
            .map(each -> new TableColumn(each.name(), each.type(), each.name().equals("id"), null))
            .toList();
    lake.store(
        "t",
        Table.define(
            "t",
            new TableDefinition(columns, List.of(), List.of("s"), null),
            Lake.BUCKET,
            Table.SETTINGS_LEVEL));
    List<Plan> parts =
        List.of(EdgeRows.random(4, 1), EdgeRows.random(5, 3), EdgeRows.random(6, 5000));
    // So little memory gives a file several row groups.
    lake.tester = new JobTester(lake.store).withHeap(1 << 20);
    for (Plan part : parts) {
      lake.commit("t", lake.plan(TableWrite.append(lake.table("t")), part));
    }
    assertThat((List<?>) lake.described("t", "files").getLast().get("split_offsets"))
        .hasSizeGreaterThan(1);
    expect(new Plan.UnionAll(parts));
    lake.alter("t", new TableChange.DropColumn("l"));
    lake.alter("t", new TableChange.RenameColumn("i", "l"));
    lake.alter("t", new TableChange.AddColumn(new TableColumn("i", Type.INTEGER, false, null)));
    lake.commit("t", lake.deleting("t", "id > 1"));
    expect(lake.table("t").scan());
  }

  /** The first file is large enough for fine checksums, and the others have the other codecs. */
  private void hideRows() throws IOException {
    lake.tester = new JobTester(lake.store);
    lake.create("t", "id BIGINT, noise VARBINARY, part BIGINT", "part");
    lake.mergeOnRead("t", true);

    List<String> codecs = TableSettings.valuesOf(TableSettings.CODEC);
    for (int part = 0; part < codecs.size(); part++) {
      lake.alter("t", new TableChange.SetProperty(TableSettings.CODEC, codecs.get(part)));
      lake.insert(
          "t",
          "SELECT a * 1000 + b, md5(to_utf8(CAST(a * 1000 + b AS VARCHAR))), CAST(nullif(%1$d, 1) AS BIGINT) FROM UNNEST(sequence(%1$d, %2$d)) AS x(a), UNNEST(sequence(0, 999)) AS y(b)"
              .formatted(part, part == 0 ? 70 : part));
    }
    lake.commit("t", lake.deleting("t", "id % 7 = 0"));
    // This one undoes a compaction, and so brings files back with their delete files.
    TaskGraph earlier = lake.deleting("t", "id % 11 = 0");
    Table table = lake.table("t");
    lake.commit("t", Upkeep.optimize(table, table.scan(), 1, lake.tester.catalog()).orElseThrow());
    lake.commit("t", earlier);
    lake.commit("t", lake.expiring("t", new Retention(Duration.ZERO, 2)));
    assertThat(lake.described("t", "files"))
        .filteredOn(file -> file.get("content").equals(1))
        .hasSize(4);
    expect(lake.table("t").scan());
  }

  private void expect(Plan rows) throws IOException {
    JobOutput output = new JobTester(lake.store).run(new Output(rows, "parquet"));
    Path file =
        Files.write(folder.resolve(counts.size() + ".parquet"), output.files().getFirst().bytes());
    arguments.addAll(List.of("s3://" + Lake.BUCKET + "/" + lake.head("t").key(), file.toString()));
    counts.add(Long.toString(output.rows()));
  }
}
