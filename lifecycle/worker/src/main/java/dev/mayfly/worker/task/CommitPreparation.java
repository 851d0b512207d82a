package dev.mayfly.worker.task;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.proto.CommitAhead;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.tables.commit.Preparation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Gets a worker ready for a job's commit stage, on a thread of its own and with no right to write.
 * Metadata never changes under its name, and the stage checks it as it would a read of its own.
 * Thread-safe.
 */
final class CommitPreparation {
  private static final long MOST_BYTES = 16 << 20;

  /** A read that takes longer may hang, and only the attempt's own reads are watched for that. */
  private static final long PATIENCE_MS = 250;

  private final String job;
  private final CommitAhead hint;
  private final Intake intake;
  private final Activity payer;
  private final Map<String, CompletableFuture<byte[]>> files = new ConcurrentHashMap<>();
  private final AtomicLong bytes = new AtomicLong();
  private volatile boolean ended;

  /**
   * Starts it.
   *
   * @param payer the attempt beside which it runs
   */
  CommitPreparation(Sandbox sandbox, Grant grant, boolean rehearses, Activity payer) {
    this.payer = payer;
    job = grant.getLease().getJob();
    hint = grant.getCommitAhead();
    intake = new Intake(sandbox, grant);
    Thread.ofPlatform().name("commit-ahead").daemon().start(() -> run(rehearses));
  }

  private void run(boolean rehearses) {
    try {
      for (ObjectRef head : hint.getHeadsList()) {
        new Preparation.Reading(head.getKey(), head.getSize(), head.getCrc32C(), !hint.getAppends())
            .run(this::read);
      }
      if (rehearses && !ended) {
        new Preparation.Rehearsal().run(this::read);
      }
    } catch (Throwable e) {
      // If the cause lasts, the commit stage will meet it under its lease.
    }
  }

  private InputStream read(InputFile file, long offset, long length) throws IOException {
    if (ended || bytes.addAndGet(file.size()) > MOST_BYTES) {
      throw new IOException("no more is read ahead");
    }
    CompletableFuture<byte[]> whole = new CompletableFuture<>();
    files.put(file.key(), whole);
    try (InputStream in = intake.reads.open(file, 0, file.size())) {
      byte[] all = in.readAllBytes();
      whole.complete(all);
      return new ByteArrayInputStream(all, (int) offset, (int) length);
    } finally {
      whole.cancel(false);
      if (!ended) {
        payer.payFor(intake.activity);
      }
    }
  }

  boolean isForJobOf(Grant grant) {
    return grant.getLease().getJob().equals(job);
  }

  boolean isAskedBy(Grant grant) {
    return isForJobOf(grant) && grant.getCommitAhead().equals(hint);
  }

  void beginNoMore() {
    ended = true;
  }

  /** Gives a whole file once, so that a reader that finds it damaged then asks storage. */
  byte @Nullable [] take(InputFile file, Activity reader) throws InterruptedIOException {
    CompletableFuture<byte[]> whole = files.remove(file.key());
    reader.payFor(payer);
    reader.payFor(intake.activity);
    try {
      return whole == null ? null : whole.get(PATIENCE_MS, TimeUnit.MILLISECONDS);
    } catch (ExecutionException | CancellationException | TimeoutException e) {
      return null;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for " + file.key());
    }
  }
}
