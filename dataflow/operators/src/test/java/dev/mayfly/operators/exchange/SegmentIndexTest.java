package dev.mayfly.operators.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.task.LostObjectException;
import dev.mayfly.operators.exchange.SegmentIndex.Range;
import dev.mayfly.operators.state.Place;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class SegmentIndexTest {
  private static final int ENTRY = SegmentIndex.ENTRY_BYTES;
  private static final Place FIRST = new Place("key", 0);
  private static final Place SECOND = new Place("key", ENTRY);

  @Test
  void anEntryIsCheckedByItself() throws IOException {
    byte[] index =
        ByteBuffer.allocate(2 * ENTRY)
            .put(SegmentIndex.encode(new Range(40, 140), FIRST))
            .put(SegmentIndex.encode(new Range(140, 190), SECOND))
            .array();
    index[3] ^= 1;
    assertThat(SegmentIndex.decode(index, ENTRY, SECOND)).isEqualTo(new Range(140, 190));
    assertThatThrownBy(() -> SegmentIndex.decode(index, 0, FIRST))
        .isInstanceOf(LostObjectException.class);
  }

  @Test
  void anEntryPassesInNoOtherPlace() {
    byte[] empty = SegmentIndex.encode(new Range(500, 500), FIRST);
    for (int other = 1; other < 4096; other++) {
      for (Place place :
          new Place[] {new Place("key", (long) other * ENTRY), new Place("key" + other, 0)}) {
        assertThatThrownBy(() -> SegmentIndex.decode(empty, 0, place))
            .isInstanceOf(LostObjectException.class);
      }
    }
  }

  @Test
  void anEntryOfFormatOneIsRead() throws IOException {
    ByteBuffer entry = ByteBuffer.allocate(ENTRY).putLong(40).putLong(140);
    CRC32C checksum = new CRC32C();
    checksum.update(entry.array(), 0, 16);
    entry.putInt((int) checksum.getValue());
    assertThat(SegmentIndex.decode(entry.array(), 0, FIRST)).isEqualTo(new Range(40, 140));
  }
}
