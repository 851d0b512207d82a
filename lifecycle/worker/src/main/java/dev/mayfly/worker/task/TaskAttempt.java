package dev.mayfly.worker.task;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.CommitTask;
import dev.mayfly.api.task.LostObjectException;
import dev.mayfly.api.task.PlanningTask;
import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.operators.row.Closures;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.Heartbeat.Phase;
import dev.mayfly.proto.NextTask;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.Limits;
import dev.mayfly.storage.DiskSeen;
import dev.mayfly.worker.account.Ledger;
import dev.mayfly.worker.lease.Saved;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of one task. One thread calls {@link #restore}, {@link #step}, {@link #save} and
 * {@link #close}; any thread may watch its progress or {@link #abandon} it.
 */
public final class TaskAttempt implements AutoCloseable {
  private static final int STATE_BUFFER = 64 << 10;
  private static final long LONGEST_LOSS_CHECK_MS = 30_000;

  private final Sandbox sandbox;
  private final Grant grant;
  private final String jobFolder;
  private final StorageDelay delay;
  private final Activity activity;
  private final UnsentFindings findings;
  private final InputRelay relay;
  private final Reads reads;
  private final Writes writes;

  private @Nullable ResumableTask task;
  private volatile Phase phase = Phase.FETCHING;
  private volatile long position;
  private long repliesBefore;
  private long end;
  private boolean mayStep = true;

  /** Prepares an attempt, whose objects will bear the worker's id. */
  public TaskAttempt(Sandbox sandbox, Grant grant, String workerId, WriteTurns turns) {
    this.sandbox = sandbox;
    this.grant = grant;
    NextInput hinted = sandbox.takeNextInput();
    NextInput own = hinted != null && hinted.isFor(grant) ? hinted : null;
    Intake intake = own == null ? new Intake(sandbox, grant) : own.intake;
    delay = intake.delay;
    activity = intake.activity;
    reads = intake.reads;
    findings = intake.findings;
    relay = new InputRelay(own);
    if (own == null && hinted != null) {
      hinted.discard();
      activity.payFor(hinted.intake.activity);
    }
    jobFolder = Layout.jobFolder(grant.getLease().getJob());
    String folder = jobFolder + Layout.attemptFolder(grant.getLease().getToken(), workerId);
    // A logged segment would bring its note into the log, which has no more room for this job's.
    intake.log.allow(
        sandbox.bundlesSegmentsOf(grant.getLease().getJob()) ? 0 : grant.getLogBytes());
    writes = new Writes(sandbox, folder, grant, activity, turns, intake.log);
    position = grant.hasHead() ? grant.getHead().getPosition() : grant.getStart();
    end = grant.getEnd();
  }

  /** Fetches the task and restores it. Makes the job's loader this thread's context loader. */
  public void restore() throws Exception {
    repliesBefore = sandbox.store().diskSeen().replies();
    if (grant.hasCommitAhead()) {
      sandbox.prepareForCommit(grant, activity);
    }
    relay.awaitInherited();
    WarmStage stage = sandbox.stage(grant);
    CompletableFuture<byte[]> code = fetch(grant.getCode());
    CompletableFuture<byte[]> payload = fetch(grant.getPayload());
    List<CompletableFuture<byte[]>> lists = new ArrayList<>();
    for (Blob list : stage.missingInputs()) {
      lists.add(fetch(list));
    }
    ClassLoader loader = sandbox.classes().loader(grant.getJar(), reads);
    for (CompletableFuture<byte[]> list : lists) {
      stage.addInput(list.get(), reads);
    }
    // The cache keeps its own copy, so that a task that scribbles cannot harm the next one.
    byte[] payloadBytes = grant.getPayload().hasStored() ? payload.get().clone() : payload.get();
    byte[] codeBytes = code.get();
    InputStream state = reads.open(grant.getHead().getState());
    phase = Phase.RUNNING;
    ledger().enter(Ledger.Stage.RESTORING);

    Thread.currentThread().setContextClassLoader(loader);
    task = (ResumableTask) Objects.requireNonNull(Closures.deserialize(codeBytes, loader));
    if (task instanceof CommitTask commit) {
      commit.baseOn(StagedCommits.basesOf(grant));
      reads.metadata = sandbox.beginCommit(grant);
      writes.beginCommit();
    }
    Optional<DataInputStream> saved =
        grant.hasHead()
            ? Optional.of(new DataInputStream(new BufferedInputStream(state, STATE_BUFFER)))
            : Optional.empty();
    task.restore(
        new AttemptContext(
            KeptLists.expand(grant, reads),
            payloadBytes,
            saved,
            stage,
            reads,
            writes,
            findings,
            relay,
            sandbox.taskMemory(),
            sandbox.lifetime()));
    if (!Reads.isVerified(state)) {
      reads.verify(grant.getHead().getState().getStored());
    }
    ledger().enter(Ledger.Stage.STEPPING);
  }

  private CompletableFuture<byte[]> fetch(Blob blob) {
    if (!blob.hasStored()) {
      return CompletableFuture.completedFuture(blob.getInline().toByteArray());
    }
    byte[] cached = sandbox.blobs().get(blob.getStored());
    if (cached != null) {
      return CompletableFuture.completedFuture(cached);
    }
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return sandbox.blobs().load(blob, reads);
          } catch (IOException e) {
            throw new CompletionException(e);
          }
        },
        sandbox.transfers());
  }

  /** Whether the task has nearly all its input, and has said how to open another task's. */
  public boolean canOpenAhead() {
    return relay.offer() != null;
  }

  /** Starts to read for a task that may follow this one. Any thread may call it; none waits. */
  public void openAhead(NextTask next) {
    InputRelay.Offer offer = relay.offer();
    if (offer != null) {
      Grant.Builder expected = grant.toBuilder().clearHead().setPayload(next.getPayload());
      expected.setOrigin(next.getOrigin()).setStart(next.getStart()).setEnd(next.getEnd());
      sandbox.expect(new NextInput(sandbox, expected.build(), offer));
    }
  }

  /** Takes one step. Returns false if it was the last. */
  public boolean step() throws Exception {
    activity.checkLive();
    boolean more = Objects.requireNonNull(task).step();
    CommitReads metadata = reads.metadata;
    // A commit stage is one step, and nothing will name what its first run has written.
    more |= metadata != null && !metadata.confirm(reads::whole);
    findings.write(writes);
    activity.stepped();
    if (more) {
      notePosition();
    } else {
      position = end;
    }
    return more;
  }

  private void notePosition() {
    long now = Objects.requireNonNull(task).position();
    if (now < position || now > end) {
      throw new BadInputException(
          "the task's position went from %d to %d, but may only advance within [%d, %d]"
              .formatted(position, now, grant.getStart(), end));
    }
    position = now;
  }

  /**
   * Takes a checkpoint, with a snapshot unless the task has finished. Stepping may go on at once.
   * The result completes when all that the checkpoint names is durable.
   */
  public CompletableFuture<Saved> save(Saved.Sequel sequel) throws Exception {
    return save(sequel, List.of());
  }

  /**
   * The same, and splits the task at those of the cuts that lie in its unread range. A task that
   * can't narrow its range then stops.
   */
  public CompletableFuture<Saved> save(Saved.Sequel sequel, List<Long> cuts) throws Exception {
    long began = System.nanoTime();
    long bytesBefore = writes.byteCount();
    int objectsBefore = writes.objectCount();
    Checkpoint.Builder builder = Checkpoint.newBuilder();
    if (sequel != Saved.Sequel.FINISHES) {
      phase = Phase.SAVING;
      SnapshotWriter state =
          new SnapshotWriter(writes, jobFolder, builder, sequel == Saved.Sequel.STOPS);
      Objects.requireNonNull(task).snapshot(state);
      state.finish();
      if (grant.getMayKeepFolders()) {
        KeptLists.storeIfLong(builder, writes);
      }
      notePosition();
      cut(cuts, builder, sequel);
      phase = Phase.RUNNING;
    } else if (task instanceof PlanningTask planning) {
      new PlanWriter(writes, jobFolder).write(planning.stages(), builder);
    } else if (task instanceof CommitTask commit) {
      builder.setStaged(StagedCommits.encode(grant, commit.result()));
    }
    findings.moveTo(builder, writes);
    writes.spareTheLog();
    Writes.Batch batch = writes.takeBatch();
    builder.addAllSegments(batch.segments());

    Checkpoint checkpoint = builder.setPosition(position).build();
    if (checkpoint.getSerializedSize() > Limits.CHECKPOINT_BYTES) {
      throw new BadInputException(
          "a checkpoint may take %d MiB, and this one names %d segments of one step, %d kept objects and %d planned tasks"
              .formatted(
                  Limits.CHECKPOINT_BYTES >> 20,
                  checkpoint.getSegmentsCount(),
                  checkpoint.getKeptCount(),
                  checkpoint.getPlanList().stream().mapToInt(StageSpec::getTasksCount).sum()));
    }
    Duration pause = Duration.ofNanos(System.nanoTime() - began);
    long bytes = writes.byteCount() - bytesBefore;
    int objects = writes.objectCount() - objectsBefore;
    Saved.Sequel then = mayStep ? sequel : Saved.Sequel.STOPS;
    return batch
        .durable()
        .thenApply(
            segments ->
                new Saved(
                    then,
                    checkpoint.toBuilder().clearSegments().addAllSegments(segments).build(),
                    activity.takeUsage(),
                    pause,
                    bytes,
                    objects));
  }

  private void cut(List<Long> cuts, Checkpoint.Builder checkpoint, Saved.Sequel sequel)
      throws Exception {
    for (long cut : cuts) {
      if (position < cut && cut < end) {
        checkpoint.addCuts(cut);
      }
    }
    if (checkpoint.getCutsCount() > 0) {
      end = checkpoint.getCuts(0);
      mayStep = sequel == Saved.Sequel.CONTINUES && Objects.requireNonNull(task).narrow(end);
    }
  }

  /** False once a checkpoint has cut a range that the task can't narrow. */
  public boolean mayStep() {
    return mayStep;
  }

  /**
   * Whether its new segments take so much of a checkpoint that it must save before another step.
   */
  public boolean isFull() {
    return writes.uncommittedBytes() > Limits.CHECKPOINT_BYTES / 4;
  }

  /** Describes why the attempt failed. This may read storage, to see whether it is to blame. */
  public Failure explain(Throwable thrown) {
    Failure.Builder failure = Failures.describe(thrown);
    DiskSeen disk = sandbox.store().diskSeen();
    if (failure.getInputGone() && disk.replies() > repliesBefore) {
      failure.setDiskMarker(disk.marker());
    }
    if (failure.getCause() == Failure.Cause.LOST_OBJECT
        && reads.deliveredSoundly(failure.getLostKey(), timeToCheckALoss())) {
      failure
          .setCause(Failure.Cause.JOB_CODE)
          .clearLostKey()
          .setMessage(failure.getMessage() + ", says the task, but it read just what was written");
    }
    if (failure.getCause() != Failure.Cause.LOST_OBJECT
        && failure.getCause() != Failure.Cause.STORAGE) {
      try {
        reads.verifyUnfinished();
      } catch (LostObjectException lost) {
        lost.addSuppressed(thrown);
        failure = Failures.describe(lost);
      } catch (IOException e) {
        // No evidence against the first explanation.
      }
    }
    return failure.setPosition(position).setUsage(activity.takeUsage()).build();
  }

  /** A true loss must still be reported within this worker's life. */
  private Duration timeToCheckALoss() {
    return Duration.ofMillis(Math.min(sandbox.lifetime().toMillis() / 8, LONGEST_LOSS_CHECK_MS));
  }

  /** Where its time goes. */
  public Ledger ledger() {
    return activity.ledger;
  }

  /** What the attempt is doing. */
  public Phase phase() {
    return phase;
  }

  /** The position after the last step. */
  public long position() {
    return position;
  }

  /** Grows with every step, and every byte read or sent. */
  public long progress() {
    return activity.progress() + sandbox.store().sentBytes();
  }

  /** How long a successor would take to read its way back to here, as the task last said. */
  public Duration replay() {
    return activity.replay();
  }

  /** The key of an object for which storage is keeping it waiting, if any. */
  public @Nullable String stalledKey() {
    String stalled = activity.stalledKey(sandbox.store().sentBytes());
    return stalled == null ? activity.refusedKey(sandbox.store()) : stalled;
  }

  /** The name of its input file, if it has opened only one. */
  public @Nullable String onlyInput() {
    return reads.onlyInput();
  }

  /** The time that it has lost so far to storage that was slower than it can be. */
  public Duration storageDelay() {
    long sentBytes = sandbox.store().sentBytes();
    if (activity.refusedKey(sandbox.store()) != null) {
      delay.wasted(sentBytes);
    }
    return delay.until(System.nanoTime(), sentBytes);
  }

  /** Makes every later step, read and write fail. */
  public void abandon() {
    activity.end();
  }

  /** Closes the task and lets go of its memory. Uploads go on. */
  public void closeTask() {
    ResumableTask closing = task;
    task = null;
    try {
      if (closing != null) {
        closing.close();
      }
    } catch (Throwable e) {
      // The attempt's outcome is already settled. On a worker, this lands in the job's log.
      System.err.println("closing the task failed: " + e);
    }
  }

  @Override
  public void close() {
    closeTask();
    abandon();
    relay.closeIfUntaken();
    reads.close();
    writes.close();
  }
}
