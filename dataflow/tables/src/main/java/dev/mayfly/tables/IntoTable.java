package dev.mayfly.tables;

import dev.mayfly.api.task.TableCommit;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.pipeline.Sink;
import dev.mayfly.operators.planner.Destination;
import dev.mayfly.tables.write.DataFileSink;
import dev.mayfly.tables.write.TallySink;
import java.util.List;
import java.util.Optional;

/**
 * Sends a plan's rows to a table's writers, and their files to its commit stage.
 *
 * @param hasTallies whether some rows are no data, but name the files that the others replace
 */
record IntoTable(DataFileSink.Spec files, boolean hasTallies, TableCommit commit)
    implements Destination {
  @Override
  public Sink.Spec sink() {
    return hasTallies ? new TallySink.Spec(files) : files;
  }

  @Override
  public Optional<Arrangement> arrangement() {
    return files.layout().arrangementOf(files.rows());
  }

  @Override
  public Optional<TaskGraph.Stage> after(int writers) {
    return Optional.of(commit.asStage(List.of(writers)));
  }
}
