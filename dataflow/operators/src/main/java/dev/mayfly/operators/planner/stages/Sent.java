package dev.mayfly.operators.planner.stages;

import dev.mayfly.api.data.Type;
import dev.mayfly.operators.exchange.BucketSet;
import dev.mayfly.operators.exchange.Contents;
import dev.mayfly.operators.join.JoinSpec;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.List;

/**
 * The exchange of one closed stage, or of the two that a forked flow became.
 *
 * @param diverted whether it is the rows that left the flow before its sink
 * @param shuffle the one that a merger would repeat
 * @param stored its segments that an earlier job wrote
 * @param part the buckets that count. Any but all must be measured to be read
 */
public record Sent(
    List<Integer> stages,
    boolean diverted,
    int producers,
    List<Type> types,
    int buckets,
    Shuffle shuffle,
    List<Contents> stored,
    BucketSet part) {
  Sent(
      List<Integer> stages,
      boolean diverted,
      int producers,
      List<Type> types,
      int buckets,
      Shuffle shuffle) {
    this(stages, diverted, producers, types, buckets, shuffle, List.of(), BucketSet.ALL);
  }

  /** Its rows in the buckets that cover these. It must be whole. */
  public Sent only(BucketSet some) {
    return new Sent(
        stages, diverted, producers, types, buckets, shuffle, stored, some.covering(buckets));
  }

  /** The same rows, for one task to read. */
  public Sent forOneTask() {
    return new Sent(
        stages,
        diverted,
        producers,
        types,
        buckets,
        new Shuffle(List.of(), shuffle.estimate(), null));
  }

  /** As a join's side, on the keys that it was sent by. */
  public JoinSpec.Side side() {
    return new JoinSpec.Side(types, Plans.toArray(shuffle.keys()));
  }
}
