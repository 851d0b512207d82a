package dev.mayfly.api.task;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link TableCommit} in one step. Whoever runs it gives it the bases, and takes its result.
 */
public final class CommitTask implements ResumableTask {
  private static final long serialVersionUID = 1;

  private final TableCommit code;
  private transient @Nullable TaskContext context;
  private transient @Nullable List<TableCommit.Base> bases;
  private transient TableCommit.@Nullable Result result;

  CommitTask(TableCommit code) {
    this.code = code;
  }

  /** Call before the step. */
  public void baseOn(List<TableCommit.Base> current) {
    bases = List.copyOf(current);
  }

  /** Call after the step. */
  public TableCommit.Result result() {
    return Objects.requireNonNull(result);
  }

  @Override
  public void restore(TaskContext attempt) {
    context = attempt;
  }

  @Override
  public boolean step() throws Exception {
    TaskContext attempt = Objects.requireNonNull(context);
    result =
        Objects.requireNonNull(bases).stream().allMatch(TableCommit.Base::hasTurn)
            ? code.commit(attempt, bases)
            : code.offer(attempt);
    return false;
  }

  @Override
  public long position() {
    return 0;
  }

  @Override
  public void snapshot(Snapshot snapshot) {}
}
