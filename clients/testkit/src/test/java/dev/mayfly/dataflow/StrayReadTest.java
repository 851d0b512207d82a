package dev.mayfly.dataflow;

import static dev.mayfly.api.dataflow.Measure.count;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.dataflow.On;
import dev.mayfly.api.dataflow.Order;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.proto.Failure.Cause;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.testkit.JobTester;
import dev.mayfly.testkit.TaskFailedException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Storage answers one read with valid bytes from another place, and the reader must notice. */
class StrayReadTest {
  private static final String BAD_BLOCK = "has a block that fails its checksum";

  private record Read(String key, long offset, long length) {}

  private final Map<String, byte[]> objects = new ConcurrentSkipListMap<>();
  private final AtomicBoolean strayed = new AtomicBoolean();
  private final Random random = new Random(1);

  @Test
  void theBucketsOfAnotherReader() throws IOException {
    Tables tables =
        straying(
            ".rows",
            read ->
                Optional.of(new Read(read.key(), 0, read.length())).filter(_ -> read.offset() > 0));
    checkLost(tables.tester, joined(tables, rowsOfOneWidth(tables, 1)), 16, BAD_BLOCK);
  }

  @Test
  void theFirstBucketOfAnotherSegment() throws IOException {
    Tables tables = straying(".rows", read -> read.offset() == 0 ? twin(read) : Optional.empty());
    Dataflow flow =
        tables.random("t/", 80_000, 900, 2, random).groupBy("id", "s").aggregate(count());
    checkLost(tables.tester, flow, 16, BAD_BLOCK);
  }

  @Test
  void theBlocksOfAnotherSegment() throws IOException {
    Tables tables = straying(".rows", this::twin);
    checkLost(
        tables.tester, joined(tables, rowsOfOneWidth(tables, 2)), 1, ".rows fails its checksum");
  }

  /** Only a resumed task reads part of a spool, which the object's own checksum does not cover. */
  @Test
  void theBlocksOfAnotherSpool() throws IOException {
    Tables tables = straying(".state", read -> read.offset() > 0 ? twin(read) : Optional.empty());
    // Even steps give blocks of one length, so that only the checksum can tell.
    List<Row> rows =
        LongStream.range(0, 200_000).mapToObj(k -> Row.of(Long.MIN_VALUE + (k << 46))).toList();
    Dataflow flow =
        tables.add("t/", Schema.parse("k BIGINT"), rows, 1).orderBy(Order.ascending("k"));
    // Whether a seed resumes inside a spool depends on the sort's steps. Each that does must fail.
    List<String> messages = new ArrayList<>();
    for (int seed = 1; seed <= 12; seed++) {
      strayed.set(false);
      objects.clear();
      Throwable thrown = run(tables.tester.withHeap(4 << 20).withFaults(seed), flow, 1);
      if (strayed.get()) {
        assertLost(thrown, "has a block ");
        messages.add(thrown.getMessage());
      } else {
        assertThat(thrown).isNull();
      }
    }
    assertThat(messages).anyMatch(message -> message.contains(BAD_BLOCK));
  }

  private void checkLost(JobTester tester, Dataflow flow, int partitions, String message) {
    Throwable thrown = run(tester, flow, partitions);
    assertThat(strayed).as("a read strayed").isTrue();
    assertLost(thrown, message);
  }

  private static Throwable run(JobTester tester, Dataflow flow, int partitions) {
    Tuning tuning = new Tuning(Tuning.TASK_PER_FILE, partitions);
    return catchThrowable(() -> tester.run(Tables.output(flow.plan(), tuning)));
  }

  private static void assertLost(Throwable thrown, String message) {
    assertThat(thrown)
        .isInstanceOfSatisfying(
            TaskFailedException.class,
            failure -> assertThat(failure.kind()).isEqualTo(Cause.LOST_OBJECT))
        .hasMessageContaining(message);
  }

  private Dataflow rowsOfOneWidth(Tables tables, int files) throws IOException {
    List<Row> rows = random.longs(200_000).mapToObj(Row::of).toList();
    return tables.add("t/", Schema.parse("k BIGINT"), rows, files);
  }

  private static Dataflow joined(Tables tables, Dataflow facts) throws IOException {
    Dataflow others = tables.add("others/", Schema.parse("k BIGINT"), List.of(Row.of(1L)), 1);
    return facts.leftJoin(others, On.columns("k").partitioned());
  }

  /** The same range of another object of its kind. */
  private Optional<Read> twin(Read read) {
    String extension = read.key().substring(read.key().lastIndexOf('.'));
    return objects.entrySet().stream()
        .filter(other -> other.getKey().endsWith(extension) && !other.getKey().equals(read.key()))
        .filter(other -> other.getValue().length >= read.offset() + read.length())
        .findFirst()
        .filter(_ -> Objects.requireNonNull(objects.get(read.key())).length > 64 << 10)
        .map(other -> new Read(other.getKey(), read.offset(), read.length()));
  }

  /** Tables whose store misdirects the first read for which it is given another place. */
  private Tables straying(String extension, Function<Read, Optional<Read>> elsewhere) {
    MemoryStore memory = new MemoryStore();
    InvocationHandler handler =
        (_, method, arguments) -> {
          String key = arguments == null ? "" : arguments[0].toString();
          if (method.getName().equals("read") && objects.containsKey(key)) {
            Optional<Read> stray =
                elsewhere.apply(new Read(key, (long) arguments[1], (long) arguments[2]));
            if (stray.isPresent() && strayed.compareAndSet(false, true)) {
              Read read = stray.get();
              return new ByteArrayInputStream(
                  Objects.requireNonNull(objects.get(read.key())),
                  (int) read.offset(),
                  (int) read.length());
            }
          }
          Object result = method.invoke(memory, arguments);
          if (method.getName().equals("put") && key.endsWith(extension)) {
            objects.put(key, memory.get(key));
          }
          return result;
        };
    Class<?>[] types = {ObjectStore.class};
    return new Tables(
        (ObjectStore) Proxy.newProxyInstance(getClass().getClassLoader(), types, handler));
  }
}
