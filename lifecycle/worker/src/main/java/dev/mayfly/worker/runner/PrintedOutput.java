package dev.mayfly.worker.runner;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.proto.LeaseRef;
import dev.mayfly.protocol.Layout;
import dev.mayfly.worker.task.Sandbox;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** What one attempt printed, on its way to the job's log folder. Thread-safe. */
final class PrintedOutput {
  private static final int MOST_BYTES = 1 << 20;

  /** How long a checkpoint or a failure waits for the log, which is worth less than they are. */
  private static final Duration PATIENCE = Duration.ofMillis(500);

  private final Sandbox sandbox;
  private final LeaseRef lease;
  private final String workerId;
  private final ByteArrayOutputStream pending = new ByteArrayOutputStream();
  private long printed;
  private int parts;

  PrintedOutput(Sandbox sandbox, LeaseRef lease, String workerId) {
    this.sandbox = sandbox;
    this.lease = lease;
    this.workerId = workerId;
  }

  synchronized void append(byte[] bytes, int offset, int length) {
    if (printed <= MOST_BYTES) {
      pending.write(bytes, offset, (int) Math.min(length, MOST_BYTES - printed));
      printed += length;
      if (printed > MOST_BYTES) {
        pending.writeBytes("\n[the rest is dropped: an attempt may print 1 MiB]\n".getBytes(UTF_8));
      }
    }
  }

  /** Stores what is new, if anything is. The result always completes normally, and soon. */
  synchronized CompletableFuture<Void> flush() {
    if (pending.size() == 0) {
      return CompletableFuture.completedFuture(null);
    }
    byte[] bytes = pending.toByteArray();
    pending.reset();
    String key =
        Layout.logFolder(lease.getJob())
            + lease.getToken()
            + "-"
            + workerId
            + "-"
            + parts++
            + ".log";
    return CompletableFuture.runAsync(() -> store(key, bytes), sandbox.transfers())
        .exceptionally(_ -> null)
        .completeOnTimeout(null, PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void store(String key, byte[] bytes) {
    try {
      sandbox.store().put(key, bytes);
    } catch (IOException e) {
      // The task's own writes report a failing store. A log is not worth an attempt.
    }
  }
}
