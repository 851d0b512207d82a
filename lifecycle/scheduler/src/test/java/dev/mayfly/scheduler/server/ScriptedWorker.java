package dev.mayfly.scheduler.server;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.CheckpointId;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.Heartbeat;
import dev.mayfly.proto.Hello;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.proto.ToWorker.MessageCase;
import dev.mayfly.protocol.Frames;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.WorkerIds;
import dev.mayfly.storage.ObjectStore;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.CRC32C;

/** The worker's end of the protocol over a real socket, one frame at a time as a test directs. */
final class ScriptedWorker implements AutoCloseable {
  private static final long TIME_LEFT_MS = 500_000;

  final Hello.Builder hello;
  private Socket socket;
  private DataInputStream in;
  private DataOutputStream out;

  /** The task's head as this worker last left it, and the grant that it holds. */
  private CheckpointId head;

  private Grant grant;

  ScriptedWorker(String ticket) {
    byte[] secret = new byte[WorkerIds.SECRET_BYTES];
    ThreadLocalRandom.current().nextBytes(secret);
    hello =
        Hello.newBuilder()
            .setProtocolVersion(Frames.PROTOCOL_VERSION)
            .setTicket(ticket)
            .setSecret(ByteString.copyFrom(secret))
            .setHost("host-1")
            .setMemoryMb(2048)
            .setTimeLeftMs(TIME_LEFT_MS);
  }

  String id() {
    return WorkerIds.of(hello.getSecret().toByteArray());
  }

  /** Uses a connected socket, and says nothing yet. */
  ScriptedWorker attach(Socket connected) throws IOException {
    close();
    socket = connected;
    socket.setSoTimeout((int) Rig.PATIENCE.toMillis());
    socket.setTcpNoDelay(true);
    in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    return this;
  }

  /** Sends the Hello, and returns the scheduler's first frame. */
  ToWorker greet(Socket connected) throws IOException {
    attach(connected).send(FromWorker.newBuilder().setHello(hello));
    return read();
  }

  void send(FromWorker.Builder message) throws IOException {
    Frames.write(out, message.build());
    out.flush();
  }

  void sendRaw(byte[] bytes) throws IOException {
    out.write(bytes);
    out.flush();
  }

  void heartbeat(long sequence) throws IOException {
    send(
        FromWorker.newBuilder()
            .setHeartbeat(
                Heartbeat.newBuilder()
                    .setSequence(sequence)
                    .setTimeLeftMs(TIME_LEFT_MS)
                    .setToken(hello.getLease().getToken())));
  }

  ToWorker read() throws IOException {
    return ToWorker.parseFrom(Frames.read(in));
  }

  /** Skips frames of other kinds. */
  ToWorker await(MessageCase kind) throws IOException {
    ToWorker frame = read();
    while (frame.getMessageCase() != kind) {
      frame = read();
    }
    return frame;
  }

  /** Returns the frames that come before the scheduler closes the connection. */
  List<ToWorker> awaitClose() throws IOException {
    List<ToWorker> frames = new ArrayList<>();
    try {
      while (true) {
        frames.add(read());
      }
    } catch (EOFException | SocketException closed) {
      return frames;
    }
  }

  Grant awaitGrant() throws IOException {
    grant = await(MessageCase.GRANT).getGrant();
    head = grant.getHead().getId();
    hello.setLease(grant.getLease());
    return grant;
  }

  /** Sends the next checkpoint of the granted task, without waiting for its answer. */
  void commit(Commit.Kind kind, long position, ObjectRef... segments) throws IOException {
    long token = grant.getLease().getToken();
    CheckpointId id =
        CheckpointId.newBuilder()
            .setToken(token)
            .setSequence(head.getToken() == token ? head.getSequence() + 1 : 1)
            .build();
    send(
        FromWorker.newBuilder()
            .setCommit(
                Commit.newBuilder()
                    .setLease(grant.getLease())
                    .setKind(kind)
                    .setTimeLeftMs(TIME_LEFT_MS)
                    .setCheckpoint(
                        Checkpoint.newBuilder()
                            .setId(id)
                            .setPredecessor(head)
                            .setPosition(position)
                            .addAllSegments(List.of(segments)))));
    head = id;
  }

  /** Stores one segment, commits it as the task's result, and returns it once that is durable. */
  ObjectRef finish(ObjectStore store, byte[] output) throws IOException {
    CRC32C checksum = new CRC32C();
    checksum.update(output);
    String key =
        Layout.jobFolder(grant.getLease().getJob())
            + Layout.attemptFolder(grant.getLease().getToken(), id())
            + "0.csv";
    store.put(key, output);
    ObjectRef segment =
        ObjectRef.newBuilder()
            .setKey(key)
            .setSize(output.length)
            .setRows(1)
            .setCrc32C((int) checksum.getValue())
            .build();
    commit(Commit.Kind.FINISHED, grant.getEnd(), segment);
    await(MessageCase.COMMITTED);
    hello.clearLease();
    return segment;
  }

  @Override
  public void close() throws IOException {
    if (socket != null) {
      socket.close();
    }
  }
}
