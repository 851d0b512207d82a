package dev.mayfly.operators.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.Blocks;
import dev.mayfly.operators.state.StateReader;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Proxy;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(30)
class FetcherTest {
  private final Segment segment = new Segment();

  /** The bytes that the link may still deliver. */
  private final Semaphore link = new Semaphore(0);

  private final AtomicInteger requests = new AtomicInteger();
  private final TaskContext context =
      (TaskContext)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {TaskContext.class},
              (_, _, range) -> read((long) range[1], (long) range[2]));

  private static byte[] block(int seed) {
    Batch batch = new Batch(List.of(Type.BIGINT));
    new SplittableRandom(seed).longs(700).forEach(batch.column(0)::appendLong);
    batch.setSize(700);
    return new Blocks().encode(batch, 0);
  }

  /** With little memory, blocks lie across requests. */
  @ParameterizedTest
  @ValueSource(longs = {1 << 30, 64 << 10})
  void eachBlockIsDeliveredAsSoonAsItHasArrived(long memory) throws IOException {
    int blocks = 10;
    long size =
        Blocks.write(segment, 0, IntStream.range(0, blocks).mapToObj(FetcherTest::block).toList());
    List<Read> reads = List.of(new Read(segment.finish(0), 0, size));

    try (Fetcher fetcher =
        new Fetcher(new Setup(context, null, memory), reads, Fetcher.Cursor.START)) {
      for (int index = 0; index < blocks; index++) {
        byte[] expected = block(index);
        link.release(100);
        assertThat(fetcher.poll()).as("a part of a block").isNull();
        link.release(expected.length - 100);
        byte[] got = null;
        for (int slices = 0; got == null && slices < 500; slices++) {
          got = fetcher.poll();
        }
        assertThat(got).isEqualTo(expected);
      }
      assertThat(fetcher.isDone()).isTrue();
    }
  }

  @Test
  void aResumedTaskGivesItsFirstRequestTheWholeLink() throws IOException {
    long size = Blocks.write(segment, 0, List.of(block(0)));
    List<Read> reads = Collections.nCopies(20, new Read(segment.finish(0), 0, size));
    var saved = new StateReader(new ByteArrayInputStream(new byte[] {1}), List.of());

    try (Fetcher fetcher =
        new Fetcher(new Setup(context, saved, 1 << 30), reads, Fetcher.Cursor.START)) {
      for (int slices = 0; slices < 10 || requests.get() == 0; slices++) {
        assertThat(fetcher.poll()).isNull();
      }
      assertThat(requests).hasValue(1);

      link.release((int) (20 * size));
      while (!fetcher.isDone()) {
        byte[] _ = fetcher.poll();
      }
      assertThat(requests).hasValue(20);
    }
  }

  /** A range whose bytes each wait for the link. */
  private InputStream read(long offset, long length) {
    requests.incrementAndGet();
    return new ByteArrayInputStream(segment.bytes.toByteArray(), (int) offset, (int) length) {
      @Override
      public synchronized int read(byte[] buffer, int at, int most) {
        link.acquireUninterruptibly();
        return super.read(buffer, at, 1);
      }
    };
  }

  private static final class Segment extends ObjectWriter {
    final ByteArrayOutputStream bytes = new ByteArrayOutputStream();

    @Override
    public String key() {
      return "key";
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
      return new StoredObject(key(), bytes.size(), 0, rows);
    }
  }
}
