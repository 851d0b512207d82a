package dev.mayfly.worker.runner;

import dev.mayfly.proto.Failure;
import dev.mayfly.proto.Grant;
import dev.mayfly.protocol.OwnCode;
import dev.mayfly.worker.account.Ledger;
import dev.mayfly.worker.lease.Saved;
import dev.mayfly.worker.lease.Saved.Sequel;
import dev.mayfly.worker.task.Failures;
import dev.mayfly.worker.task.HeapReserve;
import dev.mayfly.worker.task.Sandbox;
import dev.mayfly.worker.task.TaskAttempt;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** Takes an attempt from its grant to its last checkpoint or failure, on the task thread. */
public final class AttemptRunner {
  /** A step is reported if it took this much longer than the last one that was. */
  private static final long NOTABLE_NANOS = Duration.ofMillis(50).toNanos();

  private final Sandbox sandbox;
  private final TaskAttempt attempt;
  private final long token;
  private final boolean ownCode;
  private final QueuedWrites writes;
  private final Console console;
  private final PrintedOutput printed;
  private final AttemptListener reports;
  private final AtomicBoolean saveAsked = new AtomicBoolean();
  private volatile List<Long> cutsAsked = List.of();
  private volatile boolean lastSaveAsked;
  private volatile boolean abandoned;
  private boolean askedForNext;
  private long longestStepNanos;

  /**
   * Completes once the latest periodic checkpoint is reported, so that reports keep their order.
   */
  private CompletableFuture<?> periodic = CompletableFuture.completedFuture(null);

  public AttemptRunner(
      Sandbox sandbox, Grant grant, String workerId, Console console, AttemptListener reports) {
    this.sandbox = sandbox;
    this.token = grant.getLease().getToken();
    this.writes = new QueuedWrites(token, reports);
    this.attempt = new TaskAttempt(sandbox, grant, workerId, writes);
    this.console = console;
    this.ownCode = OwnCode.isIn(grant.getJar());
    this.printed = new PrintedOutput(sandbox, grant.getLease(), workerId);
    this.reports = reports;
  }

  public long token() {
    return token;
  }

  /** The attempt, to watch its progress. */
  public TaskAttempt attempt() {
    return attempt;
  }

  /** Asks for a checkpoint after the current step. */
  public void requestSave(boolean last, List<Long> cuts) {
    if (!cuts.isEmpty()) {
      cutsAsked = cuts;
    }
    if (last) {
      lastSaveAsked = true;
    } else {
      saveAsked.set(true);
    }
  }

  /** Lets the first large write that waits begin. */
  public void allowWrite() {
    writes.release();
  }

  void abandon() {
    abandoned = true;
    attempt.abandon();
    writes.releaseAll();
  }

  void reportStopped() {
    reports.stopped(token);
  }

  void execute() {
    console.capture(printed, ownCode);
    try {
      if (!abandoned) {
        attempt.restore();
        reports.restored(token);
        finish(stepUntilDone());
      }
    } catch (Throwable thrown) {
      fail(thrown);
    } finally {
      attempt.close();
      writes.releaseAll();
      console.release();
    }
  }

  private CompletableFuture<Saved> stepUntilDone() throws Exception {
    while (step()) {
      HeapReserve.check();
      sandbox.stepped();
      if (periodic.isCompletedExceptionally()) {
        // It ends the attempt between two steps, so that the job's code needs no interrupt.
        periodic.get();
      }
      if (lastSaveAsked || attempt.isFull()) {
        return attempt.save(Sequel.STOPS, cutsAsked);
      }
      if (saveAsked.get() && saveAsked.getAndSet(false)) {
        CompletableFuture<Saved> saving = attempt.save(Sequel.CONTINUES, cutsAsked);
        if (!attempt.mayStep()) {
          return saving;
        }
        periodic =
            saving
                .thenCombine(printed.flush(), (saved, _) -> saved)
                .thenAccept(saved -> reports.saved(token, saved));
      }
    }
    return attempt.save(Sequel.FINISHES);
  }

  private boolean step() throws Exception {
    askForNextIfDue();
    long began = System.nanoTime();
    boolean more = attempt.step();
    long took = System.nanoTime() - began;
    if (more && took > longestStepNanos + NOTABLE_NANOS) {
      longestStepNanos = took;
      reports.steppedFor(token, Duration.ofNanos(took));
    }
    askForNextIfDue();
    return more;
  }

  private void askForNextIfDue() {
    if (!askedForNext && attempt.canOpenAhead()) {
      askedForNext = true;
      reports.wantsNext(token);
    }
  }

  private void finish(CompletableFuture<Saved> last) throws Exception {
    attempt.closeTask();
    attempt.ledger().flushing(1);
    printed.flush().get();
    periodic.get();
    Saved saved = last.get();
    attempt.ledger().enter(Ledger.Stage.REPORTING);
    reports.saved(token, saved);
  }

  private void fail(Throwable thrown) {
    // First, since after an OutOfMemoryError the task's memory is needed to say so.
    if (thrown instanceof OutOfMemoryError || thrown.getCause() instanceof OutOfMemoryError) {
      HeapReserve.release();
      sandbox.forgetStage();
    }
    attempt.closeTask();
    CompletableFuture<?> flushed = printed.flush();
    if (!abandoned) {
      Failure failure;
      try {
        failure = attempt.explain(thrown);
      } catch (RuntimeException unprintable) {
        failure = Failures.describe(unprintable).build();
      }
      flushed.join();
      attempt.ledger().enter(Ledger.Stage.REPORTING);
      reports.failed(token, failure);
    }
  }
}
