package dev.mayfly.client.input;

import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.formats.listing.Survey;
import java.io.IOException;
import java.util.List;

/** Runs the jobs that list large tables. */
@FunctionalInterface
public interface ListingJobs {
  /** Waits for a job from {@code ListingTask}, and returns what each of its tasks found. */
  List<Survey.Result> run(TaskGraph job) throws IOException;
}
