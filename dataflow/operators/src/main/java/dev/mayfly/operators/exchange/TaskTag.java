package dev.mayfly.operators.exchange;

import dev.mayfly.api.task.TaskContext;
import dev.mayfly.operators.hash.Hasher;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import java.util.Arrays;

/**
 * Adds a column by which an exchange can send a row back to the task that read it, in a later scan
 * with the same tasks. It stands for the payload, which every piece of a split task keeps.
 */
public record TaskTag() implements Operator.Spec {
  @Override
  public Operator open(Operator input, Setup setup) {
    int bucket = bucketOf(setup.context()).from();
    return new Routing(input, Buckets.MOST_IN_A_SEGMENT, (_, _) -> bucket);
  }

  static Buckets bucketOf(TaskContext task) {
    int bucket =
        Math.floorMod(Hasher.mix(Arrays.hashCode(task.payload())), Buckets.MOST_IN_A_SEGMENT);
    return new Buckets(bucket, bucket + 1, Buckets.MOST_IN_A_SEGMENT);
  }
}
