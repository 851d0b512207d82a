package dev.mayfly.operators.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.task.LostObjectException;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.operators.pipeline.Setup;
import java.io.ByteArrayInputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** A segment whose first partition is empty and whose second is too large to be fetched whole. */
class FormatOneSegmentTest {
  private static final int ENTRY = SegmentIndex.ENTRY_BYTES;
  private static final int SIZE = 1 << 20;

  private static byte[] segment() {
    ByteBuffer bytes = ByteBuffer.allocate(SIZE);
    for (long end : new long[] {2 * ENTRY, SIZE}) {
      int entry = bytes.position();
      bytes.putLong(2 * ENTRY).putLong(end);
      CRC32C checksum = new CRC32C();
      checksum.update(bytes.array(), entry, 2 * Long.BYTES);
      bytes.putInt((int) checksum.getValue());
    }
    return bytes.array();
  }

  /** Every read of an entry is answered with the first. Returns the number of blocks. */
  private static int fetch(int partition) throws Exception {
    InvocationHandler reads =
        (_, _, arguments) -> {
          int length = (int) (long) arguments[2];
          int offset = length == ENTRY ? 0 : (int) (long) arguments[1];
          return new ByteArrayInputStream(segment(), offset, length);
        };
    Class<?>[] types = {TaskContext.class};
    var context = (TaskContext) Proxy.newProxyInstance(types[0].getClassLoader(), types, reads);
    List<StoredObject> segments = List.of(new StoredObject("0.rows", SIZE, 0, 0));
    Setup setup = new Setup(context, null, 64 << 20);
    int blocks = 0;
    try (Fetcher fetcher = new Fetcher(setup, segments, partition, 2, Fetcher.Cursor.START)) {
      while (!fetcher.isDone()) {
        blocks += fetcher.poll() == null ? 0 : 1;
      }
    }
    return blocks;
  }

  @Test
  void anEmptyPartitionIsRead() throws Exception {
    assertThat(fetch(0)).isZero();
  }

  @Test
  void anEmptyEntryInPlaceOfAFullOneLosesTheSegment() {
    assertThatThrownBy(() -> fetch(1))
        .isInstanceOf(LostObjectException.class)
        .hasMessageContaining("in the wrong place");
  }
}
