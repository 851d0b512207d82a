package dev.mayfly.worker.training;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.Committed;
import dev.mayfly.proto.Dismiss;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.HeartbeatAck;
import dev.mayfly.proto.Hello;
import dev.mayfly.proto.NextTask;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.proto.Welcome;
import dev.mayfly.proto.WriteNow;
import dev.mayfly.proto.Writing;
import dev.mayfly.protocol.Frames;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import javax.net.ServerSocketFactory;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** The scheduler's end of control connections, played step by step by the calling thread. */
public final class LoopbackScheduler implements AutoCloseable {
  static final Duration WAIT_LIMIT = Duration.ofSeconds(60);

  private static final int BACKLOG = 4096;

  private final ServerSocket server;

  public LoopbackScheduler() throws IOException {
    this(null);
  }

  public LoopbackScheduler(@Nullable SSLContext tls) throws IOException {
    this(InetAddress.ofLiteral("127.0.0.1"), tls);
  }

  /** Listens on a free port of one of this machine's addresses, with TLS if there is a context. */
  public LoopbackScheduler(InetAddress address, @Nullable SSLContext tls) throws IOException {
    ServerSocketFactory sockets =
        tls == null ? ServerSocketFactory.getDefault() : tls.getServerSocketFactory();
    server = sockets.createServerSocket(0, BACKLOG, address);
    server.setSoTimeout((int) WAIT_LIMIT.toMillis());
  }

  /** The address to dial. */
  public String address() {
    return server.getInetAddress().getHostAddress() + ":" + port();
  }

  public int port() {
    return server.getLocalPort();
  }

  /** Waits for a connection, which another thread may then welcome. */
  public Socket accept() throws IOException {
    return server.accept();
  }

  /** Waits for a worker's Hello, and welcomes it. */
  public Peer welcome(Duration heartbeat) throws IOException {
    return welcome(accept(), heartbeat);
  }

  /** Reads the Hello of an accepted connection, and welcomes it. */
  public static Peer welcome(Socket socket, Duration heartbeat) throws IOException {
    Peer peer = new Peer(socket);
    Welcome.Builder welcome =
        Welcome.newBuilder()
            .setHeartbeatMs(heartbeat.toMillis())
            .setLeaseMs(heartbeat.multipliedBy(10).toMillis());
    peer.send(ToWorker.newBuilder().setWelcome(welcome));
    return peer;
  }

  @Override
  public void close() throws IOException {
    server.close();
  }

  /** One worker's connection. */
  public static final class Peer implements AutoCloseable {
    private final Socket socket;
    private final DataInputStream in;
    private final DataOutputStream out;
    private final Hello hello;
    private @Nullable NextTask hint;

    private Peer(Socket socket) throws IOException {
      this.socket = socket;
      socket.setSoTimeout((int) WAIT_LIMIT.toMillis());
      socket.setTcpNoDelay(true);
      in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
      hello = FromWorker.parseFrom(Frames.read(in)).getHello();
    }

    public Hello hello() {
      return hello;
    }

    public void send(ToWorker.Builder message) throws IOException {
      Frames.write(out, message.build());
      out.flush();
    }

    /** Sets the answer for when the worker next asks which task will follow. */
    public void willHint(NextTask next) {
      hint = next;
    }

    /**
     * Returns the next message, and answers it if it is a heartbeat or asks for a turn or a hint.
     */
    public FromWorker receive() throws IOException {
      FromWorker message = FromWorker.parseFrom(Frames.read(in));
      if (message.hasHeartbeat()) {
        long sequence = message.getHeartbeat().getSequence();
        send(
            ToWorker.newBuilder().setHeartbeatAck(HeartbeatAck.newBuilder().setSequence(sequence)));
      } else if (message.hasWriting() && message.getWriting().getState() == Writing.State.WAITS) {
        long token = message.getWriting().getToken();
        send(ToWorker.newBuilder().setWriteNow(WriteNow.newBuilder().setToken(token)));
      } else if (message.hasWantNext() && hint != null) {
        long token = message.getWantNext().getToken();
        send(ToWorker.newBuilder().setNextTask(hint.toBuilder().setToken(token)));
        hint = null;
      }
      return message;
    }

    /** Returns the next message that is not a heartbeat, and not about a turn or a hint. */
    public FromWorker next() throws IOException {
      long deadline = System.nanoTime() + WAIT_LIMIT.toNanos();
      while (deadline - System.nanoTime() > 0) {
        FromWorker message = receive();
        if (!message.hasHeartbeat() && !message.hasWriting() && !message.hasWantNext()) {
          return message;
        }
      }
      throw new IOException("the worker sent nothing but heartbeats");
    }

    public void grant(Grant.Builder grant) throws IOException {
      send(ToWorker.newBuilder().setGrant(grant));
    }

    /** Waits for a commit, and acknowledges it. */
    public Commit commit() throws IOException {
      FromWorker message = next();
      if (!message.hasCommit()) {
        String trace = message.getFailure().getStackTrace();
        throw new IOException("expected a commit, not " + message.getMessageCase() + " " + trace);
      }
      Committed.Builder committed =
          Committed.newBuilder().setId(message.getCommit().getCheckpoint().getId());
      send(ToWorker.newBuilder().setCommitted(committed));
      return message.getCommit();
    }

    public void dismiss() throws IOException {
      send(ToWorker.newBuilder().setDismiss(Dismiss.newBuilder().setReason("no work")));
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }
  }
}
