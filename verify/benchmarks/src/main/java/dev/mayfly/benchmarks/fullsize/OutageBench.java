package dev.mayfly.benchmarks.fullsize;

import dev.mayfly.benchmarks.front.FrontedBed;
import dev.mayfly.benchmarks.front.Throttle;
import dev.mayfly.benchmarks.harness.Options;
import dev.mayfly.benchmarks.harness.ProgressLines;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.harness.Run;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.benchmarks.pool.ClickTable;
import dev.mayfly.cluster.ClusterSpec;
import dev.mayfly.platform.profile.Profile;
import dev.mayfly.storage.server.faults.S3Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/** The seconds that failed machines add to the main job. Each run has a new cluster. */
@Command(
    name = "outage",
    sortOptions = false,
    description =
        "The nightly SQL on MinIO, while the leader dies, an eighth of the hosts are cut off and a"
            + " store node is lost.")
public final class OutageBench implements Callable<Integer> {
  private static final double GOAL_SECONDS = 12;
  private static final int STORE_NODES = 4;

  @Mixin private Workload workload;

  @Option(names = "--workers", description = "From 8, on 8 hosts. Default: ${DEFAULT-VALUE}.")
  private int workers = Outages.HOSTS;

  @Option(
      names = "--at",
      split = ",",
      description =
          "When they strike: at the peak, one after another, or together at the scan's end."
              + " Default: both, in a run each.")
  private List<Outages.Moment> moments = List.of(Outages.Moment.values());

  @Option(
      names = "--lose",
      split = ",",
      description = "Any of ${COMPLETION-CANDIDATES}. Default: the first three.")
  private Set<Outages.Loss> losses = EnumSet.range(Outages.Loss.LEADER, Outages.Loss.STORE);

  @Option(names = "--storage-host", description = "The address of MinIO's nodes, as in 'up'.")
  private @Nullable String storageHost;

  @Option(names = "--timelines", paramLabel = "DIR", description = "Save each run's attempts.")
  private @Nullable Path timelines;

  @Mixin private Options options;

  private record Outcome(Run run, Timeline timeline) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    options.requireTemporaryCluster();
    if (workers < Outages.HOSTS) {
      throw new IllegalArgumentException("each of the " + Outages.HOSTS + " hosts needs a worker");
    }
    if (losses.contains(Outages.Loss.STORE) && losses.contains(Outages.Loss.FROZEN_STORE)) {
      throw new IllegalArgumentException("the store node is either killed or frozen");
    }
    options.profileByDefault(Path.of("none"));
    Report report = options.newReport("outage");
    Analyst.prepare();
    ClickTable clicks = workload.clicks(workers);
    Totals answer = new Totals(workload.shape, clicks);
    Outcome calm = run(clicks, answer, null, Duration.ZERO);
    int scan = calm.timeline().busiestStageAfter(-1);
    report.figure(
        "ideal seconds", Ideal.of(workload.shape, clicks, workers, 1, Profile.AWS).seconds());
    add(report, "calm", calm);
    for (Outages.Moment moment : moments) {
      Outcome hit = run(clicks, answer, moment, calm.timeline().span(scan));
      String name = moment.name().toLowerCase(Locale.ROOT);
      report.atMost(
          "seconds added at the " + name, GOAL_SECONDS, hit.run().seconds() - calm.run().seconds());
      add(report, name, hit);
    }
    report.print();
    return 0;
  }

  private void add(Report report, String name, Outcome outcome) throws IOException {
    report.figure(name + ": counts", outcome.run().status().counts());
    outcome.run().addHeadline(report, name + ": ");
    if (timelines != null) {
      Files.write(
          Files.createDirectories(timelines).resolve(name + ".json"),
          JsonMapper.shared().writeValueAsBytes(outcome.timeline()));
    }
  }

  private Outcome run(
      ClickTable clicks, Totals answer, Outages.@Nullable Moment moment, Duration scan)
      throws IOException, InterruptedException {
    try (FrontedBed fronted = new FrontedBed(options, spec(), new S3Limits(1), Throttle.NONE)) {
      Testbed bed = fronted.bed;
      if (bed.local().storageIsOneProcess()) {
        throw new IllegalArgumentException("in a container, MinIO's nodes need --storage-host");
      }
      // Control connections too must pass through the host, or cutting it off would spare them.
      bed.platform().changeProfile(Map.of("relay", true));
      var _ = fronted.count(workload.shape.tables(clicks));
      Run run;
      try (Outages outages = new Outages(fronted, moment, losses, scan)) {
        run =
            Run.time(
                bed,
                () -> outages.follow(Analyst.submit(bed.folder(), workload.shape.sql(clicks))),
                new ProgressLines(Duration.ofSeconds(10)));
        outages.requireStruck();
      }
      bed.check(run.status().output(), answer);
      return new Outcome(run, Timeline.of(bed.client().api(), run.status(), workers));
    }
  }

  private ClusterSpec.Builder spec() {
    ClusterSpec.Builder spec =
        ClusterSpec.builder()
            .workers(workers)
            .hosts(Outages.HOSTS)
            .storageNodes(STORE_NODES)
            .platformOption("profile", ClusterSpec.AWS.toString());
    return storageHost == null ? spec : spec.storageHost(storageHost);
  }
}
