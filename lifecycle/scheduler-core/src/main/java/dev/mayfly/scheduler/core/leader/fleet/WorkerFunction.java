package dev.mayfly.scheduler.core.leader.fleet;

import dev.mayfly.scheduler.api.FunctionStatus;
import dev.mayfly.scheduler.core.FunctionSpec;
import dev.mayfly.scheduler.core.WorkerClass;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import org.jspecify.annotations.Nullable;

/** One copy of the worker function: how fast it may be invoked, and whether it gives workers. */
final class WorkerFunction {
  /** After this many invocations in a row have not dialled in, only one at a time is tried. */
  private static final int FAILURES_BEFORE_PROBING = 5;

  /** A worker keeps dialling for longer than this, so a network that is mended is found at once. */
  private static final long PROBE_MS = 10_000;

  /** A call that is refused costs nothing, so it is repeated sooner. */
  private static final long QUICK_PROBE_MS = 1000;

  final String name;
  final WorkerClass workerClass;
  final Throttle throttle;

  private final LeaderContext context;
  private long invokedAtMs;
  private long newestDialledSentAtMs = LeaderContext.NEVER;
  private int failuresInARow;
  private boolean broken;
  private @Nullable String problem;

  WorkerFunction(FunctionSpec spec, LeaderContext context) {
    name = spec.name();
    workerClass = spec.workerClass();
    this.context = context;
    throttle = new Throttle(context);
  }

  /** Whether an invocation has come to nothing since a worker last dialled in, throttles aside. */
  boolean broken() {
    return broken;
  }

  @Nullable String problem() {
    return problem;
  }

  /** Takes leave for one invocation, if there is any. */
  boolean take() {
    return (failuresInARow < FAILURES_BEFORE_PROBING || dueForProbe()) && throttle.take();
  }

  boolean dueForProbe() {
    return context.since(invokedAtMs)
        >= (failuresInARow < FAILURES_BEFORE_PROBING ? QUICK_PROBE_MS : PROBE_MS);
  }

  void invoked() {
    invokedAtMs = context.nowMs();
  }

  void dialled(long sentAtMs) {
    newestDialledSentAtMs = Math.max(newestDialledSentAtMs, sentAtMs);
    if (broken) {
      throttle.reset();
    }
    failuresInARow = 0;
    broken = false;
    problem = null;
  }

  void throttled(String how) {
    throttle.refused();
    problem = how;
  }

  void refused(String how) {
    throttled(how);
    broken = true;
  }

  /** An invocation is late. That is the function's doing only if no later one has dialled in. */
  void late(long sentAtMs) {
    if (sentAtMs > newestDialledSentAtMs) {
      // It may be in the platform's queue, where a replacement for each would pile up.
      failuresInARow++;
      broken = true;
      if (problem == null) {
        problem =
            "invoked workers have not dialled back; check that they can reach the schedulers, and"
                + " that the platform has room for them";
      }
    }
  }

  /** An invocation has ended, or its ticket has expired, and it never dialled in. */
  void failed(long sentAtMs, String how) {
    failuresInARow++;
    problem = how;
    broken |= sentAtMs > newestDialledSentAtMs;
  }

  FunctionStatus status() {
    return new FunctionStatus(name, workerClass.memoryMb(), broken, problem);
  }
}
