package dev.mayfly.benchmarks.harness;

import dev.mayfly.client.submit.Submission;
import dev.mayfly.client.times.TimeTable;
import dev.mayfly.cluster.Installation;
import dev.mayfly.platform.admin.Meter;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.Prices;
import dev.mayfly.scheduler.api.times.JobTimes;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * One job, timed from the call that plans and submits it until its manifest is reported.
 *
 * @param billedSeconds by the platform's meter, once every worker has gone, zombies included. On a
 *     fleet they are killed at the job's end, and billed as if they had lasted out their faults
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
    return time(bed, submit, progress, (_, _) -> {});
  }

  /** Hears of a job's success before its workers have gone. */
  public interface Ended {
    void accept(JobStatus job, double seconds) throws IOException;
  }

  public static Run time(Testbed bed, Submit submit, Consumer<JobStatus> progress, Ended ended)
      throws IOException, InterruptedException {
    Meter before = bed.awaitIdle();
    long start = System.nanoTime();
    JobStatus status = bed.client().await(submit.run(), progress);
    double seconds = (double) (System.nanoTime() - start) / 1e9;
    if (status.state() != JobState.SUCCEEDED) {
      throw new IOException("the job ended as " + status.state() + ": " + status.failure());
    }
    ended.accept(status, seconds);
    double spared = bed.isLocal() ? 0 : Zombies.end(bed.platform());
    Meter after = bed.awaitIdle();
    double billed = after.billedSeconds() - before.billedSeconds();
    double meanGb = (after.gbSeconds() - before.gbSeconds()) / Math.max(0.001, billed);
    return new Run(
        status,
        seconds,
        billed + spared,
        after.dollars() - before.dollars() + Prices.ofWorkers(spared * meanGb, 0));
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

  /** Shows where its time went. */
  public void addTimes(Testbed bed, Report report, double idealSeconds, String counted)
      throws IOException {
    JobTimes times = bed.client().api().times(status.id());
    report.times(times, TimeTable.of(times, new TimeTable.Launch(seconds, idealSeconds, counted)));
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
