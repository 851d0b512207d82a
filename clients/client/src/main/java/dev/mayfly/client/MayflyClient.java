package dev.mayfly.client;

import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.client.bucket.ClusterBucket;
import dev.mayfly.client.bucket.Stamp;
import dev.mayfly.client.files.Downloads;
import dev.mayfly.client.files.JobLogs;
import dev.mayfly.client.files.Uploads;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.client.http.WaitLimits;
import dev.mayfly.client.input.StoreCatalog;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.client.submit.Submitter;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.manifest.Manifests;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.OutputPaths;
import dev.mayfly.scheduler.api.PruneRequest;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.RetryLimits;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.connect.Stores;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;

/** One user's connection to one cluster. Thread-safe. */
public final class MayflyClient implements AutoCloseable {
  private static final Duration PROGRESS_POLL = Duration.ofMillis(250);
  private static final Duration STORAGE_STALL = Duration.ofSeconds(5);
  private static final Duration QUIET_POLL = Duration.ofSeconds(10);

  private final SchedulerApi api;
  private final RemoteStore connections;
  private final ObjectStore store;
  private final Submitter submitter;
  private final Consumer<String> notices;

  private MayflyClient(SchedulerApi api, RemoteStore store, Consumer<String> notices) {
    this.notices = notices;
    this.api = api;
    this.connections = store;
    this.store = new ClusterBucket(store, api);
    this.submitter = new Submitter(api, this.store);
  }

  /** Connects lazily, and waits silently through failovers and overload. */
  public static MayflyClient connect(Profile profile) throws IOException {
    return connect(profile, WaitLimits.DEFAULT, _ -> {});
  }

  /**
   * Connects lazily.
   *
   * @param notices hears why a call is waiting
   */
  public static MayflyClient connect(Profile profile, WaitLimits limits, Consumer<String> notices)
      throws IOException {
    return connect(profile, limits, RetryLimits.Repeats.NONE, notices);
  }

  /** Connects a server that is near the store, and so asks again if a read or a listing is late. */
  public static MayflyClient connectNearby(Profile profile, WaitLimits limits) throws IOException {
    return connect(profile, limits, RetryLimits.Repeats.READS, _ -> {});
  }

  private static MayflyClient connect(
      Profile profile, WaitLimits limits, RetryLimits.Repeats repeats, Consumer<String> notices)
      throws IOException {
    if (!profile.hasStorage()) {
      throw new IOException(
          "this needs the bucket's keys, which only a trusted user's profile has");
    }
    var patience = new RetryLimits(STORAGE_STALL, limits.outage(), repeats);
    return new MayflyClient(
        new SchedulerApi(profile, limits, notices),
        Stores.open(StorageSettings.fromEnvironment(profile.environment()), patience),
        notices);
  }

  /** A gateway's client for one user. It shares this one's connections, so close only this one. */
  public MayflyClient actingFor(String token, String gatewaySecret) {
    return new MayflyClient(api.actingFor(token, gatewaySecret), connections, notices);
  }

  /** The same client, whose plannings give their notices to another. Close only this one. */
  public MayflyClient telling(Consumer<String> other) {
    return new MayflyClient(api, connections, other);
  }

  /** The name of the bucket. */
  public String bucket() {
    return connections.settings().bucket();
  }

  /** The scheduler's routes. */
  public SchedulerApi api() {
    return api;
  }

  /** The cluster's bucket. */
  public ObjectStore store() {
    return store;
  }

  /** The bucket as planning sees it. It starts no job, so it lists even large tables itself. */
  public StoreCatalog catalog() throws IOException {
    return StoreCatalog.open(store, api::cluster, false, null, notices);
  }

  /** Plans a {@code Job} or a {@code TaskJob} without submitting it. */
  public TaskGraph plan(Path jar, String className, List<String> arguments) throws IOException {
    return catalog().inOneState(state -> Submitter.plan(jar, className, arguments, state));
  }

  /** Returns once the job is durable, or with the job that an earlier submit of its key made. */
  public JobStatus submit(Submission submission) throws IOException {
    return submit(submission, _ -> {});
  }

