package dev.mayfly.operators.planner;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.sort.Sort;

/** Ends a job with the stages that bring its rows to their {@link Destination}. */
record Writers(Stages stages, Exchanges exchanges, Sizes sizes) {
  /** A key's rows are shared among tasks only in pieces of this weight, so that files are large. */
  private static final long LEAST_PIECE = 128 << 20;

  void close(Flow rows, Plan plan, Destination destination) {
    Flow flow = destination.arrangement().map(wanted -> arrange(rows, plan, wanted)).orElse(rows);
    int writers = stages.close(flow.named("write"), destination.sink());
    destination.after(writers).ifPresent(stages.planned()::add);
  }

  /** The flow stays splittable, since a split costs only one more file for some keys. */
  private Flow arrange(Flow rows, Plan plan, Destination.Arrangement wanted) {
    Flow flow = rows.then(wanted.keying(), wanted.types());
    if (!wanted.keys().isEmpty() && !sizes.staysInOneTask(flow)) {
      var shuffle = new Exchanges.Shuffle(wanted.keys(), sizes.bytes(plan), null);
      flow =
          exchanges
              .shuffle(flow, shuffle, Measured::heapBytes)
              .spreadOver(sizes.slots(), LEAST_PIECE);
    }
    return flow.then(
            new Sort.Spec(wanted.types(), wanted.order(), 0, Plan.Sort.NO_LIMIT), wanted.types())
        .named("sort");
  }
}
