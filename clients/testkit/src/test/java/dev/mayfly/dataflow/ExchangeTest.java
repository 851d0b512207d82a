package dev.mayfly.dataflow;

import static dev.mayfly.api.dataflow.Measure.count;
import static dev.mayfly.api.dataflow.Measure.sum;
import static dev.mayfly.api.dataflow.Term.column;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.dataflow.On;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.proto.Failure.Cause;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.testkit.JobOutput;
import dev.mayfly.testkit.TaskFailedException;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** Both layouts of a segment, each too large to be fetched whole. */
class ExchangeTest {
  private static final Tuning TUNING = new Tuning(Tuning.TASK_PER_FILE, 16);

  private final Tables tables = new Tables();
  private final Random random = new Random(1);

  @Test
  void evenPartitionsAreSlotted() throws IOException {
    check(evenGroups(tables), ".slots");
  }

  @Test
  void partitionsWithAHotKeyArePacked() throws IOException {
    Dataflow facts = tables.random("facts/", 20_000, 5000, 1, random);
    Dataflow others = tables.random("others/", 20, 5000, 1, random).select("k");
    check(facts.leftJoin(others, On.columns("k").partitioned()), ".rows");
  }

  @Test
  void aValidBlockOfAnotherPartitionIsALostObject() throws IOException {
    MemoryStore memory = new MemoryStore();
    InvocationHandler misplaces =
        (_, method, arguments) -> {
          if (method.getName().equals("put") && arguments[0].toString().endsWith(".slots")) {
            giveFirstBlockToNextPartition((byte[]) arguments[1]);
          }
          return method.invoke(memory, arguments);
        };
    Class<?>[] types = {ObjectStore.class};
    Tables faulty =
        new Tables(
            (ObjectStore) Proxy.newProxyInstance(getClass().getClassLoader(), types, misplaces));
    Dataflow flow = evenGroups(faulty);
    assertThatThrownBy(() -> faulty.tester.run(Tables.output(flow.plan(), TUNING)))
        .isInstanceOfSatisfying(
            TaskFailedException.class,
            failure -> assertThat(failure.kind()).isEqualTo(Cause.LOST_OBJECT))
        .hasMessageContaining("has a block in the wrong partition");
  }

  /** Leaves the index alone and mends the block's checksum, so only its tag gives it away. */
  private static void giveFirstBlockToNextPartition(byte[] segment) {
    ByteBuffer bytes = ByteBuffer.wrap(segment);
    int start = (int) bytes.getLong(0);
    int length = bytes.getInt(start);
    int tag = start + length - 8;
    int salt = bytes.getInt(start + 4) ^ checksum(segment, start, length);
    bytes.putInt(tag, bytes.getInt(tag) + 1);
    bytes.putInt(start + 4, salt ^ checksum(segment, start, length));
  }

  private static int checksum(byte[] segment, int start, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(segment, start + 8, length - 8);
    return (int) checksum.getValue();
  }

  private Dataflow evenGroups(Tables source) throws IOException {
    return source
        .random("t/", 40_000, 900, 1, random)
        .groupBy("id", "s")
        .aggregate(count(), sum(column("wide")));
  }

  private void check(Dataflow flow, String extension) throws IOException {
    TaskGraph graph = Planner.plan(Tables.output(flow.plan(), TUNING), tables.tester.catalog());
    TaskGraph.Stage scan = graph.stages().getFirst();
    JobOutput segments = tables.tester.run(new TaskGraph(List.of(scan), "rows", List.of()));
    assertThat(segments.files())
        .singleElement()
        .satisfies(
            segment -> {
              assertThat(segment.key()).endsWith(extension);
              assertThat(segment.bytes().length).isGreaterThan(256 << 10);
            });
    tables.check(tables.tester, flow.plan(), TUNING);
    assertThat(tables.check(tables.tester.withFaults(1), flow.plan(), TUNING).faults().resumes())
        .isPositive();
  }
}
