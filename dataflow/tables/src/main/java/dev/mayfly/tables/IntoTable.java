package dev.mayfly.tables;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.TableCommit;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.planner.Destination;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.tables.commit.Commit;
import dev.mayfly.tables.commit.JointCommit;
import dev.mayfly.tables.commit.StatementsCommit;
import dev.mayfly.tables.write.DataFileSink;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a plan's rows to a table's writers, and their files to its commit stage.
 *
 * @param changed set if the rows are changes, of which only the new rows go to these writers
 */
record IntoTable(DataFileSink.Spec sink, @Nullable ChangedFiles changed, TableCommit commit)
    implements Destination {
  @Override
  public Optional<Arrangement> arrangement() {
    return sink.layout().arrangementOf(sink.rows());
  }

  @Override
  public List<Branch> branches(Plan rows) {
    return changed == null ? Destination.super.branches(rows) : changed.branches(rows, this);
  }

  @Override
  public LastStage last() {

    if (changed == null) {
      return new Committing(commit);
    }
    return new Ending(
        commit instanceof Commit only
            ? new JointCommit(List.of(new JointCommit.Written(only, List.of(0), List.of())), 0)
            : (StatementsCommit) commit,
        List.of(changed));
  }

  /** Goes from the writers straight to the commit. */
  record Committing(TableCommit commit) implements LastStage {
    @Override
    public List<Supplier<TaskGraph.Stage>> beside() {
      return commit.stagesBeside();
    }

    @Override
    public Optional<TaskGraph.Stage> after(List<Integer> writers, List<Integer> keepers) {
      return Optional.of(commit.asStage(Plans.concat(writers, keepers)));
    }
  }
}
