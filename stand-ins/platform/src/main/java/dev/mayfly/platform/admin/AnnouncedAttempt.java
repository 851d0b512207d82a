package dev.mayfly.platform.admin;

/**
 * A task attempt, as its worker announced it on standard output. A time is 0 until it happens.
 *
 * @param startedAt when the worker took the grant
 * @param runningAt when it had fetched and restored the task
 */
public record AnnouncedAttempt(
    String job,
    String stage,
    String task,
    String token,
    long startedAt,
    long runningAt,
    long endedAt) {

  public AnnouncedAttempt running(long now) {
    return new AnnouncedAttempt(job, stage, task, token, startedAt, now, endedAt);
  }

  public AnnouncedAttempt ended(long now) {
    return new AnnouncedAttempt(job, stage, task, token, startedAt, runningAt, now);
  }

  /** Whether the worker is in the middle of this task. */
  public boolean working() {
    return runningAt != 0 && endedAt == 0;
  }
}
