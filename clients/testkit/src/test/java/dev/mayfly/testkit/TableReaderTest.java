package dev.mayfly.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.TableReader;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.api.task.TaskJob;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A job that lays out its own tasks reads files as a table does. */
class TableReaderTest {
  private static final TaskJob SUMS =
      (catalog, columns) -> {
        TableReader reader =
            TableReader.of("in", Schema.parse(columns.getFirst()), Map.of("max_bad_records", "1"));
        var stage =
            new TaskGraph.Stage(
                "sum", new Sum(reader), List.of(), reader.tasks(catalog, 90_000), 1);
        return new TaskGraph(List.of(stage), "txt", List.of());
      };

  private static final class Sum implements ResumableTask {
    private static final long serialVersionUID = 1;

    private final TableReader reader;
    private transient TaskContext context;
    private transient TableReader.Rows rows;
    private long sum;

    Sum(TableReader reader) {
      this.reader = reader;
    }

    @Override
    public void restore(TaskContext restored) throws IOException {
      context = restored;
      rows = reader.open(context);
      sum = context.savedState().isPresent() ? context.savedState().get().readLong() : 0;
    }

    @Override
    public boolean step() throws IOException {
      Batch batch = rows.next();
      if (batch == null) {
        ObjectWriter out = context.createSegment("txt");
        out.write((sum + "\n").getBytes(UTF_8));
        out.finish(1);
        return false;
      }
      for (int row = 0; row < batch.size(); row++) {
        sum += batch.column(0).getLong(row);
      }
      return true;
    }

    @Override
    public long position() {
      return rows.position();
    }

    @Override
    public void snapshot(Snapshot snapshot) throws IOException {
      rows.save(snapshot.state());
      snapshot.state().writeLong(sum);
    }

    @Override
    public void close() throws IOException {
      rows.close();
    }
  }

  @Test
  void everyRowIsReadOnceUnderFaults() throws Exception {
    JobTester tester =
        new JobTester()
            .put("in/a.csv", "n\n" + "1\n".repeat(50_000) + "bad\n" + "2\n".repeat(50_000))
            .put("in/b.jsonl", "{\"n\":3}".repeat(10_000));
    JobOutput output = tester.withFaults(1).run(SUMS, "n BIGINT");
    assertThat(output.lines().stream().mapToLong(Long::parseLong).sum()).isEqualTo(180_000);
    assertThat(output.faults().resumes()).isPositive();

    tester.put("in/c.jsonl", "bad");
    assertThatThrownBy(() -> tester.run(SUMS, "n BIGINT")).hasMessageContaining("max_bad_records");
  }

  @Test
  void aColumnThatNoInputHasFailsTheJob() throws IOException {
    JobTester tester = new JobTester().put("in/a.jsonl", "{\"n\":3}");
    assertThatThrownBy(() -> tester.run(SUMS, "n BIGINT, m BIGINT"))
        .hasMessageContaining("has the column m");
  }
}
