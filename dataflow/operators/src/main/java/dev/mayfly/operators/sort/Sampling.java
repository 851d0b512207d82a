package dev.mayfly.operators.sort;

import dev.mayfly.api.task.TaskContext;
import dev.mayfly.operators.exchange.Routing;
import dev.mayfly.operators.hash.Hasher;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import java.util.SplittableRandom;

/**
 * Routes rows at random, so that each bucket gets half as many as the one before. The buckets from
 * any one on are then a fair sample, whose size can be chosen once the rows have been counted.
 */
public record Sampling() implements Operator.Spec {
  public static final int BUCKETS = Integer.SIZE;

  @Override
  public Operator open(Operator input, Setup setup) {
    TaskContext task = setup.context();
    SplittableRandom random = new SplittableRandom(Hasher.mix(task.origin()) + task.position());
    return new Routing(
        input, BUCKETS, (_, _) -> Integer.numberOfLeadingZeros(random.nextInt() | 1));
  }
}
