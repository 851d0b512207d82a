package dev.mayfly.benchmarks.scheduler;

import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.cluster.Installation;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/** A job of tasks that do nothing. */
public final class NoOpJob {
  private NoOpJob() {}

  /** A job whose task with index i covers position i. */
  public static Submission of(int tasks) throws IOException {
    return of(List.of(stage(tasks, List.of())));
  }

  /** The same, and then one task that reads what those wrote. */
  static Submission withReader(int tasks) throws IOException {
    return of(List.of(stage(tasks, List.of()), stage(1, List.of(0))));
  }

  private static TaskGraph.Stage stage(int tasks, List<Integer> inputs) {
    List<TaskGraph.Task> planned =
        IntStream.range(0, tasks).mapToObj(task -> new TaskGraph.Task(task, task + 1L)).toList();
    return new TaskGraph.Stage("no-op", new NoOpTask(), inputs, planned, 0);
  }

  private static Submission of(List<TaskGraph.Stage> stages) throws IOException {
    return Submission.of(
        "no-op",
        Installation.find().jar("benchmarks"),
        new TaskGraph(stages, "csv", List.of()),
        "bench-out/" + UUID.randomUUID());
  }

  /** Fails unless the job published, with every task finished. */
  public static JobStatus requireDone(JobStatus status, int tasks) throws IOException {
    if (status.state() != JobState.SUCCEEDED || status.stages().getFirst().finished() != tasks) {
      throw new IOException("a job of " + tasks + " tasks did not finish them all: " + status);
    }
    return status;
  }
}
