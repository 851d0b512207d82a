package dev.mayfly.replication;

import java.io.IOException;
import java.net.ConnectException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Asks one other member about itself, on a thread of its own. Thread-safe. */
final class Prober<T> implements AutoCloseable {
  /** A member's report, or why there is none. */
  record Answer<T>(String name, @Nullable T report, @Nullable IOException failure) {
    /** Nothing listens at its address, as opposed to it being slow, paused or cut off. */
    boolean isDown() {
      return failure instanceof ConnectException;
    }
  }

  /** Reads a reply. */
  interface Decoder<T> {
    T decode(byte[] reply) throws IOException;
  }

  private final PeerCall question;
  private final byte[] request;
  private final Decoder<T> decoder;
  private final String name;
  private final PeerLink link;
  private final AtomicBoolean outdated = new AtomicBoolean();
  private final ExecutorService thread = LogThreads.single("log-probe");
  private @Nullable CompletableFuture<Answer<T>> waiting;

  Prober(String name, PeerLink link, PeerCall question, byte[] request, Decoder<T> decoder) {
    this.request = request;
    this.question = question;
    this.decoder = decoder;
    this.name = name;
    this.link = link;
  }

  static <T> List<Answer<T>> askAll(List<Prober<T>> probers) {
    List<CompletableFuture<Answer<T>>> asked = probers.stream().map(Prober::ask).toList();
    return asked.stream().map(CompletableFuture::join).toList();
  }

  /** The question is sent after this call. Callers who wait for the same one share it. */
  synchronized CompletableFuture<Answer<T>> ask() {
    if (thread.isShutdown()) {
      return CompletableFuture.completedFuture(new Answer<>(name, null, new IOException("closed")));
    }
    if (waiting == null) {
      waiting = CompletableFuture.supplyAsync(this::probe, thread);
    }
    return waiting;
  }

  /** Has the next question go over a new connection. */
  void dialAfresh() {
    outdated.set(true);
  }

  private Answer<T> probe() {
    synchronized (this) {
      waiting = null;
    }
    if (outdated.getAndSet(false)) {
      link.hangUp();
    }
    boolean reused = link.isConnected();
    Answer<T> answer = call();
    // An old connection may lead to the member's previous process.
    return answer.report() == null && reused ? call() : answer;
  }

  private Answer<T> call() {
    try {
      return new Answer<>(name, decoder.decode(link.call(question, request, PeerLink.QUICK)), null);
    } catch (IOException e) {
      return new Answer<>(name, null, e);
    }
  }

  @Override
  public synchronized void close() {
    link.close();
    thread.shutdown();
  }
}
