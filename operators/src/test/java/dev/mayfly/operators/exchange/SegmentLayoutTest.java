package dev.mayfly.operators.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.task.LostObjectException;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.operators.exchange.SegmentIndex.Range;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class SegmentLayoutTest {
  private static final int ENTRY = SegmentIndex.ENTRY_BYTES;
  private static final long[] SIZES = {0, 70, 0, 0, 30, 30, 0};

  private static Range locate(SegmentLayout layout, byte[] bytes, int partition)
      throws LostObjectException {
    StoredObject segment = new StoredObject("key", bytes.length, 0, 0);
    Range head = layout.head(segment, partition, SIZES.length);
    byte[] read = Arrays.copyOfRange(bytes, (int) head.start(), (int) head.end());
    return layout.locate(segment, read, partition, SIZES.length);
  }

  /** Copies each entry over each other one. Only an equal copy may pass. */
  private static void checkMisplacedEntries(SegmentLayout layout, byte[] bytes, int stride)
      throws LostObjectException {
    for (int to = 0; to < SIZES.length; to++) {
      int partition = to;
      Range range = locate(layout, bytes, partition);
      assertThat(range.end() - range.start()).isEqualTo(SIZES[partition]);
      for (int from = 0; from < SIZES.length; from++) {
        byte[] damaged = bytes.clone();
        System.arraycopy(bytes, from * stride, damaged, to * stride, ENTRY);
        if (!Arrays.equals(damaged, bytes)) {
          assertThatThrownBy(() -> locate(layout, damaged, partition))
              .isInstanceOf(LostObjectException.class);
        }
      }
    }
  }

  @Test
  void packedEntryInAnotherPlaceIsRefused() throws LostObjectException {
    byte[] index = SegmentIndex.encode(SIZES);
    byte[] bytes = Arrays.copyOf(index, index.length + (int) Arrays.stream(SIZES).sum());
    checkMisplacedEntries(SegmentLayout.PACKED, bytes, ENTRY);
  }

  @Test
  void slottedEntryInAnotherPlaceIsRefused() throws LostObjectException {
    int slot = 100;
    byte[] bytes = new byte[slot * SIZES.length];
    for (int partition = 0; partition < SIZES.length; partition++) {
      long start = (long) partition * slot + ENTRY;
      byte[] entry = SegmentIndex.encode(new Range(start, start + SIZES[partition]));
      System.arraycopy(entry, 0, bytes, partition * slot, ENTRY);
    }
    checkMisplacedEntries(SegmentLayout.SLOTTED, bytes, slot);
  }
}
