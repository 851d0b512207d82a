package dev.mayfly.tables;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.planner.Destination;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.tables.commit.ViewCommit;
import dev.mayfly.tables.write.DataFileSink;
import dev.mayfly.tables.write.FileLayout;
import java.util.List;
import java.util.Optional;

/**
 * Sends a plan's rows to the writers of a materialized view, and their files to its commit stage.
 *
 * @param hasLayers whether each row is followed by the number of its layer. No file mixes those
 */
record IntoView(FileLayout layout, boolean hasLayers, ViewCommit commit) implements Destination {
  /** Rows that need no arranging come layer by layer, and only lack the last of a writer's keys. */
  Plan withKeys(Plan rows) {
    return hasLayers && !layout.isArranged()
        ? new Plan.Project(
            rows,
            Plans.concat(Plans.identity(rows.schema().types()), List.of(Exprs.literal(0L))),
            Plans.concat(Plans.names(rows.schema()), List.of("place")))
        : rows;
  }

  @Override
  public DataFileSink.Spec sink() {
    List<Type> more = hasLayers && layout.isArranged() ? List.of(Type.INTEGER) : List.of();
    return new DataFileSink.Spec(
        hasLayers ? layout.withLayers() : layout, Plans.concat(layout.columns().types(), more));
  }

  /** Rows are sorted by their layer too, but only their partition chooses their task. */
  @Override
  public Optional<Arrangement> arrangement() {
    return sink()
        .layout()
        .arrangementOf(sink().rows())
        .filter(_ -> layout.isArranged())
        .map(
            all ->
                new Arrangement(
                    all.keying(),
                    all.types(),
                    all.keys().subList(0, layout.partitioning().size()),
                    all.order()));
  }

  @Override
  public Optional<TaskGraph.Stage> after(int writers, List<Integer> keepers) {
    return Optional.of(commit.after(writers, keepers));
  }
}
