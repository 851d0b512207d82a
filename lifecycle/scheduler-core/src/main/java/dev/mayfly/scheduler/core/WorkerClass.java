package dev.mayfly.scheduler.core;

/**
 * What workers must have in common to stand in for each other. Each task waits for one class.
 *
 * @param level that of their release. They run only the jobs that were planned at it
 */
public record WorkerClass(int level, int memoryMb) implements Comparable<WorkerClass> {
  /** That of a function whose size is not given. Tasks start on the size that is next above it. */
  public static final WorkerClass USUAL = new WorkerClass(SchedulerCore.PLAN_FORMAT, 2048);

  /** Its share of a core on Lambda, which gives one for each 1,769 MB. */
  public double cores() {
    return memoryMb / 1769.0;
  }

  @Override
  public int compareTo(WorkerClass other) {
    return level == other.level
        ? Integer.compare(memoryMb, other.memoryMb)
        : Integer.compare(level, other.level);
  }
}
