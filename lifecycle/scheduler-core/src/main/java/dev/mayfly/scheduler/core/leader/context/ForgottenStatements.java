package dev.mayfly.scheduler.core.leader.context;

import dev.mayfly.proto.ReserveJob;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.StatementLine;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The submit keys of gateways' statements that this leader has had forgotten. The log refuses every
 * submit from before the start of its history, which small queries move quickly. This tells such a
 * statement that has only waited from one that may have run. Two keys with one hash only cost a
 * refusal.
 */
public final class ForgottenStatements {
  /** Three days of small queries at the target's load, in about 5 MB. */
  private static final int MOST = 1 << 16;

  /** When each was first tried, by its hash, oldest first. */
  private final SequencedMap<Integer, Long> known = new LinkedHashMap<>();

  /** A statement from this time or before may have been forgotten, and not be among those. */
  private long unknownUntilMs;

  /** As the log will have it, once it has applied what has been proposed. */
  private long historyStartMs;

  ForgottenStatements(long forgottenUntilMs) {
    unknownUntilMs = forgottenUntilMs;
    historyStartMs = forgottenUntilMs;
  }

  /**
   * Hears of a record as it is proposed, since a reservation may follow it into the log.
   *
   * @param job null for the one with which an accepted loss bars every earlier submit
   */
  void add(@Nullable Job job, long nowMs) {
    if (job == null) {
      unknownUntilMs = Math.max(unknownUntilMs, nowMs);
      return;
    }
    historyStartMs = Math.max(historyStartMs, job.firstTriedAtMs());
    if (StatementLine.isAGateways(job.submitKey())) {
      known.merge(Objects.hash(job.analyst(), job.submitKey()), job.firstTriedAtMs(), Math::max);
    }
    if (known.size() > MOST) {
      unknownUntilMs = Math.max(unknownUntilMs, known.pollFirstEntry().getValue());
    }
  }

  /** Whether the history has passed a request, although no job under its key has left it. */
  public boolean hasOnlyWaited(ReserveJob request) {
    return request.getFirstTriedAtMs() <= historyStartMs
        && StatementLine.isAGateways(request.getKey())
        && request.getFirstTriedAtMs() > unknownUntilMs
        && !known.containsKey(Objects.hash(request.getAnalyst(), request.getKey()));
  }
}
