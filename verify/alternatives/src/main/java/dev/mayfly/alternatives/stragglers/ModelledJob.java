package dev.mayfly.alternatives.stragglers;

import dev.mayfly.proto.Grant;
import dev.mayfly.proto.LogEntry;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.proto.SubmitJob;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.SchedulerCore;
import dev.mayfly.scheduler.core.Settings;
import dev.mayfly.scheduler.core.leader.stragglers.StragglerPolicy;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.Tally;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** One job on the product's scheduler core and a modelled fleet, in simulated time. */
final class ModelledJob {
  private static final String JOB = "job";
  private static final long LOG_MS = 3;
  private static final long LONGEST_MS = 1_800_000;

  /**
   * What a run measured.
   *
   * @param seconds from the submit until the last task is committed
   * @param billedSeconds the lives of all workers until then
   * @param attempts how many leases were granted, backups included
   * @param bytesWritten all that the store took, wasted or not
   */
  record Result(double seconds, double billedSeconds, long attempts, long bytesWritten) {}

  private record Connection(Consumer<ToWorker> send, Runnable close) {}

  final Agenda agenda = new Agenda();
  final SplittableRandom random;
  final JobShape shape;
  final ModelledStore store;
  private final Trouble trouble;
  private final SchedulerCore core;
  private final List<Connection> connections = new ArrayList<>();
  private final List<ModelledWorker> workers = new ArrayList<>();
  private long billedMs;
  private int started;
  private int victimsRank;
  private boolean struck;
  private int term;
  private boolean leaderless;

  ModelledJob(JobShape shape, Trouble trouble, StragglerPolicy policy, long seed) {
    this.shape = shape;
    this.trouble = trouble;
    random = new SplittableRandom(seed);
    store = new ModelledStore(agenda, trouble, shape.slots);
    core =
        new SchedulerCore(
            Settings.DEFAULTS
                .withSlots(shape.slots)
                .withFunctions(List.of("worker=" + ModelledWorker.MEMORY_MB + "MB")),
            policy,
            "model",
            random.split(),
            this::perform);
  }

  Result run() {
    core.lead(now());
    apply(
        LogRecord.newBuilder()
            .setReserve(
                ReserveJob.newBuilder()
                    .setJob(JOB)
                    .setOutput("out")
                    .setFirstTriedAtMs(1)
                    .setMaxJobs(1)
                    .setMaxJobsPerAnalyst(1))
            .build());
    apply(
        LogRecord.newBuilder()
            .setSubmit(
                SubmitJob.newBuilder()
                    .setJob(JOB)
                    .setSpec(
                        shape.spec(
                            trouble == Trouble.ONE_STALLS_IN_OWN_CODE
                                || trouble == Trouble.ONE_LONG_CALL))
                    .setMaxTasks(Long.MAX_VALUE)
                    .setMaxPlanBytes(Long.MAX_VALUE))
            .build());
    agenda.after(random.nextLong(1000, 1000L * shape.idealSeconds()), this::strikeOne);
    // The victim is one of the last wave, since the stage waits for those.
    victimsRank = random.nextInt(Math.min(shape.slots, shape.stages.getLast().tasks()));
    tick();
    Job job = job();
    while (job.state() == JobState.RUNNING
        && !(shape.nightly() ? job.stages().getFirst() : job.stages().getLast()).finished()
        && agenda.nowMs() < LONGEST_MS) {
      agenda.runNext();
    }
    if (job.state() != JobState.RUNNING) {
      throw new IllegalStateException("the job is " + core.job(JOB));
    }
    workers().forEach(worker -> worker.exit(Event.InvocationResult.RETURNED));
    return new Result(
        (double) agenda.nowMs() / 1000,
        (double) billedMs / 1000,
        job.tally(Tally.GRANTS),
        store.bytesWritten);
  }

  Job job() {
    return Objects.requireNonNull(core.state().job(JOB));
  }

  List<ModelledWorker> workers() {
    return List.copyOf(workers);
  }

  /** The leader dies with what it had proposed, and the next one has the same state. */
  void replaceLeader(long electionMs) {
    core.follow();
    term++;
    leaderless = true;
    List.copyOf(connections).forEach(each -> each.close().run());
    agenda.after(
        electionMs,
        () -> {
          leaderless = false;
          core.lead(now());
        });
  }

  private Instant now() {
    return Instant.ofEpochMilli(agenda.nowMs());
  }

  private void tick() {
    core.handle(new Event.Tick(), now());
    if (Boolean.getBoolean("trace")
        && agenda.nowMs() % (agenda.nowMs() < 150_000 ? 10_000 : 2000) == 0) {
      System.out.println(EarlyMergeComparison.describe(this));
    }
    agenda.after(50, this::tick);
  }

