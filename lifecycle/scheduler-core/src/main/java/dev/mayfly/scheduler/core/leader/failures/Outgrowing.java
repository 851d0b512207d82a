package dev.mayfly.scheduler.core.leader.failures;

import dev.mayfly.proto.EndLease;
import dev.mayfly.proto.Ending;
import dev.mayfly.proto.Failure;
import dev.mayfly.scheduler.core.WorkerClass;
import dev.mayfly.scheduler.core.leader.context.WorkerClasses;
import dev.mayfly.scheduler.core.leader.executors.ExecutorProxy;
import dev.mayfly.scheduler.core.state.jobs.Task;
import java.util.Optional;

/**
 * Moves a task that has run out of memory to the next size of worker, and perhaps its stage too.
 */
record Outgrowing(WorkerClasses classes) {
  /** One skewed task must not make thousands dearer, so a stage follows only one in so many. */
  private static final int TRIED_PER_OUTGROWN = 4;

  /** Ends the attempt and returns true, unless no size is larger. A merge is not worth one. */
  boolean moveUp(ExecutorProxy proxy, Task task, Ending ending, Failure failure) {
    Optional<WorkerClass> next =
        classes.above(proxy.workerClass()).filter(_ -> task.merge() == null);
    next.ifPresent(
        larger ->
            proxy.revoke(
                EndLease.newBuilder()
                    .setEnding(ending)
                    .setNeedsMemoryMb(larger.memoryMb())
                    .setStageNeedsIt(isTypical(task, larger.memoryMb())),
                failure));
    return next.isPresent();
  }

  private static boolean isTypical(Task task, int memoryMb) {
    int tried = 0;
    int outgrown = 0;
    for (Task each : task.stage().tasks()) {
      boolean needsIt = each.equals(task) || each.needsMemoryMb() >= memoryMb;
      outgrown += needsIt ? 1 : 0;
      tried += needsIt || each.finished() || each.lease() != null ? 1 : 0;
    }
    return outgrown * TRIED_PER_OUTGROWN >= tried;
  }
}
