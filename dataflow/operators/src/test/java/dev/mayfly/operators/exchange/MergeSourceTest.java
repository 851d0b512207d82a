package dev.mayfly.operators.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.Speeds;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.pipeline.Source;
import dev.mayfly.operators.state.Blocks;
import dev.mayfly.operators.state.StateReader;
import dev.mayfly.operators.state.StateWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each block starts with its bucket times {@link #SEGMENTS}, plus its segment. */
@Timeout(60)
class MergeSourceTest {
  private static final List<Type> TYPES = List.of(Type.BIGINT);
  private static final int SEGMENTS = 5;
  private static final int BUCKETS = 6;
  private static final long PLENTY = 1 << 30;
  private static final List<Long> ALL = LongStream.range(0, SEGMENTS * BUCKETS).boxed().toList();

  private final Map<String, byte[]> objects = new HashMap<>();
  private final List<Read> reads = new ArrayList<>();
  private final List<Long> delivered = new ArrayList<>();
  private final List<Long> lastOfTheirKeys = new ArrayList<>();
  private volatile CountDownLatch lastSegment = new CountDownLatch(0);
  private long position;

  private void store(int rowsOfABlock) throws IOException {
    for (int number = 0; number < SEGMENTS; number++) {
      List<byte[]> blocks = new ArrayList<>();
      for (int bucket = 0; bucket < BUCKETS; bucket++) {
        Batch batch = new Batch(TYPES);
        batch.column(0).appendLong((long) bucket * SEGMENTS + number);
        new SplittableRandom(bucket).longs(rowsOfABlock - 1).forEach(batch.column(0)::appendLong);
        batch.setSize(rowsOfABlock);
        blocks.add(new Blocks().encode(batch, bucket));
      }
      Segment segment = new Segment("segment-" + number);
      long size = Blocks.write(segment, 0, blocks);
      objects.put(segment.key(), segment.bytes.toByteArray());
      reads.add(new Read(segment.finish(0), 0, size));
    }
  }

  @Test
  void segmentsThatFitComeBucketByBucket() throws Exception {
    store(10);
    readAll(open(null, PLENTY));

    assertThat(delivered).isEqualTo(ALL);
    assertThat(lastOfTheirKeys).containsExactly(4L, 9L, 14L, 19L, 24L);
  }

  @Test
  void noKeysAreSaidToEndIfTheyDoNotFit() throws Exception {
    store(1000);
    readAll(open(null, 200_000));

    assertThat(delivered).containsExactlyInAnyOrderElementsOf(ALL);
    assertThat(lastOfTheirKeys).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1000000000, 1000000000", "200000, 200000", "200000, 1000000000", "1000000000, 1"})
  void successorsWithAnyMemoryDeliverEachBlockOnce(long first, long later) throws Exception {
    store(1000);
    Source source = open(null, first);
    for (int before = -1; before < delivered.size(); ) {
      before = delivered.size();
      // One successor stops before it has fetched its round again.
      source = handOver(source, later);
      step(source);
      source = handOver(source, later);
      for (boolean more = true; more && delivered.size() == before; ) {
        more = step(source);
      }
    }
    source.close();

    assertThat(delivered).containsExactlyInAnyOrderElementsOf(ALL);
  }

  @Test
  void aSlowFetchDoesNotKeepTheCoreIdle() throws Exception {
    store(8000);
    lastSegment = new CountDownLatch(1);
    Source source = open(null, PLENTY);
    while (delivered.size() < 3) {
      step(source);
    }
    lastSegment.countDown();
    readAll(handOver(source, PLENTY));

    assertThat(delivered).containsExactlyInAnyOrderElementsOf(ALL);
    assertThat(lastOfTheirKeys).isEmpty();
  }

  private void readAll(Source source) throws Exception {
    try (source) {
      for (boolean more = true; more; ) {
        more = step(source);
      }
    }
  }

  private boolean step(Source source) throws Exception {
    Batch batch = source.next(Batch.ROWS);
    if (batch != null && batch.size() > 0) {
      delivered.add(batch.column(0).getLong(0));
    }
    if (source.endedItsKeys()) {
      lastOfTheirKeys.add(delivered.getLast());
    }
    assertThat(source.position()).isBetween(position, ExchangeSource.SPAN);
    position = source.position();
    return batch != null;
  }

  private Source handOver(Source source, long memory) throws Exception {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream state = new DataOutputStream(bytes);
    StateWriter out = new StateWriter(fake(Snapshot.class, Map.of("state", _ -> state)));
    source.save(out);
    out.flush();
    source.close();
    return open(new StateReader(new ByteArrayInputStream(bytes.toByteArray()), List.of()), memory);
  }

  private Source open(@Nullable StateReader saved, long memory) throws IOException {
    TaskContext context =
        fake(
            TaskContext.class,
            Map.of(
                "payload", _ -> new Share(Buckets.ALL, reads).encode(),
                "speeds", _ -> Speeds.CLOUD,
                "start", _ -> 0L,
                "end", _ -> ExchangeSource.SPAN,
                "position", _ -> position,
                "read", range -> read((StoredObject) range[0], (long) range[1], (long) range[2])));
    return new MergeSource.ListedSpec(TYPES).open(new Setup(context, saved, memory));
  }

  private InputStream read(StoredObject object, long offset, long length) throws Exception {
    if (object.key().equals(reads.getLast().object().key())) {
      lastSegment.await();
    }
    byte[] bytes = Objects.requireNonNull(objects.get(object.key()));
    return new ByteArrayInputStream(bytes, (int) offset, (int) length);
  }

  private interface Answer {
    @Nullable Object to(Object[] arguments) throws Exception;
  }

  private static <T> T fake(Class<T> type, Map<String, Answer> answers) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) ->
                answers.getOrDefault(method.getName(), _ -> null).to(arguments)));
  }

  private static final class Segment extends ObjectWriter {
    final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private final String key;

    Segment(String key) {
      this.key = key;
    }

    @Override
    public String key() {
      return key;
    }

    @Override
    public void write(int value) {
      bytes.write(value);
    }

    @Override
    public void write(byte[] some, int offset, int length) {
      bytes.write(some, offset, length);
    }

    @Override
    public StoredObject finish(long rows) {
      return new StoredObject(key, bytes.size(), 0, rows);
    }
  }
}
