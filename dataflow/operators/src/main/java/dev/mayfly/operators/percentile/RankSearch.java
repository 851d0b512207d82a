package dev.mayfly.operators.percentile;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Fraction;
import dev.mayfly.operators.expression.Comparing;
import dev.mayfly.operators.state.StateReader;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds a percentile in a few passes over a group's runs, in a fixed amount of memory. The first
 * counts the rows. Each later one divides the range that holds the answer into bins, and keeps one.
 */
public final class RankSearch {
  /** A group of many runs may have spilled, so it gets more bins and fewer passes. */
  private static final int LEAST_BINS = 16;

  private static final int MOST_BINS = 1024;
  private static final int BINS_PER_RUN = 4;

  private final Fraction fraction;
  private final RunReader run = new RunReader();
  private final long[] pageValues = new long[RunWriter.PAGE_ENTRIES];
  private final long[] pageCounts = new long[RunWriter.PAGE_ENTRIES];
  private final long[] counts = new long[MOST_BINS];
  private final long[] least = new long[MOST_BINS];
  private final long[] greatest = new long[MOST_BINS];

  /** The two values that a percentile lies between. */
  private final Vector nearest;

  /** The group's rows, or zero in the first pass. */
  private long rows;

  /** The range of values that holds the answer, with both its ends. */
  private long low;

  private long high;

  /** The ranks within that range, from zero, of the two nearest values. They may be the same. */
  private long lowRank;

  private long highRank;

  private int bins = 1;
  private int shift;

  /** Starts with no group, or with what {@link #save} wrote. */
  public RankSearch(Fraction fraction, Type valueType, @Nullable StateReader saved)
      throws IOException {
    this.fraction = fraction;
    this.nearest = new Vector(valueType);
    if (saved == null) {
      startGroup();
      return;
    }
    rows = saved.readLong();
    lowRank = saved.readLong();
    highRank = saved.readLong();
    startPass(saved.readLong(), saved.readLong(), saved.readInt());
    for (int bin = 0; bin < bins; bin++) {
      count(bin, saved.readLong(), saved.readLong(), saved.readLong());
    }
  }

  public void save(StateWriter out) throws IOException {
    for (long number : new long[] {rows, lowRank, highRank, low, high}) {
      out.writeLong(number);
    }
    out.writeInt(bins);
    for (int bin = 0; bin < bins; bin++) {
      out.writeLong(least[bin]);
      out.writeLong(greatest[bin]);
      out.writeLong(counts[bin]);
    }
  }

  private void startGroup() {
    rows = 0;
    startPass(Long.MIN_VALUE, Long.MAX_VALUE, 2);
  }

  private void startPass(long from, long to, int count) {
    low = from;
    high = to;
    bins = count;
    int bits = Long.SIZE - Long.numberOfLeadingZeros(to - from);
    shift = Math.max(0, bits - Integer.numberOfTrailingZeros(count));
    Arrays.fill(counts, 0, count, 0);
    Arrays.fill(least, 0, count, Long.MAX_VALUE);
    Arrays.fill(greatest, 0, count, Long.MIN_VALUE);
  }

  /** Takes the next run of this pass. */
  public void visit(Vector runs, int row) {
    run.open(runs, row);
    while (run.nextPage() && run.first() <= high) {
      if (run.first() >= low && run.last() <= high && binOf(run.first()) == binOf(run.last())) {
        count(binOf(run.first()), run.first(), run.last(), run.rows());
      } else if (run.last() >= low) {
        for (int at = run.readPage(pageValues, pageCounts, 0) - 1; at >= 0; at--) {
          long value = pageValues[at];
          if (value >= low && value <= high) {
            count(binOf(value), value, value, pageCounts[at]);
          }
        }
      }
    }
  }

  private int binOf(long value) {
    return (int) ((value - low) >>> shift);
  }

  private void count(int bin, long from, long to, long count) {
    counts[bin] += count;
    least[bin] = Math.min(least[bin], from);
    greatest[bin] = Math.max(greatest[bin], to);
  }

  /**
   * Ends a pass over this many runs. If no other is needed, it appends the result and returns true.
   */
  public boolean endPass(long runs, Vector result) {
    if (rows == 0) {
      rows = counts[0] + counts[1];
      if (rows == 0) {
        result.appendNull();
        return true;
      }
      Place place = Place.of(fraction, rows);
      lowRank = fraction.descending() ? rows - 1 - place.after() : place.before();
      highRank = lowRank + place.after() - place.before();
    }
    int bin = 0;
    for (; lowRank >= counts[bin]; bin++) {
      lowRank -= counts[bin];
      highRank -= counts[bin];
    }
    if (highRank < counts[bin] && least[bin] < greatest[bin]) {
      startPass(
          least[bin],
          greatest[bin],
          Math.clamp(Long.highestOneBit(BINS_PER_RUN * runs), LEAST_BINS, MOST_BINS));
      return false;
    }
    int next = bin;
    for (; highRank >= counts[next]; next++) {
      highRank -= counts[next];
    }
    write(greatest[bin], least[next], result);
    startGroup();
    return true;
  }

  private void write(long lower, long higher, Vector result) {
    nearest.clear();
    nearest.appendLong(valueOf(fraction.descending() ? higher : lower));
    nearest.appendLong(valueOf(fraction.descending() ? lower : higher));
    if (fraction.continuous()) {
      Place.of(fraction, rows).interpolate(nearest, 0, nearest, 1, result);
    } else {
      result.appendFrom(nearest, 0);
    }
  }

  private long valueOf(long sortable) {
    return nearest.type().isFloating() ? Comparing.ofRank(sortable) : sortable;
  }
}
