package dev.mayfly.operators.percentile;

import dev.mayfly.api.data.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The values of groups that are numbered from zero, on their way into runs. */
public final class GroupValues {
  /** A group's values are not tallied until there are this many, and twice its different ones. */
  private static final int LEAST_TALLIED = 1 << 14;

  private static final int FIRST_ROOM = 2;
  private static final int ARRAY_OVERHEAD = 16;
  private static final int TALLY_OVERHEAD = 80;

  /** A stack in which each tally is under half of the next, so that a value is merged seldom. */
  private record Tallies(Tally top, @Nullable Tallies rest) {}

  private final RunWriter writer = new RunWriter();
  private final RunReader reader = new RunReader();
  private long[][] fresh = {};
  private int[] freshRows = {};
  private @Nullable Tallies[] tallied = {};
  private long bytes;
  private int mostEntries;

  public void grow(int capacity) {
    fresh = Arrays.copyOf(fresh, capacity);
    freshRows = Arrays.copyOf(freshRows, capacity);
    tallied = Arrays.copyOf(tallied, capacity);
  }

  public void reset(int group) {
    bytes -= bytesOf(group);
    fresh[group] = null;
    freshRows[group] = 0;
    tallied[group] = null;
  }

  public void add(int group, long value) {
    if (fresh[group] == null || freshRows[group] == fresh[group].length) {
      makeRoom(group);
    }
    fresh[group][freshRows[group]++] = value;
  }

  private void makeRoom(int group) {
    Tallies tallies = tallied[group];
    int rows = freshRows[group];
    if (rows >= LEAST_TALLIED && (tallies == null || rows >= 2 * tallies.top().size)) {
      tallyFresh(group);
      return;
    }
    bytes -= bytesOf(group);
    fresh[group] = rows == 0 ? new long[FIRST_ROOM] : Arrays.copyOf(fresh[group], 2 * rows);
    bytes += bytesOf(group);
  }

  public void addRun(int group, Vector runs, int row) {
    if (reader.open(runs, row).entries() > 0) {
      push(group, Tally.of(reader));
    }
  }

  private void tallyFresh(int group) {
    if (freshRows[group] > 0) {
      push(group, Tally.of(fresh[group], freshRows[group]));
      freshRows[group] = 0;
    }
  }

  private void push(int group, Tally tally) {
    bytes -= bytesOf(group);
    Tally top = tally;
    Tallies rest = tallied[group];
    for (; rest != null && 2 * top.size >= rest.top().size; rest = rest.rest()) {
      top = top.plus(rest.top());
    }
    tallied[group] = new Tallies(top, rest);
    mostEntries = Math.max(mostEntries, top.size);
    bytes += bytesOf(group);
  }

  /** Appends all of a group's values as one run. It keeps no tally, which would take more room. */
  public void writeRun(int group, Vector out) {
    Tally all = freshRows[group] == 0 ? null : Tally.of(fresh[group], freshRows[group]);
    for (Tallies each = tallied[group]; each != null; each = each.rest()) {
      all = all == null ? each.top() : all.plus(each.top());
    }
    if (all == null) {
      out.appendEmpty(1);
    } else {
      writer.append(all, out);
    }
  }

  /** The most different values that any one tally has had. */
  public int mostEntries() {
    return mostEntries;
  }

  /** The heap that this many groups take. */
  public long usedBytes(int groups) {
    return 3L * Integer.BYTES * groups + bytes;
  }

  /** What a group takes beyond an empty one. */
  public long bytesOf(int group) {
    long total =
        fresh[group] == null ? 0 : ARRAY_OVERHEAD + (long) Long.BYTES * fresh[group].length;
    for (Tallies each = tallied[group]; each != null; each = each.rest()) {
      total += TALLY_OVERHEAD + 2L * Long.BYTES * each.top().values.length;
    }
    return total;
  }
}
