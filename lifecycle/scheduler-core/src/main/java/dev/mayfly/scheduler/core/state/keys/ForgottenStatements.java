package dev.mayfly.scheduler.core.state.keys;

import dev.mayfly.proto.ReserveJob;
import dev.mayfly.proto.SavedStatements;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;

/**
 * The submit keys of gateways' statements that have been forgotten. The log refuses every submit
 * from before the start of its history, which small queries move quickly. This tells such a
 * statement that has only waited from one that may have run. Two keys with one hash only cost a
 * refusal. No record's effect depends on it.
 */
public final class ForgottenStatements {
  /** The level from which a snapshot keeps them. Below it, each leader knows only its own. */
  public static final int LEVEL = 6;

  /** The analyst of the job with which an accepted loss bars every earlier submit. */
  private static final String LOSS = "accept-loss";

  /** Three days of small queries at the target's load, in about 5 MB. */
  private static final int MOST = 1 << 16;

  /** When each was first tried, by its hash, oldest first. */
  private final SequencedMap<Integer, Long> known = new LinkedHashMap<>();

  /** A statement from this time or before may have been forgotten, and not be among those. */
  private long unknownUntilMs;

  private long historyStartMs;

  public ForgottenStatements(SavedStatements saved, long forgottenUntilMs) {
    unknownUntilMs = saved.getUnknownUntilMs();
    historyStartMs = forgottenUntilMs;
    for (int at = 0; at < saved.getHashesCount(); at++) {
      known.put(saved.getHashes(at), saved.getFirstTriedAtMs(at));
    }
  }

  public SavedStatements save() {
    return SavedStatements.newBuilder()
        .setUnknownUntilMs(unknownUntilMs)
        .addAllHashes(known.keySet())
        .addAllFirstTriedAtMs(known.values())
        .build();
  }

  /** Notes a job that leaves the history. */
  public void add(Job job) {
    historyStartMs = Math.max(historyStartMs, job.firstTriedAtMs());
    if (job.analyst().equals(LOSS)) {
      barUntil(job.firstTriedAtMs());
    } else if (SubmitKey.isAGateways(job.submitKey())) {
      known.merge(Objects.hash(job.analyst(), job.submitKey()), job.firstTriedAtMs(), Math::max);
    }
    if (known.size() > MOST) {
      barUntil(known.pollFirstEntry().getValue());
    }
  }

  /** Notes that any statement from this time or before may have been forgotten. */
  public void barUntil(long timeMs) {
    unknownUntilMs = Math.max(unknownUntilMs, timeMs);
  }

  /** Whether the history has passed a request, although no job under its key has left it. */
  public boolean hasOnlyWaited(ReserveJob request) {
    return request.getFirstTriedAtMs() <= historyStartMs
        && SubmitKey.isAGateways(request.getKey())
        && request.getFirstTriedAtMs() > unknownUntilMs
        && !known.containsKey(Objects.hash(request.getAnalyst(), request.getKey()));
  }
}