  /** The same, and tells the job's id before the job can start. */
  public JobStatus submit(Submission submission, Consumer<String> reserved) throws IOException {
    // With no source, a repeat of a key is recognised by its plan, which must not vary.
    boolean byLoad = submission.key() == null || !submission.source().isEmpty();
    try (ListingOnWorkers listings = new ListingOnWorkers(this, submission.limits(), notices)) {
      return submitter.submit(
          submission, StoreCatalog.open(store, api::cluster, byLoad, listings, notices), reserved);
    } catch (RefusedException | RuntimeException e) {
      submitter.reportRefused(submission, e);
      throw e;
    }
  }

  /**
   * Submits the next phase of a job.
   *
   * @param before what its last phase was planned on. It keeps that one's files, and its load, so
   *     that a resume has the same tasks
   */
  public JobStatus submitPhase(JobStatus job, Submission.Transacting planning, StoreCatalog before)
      throws IOException {
    try (ListingOnWorkers listings = new ListingOnWorkers(this, job.limits(), notices)) {
      StoreCatalog bucket = StoreCatalog.open(store, api::cluster, true, listings, notices);
      return submitter.submitPhase(job, planning, bucket.after(before));
    }
  }

  /** The last of the jobs that have gone on with this one's very request, or else itself. */
  public JobStatus lastHeir(String job) throws IOException {
    JobStatus status = api.status(job);
    // An accepted loss may leave two jobs that each name the other.
    Set<String> met = new HashSet<>(Set.of(job));
    while (status.resume() instanceof JobStatus.Resume(_, _, _, String by, boolean same)
        && same
        && by != null
        && met.add(by)) {
      status = api.status(by);
    }
    return status;
  }

  /** Frees the output paths of submits that are still uploading, for a process that is ending. */
  public void abandonSubmits() throws IOException {
    submitter.abandon();
  }

  /** Returns as soon as the job has ended, in whichever way. */
  public JobStatus await(String job) throws IOException {
    return await(job, QUIET_POLL, _ -> {});
  }

  /** As {@link #await(String)}, and reports a few times a second, the end included. */
  public JobStatus await(String job, Consumer<JobStatus> progress) throws IOException {
    return await(job, PROGRESS_POLL, progress);
  }

  private JobStatus await(String job, Duration poll, Consumer<JobStatus> progress)
      throws IOException {
    while (true) {
      JobStatus status = api.status(job, poll);
      progress.accept(status);
      if (status.state().ended()) {
        return status;
      }
    }
  }

  /** Stores a file as {@code PREFIX/NAME}, or a folder's contents under {@code PREFIX/}. */
  public List<Uploads.Uploaded> put(Path local, String prefix) throws IOException {
    return Uploads.put(store, local, prefix);
  }

  /** Changes a bucket that is current, so that a later loss of the change would be noticed. */
  public <T> T writing(Parallel.Call<T> change) throws IOException {
    Stamp stamp = Stamp.take(store);
    // Otherwise a copy from before the change could have the last marker.
    stamp.mark();
    T result = change.run();
    try {
      stamp.mark();
    } catch (UnavailableException e) {
      throw new UnavailableException(
          "the change is stored, but its loss would go unnoticed, so make it again: "
              + e.getMessage());
    }
    return result;
  }

  /**
   * Returns what a read of the bucket gave, if a leader vouched for the bucket before and after it
   * and had no doubt between. Otherwise it reads again.
   */
  public <T> T reading(Parallel.Call<T> read) throws IOException {
    try {
      return Stamp.reading(store, read);
    } catch (UnavailableException e) {
      throw new UnavailableException(
          "could not check that the bucket is current: "
              + e.getMessage()
              + "; get, ls and logs can read it as it is with --unchecked");
    }
  }

  /** The newest manifest at an output path, which must have one. */
  public Manifest newest(String output) throws IOException {
    Manifest newest = reading(() -> Downloads.newest(store, output));
    api.requireNewestOf(newest.path());
    return newest;
  }

