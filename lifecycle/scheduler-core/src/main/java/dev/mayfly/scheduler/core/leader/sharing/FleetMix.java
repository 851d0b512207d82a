package dev.mayfly.scheduler.core.leader.sharing;

import dev.mayfly.scheduler.core.WorkerClass;

/**
 * How many slots each class of worker should have while they are scarce. A worker takes only tasks
 * of its own class, so without this the class that came first would keep every slot.
 */
public final class FleetMix {
  private final FairQueue queue;

  /** Empty while any class may grow. */
  private ClassCounts targets = new ClassCounts();

  public FleetMix(FairQueue queue) {
    this.queue = queue;
  }

  /** Call once the shares are set. A job spends its own on its largest workers first. */
  public void review() {
    targets = new ClassCounts();
    for (FairQueue.Analyst analyst : queue.analysts()) {
      for (JobQueue job : analyst.jobs) {
        if (job.share != Integer.MAX_VALUE) {
          spend(job.share, queue.demand(job));
        }
      }
    }
  }

  private void spend(int share, ClassCounts demand) {
    int left = share;
    for (WorkerClass each : demand.classes()) {
      int slots = Math.min(left, demand.of(each));
      targets.add(each, slots);
      left -= slots;
    }
  }

  /**
   * How many of the tasks that wait for a class may start, and leave the other classes their slots.
   */
  public int mayStart(WorkerClass workerClass) {
    int waiting = queue.waiting(workerClass);
    boolean limited =
        !queue.lacks(workerClass)
            && targets.classes().stream()
                .anyMatch(
                    other ->
                        !other.equals(workerClass)
                            && queue.waiting(other) > 0
                            && roomFor(other) > 0);
    return limited ? Math.min(waiting, roomFor(workerClass)) : waiting;
  }

  private int roomFor(WorkerClass workerClass) {
    return Math.max(0, targets.of(workerClass) - queue.held(workerClass));
  }
}
