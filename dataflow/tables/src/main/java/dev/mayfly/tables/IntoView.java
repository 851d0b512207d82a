package dev.mayfly.tables;

import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.planner.Destination;
import dev.mayfly.tables.commit.ViewCommit;
import dev.mayfly.tables.write.DataFileSink;
import java.util.List;
import java.util.Optional;

/**
 * Sends a plan's rows to the writers of a materialized view, and their files to its commit stage.
 */
record IntoView(DataFileSink.Spec sink, ViewCommit commit) implements Destination {
  @Override
  public Optional<Arrangement> arrangement() {
    return sink.layout().arrangementOf(sink.rows());
  }

  @Override
  public Optional<TaskGraph.Stage> after(int writers, List<Integer> keepers) {
    return Optional.of(commit.after(writers, keepers));
  }
}
