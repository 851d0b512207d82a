package dev.mayfly.worker.lease;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.Committed;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.HeartbeatAck;
import dev.mayfly.proto.LeaseLost;
import dev.mayfly.proto.LeaseRef;
import dev.mayfly.proto.PauseSaves;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.proto.Usage;
import dev.mayfly.proto.Welcome;
import dev.mayfly.protocol.Invocation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/** A keeper under a clock that the test moves. It records every action. */
final class Rig {
  final List<Action> actions = new ArrayList<>();
  final LeaseKeeper keeper;
  Duration now = Duration.ZERO;
  int connection;
  boolean answersHeartbeats = true;

  Rig(Duration lifetime, long seed) {
    Invocation invocation = new Invocation("ticket", List.of("a:1", "b:1", "c:1"));
    Identity identity = new Identity(invocation, ByteString.copyFrom(new byte[32]), "host", 2048);
    keeper = new LeaseKeeper(identity, lifetime, new SplittableRandom(seed), actions::add);
    keeper.tick(now);
  }

  /** A worker that is stepping a task under token 1. */
  static Rig working(Duration lifetime, long seed) {
    Rig rig = new Rig(lifetime, seed).welcome();
    rig.grant(Grant.newBuilder(), 1);
    rig.keeper.restored(1, rig.now);
    return rig;
  }

  /** Lets the latest dial through to the leader. */
  Rig welcome() {
    connection = all(Action.Dial.class).getLast().connection();
    keeper.connected(connection, now);
    receive(ToWorker.newBuilder().setWelcome(Welcome.newBuilder().setHeartbeatMs(1000)));
    return this;
  }

  void receive(ToWorker.Builder message) {
    keeper.received(connection, message.build(), now);
  }

  void grant(Grant.Builder grant, long token) {
    grant.setEnd(100).setLease(LeaseRef.newBuilder().setJob("job").setToken(token));
    receive(ToWorker.newBuilder().setGrant(grant));
  }

  void acknowledge(Commit commit) {
    receive(
        ToWorker.newBuilder()
            .setCommitted(Committed.newBuilder().setId(commit.getCheckpoint().getId())));
  }

  void pauseSaves(boolean paused) {
    receive(
        ToWorker.newBuilder().setPauseSaves(PauseSaves.newBuilder().setToken(1).setPaused(paused)));
  }

  void loseLease(long token) {
    receive(ToWorker.newBuilder().setLeaseLost(LeaseLost.newBuilder().setToken(token)));
  }

  void save(Saved.Sequel sequel, Duration pause, long bytes) {
    Checkpoint checkpoint = Checkpoint.getDefaultInstance();
    keeper.saved(
        1, new Saved(sequel, checkpoint, Usage.getDefaultInstance(), pause, bytes, 1), now);
  }

  void save(Saved.Sequel sequel) {
    save(sequel, Duration.ZERO, 0);
  }

  void pass(Duration time) {
    Duration until = now.plus(time);
    while (keeper.nextTick().compareTo(until) <= 0) {
      tick();
    }
    now = until;
  }

  /** Lets time pass until a new action of this type comes. */
  <T extends Action> T await(Class<T> type) {
    int before = all(type).size();
    while (all(type).size() == before) {
      assertThat(all(Action.End.class)).as("ended while waiting for %s", type).isEmpty();
      tick();
    }
    return all(type).getLast();
  }

  private void tick() {
    now = DurationMath.max(now, keeper.nextTick());
    int heartbeats = sent(FromWorker::hasHeartbeat).size();
    keeper.tick(now);
    if (answersHeartbeats && sent(FromWorker::hasHeartbeat).size() > heartbeats) {
      receive(ToWorker.newBuilder().setHeartbeatAck(HeartbeatAck.getDefaultInstance()));
    }
  }

  <T extends Action> List<T> all(Class<T> type) {
    return actions.stream().filter(type::isInstance).map(type::cast).toList();
  }

  List<FromWorker> sent(Predicate<FromWorker> which) {
    return all(Action.Send.class).stream().map(Action.Send::message).filter(which).toList();
  }

  List<Commit> commits() {
    return sent(FromWorker::hasCommit).stream().map(FromWorker::getCommit).toList();
  }

  Failure failure() {
    return sent(FromWorker::hasFailure).getLast().getFailure();
  }
}
