package dev.mayfly.simulation.scheduler;

import dev.mayfly.proto.LogEntry;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.SchedulerCore;
import dev.mayfly.scheduler.core.leader.ending.Action;
import dev.mayfly.simulation.storage.Bucket;
import dev.mayfly.simulation.world.Branch;
import dev.mayfly.simulation.world.Invariant;
import dev.mayfly.simulation.world.Node;
import dev.mayfly.simulation.world.World;
import java.time.Duration;
import java.time.Instant;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** One core that is its own log, for what follows a run, where the oracle's history ends. */
final class LoneLeader {
  private static final int TICK_MS = 250;

  final SchedulerCore core;
  private final World world;
  private final Node node;
  private final Chores chores;
  private Duration skipped = Duration.ZERO;
  private long request;
  private @Nullable Effect answer;

  LoneLeader(Surroundings around, String cluster, Bucket bucket) {
    world = around.world();
    node = new Node(world);
    chores = new Chores(world, bucket, node, () -> false);
    core =
        new SchedulerCore(
            around.settings(), Action.ALL, Upgrade.NEW, cluster, world.newRandom(), this::perform);
  }

  void lead() {
    core.lead(now());
  }

  void stop() {
    node.kill();
  }

  /** Sends a request, and waits for no answer. */
  void ask(Event.Vouch.Kind kind) {
    answer = null;
    core.handle(new Event.Vouch(++request, kind), now());
  }

  boolean isVouchedFor(Event.Vouch.Kind kind) {
    Effect reply = answerTo(number -> new Event.Vouch(number, kind));
    world.note(() -> kind + " is answered with " + reply);
    return reply instanceof Effect.Vouched;
  }

  Effect answerTo(LongFunction<Event> question) {
    answer = null;
    Event asked = question.apply(++request);
    core.handle(asked, now());
    for (int ticks = 0; answer == null; ticks++) {
      Invariant.JOBS_FINISH.require(ticks < 100, () -> asked + " is never answered");
      tick();
    }
    return answer;
  }

  /** Long enough for a first sweep, a last one, and for jobs to be forgotten. */
  void letSweep() {
    for (int round = 0; round < 3; round++) {
      for (int ticks = 0; ticks < 6; ticks++) {
        tick();
      }
      skip(Duration.ofDays(8));
    }
  }

  void tick() {
    core.handle(new Event.Tick(), now());
    world.runUntil(world.nowMs() + TICK_MS);
  }

  void skip(Duration time) {
    skipped = skipped.plus(time);
  }

  Instant now() {
    return Instant.ofEpochMilli(World.EPOCH_MS + world.nowMs()).plus(skipped);
  }

  void apply(LogRecord record) {
    LogEntry.Builder entry = LogEntry.newBuilder().setFormatVersion(SchedulerCore.LOG_FORMAT);
    core.apply(entry.addRecords(record).build(), now());
  }

  private void perform(Effect effect) {
    switch (effect) {
      case Effect.Propose(LogRecord record) -> node.after(1, () -> apply(record));
      case Effect.Chore(long chore, Effect.StorageWork work) ->
          chores.start(work, result -> core.handle(new Event.ChoreEnded(chore, result), now()));
      case Effect.Applied applied ->
          world.reachIf(applied.record().hasAdopt(), Branch.MANIFEST_ADOPTED);
      case Effect.Vouched(long number, _) when number == request -> answer = effect;
      case Effect.Answer(long number, _) when number == request -> answer = effect;
      case Effect.KeyAnswer(long number, _) when number == request -> answer = effect;
      case Effect.Refuse(long number, _) when number == request -> answer = effect;
      default -> {}
    }
  }
}
