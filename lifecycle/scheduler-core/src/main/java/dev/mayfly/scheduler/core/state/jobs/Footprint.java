package dev.mayfly.scheduler.core.state.jobs;

/** Estimates the bytes of heap that a job takes on the leader. No rule depends on it. */
public final class Footprint {

  private static final long JOB = 2048;

  private Footprint() {}

  /**
   * Without the work that it can be resumed from. It is quick but for the files of a job that has
   * ended.
   */
  public static long of(Job job) {
    long bytes =
        JOB
            + HeapBytes.of(job.reservation)
            + HeapBytes.of(job.spec)
            + HeapBytes.of(job.failure)
            + job.commit.getSerializedSize();
    // Until then, its files are its tasks' segments.
    bytes += job.state.ended() ? HeapBytes.of(job.files) + HeapBytes.of(job.answer) : 0;
    bytes += HeapBytes.MESSAGE * (job.tries.size() + job.spec.getOutput().getColumnsCount());
    bytes += HeapBytes.ofParts(job.transaction()) + 2L * job.notice.length();
    if (!job.findings.isEmpty()) {
      bytes += 3 * HeapBytes.of(job.findings.toMessage());
    }
    bytes += job.kept == null || job.state.ended() ? 0 : job.kept.bytes();
    for (Stage stage : job.stages) {
      // A bound of a span takes a few bytes encoded, and eight in the heap.
      bytes +=
          HeapBytes.STAGE
              + 2 * HeapBytes.of(stage.spec)
              + HeapBytes.MESSAGE * stage.spec.getTasksCount()
              + stage.taskBytes;
    }
    return bytes;
  }
}
