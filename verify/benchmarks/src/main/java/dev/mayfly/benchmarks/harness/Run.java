package dev.mayfly.benchmarks.harness;

import dev.mayfly.client.submit.Submission;
import dev.mayfly.cluster.Installation;
import dev.mayfly.platform.admin.Meter;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * One job, timed from the call that plans and submits it until its manifest is reported.
 *
 * @param billedSeconds by the platform's meter, once every worker has gone, zombies included
 */
public record Run(JobStatus status, double seconds, double billedSeconds, double computeDollars) {

  /** Runs a job on a cluster that is doing nothing else. */
  public static Run time(Testbed bed, Submission submission, Consumer<JobStatus> progress)
      throws IOException, InterruptedException {
    return time(bed, () -> bed.client().submit(submission).id(), progress);
  }

  /** Submits a job, and returns its id. */
  public interface Submit {
    String run() throws IOException, InterruptedException;
  }

  public static Run time(Testbed bed, Submit submit, Consumer<JobStatus> progress)
      throws IOException, InterruptedException {
    Meter before = bed.awaitIdle();
    long start = System.nanoTime();
    JobStatus status = bed.client().await(submit.run(), progress);
    double seconds = (double) (System.nanoTime() - start) / 1e9;
    if (status.state() != JobState.SUCCEEDED) {
      throw new IOException("the job ended as " + status.state() + ": " + status.failure());
    }
    Meter after = bed.awaitIdle();
    return new Run(
        status,
        seconds,
        after.billedSeconds() - before.billedSeconds(),
        after.dollars() - before.dollars());
  }

  /** A job from the examples' JAR, with an output path of its own. */
  public static Submission example(String className, List<String> arguments) throws IOException {
    return Submission.of(
        Installation.find().jar("examples"),
        "dev.mayfly.examples." + className,
        arguments,
        freshOutput());
  }

  public static String freshOutput() {
    // Not in a folder, which would belong to the first analyst who used it.
    return "bench-out-" + UUID.randomUUID();
  }

  /** The part of its time before the scheduler had the job. */
  public double secondsToSubmit() {
    return seconds - (double) (status.endedAt() - status.submittedAt()) / 1000;
  }

  /** Compute by the platform's meter, and the storage requests that workers reported. */
  public double dollars() {
    return computeDollars + status.cost().storageDollars();
  }

  /** Adds the two figures by which versions are compared. They come last. */
  public void addHeadline(Report report) {
    addHeadline(report, "");
  }

  /** The same, with a label before each name, for a report of several cases. */
  public void addHeadline(Report report, String label) {
    report.figure(label + "seconds to manifest", seconds);
    report.figure(label + "billed seconds", billedSeconds);
  }
}
