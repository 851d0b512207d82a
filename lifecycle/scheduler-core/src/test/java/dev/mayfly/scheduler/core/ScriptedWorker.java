package dev.mayfly.scheduler.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.CheckpointId;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.Heartbeat;
import dev.mayfly.proto.Hello;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.proto.Writing;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.OwnCode;
import java.util.ArrayList;
import java.util.List;

/** A worker that does only what its test tells it, apart from heartbeats. */
final class ScriptedWorker {
  final String id;
  final long invocation;
  final int memoryMb;
  final List<ToWorker> inbox = new ArrayList<>();
  long connection;
  Grant grant;
  boolean working;
  int checksum;
  boolean silent;
  boolean fetching;
  boolean receiving;
  boolean stuck;
  long starvedMs;

  /** The cores that it keeps busy. */
  double cores;

  private long grantedAtMs;
  long delayMsPerBeat;
  private long storageDelayMs;
  boolean awaitsStorage;
  boolean savesPaused;

  /** A write stands still, while the task reads on. */
  boolean writeStalls;

  /** A successor would have to read again all that this attempt has read. */
  boolean rereads;

  long saveMs;
  long storageReads;
  long throttledReads;
  long position;
  long positionsPerBeat;
  long bytesPerBeat = 1;
  long timeLeftMs = 500_000;
  long startedAtMs;
  int level;

  private final Rig rig;
  private final String host;
  private CheckpointId head;
  private long progress;
  private long beats;

  ScriptedWorker(Rig rig, String host, long invocation) {
    this.rig = rig;
    this.host = host;
    this.invocation = invocation;
    memoryMb =
        rig.settings.functionSpecs().stream()
            .filter(spec -> spec.name().equals(rig.functionOf.get(invocation)))
            .map(FunctionSpec::workerClass)
            .findFirst()
            .orElse(WorkerClass.USUAL)
            .memoryMb();
    id = "worker" + rig.nextNumber();
  }

  void dial(boolean ticketExpired) {
    connection = rig.nextNumber();
    Hello.Builder hello =
        Hello.newBuilder().setHost(host).setMemoryMb(memoryMb).setTimeLeftMs(timeLeftMs);
    hello.setStartedAtMs(startedAtMs).setProtocolVersion(level);
    if (grant != null && OwnCode.isIn(grant.getJar())) {
      hello.setDedicatedTo(grant.getLease().getJob());
    }
    if (working) {
      hello.setLease(grant.getLease());
    }
    rig.handle(new Event.Dialled(connection, id, invocation, ticketExpired, hello.build()));
  }

  void reset() {
    long closed = connection;
    connection = 0;
    rig.handle(new Event.Disconnected(closed));
  }

  void receive(ToWorker message) {
    inbox.add(message);
    if (message.hasGrant()) {
      grant = message.getGrant();
      head = grant.getHead().getId();
      position = grant.hasHead() ? grant.getHead().getPosition() : grant.getStart();
      progress = 0;
      beats = 0;
      grantedAtMs = rig.now.toEpochMilli();
      working = true;
      savesPaused = grant.getBackup();
    } else if (message.hasPauseSaves()) {
      savesPaused = message.getPauseSaves().getPaused();
    } else if (working && message.hasLeaseLost() && message.getLeaseLost().getToken() == token()) {
      working = false;
    }
  }

  long token() {
    return grant.getLease().getToken();
  }

  boolean got(ToWorker.MessageCase kind) {
    return inbox.stream().anyMatch(message -> message.getMessageCase() == kind);
  }

  void beat() {
    if (connection == 0 || silent) {
      return;
    }
    Heartbeat.Builder heartbeat =
        Heartbeat.newBuilder().setTimeLeftMs(timeLeftMs).setReceiving(receiving);
    if (working) {
      if (!stuck && !awaitsStorage) {
        position = Math.min(grant.getEnd(), position + positionsPerBeat);
        progress += Math.max(positionsPerBeat, bytesPerBeat);
      }
      heartbeat
          .setToken(token())
          .setPhase(fetching ? Heartbeat.Phase.FETCHING : Heartbeat.Phase.RUNNING)
          .setPosition(position)
          .setProgress(progress)
          .setStopMs(rereads ? 1000 * ++beats : saveMs)
          .setStarvedMs(starvedMs)
          .setProcessorMs((long) (cores * (double) (rig.now.toEpochMilli() - grantedAtMs)))
          .setStorageDelayMs(storageDelayMs += delayMsPerBeat)
          .setStorageReads(storageReads)
          .setThrottledReads(throttledReads)
          .setAwaitsStorage(awaitsStorage || writeStalls);
    }
    send(FromWorker.newBuilder().setHeartbeat(heartbeat));
  }

