package dev.mayfly.worker;

import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.TaskContext;
import java.io.Serializable;

/** A task made of lambdas, which stays at its first position until it ends. */
public final class Scripted implements ResumableTask {
  private static final long serialVersionUID = 1;

  /** Returns whether more steps follow. */
  public interface Step extends Serializable {
    boolean take(TaskContext context) throws Exception;
  }

  /** Does something that may fail. */
  public interface Act<T> extends Serializable {
    void on(T subject) throws Exception;
  }

  private final Step step;
  private final Act<Snapshot> save;
  private transient TaskContext context;

  public Scripted(Step step, Act<Snapshot> save) {
    this.step = step;
    this.save = save;
  }

  /** A task of one step. */
  public static Scripted once(Act<TaskContext> act) {
    return new Scripted(
        context -> {
          act.on(context);
          return false;
        },
        _ -> {});
  }

  @Override
  public void restore(TaskContext restored) {
    context = restored;
  }

  @Override
  public boolean step() throws Exception {
    return step.take(context);
  }

  @Override
  public long position() {
    return context.position();
  }

  @Override
  public void snapshot(Snapshot snapshot) throws Exception {
    save.on(snapshot);
  }
}
