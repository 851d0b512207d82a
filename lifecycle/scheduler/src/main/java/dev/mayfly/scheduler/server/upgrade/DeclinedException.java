package dev.mayfly.scheduler.server.upgrade;

import java.io.IOException;
import java.util.List;

/** The log of an earlier release can't be upgraded as it is. The message says what to do. */
final class DeclinedException extends IOException {
  private static final long serialVersionUID = 1;
  private static final int JOBS_NAMED = 5;

  /** 0.4.0 takes no snapshot when it stops, but this has it take one after every entry. */
  private static final String WITH_SNAPSHOTS =
      "'mayfly up --set scheduler.snapshot-entries=1', or --snapshot-entries=1 for each scheduler";

  private DeclinedException(String message) {
    super(message);
  }

  static DeclinedException needsSnapshot(String why) {
    return new DeclinedException(
        "only Mayfly 0.4.0 can replay this log, since %s. Start 0.4.0 on it with %s; once it is ready, stop it, and then upgrade"
            .formatted(why, WITH_SNAPSHOTS));
  }

  static DeclinedException unfinished(List<String> jobs) {
    return new DeclinedException(
        ("this version cannot run jobs that another version of Mayfly accepted, and %s (%s). Start"
                + " that version again with %s; let its jobs end or cancel them, and then upgrade")
            .formatted(
                jobs.size() == 1 ? "one is unfinished" : jobs.size() + " are unfinished",
                String.join(", ", jobs.subList(0, Math.min(JOBS_NAMED, jobs.size()))),
                WITH_SNAPSHOTS));
  }
}