  /** Writes one segment and prepares the commit that names it. */
  Commit.Builder prepare(Commit.Kind kind, long at) {
    CheckpointId next =
        CheckpointId.newBuilder()
            .setToken(token())
            .setSequence(head.getToken() == token() ? head.getSequence() + 1 : 1)
            .build();
    String key =
        Layout.jobFolder(grant.getLease().getJob())
            + Layout.attemptFolder(token(), id)
            + rig.nextNumber();
    rig.objects.add(key);
    Checkpoint.Builder checkpoint =
        Checkpoint.newBuilder()
            .setId(next)
            .setPredecessor(head)
            .setPosition(at)
            .addSegments(ObjectRef.newBuilder().setKey(key).setCrc32C(checksum));
    head = next;
    return Commit.newBuilder()
        .setLease(grant.getLease())
        .setKind(kind)
        .setCheckpoint(checkpoint)
        .setTimeLeftMs(timeLeftMs);
  }

  /** Returns the key of the commit's segment. */
  String commit(Commit.Kind kind, long at) {
    Commit.Builder commit = prepare(kind, at);
    working &= kind == Commit.Kind.PERIODIC;
    send(commit);
    return commit.getCheckpoint().getSegments(0).getKey();
  }

  boolean askedToCut() {
    return inbox.stream().anyMatch(message -> message.getSaveNow().getCutsCount() > 0);
  }

  /** Commits a checkpoint at this position with the cuts that it was asked for, and goes on. */
  void cut(long at) {
    Commit.Builder commit = prepare(Commit.Kind.PERIODIC, at);
    List<Long> cuts =
        inbox.stream()
            .flatMap(message -> message.getSaveNow().getCutsList().stream())
            .filter(cut -> cut > at)
            .toList();
    inbox.removeIf(ToWorker::hasSaveNow);
    position = at;
    grant = grant.toBuilder().setEnd(cuts.isEmpty() ? grant.getEnd() : cuts.getFirst()).build();
    send(commit.setCheckpoint(commit.getCheckpoint().toBuilder().addAllCuts(cuts)));
  }

  /** Commits a checkpoint that is the same as the last. */
  void commitNothing(Commit.Kind kind) {
    Commit.Builder commit = prepare(kind, grant.hasHead() ? grant.getHead().getPosition() : 0);
    working &= kind == Commit.Kind.PERIODIC;
    send(commit.setCheckpoint(commit.getCheckpoint().toBuilder().clearSegments()));
  }

  String finish() {
    return commit(Commit.Kind.FINISHED, grant.getEnd());
  }

  /** Finishes with a segment that is only in the log, and returns its key. */
  String finishInLog(String rows) {
    Commit.Builder commit = prepare(Commit.Kind.FINISHED, grant.getEnd());
    ObjectRef.Builder segment = commit.getCheckpoint().getSegments(0).toBuilder();
    assertThat(rows.length()).isLessThanOrEqualTo(grant.getLogBytes());
    rig.objects.remove(segment.getKey());
    segment.setSize(rows.length()).setContent(ByteString.copyFromUtf8(rows));
    working = false;
    send(commit.setCheckpoint(commit.getCheckpoint().toBuilder().setSegments(0, segment)));
    return segment.getKey();
  }

  void fail(Failure.Cause cause, String lostKey) {
    fail(Failure.newBuilder().setCause(cause).setLostKey(lostKey));
  }

  void fail(Failure.Builder failure) {
    working = false;
    send(
        FromWorker.newBuilder()
            .setFailure(
                failure
                    .setLease(grant.getLease())
                    .setMessage("it broke")
                    .setTimeLeftMs(timeLeftMs)));
  }

  /** Ends its turn to write. */
  void wrote(long bytes, double seconds) {
    inbox.removeIf(ToWorker::hasWriteNow);
    Writing.Builder turn = Writing.newBuilder().setToken(token()).setBytes(bytes);
    send(FromWorker.newBuilder().setWriting(turn.setMicros((long) (seconds * 1e6))));
  }

  /** Says where its turn to write stands. One that has ended lasted a second. */
  void writing(Writing.State state, long bytes) {
    inbox.removeIf(ToWorker::hasWriteNow);
    Writing.Builder writing = Writing.newBuilder().setToken(token()).setState(state);
    send(
        FromWorker.newBuilder()
            .setWriting(writing.setBytes(bytes).setMicros(bytes > 0 ? 1_000_000 : 0)));
  }

  void die() {
    die("signal 9");
  }

  void die(String report) {
    reset();
    rig.handle(new Event.InvocationEnded(invocation, Event.InvocationResult.DIED, report));
  }

  void send(Commit.Builder commit) {
    send(FromWorker.newBuilder().setCommit(commit));
  }

  void send(FromWorker.Builder message) {
    rig.handle(new Event.Received(connection, message.build()));
  }
}
