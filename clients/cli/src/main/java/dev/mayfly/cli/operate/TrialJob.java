package dev.mayfly.cli.operate;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.cli.jobs.PrintedResult;
import dev.mayfly.cli.text.Amounts;
import dev.mayfly.cli.text.JobText;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.files.Downloads;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.cluster.Installation;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.scheduler.api.ClusterStatus;
import dev.mayfly.scheduler.api.FunctionStatus;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;

/** Runs a tiny job, and works out where it got stuck if it does not finish. */
final class TrialJob {
  private static final Duration POLL = Duration.ofSeconds(1);

  /** A problem that is still reported after this long is not left over from before the probe. */
  private static final Duration SETTLE = Duration.ofSeconds(8);

  private final MayflyClient client;

  /** What the task said of its JVM. */
  private List<String> findings = List.of();

  TrialJob(MayflyClient client) {
    this.client = client;
  }

  /** A name in storage that nothing else uses. */
  static String newPath() {
    return "mayfly-doctor-" + UUID.randomUUID();
  }

  /** Returns how it went, or throws the explanation. Its result is removed as a printed one is. */
  String run(Duration limit) throws IOException {
    ClusterStatus before = client.api().cluster();
    Path jar = Installation.find().jar("cli");
    List<String> functions = before.functions().stream().map(FunctionStatus::name).toList();
    JobStatus job =
        client.submit(
            Submission.of(jar, ProbeTask.class.getName(), functions, PrintedResult.newPath(client))
                .named("doctor"));
    long start = System.nanoTime();
    while (!job.state().ended()) {
      ClusterStatus now = client.api().cluster();
      Duration waited = Duration.ofNanos(System.nanoTime() - start);
      boolean explained = now.fleetProblem() != null && waited.compareTo(SETTLE) > 0;
      if (waited.compareTo(limit) > 0 || (explained && job.counts().grants() == 0)) {
        client.api().cancel(job.id());
        throw new IOException(diagnose(job, before, now));
      }
      job = client.api().status(job.id(), POLL);
    }
    if (job.state() != JobState.SUCCEEDED) {
      JobStatus.Failure failure = job.failure();
      throw new IOException(failure == null ? JobText.heading(job) : failure.message());
    }
    Manifest manifest = Downloads.newest(client.store(), job.output());
    byte[] written = client.store().get(manifest.files().getFirst().key());
    findings = new String(written, UTF_8).lines().toList();
    var _ = client.remove(job.output());
    return "a worker was invoked, dialled back and published a result in " + JobText.time(job);
  }

  /** Describes the JVM of the worker that {@link #run} reached, or throws what is wrong with it. */
  String jvm() throws IOException {
    if (!findings.contains(ProbeTask.OPTIMISING)) {
      throw new IOException(
          "the optimising compiler is off, which makes scans several times slower; add"
              + " -XX:TieredStopAtLevel=4 to the function's _JAVA_OPTIONS, since the runtime's own"
              + " flags beat JAVA_TOOL_OPTIONS");
    }
    return findings.contains(ProbeTask.CACHED)
        ? "the optimising compiler is on, and the start-up cache is in use"
        : "the optimising compiler is on; with no start-up cache, workers start slowly";
  }

  static String diagnose(JobStatus job, ClusterStatus before, ClusterStatus now) {
    String waiting = job.waitingFor() == null ? "" : " (" + job.waitingFor() + ")";
    if (job.counts().grants() > 0) {
      return "a worker took the task, but it did not finish"
          + waiting
          + "; check that workers can reach storage";
    }
    if (now.fleetProblem() == null && now.busy() >= now.slots()) {
      return "all " + Amounts.count(now.slots(), "slot") + " stayed busy" + waiting;
    }
    String cause = now.fleetProblem() == null ? "the platform reports nothing" : now.fleetProblem();
    return Amounts.format(
        "no worker dialled back: %s. Of %s, %d were throttled, %d ended without dialling and %d are"
            + " still starting. Check that the platform has a host, and that workers can reach the"
            + " schedulers' worker ports at the addresses in --member or --dial",
        cause,
        Amounts.count(Math.max(0, now.invoked() - before.invoked()), "invocation"),
        Math.max(0, now.throttled() - before.throttled()),
        Math.max(0, now.neverDialled() - before.neverDialled()),
        now.starting());
  }
}
