package dev.mayfly.scheduler.core.leader.sharing;

import dev.mayfly.scheduler.core.WorkerClass;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import java.util.HashMap;
import java.util.Map;

/**
 * While small jobs come in a stream, keeps the slots that they have just used for the next ones. A
 * large job would only restore a task there, and be asked to save it again.
 */
final class Standby {
  private static final long KEPT_MS = 1000;

  /** So many within that time are a stream. */
  private static final int STREAM = 3;

  /** It keeps a few slots free, or this part of them if that is more. */
  private static final int PART_OF_SLOTS = 10;

  private static final int FEW = 4;

  private record Peak(int slots, long atMs) {}

  private final LeaderContext context;
  private final RecentRate arrivals;
  private final Map<WorkerClass, Peak> peaks = new HashMap<>();

  Standby(LeaderContext context) {
    this.context = context;
    arrivals = new RecentRate(context);
  }

  /** A job has come that may be small, and any worker can run it. */
  void arrived() {
    arrivals.note();
  }

  /** Takes how many workers of a class head starts hold now, and returns their recent peak. */
  int used(WorkerClass workerClass, int held) {
    return peaks
        .merge(
            workerClass,
            new Peak(held, context.nowMs()),
            (old, now) ->
                held >= old.slots() || context.since(old.atMs()) > KEPT_MS
                    ? new Peak(Math.max(held, old.slots() / 2), now.atMs())
                    : old)
        .slots();
  }

  /** How many slots to keep free, given how many such jobs hold of all the workers. */
  int slots(WorkerClass workerClass, int held, int workers) {
    int peak = used(workerClass, held);
    int most = Math.min(workers / 2, Math.max(FEW, workers / PART_OF_SLOTS));
    return arrivals.within(KEPT_MS) < STREAM ? 0 : Math.clamp((long) peak - held, 0, most);
  }
}
