package dev.mayfly.scheduler.core.report;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.Ending;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.Heartbeat;
import dev.mayfly.proto.LeaseRef;
import dev.mayfly.proto.OperatorRows;
import dev.mayfly.protocol.Accounts;
import dev.mayfly.protocol.RequestTimes;
import dev.mayfly.scheduler.api.Attempt;
import dev.mayfly.scheduler.api.ClusterSpeeds;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.times.Account;
import dev.mayfly.scheduler.api.times.Decision;
import dev.mayfly.scheduler.api.times.JobTimes;
import dev.mayfly.scheduler.api.times.Part;
import dev.mayfly.scheduler.core.state.jobs.Lease;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.scheduler.core.state.rules.Change;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The most recent attempts that this member has applied. It is not in snapshots, so it may start
 * part-way through a job after a restart. Accounts and decisions are not in the log either, so a
 * member has only those of the time in which it led.
 */
public final class Timeline {
  private static final int MOST_ATTEMPTS = 100_000;
  private static final int MOST_CHECKPOINTS = 200;
  private static final int MOST_CHECKPOINTS_IN_ALL = 1_000_000;
  private static final int MOST_DETAIL = 200;
  private static final int MOST_DECISIONS = 100_000;
  private static final Set<Ending> SAVED =
      EnumSet.of(Ending.FINISHED, Ending.HANDED_OFF, Ending.YIELDED);

  private static final class Entry {
    final LeaseRef lease;
    final String worker;
    final String host;
    final int origin;
    final long startPosition;
    final long startedAtMs;
    final List<Long> checkpoints = new ArrayList<>(0);
    long endedAtMs;
    long fencedAtMs;
    @Nullable Ending ending;
    String detail = "";
    @Nullable ReportedAccount reported;
    @Nullable String stalledOn;

    /** Whether its account came with the message that ends it. */
    boolean closed;

    /** From that message until the attempt's end has been applied. */
    List<OperatorRows> operators = List.of();

