package dev.mayfly.client;

import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.client.files.Downloads;
import dev.mayfly.client.input.ListingJobs;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.formats.listing.ListingTask;
import dev.mayfly.formats.listing.Survey;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.SubmitRequest;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Runs the listings of one submit as jobs of its user. Thread-safe. */
final class ListingOnWorkers implements ListingJobs, AutoCloseable {
  private final MayflyClient client;
  private final JobLimits limits;
  private final Consumer<String> notices;
  private final Set<String> published = ConcurrentHashMap.newKeySet();

  ListingOnWorkers(MayflyClient client, JobLimits limits, Consumer<String> notices) {
    this.limits = limits;
    this.client = client;
    this.notices = notices;
  }

  @Override
  public List<Survey.Result> run(TaskGraph listing) throws IOException {
    String path = Layout.PRINTED + client.api().me().name() + "/" + UUID.randomUUID();
    String id =
        client
            .submit(Submission.of(SubmitRequest.LISTING, null, listing, path).limitedTo(limits))
            .id();
    notices.accept("a table has many files, so job " + id + " lists them first");
    JobStatus job = client.await(id);
    if (job.state() != JobState.SUCCEEDED) {
      JobStatus.Failure failure = job.failure();
      throw new IOException(
          "job %s did not list a large table's files: %s"
              .formatted(job.id(), failure == null ? "it was cancelled" : failure.message()));
    }
    published.add(path);
    return Parallel.map(
        client.newest(path).files(),
        Parallel.TRANSFERS,
        file -> ListingTask.read(Downloads.read(client.store(), file)));
  }

  /** Removes their results. It comes after the submit, which it must neither delay nor fail. */
  @Override
  public void close() {
    for (String path : published) {
      try {
        var _ = client.remove(path);
      } catch (IOException e) {
        notices.accept(
            "a listing is left at %s for 'mayfly rm': %s".formatted(path, e.getMessage()));
      }
    }
  }
}
