package dev.mayfly.operators.planner;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.operators.planner.estimates.Sizes;
import dev.mayfly.operators.planner.stages.Exchanges;
import dev.mayfly.operators.planner.stages.Flow;
import dev.mayfly.operators.planner.stages.Measured;
import dev.mayfly.operators.planner.stages.Sent;
import dev.mayfly.operators.planner.stages.Shuffle;
import dev.mayfly.operators.planner.stages.Stages;
import dev.mayfly.operators.sort.Gathering;
import dev.mayfly.operators.sort.Sort;
import java.util.List;

/** Ends a job with the stages that bring its rows to their {@link Destination}. */
record Writers(Stages stages, Exchanges exchanges, Sizes sizes) {
  /** A key's rows are shared among tasks only in pieces of this weight, so that files are large. */
  private static final long LEAST_PIECE = 64 << 20;

  /** A summary is guessed to take this part of its rows' bytes. */
  private static final int SUMMARY_PARTS = 64;

  /** Returns the number of the sink's stage. */
  int close(Flow rows, Plan plan, Destination destination) {
    Flow flow = destination.arrangement().map(wanted -> arrange(rows, plan, wanted)).orElse(rows);
    int writers = stages.close(flow.named("write"), destination.sink());
    stages.neverMeasure(writers);
    return writers;
  }

  /**
   * Only a measure shows a hot key, so it takes one wherever there may be enough for several
   * pieces.
   */
  private Flow exchange(Flow flow, Shuffle shuffle) {
    boolean cheap = exchanges.isCheap(flow, shuffle) && shuffle.estimate() < 4 * LEAST_PIECE;
    Sent sent = exchanges.sendByKeys(flow, shuffle, cheap);
    if (!exchanges.measures(!cheap)) {
      return exchanges.readGuessed(sent);
    }
    // The number of pieces is rounded down, so a key with two slots' share would otherwise stay
    // whole.
    return exchanges
        .readMeasured(sent, Measured::heapBytes, null)
        .spreadOver(2 * sizes.slots(), LEAST_PIECE);
  }

  /**
   * Unless it is a summary, the flow stays splittable: a split costs only one more file for some
   * keys.
   */
  private Flow arrange(Flow rows, Plan plan, Destination.Arrangement wanted) {
    Flow flow = rows.then(wanted.keying(), wanted.types());
    if (wanted.summarizes()) {
      var shuffle = new Shuffle(wanted.keys(), sizes.bytes(plan) / SUMMARY_PARTS, null);
      flow =
          sizes.staysInOneTask(flow.width())
              ? flow
              : exchanges.shuffle(flow, shuffle, Measured::heapBytes);
      flow.unsplittable();
    } else if (!wanted.keys().isEmpty() && !sizes.staysInOneTask(flow.width())) {
      flow = exchange(flow, new Shuffle(wanted.keys(), sizes.bytes(plan), null));
    }

    List<SortKey> order = wanted.order();
    Sort.Spec sort = new Sort.Spec(wanted.types(), order, 0, Plan.Sort.NO_LIMIT);
    return flow.then(
            wanted.onlyGathers()
                ? new Gathering.Spec(List.copyOf(order.subList(0, wanted.keys().size())), sort)
                : sort,
            wanted.types())
        .named("sort");
  }
}