    Entry(Lease lease) {
      this.lease = lease.ref();
      worker = lease.worker();
      host = lease.host();
      origin = lease.task().stage().spec().hasMerges() ? -1 : lease.task().origin();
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
          fencedAtMs,
          origin < 0 ? null : Integer.valueOf(origin),
          stalledOn,
          null);
    }
  }

  /** An entry at one moment. */
  private record Copy(Attempt attempt, @Nullable ReportedAccount reported, boolean closed) {
    /** A worker that gave its last word did not see the time that its grant spent in the log. */
    Attempt withAccount() {
      if (reported == null) {
        return attempt;
      }
      Account told = reported.account();
      long wholeMicros = 1000 * Math.max(0, attempt.endedAt() - attempt.startedAt());
      Part unseen = closed ? Part.LOG : Part.UNREPORTED;
      return attempt.with(attempt.endedAt() == 0 ? told : told.fittedTo(wholeMicros, unseen));
    }
  }

  /** It lasts as long as one of the job's attempts is remembered. */
  private static final class OfJob {
    final Deque<Entry> entries = new ArrayDeque<>(1);
    final RequestTimes reads = new RequestTimes();
    final RequestTimes writes = new RequestTimes();

    /** By stage, of the attempts whose last word was committed, so that twins count once. */
    final Map<Integer, Map<String, Long>> operators = new HashMap<>(0);

    void addOperators(Entry saved) {
      for (OperatorRows each : saved.operators) {
        var sums = operators.computeIfAbsent(saved.lease.getStage(), _ -> new LinkedHashMap<>());
        if (Accounts.hasRoomFor(each.getName(), sums)) {
          sums.merge(each.getName(), ReportedAccount.bounded(each.getRows()), Long::sum);
        }
      }
    }
  }

  private record Decided(
      String job, long atMs, int stage, int task, Enum<?> action, Enum<?> reason) {
    Decision inWords() {
      return new Decision(atMs, stage, task, words(action), words(reason));
    }

    private static String words(Enum<?> constant) {
      return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
  }

  private final SequencedMap<Long, Entry> byToken = new LinkedHashMap<>();
  private final Map<String, OfJob> byJob = new HashMap<>();
  private final Map<String, Deque<Decided>> decisionsByJob = new HashMap<>();
  private final Deque<Decided> decisions = new ArrayDeque<>();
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
        OfJob job = byJob.get(entry.lease.getJob());
        if (job != null && SAVED.contains(ending)) {
          job.addOperators(entry);
        }
        entry.operators = List.of();
      }
      default -> {}
    }
  }

  private Entry entry(Lease lease) {
    while (byToken.size() > MOST_ATTEMPTS || checkpointsInAll > MOST_CHECKPOINTS_IN_ALL) {
      Entry oldest = byToken.pollFirstEntry().getValue();
      checkpointsInAll -= oldest.checkpoints.size();
      byJob.computeIfPresent(
          oldest.lease.getJob(),
          (_, own) -> own.entries.remove(oldest) && own.entries.isEmpty() ? null : own);
    }
    return byToken.computeIfAbsent(
        lease.token(),
        _ -> {
          Entry entry = new Entry(lease);
          byJob.computeIfAbsent(entry.lease.getJob(), _ -> new OfJob()).entries.add(entry);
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

  /** Notes the account in a message from the holder of a lease, if it is about that lease. */
  public void heard(Lease lease, FromWorker message) {
    if (!message.hasAccount() || Accounts.tokenOf(message) != lease.token()) {
      return;
    }
    Entry entry = entry(lease);
    if (entry.closed) {
      return;
    }
    entry.reported = new ReportedAccount(message.getAccount());
    entry.closed = Accounts.endsAttempt(message);
    Heartbeat beat = message.getHeartbeat();
    boolean writes =
        beat.getWaitsFor() == Heartbeat.Wait.WRITE || beat.getPhase() == Heartbeat.Phase.SAVING;
    entry.stalledOn = !beat.getAwaitsStorage() ? null : writes ? "write" : "read";
    OfJob job = byJob.get(entry.lease.getJob());
    if (entry.closed && job != null) {
      job.reads.addAll(message.getAccount().getReadTimesList());
      job.writes.addAll(message.getAccount().getWriteTimesList());
      entry.operators = message.getAccount().getOperatorsList();
    }
  }

  /** Notes what the leader has ordered for a task, or with -1 for the whole stage. */
  public void decided(Stage stage, int task, Enum<?> action, Enum<?> reason, long atMs) {
    Decided decided = new Decided(stage.job().id(), atMs, stage.index(), task, action, reason);
    decisions.add(decided);
    decisionsByJob.computeIfAbsent(decided.job(), _ -> new ArrayDeque<>(1)).add(decided);
    if (decisions.size() > MOST_DECISIONS) {
      Decided oldest = decisions.remove();
      decisionsByJob.computeIfPresent(
          oldest.job(), (_, own) -> own.remove(oldest) && own.isEmpty() ? null : own);
    }
  }

  /** A job's attempts without their accounts, in the order of their grants. */
  public List<Attempt> attempts(String job) {
    return byJob.getOrDefault(job, new OfJob()).entries.stream().map(Entry::attempt).toList();
  }

  /**
   * Copies what is remembered of a job. The dearer work of making a record of that is left to the
   * supplier, which any thread may call.
   */
  public Supplier<JobRecord> recordOf(JobStatus job, int slots, ClusterSpeeds speeds) {
    OfJob own = byJob.getOrDefault(job.id(), new OfJob());
    List<Copy> copies =
        own.entries.stream()
            .map(each -> new Copy(each.attempt(), each.reported, each.closed))
            .toList();
    List<Decided> decided = List.copyOf(decisionsByJob.getOrDefault(job.id(), new ArrayDeque<>(0)));
    JobTimes.Requests reads = requests(own.reads);
    JobTimes.Requests writes = requests(own.writes);
    Map<Integer, Map<String, Long>> operators = new HashMap<>();
    own.operators.forEach((stage, sums) -> operators.put(stage, new LinkedHashMap<>(sums)));
    return () ->
        new JobRecord(
            job,
            copies.stream().map(Copy::withAccount).toList(),
            decided.stream().map(Decided::inWords).toList(),
            reads,
            writes,
            operators,
            slots,
            speeds);
  }

  private static JobTimes.Requests requests(RequestTimes times) {
    return new JobTimes.Requests(times.total(), times.millisAt(0.5), times.millisAt(0.99));
  }
}
