package dev.mayfly.formats;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.ahead.ReadAhead;
import dev.mayfly.formats.ahead.ReadAhead.Range;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A long range is read over two connections at a time, within the budget of requests. */
@Timeout(60)
class LongReadsTest {
  private static final int MB = 1 << 20;
  private static final long WINDOW = 64 * MB;

  private final InputFile file = new InputFile("f", 1L << 40, "etag");
  private final List<Range> requests = new CopyOnWriteArrayList<>();
  private final AtomicLong fetched = new AtomicLong();

  private interface Gate {
    void pass(long position) throws InterruptedException;
  }

  /** The second figure is what 3,000 workers on S3 must read with each request. */
  @ParameterizedTest
  @CsvSource({"0, 8", "53000000, 4", "1000000000, 1"})
  void theScarcerRequestsAreTheLongerTheyGet(long bytesPerRequest, int expected)
      throws IOException {
    Range range = new Range(12_345, 260 * MB);
    try (ReadAhead queue = new ReadAhead(source(_ -> {}), bytesPerRequest, WINDOW);
        InputStream in = queue.stream(file, range, true)) {
      byte[] buffer = new byte[100_003];
      long at = range.start();
      for (int count; (count = in.read(buffer)) >= 0; at += count) {
        assertThat(buffer[0]).isEqualTo(byteAt(at));
        assertThat(buffer[count - 1]).isEqualTo(byteAt(at + count - 1));
      }
      assertThat(at).isEqualTo(range.end());
    }
    assertThat(requests).hasSize(expected);
    assertThat(fetched).hasValue(range.length());
  }

  /** The first request stops halfway until the second has bytes, so one at a time would hang. */
  @ParameterizedTest
  @CsvSource({"true", "false"})
  void theNextRequestFlowsWhileTheFirstIsBehind(boolean isText) throws IOException {
    CountDownLatch second = new CountDownLatch(1);
    Gate gate =
        position -> {
          if (position >= 33 * MB) {
            second.countDown();
          } else if (position >= 16 * MB && position < 32 * MB) {
            second.await();
          } else {
            Thread.sleep(1);
          }
        };
    List<Range> columns =
        LongStream.range(0, 16).mapToObj(n -> new Range(4 * n * MB, 4 * (n + 1) * MB)).toList();
    try (ReadAhead queue = new ReadAhead(source(gate), 0, WINDOW)) {
      for (InputStream in :
          isText
              ? List.of(queue.stream(file, new Range(0, 64 * MB), false))
              : queue.ranges(file, columns)) {
        in.transferTo(OutputStream.nullOutputStream());
      }
    }
    assertThat(requests).containsExactly(new Range(0, 32 * MB), new Range(32 * MB, 64 * MB));
  }

  @Test
  void aRangeThatIsGivenUpStartsNoFurtherRequests() throws IOException {
    try (ReadAhead queue = new ReadAhead(source(_ -> {}), 0, WINDOW)) {
      try (InputStream in = queue.stream(file, new Range(0, 3_200L * MB), false)) {
        assertThat(in.read()).isZero();
      }
      assertThat(queue.stream(file, new Range(1, 2), false).read()).isOne();
    }
    assertThat(requests).hasSizeLessThanOrEqualTo(3);
  }

  private static byte byteAt(long position) {
    return (byte) (position % 251);
  }

  private FileSource source(Gate gate) {
    return (_, offset, length) -> {
      requests.add(new Range(offset, offset + length));
      return new InputStream() {
        private long position = offset;

        @Override
        public int read() {
          return byteAt(position++) & 0xff;
        }

        @Override
        public int read(byte[] into, int at, int wanted) throws IOException {
          try {
            gate.pass(position);
          } catch (InterruptedException e) {
            throw new InterruptedIOException();
          }
          for (int i = 0; i < wanted; i++) {
            into[at + i] = byteAt(position++);
          }
          fetched.addAndGet(wanted);
          return wanted;
        }
      };
    };
  }
}
