package dev.mayfly.scheduler.server.loop;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.mayfly.proto.LogEntry;
import dev.mayfly.replication.LogListener;
import dev.mayfly.replication.ReplicatedLog;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** Takes the log's calls on the log's threads, and posts them to the loop in the same order. */
final class LogFeed implements LogListener {
  private final Driver driver;
  private final Loop loop;
  private final Consumer<Throwable> fatal;

  /** A replay can read faster than the loop applies, and must not fill the heap. */
  private final Semaphore queuedBytes = new Semaphore(ReplicatedLog.MAX_ENTRY_BYTES);

  volatile Runnable beforeLeading = () -> {};
  private volatile long leadingTerm;

  LogFeed(Driver driver, Loop loop, Consumer<Throwable> fatal) {
    this.driver = driver;
    this.loop = loop;
    this.fatal = fatal;
  }

  boolean leads() {
    return leadingTerm != 0;
  }

  boolean leadsIn(long term) {
    return leadingTerm == term;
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
  public void takeSnapshot(OutputStream out) throws IOException {
    await(() -> driver.snapshot(out));
  }

  @Override
  public void restore(InputStream snapshot) throws IOException {
    await(() -> driver.restore(snapshot));
  }

  @Override
  public void reset() throws IOException {
    await(driver::reset);
  }

  @Override
  public boolean isVouchedFor() {
    return driver.isVouchedFor();
  }

  /** Runs a step on the loop, and leaves its failure to the log. */
  private void await(Runnable step) throws IOException {
    FutureTask<Void> task = new FutureTask<>(step, null);
    loop.post(task);
    while (!loop.isStopped()) {
      try {
        task.get(1, TimeUnit.SECONDS);
        return;
      } catch (TimeoutException stillRunning) {
        // The loop may have stopped meanwhile, and then never runs it.
      } catch (ExecutionException e) {
        throw new IOException(e.getCause());
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("the log is closing");
      }
    }
    throw new IOException("the loop has stopped, so its state may lack entries");
  }

  @Override
  public void becameLeader(long term) {
    beforeLeading.run();
    // Posted first, so that whoever sees the flag posts behind it.
    loop.post(() -> driver.lead(term));
    leadingTerm = term;
  }

  @Override
  public void lostLeadership() {
    leadingTerm = 0;
    loop.post(driver::follow);
  }

  @Override
  public void failed(String cause) {
    leadingTerm = 0;
    loop.close();
    fatal.accept(new IOException("the log has stopped: " + cause));
  }
}
