package dev.mayfly.operators.pipeline;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.operators.state.Spool;
import dev.mayfly.operators.state.StateReader;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What each part of a pipeline is opened with.
 *
 * @param saved the checkpoint, from which each part reads its own state in turn
 * @param heap the bytes that one part may hold; room for growing arrays is already set aside
 * @param memory how many of those it may keep between steps, since a successor must fetch them
 * @param reloaders how many parts {@linkplain Operator.Spec#reloads load a table} in every life
 */
public record Setup(
    TaskContext context, @Nullable StateReader saved, long heap, long memory, int reloaders) {
  public Setup(TaskContext context, @Nullable StateReader saved, long memory) {
    this(context, saved, memory, memory, 1);
  }

  /** Reads the next spool of the checkpoint, or starts an empty one. */
  public Spool spool(long spoolMemory) throws IOException {
    return new Spool(context, spoolMemory, saved);
  }

  /** Reads the next rows of the checkpoint, or returns an empty batch. */
  public Batch rows(List<Type> types) throws IOException {
    return saved == null ? new Batch(types) : saved.readRows(types);
  }
}
