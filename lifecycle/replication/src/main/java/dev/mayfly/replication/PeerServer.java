package dev.mayfly.replication;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The port on which the other members call this one, with a thread for each connection. */
final class PeerServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PeerServer.class);
  private static final int MAX_CONNECTIONS = 128;
  private static final Duration IDLE_LIMIT = Duration.ofMinutes(1);

  /** What is done with the calls of members that have proved themselves. */
  interface Handler {
    /** Throws if this caller may not make this call. */
    void admit(Handshake.Caller caller, PeerCall call, byte[] request) throws IOException;

    byte[] answer(Member caller, PeerCall call, byte[] request) throws IOException;

    void hungUp(Member caller);
  }

  private final ServerSocket listener = new ServerSocket();
  private final Set<Socket> connections = ConcurrentHashMap.newKeySet();

  /** The connections that have yet to prove themselves, oldest first. */
  private final Queue<Socket> unproved = new ConcurrentLinkedQueue<>();

  private final Handshake handshake;
  private @Nullable Thread acceptor;

  PeerServer(LogSettings settings, Handshake handshake) throws IOException {
    this.handshake = handshake;
    int port = settings.self().port();
    try {
      listener.setReuseAddress(true);
      listener.bind(new InetSocketAddress(settings.bindHost(), port), 2 * MAX_CONNECTIONS);
    } catch (IOException e) {
      listener.close();
      throw new IOException(
          "the log cannot listen on " + settings.bindHost() + ":" + port + ": " + e.getMessage(),
          e);
    }
  }

  void start(Handler handler) {
    acceptor = Thread.ofPlatform().name("log-accept").daemon().start(() -> acceptAll(handler));
  }

  private void acceptAll(Handler handler) {
    while (!listener.isClosed()) {
      try {
        Socket socket = listener.accept();
        if (connections.size() >= MAX_CONNECTIONS) {
          // A member proves itself at once, so strangers who stay silent make way for it.
          Socket stranger = unproved.poll();
          if (stranger == null) {
            socket.close();
            continue;
          }
          stranger.close();
        }
        connections.add(socket);
        unproved.add(socket);
        Thread.ofPlatform().name("log-serve").daemon().start(() -> serve(socket, handler));
      } catch (IOException e) {
        // Out of descriptors, or closed.
        LOG.debug("Could not accept a connection", e);
        LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
      }
    }
  }

  private void serve(Socket socket, Handler handler) {
    try (socket) {
      Handshake.Caller caller = Wire.within(PeerLink.QUICK, socket, _ -> handshake.accept(socket));
      unproved.remove(socket);
      socket.setSoTimeout((int) IDLE_LIMIT.toMillis());
      try {
        while (!socket.isClosed()) {
          answerOne(caller, handler);
        }
      } finally {
        handler.hungUp(caller.member());
      }
    } catch (IOException e) {
      LOG.debug("The connection from {} ended", socket.getRemoteSocketAddress(), e);
    } finally {
      unproved.remove(socket);
      connections.remove(socket);
    }
  }

  private static void answerOne(Handshake.Caller caller, Handler handler) throws IOException {
    Wire.Frame request = caller.wire().receiveRequest();
    byte[] answer;
    try {
      PeerCall call = PeerCall.values()[request.kind()];
      handler.admit(caller, call, request.body());
      answer = handler.answer(caller.member(), call, request.body());
    } catch (IOException | RuntimeException e) {
      caller.wire().sendFailure(Objects.requireNonNullElse(e.getMessage(), e.toString()));
      return;
    }
    caller.wire().send(0, answer);
  }

  @Override
  public void close() {
    Wire.close(listener);
    try {
      // The port is free, and the set complete, only once accept() has returned.
      if (acceptor != null) {
        acceptor.join();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    connections.forEach(Wire::close);
  }
}
