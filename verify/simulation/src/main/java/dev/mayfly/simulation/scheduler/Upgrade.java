package dev.mayfly.simulation.scheduler;

import dev.mayfly.proto.Hello;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.Outcome;
import dev.mayfly.simulation.world.Branch;
import dev.mayfly.simulation.world.Invariant;
import dev.mayfly.simulation.world.World;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Which release each member, request and worker is of. While an upgrade lasts, each start of a
 * member and each request draws one of two, so members also go back, and a job's tries may differ.
 */
final class Upgrade {
  static final Release NEW = Release.CURRENT;

  private static final Release OLD = new Release("old", NEW.oldestLevel(), NEW.oldestLevel());

  final long endsAtMs;
  private final World world;
  private final Map<Long, Integer> levelByInvocation = new HashMap<>();
  private final Map<String, Integer> levelByWorker = new HashMap<>();
  private final Map<String, Integer> levelByJob = new HashMap<>();
  private int level;
  private boolean founded;

  Upgrade(World world, boolean happens) {
    this.world = world;
    endsAtMs = happens ? world.between(0, (int) world.calmAtMs() * 3 / 4) : 0;
  }

  boolean isOver() {
    return world.nowMs() >= endsAtMs;
  }

  /**
   * The old release founds a cluster that is upgraded, and so gives it its first level. A cluster
   * is new until it has intended a marker.
   */
  Release draw() {
    return isOver() || (world.chance(0.6) && founded) ? NEW : OLD;
  }

  /** A leader's port turns away the jobs of a later release, so it sees none. */
  Event fromSomeClient(Event request, Release leader) {
    int planned = Math.min(draw().level(), leader.level());
    return switch (request) {
      case Event.Reserve asked ->
          new Event.Reserve(
              asked.request(),
              asked.caller(),
              asked.body(),
              asked.seen(),
              asked.machineMs(),
              asked.marks(),
              planned);
      case Event.Submit asked ->
          new Event.Submit(
              asked.request(),
              asked.caller(),
              asked.job(),
              asked.spec().toBuilder().setLevel(planned).build(),
              asked.inputHash());
      default -> request;
    };
  }

  void invoked(long invocation, String function, Release leader) {
    boolean older = function.endsWith(":" + Release.aliasOf(OLD.level()));
    levelByInvocation.put(invocation, older ? OLD.level() : leader.level());
  }

  /** The hello as a worker of the invoked alias would send it. */
  Hello stated(Hello hello, String worker, long invocation) {
    int own = Objects.requireNonNull(levelByInvocation.get(invocation));
    levelByWorker.put(worker, own);
    return hello.toBuilder().setProtocolVersion(own).build();
  }

  /** Takes each record once, in the log's order. */
  void check(Effect.Applied applied) {
    LogRecord record = applied.record();
    world.reachIf(
        record.hasRaiseLevel() && applied.outcome() == Outcome.REFUSED, Branch.RAISE_REFUSED);
    if (applied.outcome() != Outcome.DONE) {
      return;
    }
    if (record.hasSubmit()) {
      levelByJob.put(record.getSubmit().getJob(), record.getSubmit().getSpec().getLevel());
    } else if (record.getVouch().hasIntend()) {
      founded = true;
    } else if (record.hasRaiseLevel()) {
      level = record.getRaiseLevel().getLevel();
    } else if (record.hasGrant()) {
      String job = record.getGrant().getJob();
      int planned = Objects.requireNonNull(levelByJob.get(job));
      int running = Objects.requireNonNull(levelByWorker.get(record.getGrant().getWorker()));
      Invariant.A_JOB_STAYS_ON_ITS_RELEASE.require(
          planned == running && planned >= level,
          () ->
              "at level %d, job %s of level %d runs on a worker of level %d"
                  .formatted(level, job, planned, running));
      world.reachIf(planned == OLD.level() && isOver(), Branch.OLD_JOB_OUTLIVED_AN_UPGRADE);
    }
  }
}
