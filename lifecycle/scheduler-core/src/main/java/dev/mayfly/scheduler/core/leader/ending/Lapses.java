package dev.mayfly.scheduler.core.leader.ending;

import dev.mayfly.scheduler.core.leader.executors.ExecutorProxy;
import dev.mayfly.scheduler.core.leader.executors.Executors;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;

/**
 * Learns how often a job's silences and standstills pass by themselves. Collectors on crowded
 * hosts, or a busy store, can cause ten that do for each that does not.
 */
final class Lapses {
  /** So few that a bad spell shows within a second or two. */
  private static final int REMEMBERED = 32;

  /** Shorter ones are the jitter of heartbeats. */
  private static final double LEAST_SECONDS = 0.25;

  /** With nothing learnt, one of this length is as likely to pass as to last. */
  private static final double EVEN_ODDS_SECONDS = 0.3;

  /** The same for a save or a wait for the store, whose client sends a late request again. */
  private static final double EVEN_ODDS_AT_THE_STORE_SECONDS = 1.5;

  private static final class Lapse {
    final Reason kind;
    final String worker;
    double seconds;
    long seenAtMs;
    boolean passed;

    Lapse(Reason kind, String worker) {
      this.kind = kind;
      this.worker = worker;
    }
  }

  private final Map<LiveAttempt, Lapse> open = new HashMap<>();
  private final Map<Reason, Deque<Lapse>> outcomes = new EnumMap<>(Reason.class);

  /** An attempt has been in trouble for so long. */
  void lasts(LiveAttempt attempt, Reason kind, double seconds, long nowMs) {
    Lapse before = open.get(attempt);
    if (before != null && before.kind == Reason.FELL_SILENT && kind != Reason.FELL_SILENT) {
      ended(attempt, true);
    }
    if (seconds >= LEAST_SECONDS) {
      Lapse lapse = new Lapse(kind, attempt.holder.id());
      lapse.seconds = seconds;
      lapse.seenAtMs = nowMs;
      open.put(attempt, lapse);
    }
  }

  /** Its trouble, if it had any, has passed or has cost it its task. */
  void ended(LiveAttempt attempt, boolean passed) {
    Lapse lapse = open.remove(attempt);
    if (lapse != null) {
      lapse.passed = passed;
      Deque<Lapse> recent = outcomesOf(lapse.kind);
      recent.addLast(lapse);
      if (recent.size() > REMEMBERED) {
        recent.removeFirst();
      }
    }
  }

  /** A worker that was given up and is heard again within a lease shows that the bet was wrong. */
  void lookForReturns(Executors executors, Duration lease) {
    for (Lapse lapse : outcomesOf(Reason.FELL_SILENT)) {
      ExecutorProxy worker = lapse.passed ? null : executors.byWorker(lapse.worker);
      long laterMs = worker == null ? 0 : worker.heardAtMs() - lapse.seenAtMs;
      if (laterMs > 0 && 1000 * lapse.seconds + (double) laterMs < (double) lease.toMillis()) {
        lapse.passed = true;
        lapse.seconds += (double) laterMs / 1000;
      }
    }
  }

  /**
   * The chance that one of this length will pass. Remedies cut the long ones short, so those that
   * passed after half as long count too.
   */
  double chanceToPass(Reason kind, double seconds) {
    boolean atTheStore = kind == Reason.STORE_DOES_NOT_ANSWER || kind == Reason.SLOW_TO_SAVE;
    double scale = atTheStore ? EVEN_ODDS_AT_THE_STORE_SECONDS : EVEN_ODDS_SECONDS;
    double passed = 1 / (1 + (seconds / scale) * (seconds / scale));
    int all = 1;
    for (Lapse each : outcomesOf(kind)) {
      boolean alike = !each.passed || 2 * each.seconds >= seconds;
      passed += alike && each.passed ? 1 : 0;
      all += alike ? 1 : 0;
    }
    return passed / all;
  }

  private Deque<Lapse> outcomesOf(Reason kind) {
    return outcomes.computeIfAbsent(kind, _ -> new ArrayDeque<>());
  }
}
