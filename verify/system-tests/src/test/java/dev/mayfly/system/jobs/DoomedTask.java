package dev.mayfly.system.jobs;

import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.TaskContext;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/** A task that can never finish. */
public final class DoomedTask implements ResumableTask {
  private static final long serialVersionUID = 1;
  private static final Duration STEP = Duration.ofMillis(10);
  private static final int GROWTH_PER_STEP = 10 << 10;

  /** What its steps do. */
  public enum Flaw {
    HALTS,
    RUNS_OUT_OF_MEMORY,
    /** One step never returns, even when it is interrupted. */
    HANGS,
    /** Steps return, and change nothing. */
    TREADS_WATER,
    THROWS_UNSERIALIZABLE,
    /** Its state grows by about 1 MB a second. */
    GROWS
  }

  private static final class Unserializable extends RuntimeException {
    private static final long serialVersionUID = 1;
    private final Thread thrower = Thread.currentThread();

    @Override
    public String getMessage() {
      return "rates are unknown to " + thrower.getName();
    }
  }

  private final Flaw flaw;
  private long position;

  public DoomedTask(Flaw flaw) {
    this.flaw = flaw;
  }

  @Override
  public void restore(TaskContext context) throws IOException {
    position = context.position();
    if (context.savedState().isPresent()) {
      context.savedState().orElseThrow().readAllBytes();
    }
  }

  @Override
  public boolean step() throws InterruptedException {
    Thread.sleep(STEP);
    switch (flaw) {
      case HALTS -> Runtime.getRuntime().halt(42);
      case RUNS_OUT_OF_MEMORY -> position += new long[1 << 30].length;
      case HANGS -> new Semaphore(0).acquireUninterruptibly();
      case TREADS_WATER -> {}
      case THROWS_UNSERIALIZABLE -> throw new Unserializable();
      case GROWS -> position++;
    }
    return true;
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public void snapshot(Snapshot snapshot) throws IOException {
    snapshot.state().write(new byte[Math.toIntExact(position * GROWTH_PER_STEP)]);
  }
}
