package dev.mayfly.replication;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/** Forwards connections to a local port, and can swallow their bytes as a cut cable does. */
final class Relay implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private volatile boolean cut;

  /** For each connection. */
  volatile long bytesPerSecond = Long.MAX_VALUE;

  /** The port that new connections go to. */
  volatile int target;

  volatile boolean refusesNew;

  /** How long the bytes wait that go to the target, and those that come back. */
  volatile Duration delayThere = Duration.ZERO;

  volatile Duration delayBack = Duration.ZERO;

  Relay(int target) throws IOException {
    this.target = target;
    Thread.startVirtualThread(this::acceptAll);
  }

  int port() {
    return listener.getLocalPort();
  }

  void cut() {
    cut = true;
  }

  void heal() {
    if (cut) {
      // They have lost bytes.
      sockets.forEach(Wire::close);
      cut = false;
    }
  }

  private void acceptAll() {
    while (!listener.isClosed()) {
      try {
        join(listener.accept());
      } catch (IOException e) {
        // The target is down, or the relay is closed.
      }
    }
  }

  private void join(Socket caller) throws IOException {
    if (refusesNew) {
      caller.close();
      return;
    }
    try {
      Socket callee = new Socket(InetAddress.getLoopbackAddress(), target);
      Thread.startVirtualThread(() -> pump(caller, callee, true));
      Thread.startVirtualThread(() -> pump(callee, caller, false));
    } catch (IOException e) {
      caller.close();
    }
  }

  private void pump(Socket from, Socket to, boolean there) {
    sockets.add(from);
    byte[] buffer = new byte[1 << 16];
    try (from;
        to) {
      to.setTcpNoDelay(true);
      boolean lostBytes = false;
      for (int count; (count = from.getInputStream().read(buffer)) >= 0; ) {
        lostBytes |= cut;
        if (!lostBytes) {
          LockSupport.parkNanos((there ? delayThere : delayBack).toNanos());
          LockSupport.parkNanos(1_000_000_000L * count / bytesPerSecond);
          to.getOutputStream().write(buffer, 0, count);
        }
      }
    } catch (IOException e) {
      // Either side hung up.
    } finally {
      sockets.remove(from);
    }
  }

  @Override
  public void close() {
    Wire.close(listener);
    sockets.forEach(Wire::close);
  }
}
