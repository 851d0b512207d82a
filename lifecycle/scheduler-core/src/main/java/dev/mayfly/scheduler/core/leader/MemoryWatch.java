package dev.mayfly.scheduler.core.leader;

import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.state.jobs.Footprint;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Keeps all jobs together within the heap. From three quarters of the limit new jobs wait, which
 * leaves running ones room to grow. Past the limit the largest fails: a job frees its memory only
 * by ending, so jobs that waited for more could wait for each other.
 */
final class MemoryWatch {
  private static final int HISTORY_SHARE = 8;

  private final LeaderContext context;
  private final long limit;
  private final Set<Job> failing = new HashSet<>();

  /** Ended jobs that still list their files, which take long to weigh and do not change. */
  private final Map<Job, Long> unswept = new HashMap<>();

  private long held;
  private long ofSwept;
  private long sweptWeighedAtMs = LeaderContext.NEVER;

  MemoryWatch(LeaderContext context) {
    this.context = context;
    limit = context.settings.maxHeldBytes();
    review();
  }

  void review() {
    failing.removeIf(job -> job.state() != JobState.RUNNING);
    unswept.keySet().removeIf(Job::swept);
    Map<Job, Long> running = new LinkedHashMap<>();
    long leaving = 0;
    if (context.since(sweptWeighedAtMs) >= JobHistory.pauseMs(context.state)) {
      sweptWeighedAtMs = context.nowMs();
      ofSwept = context.state.jobs().stream().filter(Job::swept).mapToLong(Footprint::of).sum();
    }
    held = ofSwept;
    for (Job job : context.state.unsweptJobs()) {
      long bytes =
          job.state().ended() ? unswept.computeIfAbsent(job, Footprint::of) : Footprint.of(job);
      held += bytes;
      if (failing.contains(job)) {
        leaving += bytes;
      } else if (job.state() == JobState.RUNNING) {
        running.put(job, bytes);
      }
    }
    if (held - leaving > limit) {
      shed(running, held - leaving - limit);
    }
  }

  /** Of equals, the newest goes first. */
  private void shed(Map<Job, Long> running, long excess) {
    var largestLast =
        running.entrySet().stream().sorted(Comparator.comparingLong(Map.Entry::getValue)).toList();
    long freed = 0;
    for (var largest : largestLast.reversed()) {
      if (freed >= excess) {
        return;
      }
      freed += largest.getValue();
      failing.add(largest.getKey());
      context.failJob(
          largest.getKey(),
          "jobs have filled the schedulers' %s MiB for tasks, segments and notes, and this one held the most, %s MiB; run it when the cluster is quieter, or give the schedulers a larger heap"
              .formatted(limit >> 20, largest.getValue() >> 20));
    }
  }

  /** What is left before new jobs wait. The kept work of failed jobs counts as left. */
  long spareBytes() {
    return limit / 4 * 3 - held;
  }

  /** Why an analyst may add no job now, if they may not. */
  Optional<String> shortage(String analyst) {
    long open = held + spareBytes();
    if (held <= open
        && held > FairRoom.of(open, open)
        && held
            > FairRoom.of(
                open,
                context.state.activeJobsOf(analyst).stream()
                    .filter(job -> job.state() != JobState.RESERVED)
                    .mapToLong(Footprint::of)
                    .sum())) {
      return Optional.of(FairRoom.refusal("the notes of jobs", analyst));
    }
    return spareBytes() >= 0
        ? Optional.empty()
        : Optional.of(
            "jobs fill %s of the schedulers' %s MiB, and the rest is kept for those that run"
                .formatted(held >> 20, limit >> 20));
  }

  /** The jobs that the history has no room for: small ones first, and the oldest first. */
  Set<Job> crowdedOut() {
    var swept =
        context.state.jobs().stream()
            .filter(Job::swept)
            .sorted(Comparator.comparing(JobHistory::kindOf))
            .toList();
    Set<Job> out = new HashSet<>();
    long bytes = 0;
    for (Job job : swept.reversed()) {
      bytes += Footprint.of(job);
      if (bytes > limit / HISTORY_SHARE) {
        out.add(job);
      }
    }
    return out;
  }
}
