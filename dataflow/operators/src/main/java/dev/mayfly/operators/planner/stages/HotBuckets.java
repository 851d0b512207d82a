package dev.mayfly.operators.planner.stages;

import dev.mayfly.operators.exchange.BucketSet;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.operators.planner.estimates.Sizes;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Finds the buckets of a measured exchange that would hold up its stage, if each were one task's.
 * Any choice gives the same answer. See journal/hot-buckets.md.
 */
public record HotBuckets(Stages stages, Sizes sizes, Costs costs) {
  /**
   * What it takes to share a hot bucket among tasks.
   *
   * @param results how many results of a stage it is to work out one row
   * @param moves how many more times its rows are read or written
   * @param stages how many more stages follow one another, planning included
   */
  public record Remedy(int results, int moves, int stages) {
    /** Its rows are read once more, or what is made of them is exchanged once more. */
    public static final Remedy ANOTHER_EXCHANGE = new Remedy(1, 2, 2);
  }

  /** Returns none unless the remedy takes less time than the hottest bucket would. */
  public BucketSet of(Sent sent, Remedy remedy) {
    return stages.decide(() -> find(stages.measure(sent), sent.buckets(), remedy));
  }

  private BucketSet find(Measured size, int buckets, Remedy remedy) {
    // A hot key's rows pack into few bytes, so it is mostly their number that tells.
    double perRow = costs.perRow() + costs.perResult() * remedy.results();
    long[] weights = size.weights(buckets, costs.perByte(), perRow);
    long[] ascending = Arrays.stream(weights).sorted().toArray();
    double all = (double) Math.max(1, Arrays.stream(weights).sum());
    // On a large fleet every bucket is several slots' share, which a level of mergers divides.
    long usual = ascending[(buckets - 1) / 2];
    BitSet hot = new BitSet();
    double hotPart = 0;
    for (int bucket = 0; bucket < buckets; bucket++) {
      if ((double) (weights[bucket] - usual) > all / sizes.slots()) {
        hot.set(bucket);
        hotPart += (double) weights[bucket] / all;
      }
    }
    double moving = costs.intake((double) size.bytes(), (double) size.rows());
    double work = moving + (double) size.rows() * costs.perResult() * remedy.results();
    double alone = work * (double) (ascending[buckets - 1] - usual) / all;
    double shared =
        (work + hotPart * remedy.moves() * moving) / sizes.slots()
            + remedy.stages() * costs.perStage();
    return new BucketSet(alone > shared ? hot : new BitSet(), buckets);
  }
}
