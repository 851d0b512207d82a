package dev.mayfly.operators.planner.joins;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.planner.estimates.Estimates;
import dev.mayfly.operators.planner.stages.Measured;
import dev.mayfly.operators.planner.stages.Sent;
import dev.mayfly.operators.planner.stages.Stages;
import java.io.Serializable;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One side of a join, once its stage is closed. It equals only itself. */
final class StoredSide {
  /** What it was measured to hold. */
  record Size(long rows, long bytes, long tableBytes) implements Serializable {}

  final Plan plan;
  final Sent sent;

  /** What its own rows have passed. */
  final List<KeyFilter> passed;

  private @Nullable Size size;

  StoredSide(Plan plan, Sent sent, List<KeyFilter> passed) {
    this.plan = plan;
    this.sent = sent;
    this.passed = passed;
  }

  /** Null if it has not been measured. */
  @Nullable Size size() {
    return size;
  }

  /** The first call must come before a stage takes its rows for the join. */
  Size measure(Stages stages, Estimates estimates) {
    if (size == null) {
      size =
          stages.decide(
              () -> {
                Measured all = stages.measure(sent);
                return new Size(all.rows(), all.bytes(), all.joinTableBytes(sent.side()));
              });
      estimates.settle(plan, size.rows());
    }
    return size;
  }

  /** One for each of its columns, in a step where they come after this many others. */
  Stream<KeyFilter> filters(int offset) {
    return Stream.concat(
            passed.stream(),
            IntStream.range(0, plan.schema().size())
                .mapToObj(
                    column -> new KeyFilter(this, column, column, KeyFilter.Distance.NOTHING)))
        .map(each -> each.on(each.column() + offset));
  }
}
