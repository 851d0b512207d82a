package dev.mayfly.worker.task;

import dev.mayfly.api.task.TaskContext;
import dev.mayfly.proto.CommitAhead;
import dev.mayfly.proto.Grant;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.s3.ScratchBuckets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What outlives attempts and invocations: caches, and the threads that move bytes. */
public final class Sandbox implements AutoCloseable {
  private static final int TRANSFER_THREADS = 8;
  private static final Duration THREAD_IDLE_TIME = Duration.ofSeconds(10);

  private final ObjectStore store;
  private final long heap;
  private final BlobCache blobs;
  private final KnownFiles known;
  private final JobClasses classes;
  private Runnable betweenSteps = () -> {};
  private volatile ThreadPoolExecutor transfers = newTransfers();
  private volatile Duration lifetime = TaskContext.UNLIMITED;
  private volatile String bundledJob = "";
  private @Nullable WarmStage stage;
  private @Nullable NextInput next;
  private @Nullable CommitReads prepared;
  private CommitAhead hint = CommitAhead.getDefaultInstance();
  private volatile boolean committer;

  /**
   * Creates an empty sandbox.
   *
   * @param engine the loader of the API and the operators, and of all code in a job with no JAR
   * @param scratch a folder for the job's JAR
   * @param heap the bytes to divide between the task, the caches and uploads
   */
  public Sandbox(ObjectStore store, ClassLoader engine, Path scratch, long heap) {
    this.store = new ScratchBuckets(store);
    this.heap = heap;
    blobs = new BlobCache(heap / 24);
    known = new KnownFiles(heap / 100);
    classes = new JobClasses(engine, scratch);
  }

  /** Each attempt's upload window bounds the queue. */
  private static ThreadPoolExecutor newTransfers() {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            TRANSFER_THREADS,
            TRANSFER_THREADS,
            THREAD_IDLE_TIME.toMillis(),
            TimeUnit.MILLISECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform()
                .name("transfer")
                .daemon()
                .inheritInheritableThreadLocals(false)
                .factory());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /**
   * Leaves behind the threads that earlier attempts' transfers still hold. A new attempt that
   * queued behind them would stand still with no request of its own to blame.
   */
  void freeTransfers() {
    if (transfers.getActiveCount() > 0) {
      transfers.setKeepAliveTime(1, TimeUnit.MILLISECONDS);
      transfers = newTransfers();
    }
  }

  /** Has something done before a job's own code is loaded. Call it before the first attempt. */
  public void beforeOwnCode(Runnable work) {
    classes.beforeLoading = work;
  }

  /** Has something done between a task's steps. Call it before the first attempt. */
  public void betweenSteps(Runnable work) {
    betweenSteps = work;
  }

  /** For the task thread, after a step that was not its task's last. */
  public void stepped() {
    betweenSteps.run();
  }

  /** Learns the lifetime of the invocation that is starting. */
  public void setLifetime(Duration cap) {
    lifetime = cap;
  }

  Duration lifetime() {
    return lifetime;
  }

  /** Has that job's checkpoints commit bundles from now on. */
  public void bundleSegmentsOf(String job) {
    bundledJob = job;
  }

  boolean bundlesSegmentsOf(String job) {
    return bundledJob.equals(job);
  }

  /** The bucket. */
  public ObjectStore store() {
    return store;
  }

  /** Runs transfers in the background. */
  public Executor transfers() {
    return transfers;
  }

  BlobCache blobs() {
    return blobs;
  }

  JobClasses classes() {
    return classes;
  }

  /** With the cache and the upload window, this still fits in the old generation. */
  long taskMemory() {
    return heap * 11 / 20;
  }

  /** The most bytes that may wait to be uploaded before the task has to wait too. */
  long uploadWindow() {
    return heap / 10;
  }

  /** Returns what the grant's stage has warm, and forgets any other stage. */
  synchronized WarmStage stage(Grant grant) {
    if (stage == null || !stage.serves(grant)) {
      stage = new WarmStage(grant);
    }
    return stage;
  }

  /** Whether it has run a commit stage, or has begun to prepare for one. */
  public boolean isCommitter() {
    return committer;
  }

  /** Begins what the grant asks for, unless that is under way. Its attempt pays for the reads. */
  synchronized void prepareForCommit(Grant grant, Activity payer) {
    CommitReads before = prepared;
    CommitReads own = readsOf(grant);
    if (own.equals(before) && grant.getCommitAhead().equals(hint)) {
      return;
    }
    hint = grant.getCommitAhead();
    prepared = own;
    Intake intake = new Intake(this, grant);
    own.prepare(hint, /* rehearses= */ !committer, file -> intake.reads.readFor(file, payer));
    committer = true;
  }

  /** Returns what has been read for this commit stage, which may be nothing. */
  synchronized CommitReads beginCommit(Grant grant) {
    committer = true;
    CommitReads own = readsOf(grant);
    prepared = own.equals(prepared) ? null : prepared;
    own.begin();
    return own;
  }

  private CommitReads readsOf(Grant grant) {
    String job = grant.getLease().getJob();
    return prepared != null && prepared.job.equals(job) ? prepared : new CommitReads(job, known);
  }

  KnownFiles known() {
    return known;
  }

  synchronized void expect(NextInput input) {
    forgetNextInput();
    next = input;
  }

  /** Takes away what was opened ahead, for whichever task it was. */
  synchronized @Nullable NextInput takeNextInput() {
    NextInput input = next;
    next = null;
    return input;
  }

  /** Stops reading for a task that will not come. */
  public synchronized void forgetNextInput() {
    NextInput input = takeNextInput();
    if (input != null) {
      input.discard();
    }
  }

  /** Frees the memory of shared values. */
  public synchronized void forgetStage() {
    stage = null;
  }

  @Override
  public void close() {
    forgetNextInput();
    transfers.shutdownNow();
    classes.close();
  }
}
