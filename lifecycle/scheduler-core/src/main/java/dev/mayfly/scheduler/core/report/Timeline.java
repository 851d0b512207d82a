package dev.mayfly.scheduler.core.report;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.Ending;
import dev.mayfly.proto.LeaseRef;
import dev.mayfly.scheduler.api.Attempt;
import dev.mayfly.scheduler.core.state.Change;
import dev.mayfly.scheduler.core.state.Lease;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The most recent attempts that this member has applied. It is not in snapshots, so it may start
 * part-way through a job after a restart.
 */
public final class Timeline {
  private static final int MOST_ATTEMPTS = 100_000;
  private static final int MOST_CHECKPOINTS = 200;
  private static final int MOST_CHECKPOINTS_IN_ALL = 1_000_000;
  private static final int MOST_DETAIL = 200;

  private static final class Entry {
    final LeaseRef lease;
    final String worker;
    final String host;
    final long startPosition;
    final long startedAtMs;
    final List<Long> checkpoints = new ArrayList<>(0);
    long endedAtMs;
    long fencedAtMs;
    @Nullable Ending ending;
    String detail = "";

    Entry(Lease lease) {
      this.lease = lease.ref();
      worker = lease.worker();
      host = lease.host();
      startPosition = lease.startPosition();
      startedAtMs = lease.grantedAtMs();
    }

    Attempt attempt() {
      return new Attempt(
          lease.getStage(),
          lease.getTask(),
          lease.getToken(),
          worker,
          host,
          startPosition,
          startedAtMs,
          endedAtMs,
          ending == null ? null : ending.name(),
          detail.isEmpty() ? null : detail,
          List.copyOf(checkpoints),
          fencedAtMs);
    }
  }

  private final SequencedMap<Long, Entry> byToken = new LinkedHashMap<>();
  private final Map<String, Deque<Entry>> byJob = new HashMap<>();
  private int checkpointsInAll;

  /** Notes a change made by a record that was proposed at {@code atMs}. */
  public void note(Change change, long atMs) {
    switch (change) {
      case Change.Granted(Lease lease) -> entry(lease);
      case Change.Checkpointed(Lease lease, Commit.Kind kind) -> {
        List<Long> checkpoints = entry(lease).checkpoints;
        if (kind != Commit.Kind.FINISHED && checkpoints.size() < MOST_CHECKPOINTS) {
          checkpoints.add(atMs);
          checkpointsInAll++;
        }
      }
      case Change.LeaseEnded(Lease lease, Ending ending, String detail) -> {
        Entry entry = entry(lease);
        entry.endedAtMs = atMs;
        entry.ending = ending;
        entry.detail = detail.substring(0, Math.min(detail.length(), MOST_DETAIL));
      }
      default -> {}
    }
  }

  private Entry entry(Lease lease) {
    while (byToken.size() > MOST_ATTEMPTS || checkpointsInAll > MOST_CHECKPOINTS_IN_ALL) {
      Entry oldest = byToken.pollFirstEntry().getValue();
      checkpointsInAll -= oldest.checkpoints.size();
      byJob.computeIfPresent(
          oldest.lease.getJob(), (_, own) -> own.remove(oldest) && own.isEmpty() ? null : own);
    }
    return byToken.computeIfAbsent(
        lease.token(),
        _ -> {
          Entry entry = new Entry(lease);
          byJob.computeIfAbsent(entry.lease.getJob(), _ -> new ArrayDeque<>(1)).add(entry);
          return entry;
        });
  }

  /** Notes that the holder of an ended lease was refused. */
  public void fenced(long token, long atMs) {
    Entry entry = byToken.get(token);
    if (entry != null && entry.fencedAtMs == 0) {
      entry.fencedAtMs = atMs;
    }
  }

  /** A job's attempts, in the order of their grants. */
  public List<Attempt> attempts(String job) {
    return byJob.getOrDefault(job, new ArrayDeque<>(0)).stream().map(Entry::attempt).toList();
  }
}
