package dev.mayfly.client;

import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.client.files.Downloads;
import dev.mayfly.client.input.ListingJobs;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.formats.listing.ListingTask;
import dev.mayfly.formats.listing.Survey;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import java.util.List;
import java.util.UUID;

/** Runs a listing as a job of the user's. Its result is removed once it has been read. */
record ListingOnWorkers(MayflyClient client) implements ListingJobs {
  @Override
  public List<Survey.Result> run(TaskGraph listing) throws IOException {
    String path = Layout.PRINTED + client.api().me().name() + "/" + UUID.randomUUID();
    JobStatus job =
        client.await(client.submit(Submission.of("list files", null, listing, path)).id());
    if (job.state() != JobState.SUCCEEDED) {
      JobStatus.Failure failure = job.failure();
      throw new IOException(
          "job %s did not list a large table's files: %s"
              .formatted(job.id(), failure == null ? "it was cancelled" : failure.message()));
    }
    List<Survey.Result> results =
        Parallel.map(
            client.newest(path).files(),
            Parallel.TRANSFERS,
            file -> ListingTask.read(Downloads.read(client.store(), file)));
    var _ = client.remove(path);
    return results;
  }
}
