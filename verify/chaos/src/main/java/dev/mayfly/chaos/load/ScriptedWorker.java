package dev.mayfly.chaos.load;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.CheckpointId;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.Goodbye;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.Hello;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.protocol.Frames;
import dev.mayfly.protocol.Tickets;
import dev.mayfly.protocol.WorkerIds;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import java.util.function.Predicate;

/**
 * One dial by a worker with a bug, for the checks that a healthy worker never meets. It takes a
 * task, does none of it, and claims to have finished, so a claim that counts loses rows.
 */
public final class ScriptedWorker implements AutoCloseable {
  /** The start of its host's name, by which a checker tells it from real workers. */
  public static final String HOST = "scripted-";

  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final long TIME_LEFT_MS = 600_000;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Socket socket = new Socket();
  private final DataInputStream in;
  private final DataOutputStream out;

  /** What is wrong with its claim. All else about it is valid. */
  public enum Mistake {
    /** It follows the end of its lease in the log at once, before the task has moved on. */
    JUST_AFTER_ITS_LEASE,
    /** It comes when the task has had time to get a new holder. */
    LONG_AFTER_ITS_LEASE,
    WRONG_PREDECESSOR,
    BEYOND_ITS_RANGE
  }

  private ScriptedWorker(InetSocketAddress leader) throws IOException {
    // A socket that fails to connect closes itself.
    socket.connect(leader, (int) PATIENCE.toMillis());
    socket.setSoTimeout((int) PATIENCE.toMillis());
    in = new DataInputStream(socket.getInputStream());
    out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
  }

  /**
   * Returns whether it got a task, made the mistake and had an answer.
   *
   * @param spared jobs that have paid for an invalid checkpoint already; this adds to them
   */
  public static boolean play(
      InetSocketAddress leader, Tickets tickets, Mistake mistake, Set<String> spared)
      throws InterruptedException {
    byte[] secret = new byte[WorkerIds.SECRET_BYTES];
    RANDOM.nextBytes(secret);
    try (ScriptedWorker worker = new ScriptedWorker(leader)) {
      worker.greet(tickets, secret);
      Grant grant = worker.await(ToWorker::hasGrant).getGrant();
      boolean invalid = mistake == Mistake.WRONG_PREDECESSOR || mistake == Mistake.BEYOND_ITS_RANGE;
      if (invalid && !spared.add(grant.getLease().getJob())) {
        worker.giveBack(grant, 0);
        return false;
      }
      if (mistake == Mistake.LONG_AFTER_ITS_LEASE) {
        worker.giveBack(grant, 0);
        Thread.sleep(100);
        try (ScriptedWorker redialled = new ScriptedWorker(leader)) {
          redialled.greet(tickets, secret);
          redialled.claim(grant, mistake);
        }
      } else {
        if (mistake == Mistake.JUST_AFTER_ITS_LEASE) {
          // With no time left, it would be dismissed before its claim was read.
          worker.giveBack(grant, TIME_LEFT_MS);
        }
        worker.claim(grant, mistake);
      }
      return true;
    } catch (IOException dismissedOrLeaderLost) {
      return false;
    }
  }

  private void greet(Tickets tickets, byte[] secret) throws IOException {
    var ticket = new Tickets.Ticket(RANDOM.nextLong(Long.MAX_VALUE), Instant.now().plusSeconds(60));
    send(
        FromWorker.newBuilder()
            .setHello(
                Hello.newBuilder()
                    .setProtocolVersion(Frames.PROTOCOL_VERSION)
                    .setTicket(tickets.sign(ticket))
                    .setSecret(ByteString.copyFrom(secret))
                    .setHost(HOST + WorkerIds.of(secret))
                    .setMemoryMb(2048)
                    .setTimeLeftMs(TIME_LEFT_MS)));
    await(ToWorker::hasWelcome);
  }

  private void claim(Grant grant, Mistake mistake) throws IOException {
    long token = grant.getLease().getToken();
    Checkpoint.Builder checkpoint =
        Checkpoint.newBuilder()
            .setId(CheckpointId.newBuilder().setToken(token).setSequence(1))
            .setPredecessor(grant.getHead().getId())
            .setPosition(grant.getEnd());
    Commit.Kind kind = Commit.Kind.FINISHED;
    if (mistake == Mistake.WRONG_PREDECESSOR) {
      checkpoint.setPredecessor(CheckpointId.newBuilder().setToken(grant.hasHead() ? 0 : token));
    } else if (mistake == Mistake.BEYOND_ITS_RANGE) {
      checkpoint.setPosition(grant.getEnd() + 1);
      kind = Commit.Kind.HANDOFF;
    }
    send(
        FromWorker.newBuilder()
            .setCommit(
                Commit.newBuilder()
                    .setLease(grant.getLease())
                    .setCheckpoint(checkpoint)
                    .setKind(kind)
                    .setTimeLeftMs(TIME_LEFT_MS)));
    await(answer -> answer.hasCommitted() || answer.hasLeaseLost());
    send(FromWorker.newBuilder().setGoodbye(Goodbye.getDefaultInstance()));
  }

  private void giveBack(Grant grant, long timeLeftMs) throws IOException {
    send(
        FromWorker.newBuilder()
            .setFailure(
                Failure.newBuilder()
                    .setLease(grant.getLease())
                    .setCause(Failure.Cause.RETURNED)
                    .setTimeLeftMs(timeLeftMs)));
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private ToWorker await(Predicate<ToWorker> wanted) throws IOException {
    while (true) {
      ToWorker message = ToWorker.parseFrom(Frames.read(in));
      if (wanted.test(message)) {
        return message;
      }
      if (message.hasDismiss() || message.hasRedirect()) {
        throw new IOException("it was sent away");
      }
    }
  }

  private void send(FromWorker.Builder message) throws IOException {
    Frames.write(out, message.build());
    out.flush();
  }
}
