package dev.mayfly.operators.aggregate;

import dev.mayfly.api.data.Batch;
import dev.mayfly.operators.expression.Selection;
import dev.mayfly.operators.hash.Hasher;
import dev.mayfly.operators.pipeline.Sink;
import java.io.IOException;

/**
 * Sends rows around a partial aggregation's table while nearly every one would start a group, since
 * the table then costs cache misses and saves no bytes.
 *
 * <p>Meanwhile it remembers two small sets of hashes. The latest keys catch a hot one, whose rows
 * still go to the table, or one consumer would get them all. A sample of all keys shows when enough
 * are coming back for the table to pay again.
 */
final class Bypass {
  /** How many rows each decision rests on. */
  private static final int TRIAL_ROWS = 1 << 16;

  /** It opens when under one row in this many finds its group in the table. */
  private static final int ROWS_PER_HIT_TO_OPEN = 32;

  /** It closes when one row in this many would. */
  private static final int ROWS_PER_HIT_TO_CLOSE = 8;

  private static final int LATEST = 1 << 14;
  private static final int SAMPLED = 1 << 16;
  private static final int KEYS_PER_SAMPLE = 64;

  private enum State {
    WATCHING,
    OPEN,
    /** For good. The table lacks the keys that went around, so another trial would mislead. */
    CLOSED
  }

  private final int[] keyColumns;
  private final SingleRows singles;
  private final Sink next;
  private final Hasher hasher = new Hasher();
  private final Selection hot = new Selection();
  private final Selection cold = new Selection();
  private final Batch subset;
  private int[] latest = {};
  private int[] sampled = {};
  private State state;
  private int rows;
  private int hits;

  Bypass(Grouping grouping, Sink next) {
    this.keyColumns = grouping.keyColumns();
    this.singles = new SingleRows(grouping);
    this.next = next;
    this.subset = new Batch(grouping.inputTypes());
    // States come a producer at a time, and repeat only from the second. A group that grows holds
    // its rows more tightly than a state for each would.
    this.state = grouping.fromStates() || grouping.grows() ? State.CLOSED : State.WATCHING;
  }

  /** Passes some rows on, and returns those that are left for the table. */
  Batch divert(Batch batch) throws IOException {
    if (state != State.OPEN) {
      return batch;
    }
    long[] hashes = hasher.hash(batch.select(keyColumns));
    hot.clear(batch.size());
    cold.clear(batch.size());
    for (int row = 0; row < batch.size(); row++) {
      (remember(latest, hashes[row]) ? hot : cold).add(row);
      if (((hashes[row] >>> 16) & (KEYS_PER_SAMPLE - 1)) == 0 && remember(sampled, hashes[row])) {
        hits += KEYS_PER_SAMPLE;
      }
    }
    count(batch.size());
    if (cold.size() > 0) {
      next.add(singles.states(hot.size() == 0 ? batch : cold.copy(batch, subset)));
    }
    return hot.copy(batch, subset);
  }

  /** Hears how many rows the table took, and how many groups those started. */
  void added(int taken, int started) {
    if (state == State.WATCHING) {
      hits += taken - started;
      count(taken);
    }
  }

  /** Returns whether the hash was already there. */
  private static boolean remember(int[] set, long hash) {
    int at = (int) hash & (set.length - 1);
    int before = set[at];
    set[at] = (int) (hash >>> Integer.SIZE);
    return before == set[at];
  }

  private void count(int more) {
    rows += more;
    if (rows < TRIAL_ROWS) {
      return;
    }
    if (state == State.WATCHING && hits < rows / ROWS_PER_HIT_TO_OPEN) {
      state = State.OPEN;
      latest = new int[LATEST];
      sampled = new int[SAMPLED];
    } else if (state == State.OPEN && hits >= rows / ROWS_PER_HIT_TO_CLOSE) {
      state = State.CLOSED;
    }
    rows = 0;
    hits = 0;
  }
}
