package dev.mayfly.scheduler.core.leader.context;

import dev.mayfly.proto.DropMerge;
import dev.mayfly.proto.FailJob;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.core.CommitClock;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.JobFault;
import dev.mayfly.scheduler.core.Metric;
import dev.mayfly.scheduler.core.Settings;
import dev.mayfly.scheduler.core.report.Timeline;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.scheduler.core.state.jobs.Task;
import dev.mayfly.scheduler.core.state.keys.ForgottenStatements;
import java.time.Instant;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** What the parts of one leadership share: the state, the settings, the clocks and the way out. */
public final class LeaderContext {
  /** A time on the listening clock that is long past. */
  public static final long NEVER = Long.MIN_VALUE / 2;

  /** The most that one tick adds to the listening clock. The rest of a gap was a pause. */
  private static final long LONGEST_TICK_MS = 250;

  public final State state;
  public final ForgottenStatements forgotten;
  public final Settings settings;
  public final WorkerClasses classes;
  public final RandomGenerator random;

  private final Consumer<Effect> effects;
  private final Timeline timeline;
  private final Set<String> setAside;
  private final CommitClock commitClock;
  private long wallMs;
  private long lastTickWallMs;
  private long listeningMs;
  private long quickestAnswerMs = -1;

  public LeaderContext(
      State state,
      Timeline timeline,
      Settings settings,
      Release release,
      RandomGenerator random,
      Consumer<Effect> effects,
      Set<String> setAside,
      CommitClock commitClock,
      Instant now) {
    this.setAside = setAside;
    this.commitClock = commitClock;
    this.state = state;
    this.timeline = timeline;
    forgotten = state.forgottenStatements();
    this.settings = settings;
    classes = new WorkerClasses(settings.functionSpecs(), release);
    this.random = random;
    this.effects = effects;
    wallMs = now.toEpochMilli();
    lastTickWallMs = wallMs;
  }

  public void setWallClock(Instant now) {
    wallMs = now.toEpochMilli();
  }

  public void tick() {
    listeningMs += Math.clamp(wallMs - lastTickWallMs, 0, LONGEST_TICK_MS);
    lastTickWallMs = wallMs;
  }

  /** Unix time, for records and for periods that outlast a leader. */
  public long wallMs() {
    return wallMs;
  }

  /** The time of a commit whose stage is granted now. */
  public long commitMs() {
    return commitClock.dateMs(wallMs, state.pastMs());
  }

  /** How long this leader has been able to listen. Every deadline on a worker uses this clock. */
  public long nowMs() {
    return listeningMs;
  }

  /** Storage has answered a small request in this time. */
  void answeredIn(long millis) {
    quickestAnswerMs = quickestAnswerMs < 0 ? millis : Math.min(quickestAnswerMs, millis);
  }

  /** The least such time under this leader, or zero if there is none yet. */
  public long quickestAnswerMs() {
    return Math.max(0, quickestAnswerMs);
  }

  public long since(long listeningTimeMs) {
    return listeningMs - listeningTimeMs;
  }

  public void propose(LogRecord.Builder record) {
    if (record.hasForget()) {
      // A reservation may follow it into the log. Only the job of an accepted loss is not there
      // yet.
      Optional.ofNullable(state.job(record.getForget().getJob()))
          .ifPresentOrElse(forgotten::add, () -> forgotten.barUntil(wallMs));
    }
    effects.accept(new Effect.Propose(record.setAtMs(wallMs).build()));
  }

  /**
   * Takes a step for one job, unless an earlier one was at fault.
   *
   * @throws JobFault if the step fails
   */
  public void serve(Job job, Runnable step) {
    if (setAside.contains(job.id())) {
      return;
    }
    try {
      step.run();
    } catch (JobFault ofAnInnerStep) {
      throw ofAnInnerStep;
    } catch (RuntimeException e) {
      throw new JobFault(job.id(), e);
    }
  }

  public void failJob(Job job, String reason) {
    failJob(job, FailJob.newBuilder(), reason);
  }

  /**
   * The same, with the name by which SQL clients know such an error, and the limit that was met.
   */
  public void failJob(Job job, FailJob.Builder cause, String reason) {
    propose(LogRecord.newBuilder().setFail(cause.setJob(job.id()).setReason(reason)));
  }

  /** Gives up the merge that a task is a part of. */
  public void dropMerge(Task task, boolean failed) {
    propose(
        LogRecord.newBuilder()
            .setDropMerge(
                DropMerge.newBuilder()
                    .setJob(task.job().id())
                    .setStage(task.stage().index())
                    .setTask(task.index())
                    .setFailed(failed)));
  }

  /**
   * Records, for people, an order that should end a stage sooner. The constants' names are shown as
   * words.
   *
   * @param task its index, or -1 if the order concerns the whole stage
   */
  public void decided(Stage stage, int task, Enum<?> action, Enum<?> reason) {
    timeline.decided(stage, task, action, reason, wallMs);
  }

  public void send(long connection, ToWorker.Builder message) {
    effects.accept(new Effect.Send(connection, message.build()));
  }

  public void emit(Effect effect) {
    effects.accept(effect);
  }

  public void count(Metric metric, String label) {
    effects.accept(new Effect.Measured(metric, label, 1));
  }

  /** A positive number that no other leader will draw. */
  public long uniqueNumber() {
    return random.nextLong(1, Long.MAX_VALUE);
  }
}
