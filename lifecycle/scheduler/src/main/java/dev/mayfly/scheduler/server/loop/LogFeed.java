package dev.mayfly.scheduler.server.loop;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.mayfly.proto.LogEntry;
import dev.mayfly.replication.LogListener;
import dev.mayfly.replication.ReplicatedLog;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** Takes the log's calls on the log's threads, and posts them to the loop in the same order. */
final class LogFeed implements LogListener {
  private final Driver driver;
  private final Loop loop;
  private final Consumer<Throwable> fatal;

  /** A replay can read faster than the loop applies, and must not fill the heap. */
  private final Semaphore queuedBytes = new Semaphore(ReplicatedLog.MAX_ENTRY_BYTES);

  private volatile boolean leads;

  LogFeed(Driver driver, Loop loop, Consumer<Throwable> fatal) {
    this.driver = driver;
    this.loop = loop;
    this.fatal = fatal;
  }

  boolean leads() {
    return leads;
  }

  @Override
  public void apply(long index, byte[] bytes) {
    LogEntry entry;
    try {
      entry = LogEntry.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      failed("entry " + index + " cannot be read: " + e.getMessage());
      return;
    }
    int size = bytes.length;
    queuedBytes.acquireUninterruptibly(size);
    loop.post(
        () -> {
          queuedBytes.release(size);
          driver.apply(index, entry);
        });
  }

  @Override
  public byte[] takeSnapshot() {
    if (loop.isStopped()) {
      throw new IllegalStateException("the loop has stopped, so its state may lack entries");
    }
    CompletableFuture<byte[]> snapshot = new CompletableFuture<>();
    loop.post(() -> snapshot.complete(driver.snapshot()));
    return snapshot.join();
  }

  @Override
  public void restore(byte[] snapshot) {
    loop.post(() -> driver.restore(snapshot));
  }

  @Override
  public void becameLeader(long term) {
    // Posted first, so that whoever sees the flag posts behind it.
    loop.post(() -> driver.lead(term));
    leads = true;
  }

  @Override
  public void lostLeadership() {
    leads = false;
    loop.post(driver::follow);
  }

  @Override
  public void failed(String cause) {
    leads = false;
    loop.close();
    fatal.accept(new IOException("the log has stopped: " + cause));
  }
}
