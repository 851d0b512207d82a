package dev.mayfly.operators.planner.steps;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.operators.aggregate.FinalAggregation;
import dev.mayfly.operators.aggregate.Grouping;
import dev.mayfly.operators.exchange.BucketSet;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.planner.estimates.Sizes;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.operators.planner.stages.Exchanges;
import dev.mayfly.operators.planner.stages.Flow;
import dev.mayfly.operators.planner.stages.HotBuckets;
import dev.mayfly.operators.planner.stages.Measured;
import dev.mayfly.operators.planner.stages.Sent;
import dev.mayfly.operators.planner.stages.Shuffle;
import dev.mayfly.operators.sort.Clusters;
import java.util.List;
import java.util.stream.IntStream;

/** Plans a grouping, with an exchange for those rows whose groups are not yet in one task. */
public record GroupStages(
    Exchanges exchanges, Sizes sizes, HotBuckets hotBuckets, PercentileStages percentiles) {
  /**
   * Aggregates a flow whose rows are a grouping's input.
   *
   * @param preferred the keys by which the next step would like the groups to be partitioned
   */
  public Flow group(Flow rows, Grouping grouping, Plan aggregate, List<Integer> preferred) {
    List<Integer> keys = keysOf(grouping);
    if (PercentileStages.areNeededBy(grouping)) {
      return finish(
          percentiles.find(rows, grouping, sizes.bytes(Plans.inputs(aggregate).getFirst())),
          PercentileStages.finishing(grouping),
          aggregate);
    }
    boolean needsStates = grouping.grows() && !grouping.fromStates();
    if (!needsStates && rows.isApartBy(keys)) {
      return rows.eachBranch(branch -> group(branch, grouping, aggregate, preferred));
    }
    if (!needsStates && (sizes.staysInOneTask(rows.width()) || rows.holdsEachGroup(keys))) {
      return finish(rows, grouping, aggregate);
    }
    List<Integer> by = !preferred.isEmpty() && keys.containsAll(preferred) ? preferred : keys;
    Flow states =
        exchanges.shuffleThen(
            rows.named("partial aggregate"),
            new Shuffle(by, sizes.bytes(aggregate), grouping),
            sent -> read(sent, grouping.ofStates()));
    return states.branches().size() == 1
        ? finish(states, grouping.ofStates(), aggregate)
        : states.eachBranch(branch -> finish(branch, grouping.ofStates(), aggregate));
  }

  private static List<Integer> keysOf(Grouping grouping) {
    return IntStream.of(grouping.keyColumns()).boxed().toList();
  }

  /** An exchange by only some of the keys can be hot. Those buckets are dealt again, by all. */
  private Flow read(Sent sent, Grouping ofStates) {
    List<Integer> by = sent.shuffle().keys();
    List<Integer> keys = keysOf(ofStates);
    BucketSet hot =
        by.containsAll(keys)
            ? BucketSet.ALL.others()
            : hotBuckets.of(sent, HotBuckets.Remedy.ANOTHER_EXCHANGE);
    if (hot.isEmpty()) {
      return exchanges.readMeasured(sent, Measured::tableBytes, null);
    }
    Flow dealt =
        exchanges.shuffle(
            exchanges.readHot(sent.only(hot)).named("deal by all keys"),
            new Shuffle(keys, sent.shuffle().estimate(), ofStates),
            Measured::tableBytes);
    Flow others = exchanges.readMeasured(sent.only(hot.others()), Measured::tableBytes, null);
    return Flow.together(List.of(others, dealt)).apartBy(by);
  }

  private static Flow finish(Flow flow, Grouping grouping, Plan aggregate) {
    List<Integer> keys = keysOf(grouping);
    List<SortKey> sorted =
        flow.order().keys().stream().takeWhile(key -> keys.contains(key.column())).toList();
    Operator.Spec step = new FinalAggregation.Spec(grouping);
    return flow.partitionBy(flow.isGroupedBy(keys) ? flow.partitionedBy() : List.of())
        .then(
            sorted.isEmpty() ? step : new Clusters.Spec(flow.types(), sorted, step),
            aggregate.schema().types())
        .named("aggregate")
        .unsplittable();
  }
}
