package dev.mayfly.scheduler.core.leader.fleet;

import dev.mayfly.scheduler.api.FunctionStatus;
import dev.mayfly.scheduler.core.WorkerClass;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the function for each invocation of one class of worker. They take turns, and each has a
 * throttle of its own. A broken one is passed over, unless all are.
 */
final class Functions {
  private final List<WorkerFunction> all;
  private int turn;

  /** Their invocations that have yet to dial in, and are still waited for. */
  int starting;

  Functions(LeaderContext context, WorkerClass workerClass) {
    all =
        context.classes.functionsOf(workerClass).stream()
            .map(spec -> new WorkerFunction(spec, context))
            .toList();
  }

  private boolean passedOver(WorkerFunction function) {
    return function.broken() && !allBroken();
  }

  boolean allBroken() {
    return all.stream().allMatch(WorkerFunction::broken);
  }

  /** The next one that may be invoked now, if any may. */
  @Nullable WorkerFunction take() {
    for (int tried = 0; tried < all.size(); tried++) {
      WorkerFunction function = next();
      if (!passedOver(function) && function.take()) {
        return function;
      }
    }
    return null;
  }

  private WorkerFunction next() {
    WorkerFunction function = all.get(turn);
    turn = (turn + 1) % all.size();
    return function;
  }

  /** One that is passed over, and may have been mended since it was last tried. */
  @Nullable WorkerFunction dueForProbe() {
    for (WorkerFunction function : all) {
      if (passedOver(function) && function.dueForProbe()) {
        return function;
      }
    }
    return null;
  }

  /** A worker has ended. Its sandbox is warm, so its own function is the best to invoke next. */
  void placeFreed(@Nullable WorkerFunction own) {
    WorkerFunction function = own;
    while (function == null || passedOver(function)) {
      function = next();
    }
    function.throttle.placeFreed();
  }

  /** Whether the platform has lately been unable to give more workers of any function in use. */
  boolean saturated() {
    for (WorkerFunction function : all) {
      if (!function.throttle.saturated() && !passedOver(function)) {
        return false;
      }
    }
    return true;
  }

  void tick() {
    all.forEach(function -> function.throttle.tick());
  }

  /** Why no function in use gives workers, or null if one does. */
  @Nullable String problem() {
    List<WorkerFunction> used = all.stream().filter(each -> !passedOver(each)).toList();
    return used.stream().allMatch(each -> each.problem() != null)
        ? used.getFirst().problem()
        : null;
  }

  List<FunctionStatus> statuses() {
    return all.stream().map(WorkerFunction::status).toList();
  }
}
