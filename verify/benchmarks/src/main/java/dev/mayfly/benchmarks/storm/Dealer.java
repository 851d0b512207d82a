package dev.mayfly.benchmarks.storm;

import dev.mayfly.protocol.Invocation;
import dev.mayfly.storage.http.Tls;
import dev.mayfly.worker.training.LoopbackScheduler;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;

/** Stands in for a scheduler with no log and nothing to decide: each ticket has its grant ready. */
final class Dealer implements AutoCloseable {
  private static final Duration HEARTBEAT = Duration.ofSeconds(1);

  private final StormJob job;
  private final Duration taskTime;
  private final LoopbackScheduler port;
  private final String address;

  /** Listens on the address from which this machine reaches the cluster at {@code scheduler}. */
  Dealer(URI scheduler, Tls own, StormJob job, Duration taskTime) throws IOException {
    this.job = job;
    this.taskTime = taskTime;
    SSLContext tls = null;
    if (scheduler.getScheme().equals("https")) {
      tls = (own.keystore() == null ? Tls.fromEnvironment(System.getenv()) : own).serverContext();
      if (tls == null) {
        throw new IOException(
            "workers dial this program too, so set %s and %s to a key that they trust"
                .formatted(Tls.KEYSTORE, Tls.PASSWORD));
      }
    }
    try (DatagramSocket route = new DatagramSocket()) {
      // This only looks the route up. Nothing is sent.
      route.connect(InetAddress.getByName(scheduler.getHost()), 1);
      port = new LoopbackScheduler(route.getLocalAddress(), tls);
      // A fleet's certificate has its machines' names, and not their addresses.
      address = route.getLocalAddress().getHostName() + ":" + port.port();
    }
    Thread.startVirtualThread(this::acceptAll);
  }

  Invocation invocation(int task) {
    return new Invocation(Integer.toString(task), List.of(address));
  }

  private void acceptAll() {
    while (true) {
      try {
        Socket socket = port.accept();
        Thread.startVirtualThread(() -> serve(socket));
      } catch (SocketTimeoutException quiet) {
        // Later workers may still come.
      } catch (IOException closed) {
        return;
      }
    }
  }

  private void serve(Socket socket) {
    try (socket) {
      LoopbackScheduler.Peer peer = LoopbackScheduler.welcome(socket, HEARTBEAT);
      peer.grant(job.floorGrant(Integer.parseInt(peer.hello().getTicket()), taskTime));
      while (true) {
        peer.receive();
      }
    } catch (IOException gone) {
      // The worker redials, or has been killed at the end of the measurement.
    }
  }

  @Override
  public void close() throws IOException {
    port.close();
  }
}
