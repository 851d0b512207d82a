package dev.mayfly.scheduler.core.report;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingInt;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toMap;

import dev.mayfly.proto.Ending;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.times.Account;
import dev.mayfly.scheduler.api.times.Decision;
import dev.mayfly.scheduler.api.times.JobTimes;
import dev.mayfly.scheduler.api.times.JobTimes.Marks;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out where a job's time went. It visits every attempt, so it belongs on another thread than
 * the scheduler's loop.
 */
public final class TimeReport {
  /** A delay is worth naming if it is this share of the job's time, and not a mere jitter. */
  private static final int NOTABLE_SHARE = 100;

  private static final long LEAST_NOTABLE_MS = 50;

  private final JobRecord record;
  private final long wholeMs;
  private final List<Span> spans;
  private final int width;

  private TimeReport(JobRecord record, long nowMs) {
    this.record = record;
    JobStatus job = record.job();
    long endMs = job.state().ended() ? job.endedAt() : nowMs;
    wholeMs = job.submittedAt() == 0 ? 0 : Math.max(0, endMs - job.submittedAt());
    spans =
        record.attempts().stream().map(each -> Span.of(each, job.submittedAt(), endMs)).toList();
    // A backup may take the slot of a silent worker, which then holds a lease and no slot.
    width = Math.min(record.slots(), mostAtOnce(spans));
  }

  /** Reports on a job, which if it still runs has got as far as {@code nowMs}. */
  public static JobTimes of(JobRecord record, long nowMs) {
    return new TimeReport(record, nowMs).times();
  }

  private JobTimes times() {
    JobStatus job = record.job();
    Map<Integer, List<Decision>> decisions =
        record.decisions().stream().collect(groupingBy(Decision::stage));
    // A roll-back may have dropped the stage of an attempt.
    List<JobTimes.Stage> stages =
        spans.stream()
            .filter(span -> span.attempt().stage() < job.stages().size())
            .collect(groupingBy(span -> span.attempt().stage(), TreeMap::new, toList()))
            .entrySet()
            .stream()
            .map(own -> stage(own.getKey(), own.getValue(), decisions))
            .toList();
    List<Long> firstTasks = byWorker(spans.stream(), true);
    return new JobTimes(
        job.state().ended(),
        wholeMs,
        spans.size(),
        Math.max(0, job.counts().grants() - spans.size()),
        new JobTimes.Limit(job.counts().inputBytes(), record.slots(), record.speeds().linkMbit()),
        // Later workers only took the places of lost ones.
        marks(firstTasks.subList(0, Math.min(width, firstTasks.size()))),
        stages,
        stages.stream()
            .max(Comparator.comparingLong(stage -> stage.account().wholeMicros()))
            .map(this::slots)
            .orElse(null),
        record.reads(),
        record.writes());
  }

  private JobTimes.Stage stage(int number, List<Span> own, Map<Integer, List<Decision>> all) {
    JobStatus.Stage status = record.job().stages().get(number);
    List<Decision> decisions = all.getOrDefault(number, List.of());
    List<Long> ends =
        byWorker(own.stream().filter(span -> span.endedAs(Ending.FINISHED, Ending.YIELDED)), false);
    // A merging stage is over without the tasks that were dropped.
    boolean over = status.finished() == status.tasks() || succeeded();
    Marks done = over ? marks(ends.subList(Math.max(0, ends.size() - width), ends.size())) : null;
    return new JobTimes.Stage(
        number,
        status.name(),
        status.tasks(),
        own.size(),
        own.stream().mapToLong(Span::fromMs).min().orElseThrow(),
        done,
        own.stream().map(Span::account).reduce(Account.NONE, Account::plus),
        record.operators().getOrDefault(number, Map.of()),
        decisions.stream()
            .collect(
                groupingBy(
                    Decision::action,
                    TreeMap::new,
                    groupingBy(Decision::reason, TreeMap::new, summingInt(_ -> 1)))),
        new LateTasks(own, done, decisions, record.job().submittedAt())
            .lastThatLost(Math.max(LEAST_NOTABLE_MS, wholeMs / NOTABLE_SHARE)));
  }

  private boolean succeeded() {
    return record.job().state() == JobState.SUCCEEDED;
  }

  private JobTimes.Slots slots(JobTimes.Stage busiest) {
    long untilMs = busiest.done() == null ? wholeMs : busiest.done().ninetyMs();
    return new JobTimes.Slots(
        busiest.number(),
        untilMs,
        width,
        spans.stream().map(span -> span.accountUntil(untilMs)).reduce(Account.NONE, Account::plus));
  }

  /** Each worker's first start, or else its last end, in order. */
  private static List<Long> byWorker(Stream<Span> some, boolean first) {
    Collection<Long> moments =
        some.collect(
                toMap(
                    span -> span.attempt().worker(),
                    first ? Span::fromMs : Span::toMs,
                    first ? Math::min : Math::max))
            .values();
    return moments.stream().sorted().toList();
  }

  private static @Nullable Marks marks(List<Long> sorted) {
    return sorted.isEmpty() ? null : new Marks(at(sorted, 50), at(sorted, 90), sorted.getLast());
  }

  private static long at(List<Long> sorted, int percent) {
    return sorted.get(Math.ceilDiv(sorted.size() * percent, 100) - 1);
  }

  private static int mostAtOnce(List<Span> spans) {
    long[] starts = spans.stream().mapToLong(Span::fromMs).sorted().toArray();
    long[] ends = spans.stream().mapToLong(Span::toMs).sorted().toArray();
    int most = Math.min(1, starts.length);
    for (int started = 0, ended = 0; started < starts.length; started++) {
      while (ended < started && ends[ended] <= starts[started]) {
        ended++;
      }
      most = Math.max(most, started + 1 - ended);
    }
    return most;
  }
}
