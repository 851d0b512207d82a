package dev.mayfly.scheduler.core;

/** What the core measures. Gauges come from {@link SchedulerCore#cluster}. */
public enum Metric {
  DIAL_BACKS("result", false, "Workers that dialled in: first, redial or refused"),
  INVOCATIONS("result", false, "Function invocations, when sent and by how they ended"),
  GRANTS("start", false, "Leases granted: fresh, resumed from a checkpoint, or backup"),
  HINTS("result", false, "Hints of the next task: sent, and granted to the same worker"),
  COMMITS("kind", false, "Checkpoints and results that the log took"),
  LEASES_ENDED("ending", false, "Leases by how they ended"),
  FENCED_MESSAGES("kind", false, "Messages refused because their lease had ended"),
  JOBS_ENDED("state", false, "Jobs by how they ended"),
  COST_DOLLARS("analyst", false, "What jobs have cost, as their statuses show it"),
  REFUSED_REQUESTS("reason", false, "Reservations, submits and cancels that were refused"),
  LOSSES("step", false, "Losses of history in the log or the bucket, found and accepted"),
  TABLE_DELETIONS("result", false, "Deletions of what a table has released: done or put_off"),
  WORKER_STORAGE_REQUESTS("kind", false, "Storage reads and writes that workers reported"),
  QUEUE_WAIT("start", true, "How long a runnable task waited for its grant"),
  STORE_WAIT("kind", true, "How long an attempt waited for its turn to make large writes");

  private final String labelName;
  private final boolean duration;
  private final String help;

  Metric(String labelName, boolean duration, String help) {
    this.labelName = labelName;
    this.duration = duration;
    this.help = help;
  }

  /** The name of the metric's one label. */
  public String labelName() {
    return labelName;
  }

  /** Whether values are durations in seconds, rather than amounts to add to a counter. */
  public boolean isDuration() {
    return duration;
  }

  public String help() {
    return help;
  }
}
