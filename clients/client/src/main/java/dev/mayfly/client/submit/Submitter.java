package dev.mayfly.client.submit;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.client.RefusedException;
import dev.mayfly.client.UnavailableException;
import dev.mayfly.client.files.StoreCatalog;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.manifest.Manifests;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Takes a job through plan, reserve, upload and submit. Thread-safe. */
public final class Submitter {
  /** Each further plan means that another job has published, so this is no race without end. */
  private static final int MOST_PLANS = 10;

  private final SchedulerApi api;
  private final ObjectStore store;

  /** The job that each try has reserved and not yet submitted. */
  private final Map<String, String> reserved = new ConcurrentHashMap<>();

  public Submitter(SchedulerApi api, ObjectStore store) {
    this.api = api;
    this.store = store;
  }

  /** Plans a class from a JAR. The JAR stays open, since the graph's code may load more of it. */
  public static TaskGraph plan(Path jar, String className, List<String> arguments, Catalog catalog)
      throws IOException {
    return JobPlanner.of(new JobJar(jar).instantiate(className), catalog, arguments);
  }

  /**
   * Returns once the job is durable, or with the job that an earlier submit of its key made. A job
   * that read the output that it replaces is planned again if another has published there since.
   */
  public JobStatus submit(Submission submission, StoreCatalog bucket) throws IOException {
    String key = Objects.requireNonNullElseGet(submission.key(), () -> "" + UUID.randomUUID());
    Optional<Long> readBefore = Optional.empty();
    for (int plans = 1; ; plans++) {
      StoreCatalog catalog = bucket.publishingAt(submission.output());
      try {
        EncodedJob encoded = encode(submission, catalog);
        return reserveAndStart(submission, key, encoded, catalog);
      } catch (RefusedException | BadInputException e) {
        // A plan that names an old version by its manifest would only read the same again.
        Optional<Long> read = catalog.versionRead();
        if (plans == MOST_PLANS
            || read.isEmpty()
            || read.equals(readBefore)
            || !isOutdated(e, submission.output(), read.get())) {
          throw e;
        }
        readBefore = read;
      }
    }
  }

  /** Frees the output paths of submits that are still uploading, for a process that is ending. */
  public void abandon() throws IOException {
    for (Map.Entry<String, String> open : reserved.entrySet()) {
      release(open.getValue(), open.getKey());
    }
  }

  /** Planning itself fails if the version that it reads is replaced and pruned meanwhile. */
  private boolean isOutdated(Exception failure, String output, long read) throws IOException {
    return failure instanceof RefusedException refused
        ? refused.refusal().reason() == Refusal.Reason.OUTDATED
        : new Manifests(store).keys(output).stream().anyMatch(key -> key.version() > read);
  }

  private static EncodedJob encode(Submission submission, Catalog catalog) throws IOException {
    try (JobJar jar = submission.jar() == null ? null : new JobJar(submission.jar())) {
      return new EncodedJob(plan(submission.work(), jar, catalog), jar);
    } catch (NoClassDefFoundError e) {
      throw new BadInputException(
          "the job uses %s, which is not in %s"
              .formatted(String.valueOf(e.getMessage()).replace('/', '.'), submission.jar()),
          e);
    }
  }

  private static TaskGraph plan(Submission.Work work, @Nullable JobJar jar, Catalog catalog)
      throws IOException {
    return switch (work) {
      case Submission.Planned(TaskGraph graph) -> graph;
      case Submission.Planning planning -> planning.plan(catalog);
      case Submission.JobClass(String name, List<String> arguments) ->
          JobPlanner.of(Objects.requireNonNull(jar).instantiate(name), catalog, arguments);
    };
  }

  private JobStatus reserveAndStart(
      Submission submission, String key, EncodedJob encoded, StoreCatalog catalog)
      throws IOException {
    String tryId = UUID.randomUUID().toString();
    ReserveRequest reservation =
        new ReserveRequest(
            key,
            encoded.requestHash(submission),
            System.currentTimeMillis(),
            submission.output(),
            submission.replace(),
            catalog.versionRead().orElse(null),
            tryId,
            submission.retry(),
            catalog.inputHash(),
            false,
            encoded.workersToStart(),
            catalog.outputsRead());
    try {
      JobStatus job = api.reserve(reservation);
      return job.state() == JobState.RESERVED ? start(job.id(), tryId, encoded, submission) : job;
    } catch (UnavailableException e) {
      throw new UnavailableException(
          "%s; the job may have been accepted, so submit it again with the key '%s'"
              .formatted(e.getMessage(), key));
    }
  }

  private JobStatus start(String job, String tryId, EncodedJob encoded, Submission submission)
      throws IOException {
    reserved.put(tryId, job);
    try {
      encoded.upload(store, job);
      return api.submit(job, encoded.request(submission));
    } catch (UnavailableException e) {
      // Nobody is there to take a release, and a repeat of the key can still finish this submit.
      throw e;
    } catch (IOException | RuntimeException e) {
      try {
        release(job, tryId);
      } catch (IOException alsoFailed) {
        e.addSuppressed(alsoFailed);
      }
      throw e;
    } finally {
      reserved.remove(tryId);
    }
  }

  private void release(String job, String tryId) throws IOException {
    boolean interrupted = Thread.interrupted();
    try {
      api.release(job, tryId);
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
