package dev.mayfly.operators.exchange;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Some of an exchange's {@code count} buckets, such as those with hot keys. It never changes. */
public record BucketSet(BitSet chosen, int count) implements Serializable {
  public static final BucketSet ALL = new BucketSet(BitSet.valueOf(new long[] {1}), 1);

  public boolean isEmpty() {
    return chosen.isEmpty();
  }

  public boolean isAll() {
    return chosen.cardinality() == count;
  }

  public BucketSet others() {
    BitSet others = (BitSet) chosen.clone();
    others.flip(0, count);
    return new BucketSet(others, count);
  }

  /** As {@link Buckets#covering}. */
  public BucketSet covering(int otherCount) {
    if (otherCount == count) {
      return this;
    }
    BitSet covered = new BitSet();
    for (Buckets run : within(new Buckets(0, count, count))) {
      Buckets own = run.covering(otherCount);
      covered.set(own.from(), own.to());
    }
    return new BucketSet(covered, otherCount);
  }

  /** The runs of a range's buckets that cover the chosen ones in it. They never overlap. */
  public List<Buckets> within(Buckets range) {
    if (isAll()) {
      return List.of(range);
    }
    BitSet own = covering(range.count()).chosen;
    List<Buckets> runs = new ArrayList<>();
    int from = own.nextSetBit(range.from());
    while (from >= 0 && from < range.to()) {
      int to = Math.min(own.nextClearBit(from), range.to());
      runs.add(new Buckets(from, to, range.count()));
      from = own.nextSetBit(to);
    }
    return runs;
  }
}
