package dev.mayfly.scheduler.core;

import dev.mayfly.proto.FailJob;
import dev.mayfly.proto.LogEntry;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.api.Attempt;
import dev.mayfly.scheduler.api.ClusterStatus;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.KeyStatus;
import dev.mayfly.scheduler.api.WorkerStatus;
import dev.mayfly.scheduler.api.catalog.Unsettled;
import dev.mayfly.scheduler.core.leader.Leader;
import dev.mayfly.scheduler.core.leader.ending.Action;
import dev.mayfly.scheduler.core.report.JobRecord;
import dev.mayfly.scheduler.core.report.LiveView;
import dev.mayfly.scheduler.core.report.Reports;
import dev.mayfly.scheduler.core.report.Timeline;
import dev.mayfly.scheduler.core.state.Snapshots;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Verdict;
import dev.mayfly.scheduler.core.state.rules.Change;
import dev.mayfly.scheduler.core.state.rules.Rules;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One member of the scheduler. Every member applies the log; the leader also handles events. All
 * methods must be called from one thread.
 */
public final class SchedulerCore {
  /** The lowest level at which this build leads. */
  public static final int LOG_FORMAT = Release.CURRENT.oldestLevel();

  /** The level of this build's plans and checkpoints. */
  public static final int PLAN_FORMAT = Release.CURRENT.level();

  private final Settings settings;
  private final Set<Action> actions;
  private final String cluster;
  private final Release release;
  private final RandomGenerator random;
  private final Consumer<Effect> effects;
  private final List<Change> changes = new ArrayList<>();

  private State state;
  private Rules rules;
  private Timeline timeline;
  private @Nullable Leader leader;
  private long lastRecordAtMs;
  private CommitClock commitClock = CommitClock.UNCHECKED;

  /** Jobs at which a leader of this process has failed. No later one does anything for them. */
  private final Set<String> setAside = new HashSet<>();

  /**
   * Starts with an empty state. Job ids come from {@code random}, so production needs a secure one.
   *
   * @param cluster the id in this cluster's markers, of letters and digits
   */
  public SchedulerCore(
      Settings settings, String cluster, RandomGenerator random, Consumer<Effect> effects) {
    this(settings, Action.ALL, cluster, random, effects);
  }

  /** As above, with only some of the actions that bring a job's end forward. */
  public SchedulerCore(
      Settings settings,
      Set<Action> actions,
      String cluster,
      RandomGenerator random,
      Consumer<Effect> effects) {
    this(settings, actions, Release.CURRENT, cluster, random, effects);
  }

  /** As above, for a release that supports other levels. */
  public SchedulerCore(
      Settings settings,
      Set<Action> actions,
      Release release,
      String cluster,
      RandomGenerator random,
      Consumer<Effect> effects) {
    this.release = release;
    this.actions = actions;
    this.cluster = cluster;
    this.settings = settings;
    this.random = random;
    this.effects = effects;
    replace(new State(release.firstLevel()));
  }

  /**
   * Applies the next committed entry. The time only serves the leader's reaction to it.
   *
   * @throws JobFault once the whole entry is applied, if that reaction failed
   */
  public void apply(LogEntry entry, Instant now) {
    release.requireReadable(entry.getFormatVersion());
    rules.enter(entry.getFormatVersion());

    JobFault fault = null;
    for (LogRecord record : entry.getRecordsList()) {
      changes.clear();
      lastRecordAtMs = record.getAtMs();
      Verdict verdict = rules.apply(record);
      release.requireReadable(state.level());
      boolean granted = record.hasGrant() && verdict.outcome() == Outcome.DONE;
      effects.accept(
          new Effect.Applied(record, verdict.outcome(), granted ? state.lastToken() : 0));
      changes.forEach(change -> timeline.note(change, record.getAtMs()));
      if (record.hasCommit() && verdict.outcome() == Outcome.FENCED) {
        timeline.fenced(record.getCommit().getCommit().getLease().getToken(), record.getAtMs());
      }
      if (leader != null && record.hasRaiseLevel()) {
        // Giving up a resume's reservation can hand its kept work back, which refuses the raise.
        catchUpLevel(now);
      }
      if (leader != null) {
        Measurements.take(record, verdict.outcome(), changes, effects);
        try {
          leader.applied(record, verdict, changes, now);
        } catch (JobFault e) {
          fault = e;
          follow();
        }
      }
    }
    if (fault != null) {
      throw fault;
    }
    if (leader != null) {
      leader.entryApplied();
    }
  }

  /** It counts from the next time that this member starts to lead. */
  public void dateCommitsBy(CommitClock clock) {
    commitClock = clock;
  }

  /**
   * Starts to lead. Every entry of earlier terms must have been applied.
   *
   * @throws IllegalStateException if the log has unfinished jobs that are too old for this release
   */
  public void lead(Instant now) {
    catchUpLevel(now);
    leader =
        new Leader(
            state,
            timeline,
            settings,
            actions,
            release,
            cluster,
            random,
            effects,
            setAside,
            commitClock,
            now);
  }

