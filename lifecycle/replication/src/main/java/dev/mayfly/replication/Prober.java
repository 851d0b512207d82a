package dev.mayfly.replication;

import java.io.IOException;
import java.net.ConnectException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import org.jspecify.annotations.Nullable;

/** Asks one other member for its {@link Report}, on a thread of its own. Thread-safe. */
final class Prober implements AutoCloseable {
  /** A member's report, or why there is none. */
  record Answer(String name, @Nullable Report report, @Nullable IOException failure) {
    /** Nothing listens at its address, as opposed to it being slow, paused or cut off. */
    boolean isDown() {
      return failure instanceof ConnectException;
    }
  }

  private final String name;
  private final PeerLink link;
  private final ExecutorService thread = LogThreads.single("log-probe");
  private @Nullable CompletableFuture<Answer> waiting;

  Prober(String name, PeerLink link) {
    this.name = name;
    this.link = link;
  }

  static List<Answer> askAll(List<Prober> probers) {
    List<CompletableFuture<Answer>> asked = probers.stream().map(Prober::ask).toList();
    return asked.stream().map(CompletableFuture::join).toList();
  }

  /** The question is sent after this call. Callers who wait for the same one share it. */
  synchronized CompletableFuture<Answer> ask() {
    if (thread.isShutdown()) {
      return CompletableFuture.completedFuture(new Answer(name, null, new IOException("closed")));
    }
    if (waiting == null) {
      waiting = CompletableFuture.supplyAsync(this::probe, thread);
    }
    return waiting;
  }

  private Answer probe() {
    synchronized (this) {
      waiting = null;
    }
    boolean reused = link.isConnected();
    Answer answer = call();
    // An old connection may lead to the member's previous process.
    return answer.report() == null && reused ? call() : answer;
  }

  private Answer call() {
    try {
      return new Answer(
          name, Report.decode(link.call(PeerCall.REPORT, new byte[0], PeerLink.QUICK)), null);
    } catch (IOException e) {
      return new Answer(name, null, e);
    }
  }

  @Override
  public synchronized void close() {
    link.close();
    thread.shutdown();
  }
}
