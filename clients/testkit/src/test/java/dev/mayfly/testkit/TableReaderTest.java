package dev.mayfly.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.TableReader;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.api.task.TaskJob;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  /**
   * A task's output is not stored until the next file is asked for, so reading in turn would hang.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(120)
  void theNextTasksFileIsReadOnceAndBeforeThisTaskHasEnded(boolean dataflow) throws Exception {
    MemoryStore memory = new MemoryStore();
    List<String> reads = new CopyOnWriteArrayList<>();
    CountDownLatch bothAsked = new CountDownLatch(2);
    InvocationHandler gated =
        (_, method, arguments) -> {
          String key = arguments != null && arguments[0] instanceof String named ? named : "";
          if (method.getName().equals("read") && key.startsWith("in/")) {
            reads.add(key);
            bothAsked.countDown();
          } else if (method.getName().equals("put") && !key.startsWith("in/")) {
            bothAsked.await();
          }
          return method.invoke(memory, arguments);
        };
    Class<?>[] types = {ObjectStore.class};
    JobTester tester =
        new JobTester((ObjectStore) Proxy.newProxyInstance(types[0].getClassLoader(), types, gated))
            .put("in/a.csv", "n\n" + "1\n".repeat(45_000))
            .put("in/b.csv", "n\n" + "2\n".repeat(45_000));
    Output copy =
        Dataflow.read("in", Schema.parse("n BIGINT"))
            .write("jsonl")
            .tuned(new Tuning(Tuning.TASK_PER_FILE, 0));
    JobOutput output = dataflow ? tester.run(copy) : tester.run(SUMS, "n BIGINT");
    assertThat(
            output.lines().stream()
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                .sum())
        .isEqualTo(135_000);
    assertThat(reads).containsExactly("in/a.csv", "in/b.csv");
  }

  @Test
  void aColumnThatNoInputHasFailsTheJob() throws IOException {
    JobTester tester = new JobTester().put("in/a.jsonl", "{\"n\":3}");
    assertThatThrownBy(() -> tester.run(SUMS, "n BIGINT, m BIGINT"))
        .hasMessageContaining("has the column m");
  }
}
