package dev.mayfly.operators.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.task.LostObjectException;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class SegmentIndexTest {
  @Test
  void anEntryIsCheckedByItself() throws IOException {
    byte[] index = SegmentIndex.encode(new long[] {100, 50});
    index[3] ^= 1;
    assertThat(SegmentIndex.decode(index, SegmentIndex.ENTRY_BYTES, "key"))
        .isEqualTo(new SegmentIndex.Range(140, 190));
    assertThatThrownBy(() -> SegmentIndex.decode(index, 0, "key"))
        .isInstanceOf(LostObjectException.class);
  }
}
