package dev.mayfly.simulation.outside;

import dev.mayfly.proto.LogEntry;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.scheduler.api.catalog.Errand;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.SchedulerCore;
import dev.mayfly.scheduler.core.Settings;
import dev.mayfly.simulation.check.Trace;
import dev.mayfly.simulation.scheduler.Chores;
import dev.mayfly.simulation.storage.Bucket;
import dev.mayfly.simulation.world.Invariant;
import dev.mayfly.simulation.world.Node;
import dev.mayfly.simulation.world.World;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * The cluster as one leader at a time. A failover loses what was only proposed, and a restore takes
 * the log, the bucket or both back.
 */
final class Leadership {
  static final Event.Caller ADMIN = new Event.Caller("root", true);
  private static final int TICK_MS = 100;

  private final World world;
  private final Settings settings;
  private final OtherCatalog other;
  private final Consumer<Errand> watcher;
  private final Map<Long, Consumer<Effect>> awaited = new HashMap<>();
  private final Deque<LogRecord> proposed = new ArrayDeque<>();
  private Consumer<Effect> crew = _ -> {};
  private Node node;
  private SchedulerCore core;
  private Bucket bucket;
  private long requests;

  Leadership(World world, Settings settings, OtherCatalog other, Consumer<Errand> watcher) {
    this.watcher = watcher;
    this.world = world;
    this.settings = settings;
    this.other = other;
    bucket = new Bucket(world);
    node = new Node(world);
    core = new SchedulerCore(settings, "simulated", world.newRandom(), _ -> {});
    restart(core.snapshot(), bucket);
  }

  void employ(Consumer<Effect> workers) {
    crew = workers;
  }

  SchedulerCore core() {
    return core;
  }

  Bucket bucket() {
    return bucket;
  }

  /** This leader's process, which ends with it. */
  Node node() {
    return node;
  }

  void failOver() {
    world.note(() -> "another member takes over");
    restart(core.snapshot(), bucket);
  }

  void restart(byte[] log, Bucket disk) {
    node.kill();
    awaited.clear();
    proposed.clear();
    bucket = disk;
    node = new Node(world);
    var own = new Chores(world, disk, node, () -> false);
    var outside = new Chores(world, other.files, node, () -> false);
    core =
        new SchedulerCore(
            settings, "simulated", world.newRandom(), effect -> perform(effect, own, outside));
    core.restore(log);
    Invariant.MEMBERS_AGREE.require(
        Arrays.equals(core.snapshot(), log), () -> "a snapshot does not load as it was saved");
    core.lead(now());
    tick();
  }

  private void tick() {
    handle(new Event.Tick());
    node.after(TICK_MS, this::tick);
  }

  void handle(Event event) {
    core.handle(event, now());
  }

  /** The reply is lost if the leader is. */
  void ask(LongFunction<Event> request, Consumer<Effect> reply) {
    long number = ++requests;
    awaited.put(number, reply);
    node.after(world.latencyMs(), () -> handle(request.apply(number)));
  }

  /** Like the API, it takes no request during a loss. */
  boolean isCurrent() {
    return core.hasLooked() && core.loss().isEmpty();
  }

  void propose(LogRecord record) {
    proposed.add(record);
    node.after(world.between(1, 30), this::applyNext);
  }

  private void applyNext() {
    LogRecord record = proposed.remove();
    core.apply(
        LogEntry.newBuilder().setFormatVersion(core.state().level()).addRecords(record).build(),
        now());
  }

  Instant now() {
    return Instant.ofEpochMilli(World.EPOCH_MS + world.nowMs());
  }

  private void perform(Effect effect, Chores own, Chores outside) {
    switch (effect) {
      case Effect.Propose(LogRecord record) -> propose(record);
      case Effect.Chore(long chore, Effect.StorageWork work) ->
          (isOutside(work) ? outside : own)
              .start(work, result -> handle(new Event.ChoreEnded(chore, result)));
      case Effect.Applied applied -> world.note(() -> Trace.of(applied));
      case Effect.Answer answer -> reply(answer.request(), effect);
      case Effect.Refuse answer -> reply(answer.request(), effect);
      case Effect.Errands answer -> {
        answer.errands().forEach(watcher);
        reply(answer.request(), effect);
      }
      case Effect.Vouched answer -> reply(answer.request(), effect);
      default -> crew.accept(effect);
    }
  }

  private void reply(long request, Effect effect) {
    Consumer<Effect> asker = awaited.remove(request);
    if (asker != null) {
      world.after(world.latencyMs(), () -> asker.accept(effect));
    }
  }

  private static boolean isOutside(Effect.StorageWork work) {
    Stream<String> names =
        switch (work) {
          case Effect.CheckOutput check -> check.files().stream().map(ObjectRef::getKey);
          case Effect.FindFiles find -> find.files().stream().map(ObjectRef::getKey);
          case Effect.ListKeys list -> Stream.of(list.prefix());
          case Effect.Delete delete -> delete.keys().stream();
          default -> Stream.empty();
        };
    return names.anyMatch(name -> name.startsWith("s3://"));
  }
}
