package dev.mayfly.client.submit;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.client.UnavailableException;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Takes a job through plan, reserve, upload and submit. Thread-safe. */
public final class Submitter {
  private final SchedulerApi api;
  private final ObjectStore store;
  private final Set<String> reserved = ConcurrentHashMap.newKeySet();

  public Submitter(SchedulerApi api, ObjectStore store) {
    this.api = api;
    this.store = store;
  }

  /** Plans a class from a JAR. The JAR stays open, since the graph's code may load more of it. */
  public static TaskGraph plan(Path jar, String className, List<String> arguments, Catalog catalog)
      throws IOException {
    return Plans.of(new JobJar(jar).instantiate(className), catalog, arguments);
  }

  /** Returns once the job is durable, or with the job that an earlier submit of its key made. */
  public JobStatus submit(Submission submission, Catalog catalog) throws IOException {
    EncodedJob encoded;
    try (JobJar jar = submission.jar() == null ? null : new JobJar(submission.jar())) {
      encoded = new EncodedJob(plan(submission.work(), jar, catalog), jar);
    } catch (NoClassDefFoundError e) {
      throw new BadInputException(
          "the job uses %s, which is not in %s"
              .formatted(String.valueOf(e.getMessage()).replace('/', '.'), submission.jar()),
          e);
    }
    String key = Objects.requireNonNullElseGet(submission.key(), () -> "" + UUID.randomUUID());
    ReserveRequest reservation =
        new ReserveRequest(
            key,
            encoded.requestHash(submission),
            System.currentTimeMillis(),
            submission.output(),
            submission.replace());
    try {
      JobStatus job = api.reserve(reservation);
      return job.state() == JobState.RESERVED ? start(job.id(), encoded, submission.name()) : job;
    } catch (UnavailableException e) {
      throw new UnavailableException(
          "%s; the job may have been accepted, so submit it again with the key '%s'"
              .formatted(e.getMessage(), key));
    }
  }

  /** Frees the output paths of submits that are still uploading, for a process that is ending. */
  public void abandon() throws IOException {
    for (String job : reserved) {
      cancelIfUnstarted(job);
    }
  }

  private static TaskGraph plan(Submission.Work work, @Nullable JobJar jar, Catalog catalog)
      throws IOException {
    return switch (work) {
      case Submission.Planning planning -> planning.plan(catalog);
      case Submission.JobClass(String name, List<String> arguments) ->
          Plans.of(Objects.requireNonNull(jar).instantiate(name), catalog, arguments);
    };
  }

  private JobStatus start(String job, EncodedJob encoded, String name) throws IOException {
    reserved.add(job);
    try {
      encoded.upload(store, job);
      return api.submit(job, encoded.request(name));
    } catch (UnavailableException e) {
      // Nobody is there to take a cancel, and a repeat of the key can still finish this submit.
      throw e;
    } catch (IOException | RuntimeException e) {
      try {
        cancelIfUnstarted(job);
      } catch (IOException alsoFailed) {
        e.addSuppressed(alsoFailed);
      }
      throw e;
    } finally {
      reserved.remove(job);
    }
  }

  /** Another process that was given the same key may have started the job meanwhile. */
  private void cancelIfUnstarted(String job) throws IOException {
    boolean interrupted = Thread.interrupted();
    try {
      if (api.status(job).state() == JobState.RESERVED) {
        api.cancel(job);
      }
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
