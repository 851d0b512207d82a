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
public final class ScriptedWorker {
  /** The start of its host's name, by which a checker tells it from real workers. */
  public static final String HOST = "scripted-";

  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final long TIME_LEFT_MS = 600_000;
  private static final SecureRandom RANDOM = new SecureRandom();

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

  private ScriptedWorker(Socket socket) throws IOException {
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
    try (Socket socket = new Socket()) {
      socket.connect(leader, (int) PATIENCE.toMillis());
      socket.setSoTimeout((int) PATIENCE.toMillis());
      ScriptedWorker worker = new ScriptedWorker(socket);
      boolean played = worker.play(worker.dial(tickets), mistake, spared);
      worker.send(FromWorker.newBuilder().setGoodbye(Goodbye.getDefaultInstance()));
      return played;
    } catch (IOException dismissedOrLeaderLost) {
      return false;
    }
  }

  private Grant dial(Tickets tickets) throws IOException {
    byte[] secret = new byte[WorkerIds.SECRET_BYTES];
    RANDOM.nextBytes(secret);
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
    return await(ToWorker::hasGrant).getGrant();
  }

  private boolean play(Grant grant, Mistake mistake, Set<String> spared)
      throws IOException, InterruptedException {
    long token = grant.getLease().getToken();
    Checkpoint.Builder claim =
        Checkpoint.newBuilder()
            .setId(CheckpointId.newBuilder().setToken(token).setSequence(1))
            .setPredecessor(grant.getHead().getId())
            .setPosition(grant.getEnd());
    Commit.Kind kind = Commit.Kind.FINISHED;
    switch (mistake) {
      case JUST_AFTER_ITS_LEASE -> giveBack(grant);
      case LONG_AFTER_ITS_LEASE -> {
        giveBack(grant);
        await(ToWorker::hasLeaseLost);
        Thread.sleep(50);
      }
      case WRONG_PREDECESSOR ->
          claim.setPredecessor(CheckpointId.newBuilder().setToken(grant.hasHead() ? 0 : token));
      case BEYOND_ITS_RANGE -> {
        claim.setPosition(grant.getEnd() + 1);
        kind = Commit.Kind.HANDOFF;
      }
    }
    boolean invalid = mistake == Mistake.WRONG_PREDECESSOR || mistake == Mistake.BEYOND_ITS_RANGE;
    if (invalid && !spared.add(grant.getLease().getJob())) {
      giveBack(grant);
      return false;
    }
    send(
        FromWorker.newBuilder()
            .setCommit(
                Commit.newBuilder().setLease(grant.getLease()).setCheckpoint(claim).setKind(kind)));
    await(answer -> answer.hasCommitted() || answer.hasLeaseLost());
    return true;
  }

  private void giveBack(Grant grant) throws IOException {
    send(
        FromWorker.newBuilder()
            .setFailure(
                Failure.newBuilder().setLease(grant.getLease()).setCause(Failure.Cause.RETURNED)));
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
