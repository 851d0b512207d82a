package dev.mayfly.benchmarks.recovery;

import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.cluster.Installation;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** One checked run of {@link StopwatchTask}s, and the starts that they noted. */
public record StopwatchJob(JobStatus status, double seconds, List<StopwatchJob.Start> starts) {

  /**
   * The first step of an attempt whose work was saved.
   *
   * @param stoppedAt the last saved step before it, or zero
   */
  public record Start(int origin, long stoppedAt, long at) {}

  /** What happens to the cluster while the job runs. */
  interface Disturbance {
    void run() throws IOException, InterruptedException;
  }

  /** How long one position of a task takes. */
  public static final Duration STEP = Duration.ofMillis(StopwatchTask.STEP_MS);

  public static List<TaskGraph.Task> tasks(int count, Duration each) {
    return new ArrayList<>(
        Collections.nCopies(count, new TaskGraph.Task(0, each.toMillis() / StopwatchTask.STEP_MS)));
  }

  public static TaskGraph graph(List<TaskGraph.Task> tasks, boolean splittable) {
    var stage =
        new TaskGraph.Stage("stopwatch", new StopwatchTask(), List.of(), tasks, splittable ? 5 : 0);
    return new TaskGraph(List.of(stage), "txt", List.of());
  }

  static StopwatchJob run(
      Testbed bed, List<TaskGraph.Task> tasks, boolean splittable, Disturbance disturbance)
      throws IOException, InterruptedException {
    TaskGraph graph = graph(tasks, splittable);
    String output = "bench-out/" + System.nanoTime();
    String job =
        bed.client()
            .submit(
                Submission.of("stopwatch", Installation.find().jar("benchmarks"), graph, output))
            .id();
    disturbance.run();
    JobStatus status = bed.client().await(job);
    if (status.state() != JobState.SUCCEEDED) {
      throw new IOException("the job ended as " + status.state() + ": " + status.failure());
    }
    double seconds = (double) (status.endedAt() - status.submittedAt()) / 1000;
    return new StopwatchJob(status, seconds, check(tasks, bed.lines(output)));
  }

  /** Fails unless the output covers each task's positions once, and returns the starts in it. */
  public static List<Start> check(List<TaskGraph.Task> tasks, List<String> lines) {
    List<Start> starts = new ArrayList<>();
    long[] sums = new long[tasks.size()];
    for (String line : lines) {
      String[] words = line.split(" ", -1);
      int origin = Integer.parseInt(words[1]);
      if (words[0].equals("sum")) {
        sums[origin] += Long.parseLong(words[2]);
      } else {
        starts.add(new Start(origin, Long.parseLong(words[2]), Long.parseLong(words[3])));
      }
    }
    if (!Arrays.equals(
        sums, tasks.stream().mapToLong(task -> task.end() * (task.end() + 1) / 2).toArray())) {
      throw new IllegalStateException("WRONG ANSWER: the sums are " + Arrays.toString(sums));
    }
    return starts;
  }

  /** The seconds from an instant until the task next took a first step. */
  double secondsToRestart(int origin, long fromMs) {
    long next =
        starts.stream()
            .filter(start -> start.origin() == origin && start.at() > fromMs)
            .mapToLong(Start::at)
            .min()
            .orElseThrow();
    return (double) (next - fromMs) / 1000;
  }
}