  /** The manifests of an output, of one version of it or of a folder of outputs. */
  public List<Manifest> select(String output) throws IOException {
    List<Manifest> found = reading(() -> Downloads.select(store, output));
    if (ManifestKey.parse(OutputPaths.normalise(output)).isEmpty()) {
      TreeSet<String> paths = new TreeSet<>(api.outputsUnder(OutputPaths.normalise(output) + "/"));
      found.forEach(manifest -> paths.add(manifest.path()));
      for (String path : ManifestKey.outermost(paths)) {
        api.requireNewestOf(path);
      }
    }
    return found;
  }

  /**
   * Copies an output, one version of it or a folder of outputs: every file verified, or none at
   * all.
   */
  public List<Path> download(String output, Path folder) throws IOException {
    return Downloads.download(store, output, select(output), folder);
  }

  /**
   * Deletes all but the newest {@code keep} versions of one of this user's outputs.
   *
   * @return the versions that were deleted, oldest first
   */
  public List<Manifest> prune(String output, int keep) throws IOException {
    String path = OutputPaths.normalise(output);
    Stamp stamp = Stamp.take(store);
    Manifests manifests = new Manifests(stamp.guard(store));
    long oldestKept = stamp.vouchFor(() -> manifests.oldestKept(path, keep));
    api.allowPrune(new PruneRequest(path, oldestKept));
    return stamp.vouchFor(() -> manifests.pruneBelow(path, oldestKept));
  }

  /**
   * Removes one of this user's outputs, with all its versions and their data, or finishes a removal
   * that was interrupted. Readers find nothing from the moment when its tombstone is written.
   *
   * @return the versions that were deleted, oldest first
   */
  public List<Manifest> remove(String output) throws IOException {
    String path = OutputPaths.normalise(output);
    List<ManifestKey> keys = reading(() -> new Manifests(store).keys(path));
    boolean lost = hasLostNewest(path);
    if (keys.isEmpty() && !lost) {
      throw new IOException("nothing is published at '" + path + "'");
    }
    long newest = keys.isEmpty() ? 0 : keys.getLast().version();
    if (lost || !keys.getLast().isTombstone()) {
      String key = UUID.randomUUID().toString();
      long now = System.currentTimeMillis();
      var removal =
          lost
              ? ReserveRequest.of(key, "rm", now, path).remove(true).build()
              : ReserveRequest.removal(key, now, path, newest);
      JobStatus job = await(api.reserve(removal).id());
      if (job.state() != JobState.SUCCEEDED) {
        JobStatus.Failure failure = job.failure();
        throw new IOException(
            "'%s' was not removed: %s"
                .formatted(
                    path, failure == null ? "the removal was cancelled" : failure.message()));
      }
    }
    Stamp stamp = Stamp.take(store);
    Manifests manifests = new Manifests(stamp.guard(store));
    return stamp.vouchFor(() -> manifests.pruneBelow(path, newest + 1));
  }

  private boolean hasLostNewest(String path) throws IOException {
    try {
      api.requireNewestOf(path);
      return false;
    } catch (RefusedException e) {
      if (e.refusal().reason() != Refusal.Reason.CONFLICT) {
        throw e;
      }
      return true;
    }
  }

  /** Deletes the rows of a query that a gateway ran. Several gateways may do so at once. */
  public void expire(ManifestKey result) throws IOException {
    Stamp stamp = Stamp.take(store);
    try {
      api.allowPrune(new PruneRequest(result.path(), result.version() + 1));
    } catch (RefusedException e) {
      if (e.refusal().reason() != Refusal.Reason.NOT_FOUND) {
        throw e;
      }
    }
    var _ = new Manifests(stamp.guard(store)).pruneBelow(result.path(), result.version() + 1);
  }

  /** Copies what a job's code printed. The text is the job's own, escapes and all. */
  public void logs(String job, Appendable out) throws IOException {
    JobLogs.read(reading(this::store), job, piece -> out.append(piece.text()));
  }

  @Override
  public void close() {
    connections.close();
  }
}