  private void apply(LogRecord record) {
    core.apply(
        LogEntry.newBuilder().setFormatVersion(SchedulerCore.LOG_FORMAT).addRecords(record).build(),
        now());
  }

  private void perform(Effect effect) {
    switch (effect) {
      case Effect.Propose(LogRecord record) -> propose(record, term);
      case Effect.Send(long connection, ToWorker message) ->
          connections.get((int) connection - 1).send().accept(message);
      case Effect.Close(long connection) -> connections.get((int) connection - 1).close().run();
      case Effect.Invoke(long invocation, _, _) ->
          agenda.after(random.nextLong(200, 500 + shape.slots), () -> start(invocation));
      default -> {}
    }
  }

  private void propose(LogRecord record, int inTerm) {
    agenda.after(
        LOG_MS,
        () -> {
          if (term == inTerm) {
            apply(record);
          }
        });
  }

  private void start(long invocation) {
    ModelledWorker worker = new ModelledWorker(this, invocation);
    workers.add(worker);
    if (started++ == 0 && trouble == Trouble.ONE_FETCHES_SLOWLY) {
      worker.fetchSlowly();
    }
    if (trouble == Trouble.BLIPS && random.nextInt(5) == 0) {
      agenda.after(
          random.nextLong(1000L * shape.idealSeconds()),
          () -> worker.cutOff(random.nextLong(1000, 3000), true));
    }
    double draw = random.nextDouble() / trouble.faults();
    long outageMs = random.nextLong(5000, 60_000);
    if (draw < 0.7) {
      agenda.after(
          random.nextLong(1000L * shape.idealSeconds()),
          () -> {
            if (draw < 0.3) {
              worker.exit(Event.InvocationResult.DIED);
            } else if (draw < 0.6) {
              worker.cutOff(outageMs, draw < 0.45);
            } else {
              worker.freeze();
            }
          });
    }
  }

  private void strikeOne() {
    List<ModelledWorker> busy = workers.stream().filter(ModelledWorker::busy).toList();
    if (busy.isEmpty()) {
      agenda.after(50, this::strikeOne);
    } else {
      strike(Trouble.Moment.ANY, busy.get(random.nextInt(busy.size())), 0);
    }
  }

  void began(ModelledWorker worker, Grant grant) {
    if (isVictim(grant, shape.stages.size() - 1)) {
      strike(Trouble.Moment.LAST_STAGE, worker, random.nextLong(1000));
    }
  }

  void beganLastWrite(ModelledWorker worker, Grant grant) {
    if (isVictim(grant, 0)) {
      strike(Trouble.Moment.LAST_WRITE, worker, 0);
    }
  }

  private boolean isVictim(Grant grant, int stage) {
    return grant.getLease().getStage() == stage
        && grant.getLease().getTask() == shape.stages.get(stage).tasks() - 1 - victimsRank;
  }

  private void strike(Trouble.Moment moment, ModelledWorker victim, long delayMs) {
    if (moment == trouble.moment && !struck) {
      struck = true;
      agenda.after(delayMs, () -> trouble.harm.accept(victim));
    }
  }

  /** How long an attempt blocks between two offsets. */
  long callMs(Grant grant, long from, long to) {
    long at = shape.stages.getFirst().bytes() / 2;
    return trouble == Trouble.ONE_LONG_CALL
            && grant.getLease().getStage() == 0
            && grant.getOrigin() == 1
            && from <= at
            && at < to
        ? 30_000
        : 0;
  }

  /** The share of a worker's speed at which this part of the input can be read. */
  double inputSpeed(Grant grant, long offset) {
    boolean hardStretch = offset / (4000 * JobShape.BYTES_PER_MS) % 2 == 0;
    return switch (trouble) {
      case SLOW_STORE -> grant.getOrigin() % 3 == 0 ? 0.2 : 1;
      case UNEVEN_DATA -> grant.getOrigin() % 20 == 0 && hardStretch ? 0.1 : 1;
      default -> 1;
    };
  }

  /** Returns the number of a new connection. */
  long connect(Consumer<ToWorker> send, Runnable close) {
    connections.add(new Connection(send, close));
    if (leaderless) {
      close.run();
    }
    return connections.size();
  }

  void deliver(long delayMs, Event event) {
    int sentInTerm = leaderless ? -1 : term;
    agenda.after(
        delayMs,
        () -> {
          if (term == sentInTerm) {
            core.handle(event, now());
          }
        });
  }

  void exited(ModelledWorker worker, long livedMs) {
    workers.remove(worker);
    billedMs += livedMs;
  }
}