  private void catchUpLevel(Instant now) {
    for (LogRecord.Builder record : CatchUpLevel.recordsFor(state, release)) {
      effects.accept(new Effect.Propose(record.setAtMs(now.toEpochMilli()).build()));
    }
  }

  /**
   * Stops leading after a fault, and returns the record that fails its job. A job that is sealed or
   * has ended stays as it is, until another member leads or this one restarts.
   */
  public LogRecord setAside(JobFault fault, Instant now) {
    follow();
    setAside.add(fault.job());
    return LogRecord.newBuilder()
        .setAtMs(now.toEpochMilli())
        .setFail(
            FailJob.newBuilder().setJob(fault.job()).setReason(String.valueOf(fault.getMessage())))
        .build();
  }

  /** Stops leading. The driver closes workers' connections, and fails requests that still wait. */
  public void follow() {
    leader = null;
  }

  /** Acts on an event if this member leads. */
  public void handle(Event event, Instant now) {
    if (leader != null) {
      leader.handle(event, now);
    }
  }

  /** The applied state as bytes. */
  public byte[] snapshot() {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    snapshot(out);
    return out.toByteArray();
  }

  /** Writes the applied state, and holds no copy of it meanwhile. */
  public void snapshot(OutputStream out) {
    Snapshots.write(state, out);
  }

  /** Replaces the applied state with a {@link #snapshot}, and stops leading. */
  public void restore(byte[] snapshot) {
    restore(new ByteArrayInputStream(snapshot));
  }

  /** As {@link #restore(byte[])}. The old state goes first, since the heap may not hold both. */
  public void restore(InputStream snapshot) {
    follow();
    replace(new State(release.firstLevel()));
    replace(Snapshots.read(snapshot, release));
  }

  private void replace(State next) {
    state = next;
    changes.clear();
    rules = new Rules(state, changes::add);
    timeline = new Timeline();
  }

  /** The applied state, for checkers. */
  public State state() {
    return state;
  }

  /** What the log or the bucket has lost, if this member leads and has found a loss. */
  public Optional<String> loss() {
    return Optional.ofNullable(leader).map(Leader::loss);
  }

  /** Whether this member leads, and has compared its log with the bucket since it began to. */
  public boolean hasLooked() {
    return leader != null && leader.hasLooked();
  }

  /** When the listing began on which {@link #loss} rests, or the epoch if there is none. */
  public Instant lookedAt() {
    return Instant.ofEpochMilli(leader == null ? 0 : leader.lookedAtMs());
  }

  public Optional<JobStatus> job(String id) {
    return Optional.ofNullable(state.job(id)).map(this::report);
  }

  /** What an analyst's submit key stands for. */
  public KeyStatus key(String analyst, String key) {
    return state.statusOf(analyst, key, this::report);
  }

  /** Every job that is remembered, newest first. */
  public List<JobStatus> jobs() {
    return state.jobs().stream().map(this::report).toList().reversed();
  }

  /** The jobs that published at a path before a version, and are not yet marked as pruned. */
  public List<String> resultsBelow(String output, long version) {
    return state.jobs().stream()
        .filter(job -> job.output().equals(output) && !job.pruned())
        .filter(job -> job.seal().getVersion() > 0 && job.seal().getVersion() < version)
        .map(Job::id)
        .toList();
  }

  public Optional<List<Attempt>> attempts(String job) {
    return Optional.ofNullable(state.job(job)).map(_ -> timeline.attempts(job));
  }

  /** How a job ran, as far as this member remembers. */
  public Optional<JobRecord> recordOf(String id) {
    return copyOf(id).map(Supplier::get);
  }

  /** The same, with most of the work left to whichever thread calls the supplier. */
  public Optional<Supplier<JobRecord>> copyOf(String id) {
    return job(id).map(job -> timeline.recordOf(job, settings.slots(), settings.speeds()));
  }

  /** Empty unless this member leads. */
  public List<WorkerStatus> workers() {
    return leader == null ? List.of() : leader.workers();
  }

  /** The requests to other catalogs that have no outcome yet. Empty unless this member leads. */
  public List<Unsettled> unsettled() {
    return leader == null ? List.of() : leader.unsettled();
  }

  /** Shows no fleet unless this member leads. */
  public ClusterStatus cluster() {
    return leader == null
        ? new ClusterStatus(
            settings.slots(),
            0,
            0,
            0,
            state.activeJobs().size(),
            0,
            0,
            0,
            0,
            null,
            null,
            List.of(),
            settings.speeds())
        : leader.cluster();
  }

  private JobStatus report(Job job) {
    return leader == null
        ? Reports.job(job, state, LiveView.NONE, settings.slots(), lastRecordAtMs)
        : leader.report(job);
  }
}
