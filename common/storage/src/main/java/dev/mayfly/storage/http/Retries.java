package dev.mayfly.storage.http;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** The failures of one request so far, and the decision to try again. Used by one thread. */
public final class Retries {
  /** A worker that was frozen past the whole budget has not yet given the store a fair chance. */
  private static final int MIN_TRIES = 4;

  private static final int FIRST_CONNECT_MILLIS = 500;
  private static final long MAX_PAUSE_MILLIS = 2_000;
  private static final int MAX_DOUBLINGS = 3;

  private final Duration stall;
  private final Duration total;
  private final long startNanos = System.nanoTime();
  private int failures;
  private int stalls;

  public Retries(Duration stall, Duration total) {
    this.stall = stall;
    this.total = total;
  }

  public int failures() {
    return failures;
  }

  public int stallMillis() {
    return (int) stall.toMillis() << Math.min(stalls, MAX_DOUBLINGS);
  }

  /**
   * How long a connection may take. Each new worker must find out for itself that a machine has
   * gone silent, so a first try does not wait long if there is somewhere else to go.
   */
  int connectMillis(boolean othersExist) {
    return othersExist && failures == 0
        ? Math.min(FIRST_CONNECT_MILLIS, stallMillis())
        : stallMillis();
  }

  /** Returns after a pause if the request should be sent again, and throws otherwise. */
  public void afterFailure(Endpoint endpoint, IOException failure) throws IOException {
    afterFailure(endpoint, failure, Optional::empty);
  }

  /**
   * The same.
   *
   * @param culprit is asked after the last try for the object's key, if only that object fails
   */
  public void afterFailure(
      Endpoint endpoint, IOException failure, Supplier<Optional<String>> culprit)
      throws IOException {
    if (failure.getCause() instanceof CertificateException) {
      throw new IOException(
          "the certificate of " + endpoint.uri + " is not trusted: " + failure.getMessage(),
          failure);
    }
    boolean stalled = failure instanceof SocketTimeoutException;
    endpoint.failed(stalled);
    stalls += stalled ? 1 : 0;
    long elapsedMillis = (System.nanoTime() - startNanos) / 1_000_000;
    if (++failures >= MIN_TRIES && elapsedMillis >= total.toMillis()) {
      String message =
          "storage failed %d times in %d s, last at %s: %s"
              .formatted(failures, elapsedMillis / 1_000, endpoint.uri, failure.getMessage());
      throw culprit
          .get()
          .map(key -> new IOException(key + " can't be read: " + message, failure))
          .orElseGet(() -> new StorageDownException(message, failure));
    }
    long ceiling = Math.min(MAX_PAUSE_MILLIS, 10L << Math.min(failures, 10));
    try {
      Thread.sleep(ThreadLocalRandom.current().nextLong(ceiling / 4, ceiling));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while retrying: " + failure.getMessage());
    }
  }
}
