package dev.mayfly.simulation.outside;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.CheckpointId;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.Heartbeat;
import dev.mayfly.proto.Hello;
import dev.mayfly.proto.LeaseRef;
import dev.mayfly.proto.SegmentList;
import dev.mayfly.proto.StagedCommit;
import dev.mayfly.proto.StagedTable;
import dev.mayfly.proto.TableBase;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.WorkerClass;
import dev.mayfly.simulation.job.Blobs;
import dev.mayfly.simulation.world.Fault;
import dev.mayfly.simulation.world.Node;
import dev.mayfly.simulation.world.World;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Workers that each do their task in one step. Some die first, and some write and never report. */
final class Crew {
  private final World world;
  private final Leadership leader;
  private final OtherCatalog other;
  private final Map<Long, Hand> byConnection = new HashMap<>();
  private long connections;

  Crew(World world, Leadership leader, OtherCatalog other) {
    this.world = world;
    this.leader = leader;
    this.other = other;
  }

  void perform(Effect effect) {
    if (effect instanceof Effect.Invoke invoke) {
      Node boss = leader.node();
      boss.after(world.between(5, 300), () -> new Hand(boss, invoke.invocation()).dial());
    } else if (effect instanceof Effect.Send(long connection, ToWorker message)) {
      Hand hand = byConnection.get(connection);
      if (hand != null) {
        world.after(world.between(1, 10), () -> hand.receive(message));
      }
    }
  }

  private final class Hand {
    private static final long LIFE_MS = 500_000;

    private final Node boss;
    private final long invocation;
    private final long connection = ++connections;
    private final String id = "w" + connection;
    private long token;
    private long beats;
    private boolean gone;

    Hand(Node boss, long invocation) {
      this.boss = boss;
      this.invocation = invocation;
    }

    void dial() {
      byConnection.put(connection, this);
      Hello hello =
          Hello.newBuilder()
              .setHost(id)
              .setMemoryMb(WorkerClass.USUAL.memoryMb())
              .setTimeLeftMs(LIFE_MS)
              .build();
      leader.handle(new Event.Dialled(connection, id, invocation, false, hello));
      beat();
    }

    private void beat() {
      if (!gone) {
        send(
            FromWorker.newBuilder()
                .setHeartbeat(
                    Heartbeat.newBuilder()
                        .setTimeLeftMs(LIFE_MS)
                        .setToken(token)
                        .setProgress(++beats)));
        boss.after(1000, this::beat);
      }
    }

    void receive(ToWorker message) {
      if (message.hasDismiss()) {
        leave(Event.InvocationResult.RETURNED);
      } else if (message.hasGrant() && !gone && message.getGrant().getLease().getToken() != token) {
        token = message.getGrant().getLease().getToken();
        world.after(world.between(5, 400), () -> work(message.getGrant()));
      }
    }

    private void work(Grant grant) {
      LeaseRef lease = grant.getLease();
      String key = grant.getTableFolder() + Layout.attemptFolder(lease.getToken(), id) + "0.file";
      ByteString bytes = ByteString.copyFromUtf8(key);
      other.files.put(key, bytes);
      Checkpoint.Builder result =
          Checkpoint.newBuilder()
              .setId(CheckpointId.newBuilder().setToken(lease.getToken()).setSequence(1))
              .setPredecessor(grant.getHead().getId())
              .setPosition(grant.getEnd())
              .addSegments(Blobs.object(key, bytes));
      if (world.strikes(Fault.KILLED_WORKER)) {
        leave(Event.InvocationResult.DIED);
        return;
      }
      token = 0;
      if (grant.getBasesCount() > 0 && !stage(grant, key, result)) {
        send(
            FromWorker.newBuilder()
                .setFailure(
                    Failure.newBuilder()
                        .setLease(lease)
                        .setCause(Failure.Cause.BAD_INPUT)
                        .setTimeLeftMs(LIFE_MS)));
        return;
      }
      send(
          FromWorker.newBuilder()
              .setCommit(
                  Commit.newBuilder()
                      .setLease(lease)
                      .setKind(Commit.Kind.FINISHED)
                      .setCheckpoint(result)
                      .setTimeLeftMs(LIFE_MS)));
    }

    /** Returns false if the metadata is gone, as it may be after a restore. */
    private boolean stage(Grant grant, String manifest, Checkpoint.Builder result) {
      TableBase base = grant.getBases(0);
      Optional<Request> next = leader.bucket().get(base.getHead().getKey()).map(Request::decode);
      if (next.isEmpty()) {
        return false;
      }
      List<String> files = Stream.concat(Stream.of(manifest), inputOf(grant)).toList();
      var request =
          new Request(
              other.newId(),
              next.get().parent(),
              next.get().number(),
              next.get().schema(),
              base.getMark().getValue(),
              grant.getLease().getJob(),
              grant.getPayload().getInline().toStringUtf8(),
              files);
      result.setStaged(
          StagedCommit.newBuilder()
              .setRows(1)
              .addTables(
                  StagedTable.newBuilder()
                      .setBaseVersion(base.getVersion())
                      .setRequest(request.encode())
                      .addAllAdded(files)));
      return true;
    }

    private static Stream<String> inputOf(Grant grant) {
      try {
        return SegmentList.parseFrom(grant.getInputs(0).getInline()).getSegmentsList().stream()
            .map(each -> each.getObject().getKey());
      } catch (InvalidProtocolBufferException e) {
        throw new UncheckedIOException(e);
      }
    }

    private void send(FromWorker.Builder message) {
      boss.after(0, () -> leader.handle(new Event.Received(connection, message.build())));
    }

    private void leave(Event.InvocationResult how) {
      if (!gone) {
        gone = true;
        byConnection.remove(connection);
        boss.after(
            1,
            () -> {
              leader.handle(new Event.Disconnected(connection));
              leader.handle(new Event.InvocationEnded(invocation, how, "signal 9"));
            });
      }
    }
  }
}
