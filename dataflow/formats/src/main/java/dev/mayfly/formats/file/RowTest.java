package dev.mayfly.formats.file;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import org.jspecify.annotations.Nullable;

/**
 * Tells a reader which rows an operator would drop, so that their other columns need no decoding. A
 * reader may ignore it, and may show it rows that are deleted.
 */
public interface RowTest {
  /**
   * Chooses among rows that have only the test's columns, each by its own values.
   *
   * @return valid until the next call, or null if a row can't be judged. The operator must then see
   *     all of these rows.
   */
  @Nullable Chosen choose(Batch rows);

  /** Whether it costs no more than decoding does and judges every row, so that it may go first. */
  default boolean isCheap() {
    return false;
  }

  /** For a test of one column: whether it may keep null, or a value between the two of a range. */
  default boolean mayKeep(Vector range) {
    return true;
  }
}
