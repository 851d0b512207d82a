package dev.mayfly.benchmarks.fullsize;

import dev.mayfly.benchmarks.front.FrontedBed;
import dev.mayfly.benchmarks.front.Throttle;
import dev.mayfly.benchmarks.harness.Options;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.benchmarks.pool.ClickFiles;
import dev.mayfly.benchmarks.pool.Format;
import dev.mayfly.cluster.ClusterSpec;
import dev.mayfly.platform.admin.FaultReport;
import dev.mayfly.platform.admin.Injection;
import dev.mayfly.platform.profile.FaultKind;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/**
 * The seconds that one bad worker adds to the nightly SQL. The workers' links are narrow, so that
 * each phase lasts about as long as at full size and a few cores can run them all.
 */
@Command(
    name = "stragglers",
    sortOptions = false,
    description = "What one slow, stalled, frozen or silent worker adds, in each phase and format.")
public final class StragglerBench implements Callable<Integer> {
  private static final Shape QUERY = Shape.NIGHTLY;

  /** A worker on a narrow link needs so little of its core that a tenth would not slow it. */
  private static final double CRAWL = 0.02;

  @Option(names = "--workers", description = "Default: ${DEFAULT-VALUE}.")
  private int workers = 8;

  @Option(names = "--mbit", description = "Of a worker's link. Default: ${DEFAULT-VALUE}.")
  private double mbit = 40;

  @Option(names = "--scan", description = "How long a link takes for its share. Default: 20s.")
  private Duration scan = Duration.ofSeconds(20);

  @Option(names = "--formats", split = ",", description = "Default: csv,csv_gz,parquet.")
  private List<Format> formats = List.of(Format.CSV, Format.CSV_GZ, Format.PARQUET);

  @Option(names = "--phases", split = ",", description = "Default: fetch,scan,last_write,merge.")
  private List<Ambush.Phase> phases = List.of(Ambush.Phase.values());

  @Option(names = "--kinds", split = ",", description = "Default: slow,stall,freeze,cut_silent.")
  private List<FaultKind> kinds =
      List.of(FaultKind.SLOW, FaultKind.STALL, FaultKind.FREEZE, FaultKind.CUT_SILENT);

  @Option(names = "--calm-runs", description = "To compare with. Default: ${DEFAULT-VALUE}.")
  private int calmCount = 3;

  @Option(
      names = "--runs",
      description = "Instead of single faults, make this many runs under --faults.")
  private int runs;

  @Option(
      names = "--mishaps",
      split = ",",
      description = "Instead of single faults, any of slow_host and half_killed.")
  private List<Mishap> mishaps = List.of();

  @Option(names = "--hosts", description = "Default: ${DEFAULT-VALUE}.")
  private int hosts = 1;

  @Option(names = "--faults", description = "Default: 5%%.")
  private String faults = "5%";

  @Option(
      names = "--timelines",
      paramLabel = "DIR",
      description = "Save each job's status and attempts as JSON.")
  private @Nullable Path timelines;

  @Mixin private Options options;

  /** What happens to the cluster while a job runs. */
  private interface Disturbance {
    void run(String job) throws IOException, InterruptedException;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    options.requireTemporaryCluster();
    Report report = options.newReport("stragglers");
    Analyst.prepare();
    ClusterSpec.Builder spec =
        ClusterSpec.builder()
            .hosts(hosts)
            .workers(workers)
            .platformOption("workers", "" + (workers + Math.ceilDiv(workers, 10)));
    try (FrontedBed fronted = new FrontedBed(options, spec, null, Throttle.NONE)) {
      Testbed bed = fronted.bed;
      bed.platform()
          .changeProfile(
              Map.of(
                  "bandwidthMbit",
                  mbit,
                  "relay",
                  true,
                  "coldStart",
                  "100ms-1s",
                  "slowSpeed",
                  CRAWL));
      for (Format format : formats) {
        measure(bed, input(format), report);
      }
    }
    report.print();
    return 0;
  }

  /** One file for each worker, which its link reads in the time of the scan. */
  private ClickFiles input(Format format) {
    ClickFiles sample = ClickFiles.sized(format, QUERY.billing(), 10_000_000, 10_000_000);
    double share = mbit * 1e6 / Byte.SIZE * (double) scan.toMillis() / 1000;
    int blocks = (int) (sample.blocksPerFile() * share / QUERY.leastBytes(sample, workers));
    return new ClickFiles(format, QUERY.billing(), Math.max(1, blocks), workers);
  }

  private void measure(Testbed bed, ClickFiles clicks, Report report)
      throws IOException, InterruptedException {
    Totals answer = new Totals(QUERY, clicks);
    List<Timeline> calmRuns = new ArrayList<>();
    for (int i = 0; i < calmCount; i++) {
      calmRuns.add(run(bed, clicks, answer, "calm " + i, _ -> {}));
    }
    calmRuns.sort(Comparator.comparingDouble(Timeline::seconds));
    Timeline calm = calmRuns.get(calmCount / 2);
    report.figure(
        clicks.format() + ", seconds with no fault",
        calmRuns.stream().map(Timeline::seconds).toList());
    if (runs > 0) {
      underRandomFaults(bed, clicks, answer, calm, report);
      return;
    }
    if (!mishaps.isEmpty()) {
      underMishaps(bed, clicks, answer, calm, report);
      return;
    }
    SplittableRandom random = new SplittableRandom(options.seed());
    for (Ambush.Phase phase : phases) {
      for (FaultKind kind : kinds) {
        Ambush ambush = new Ambush(bed.platform(), calm, phase, kind, random.nextDouble());
        String name = kind.label() + " in " + phase.name().toLowerCase(Locale.ROOT);
        Timeline hit = run(bed, clicks, answer, name, ambush::await);
        report.atMost(
            clicks.format() + ", seconds added by " + name,
            clicks.format() == Format.CSV_GZ || phase == Ambush.Phase.MERGE ? 3 + 15 : 10,
            hit.seconds() - calm.seconds());
      }
    }
  }

  private void underMishaps(
      Testbed bed, ClickFiles clicks, Totals answer, Timeline calm, Report report)
      throws IOException, InterruptedException {
    for (Mishap mishap : mishaps) {
      String name = mishap.name().toLowerCase(Locale.ROOT);
      Timeline hit = run(bed, clicks, answer, name, job -> mishap.strike(bed, job, scan));
      String label = clicks.format() + ", " + name;
      report.figure(label + ", seconds added", hit.seconds() - calm.seconds());
      report.figure(label + ", seconds of unsaved work", Mishap.unsavedSeconds(hit));
    }
  }

  private void underRandomFaults(
      Testbed bed, ClickFiles clicks, Totals answer, Timeline calm, Report report)
      throws IOException, InterruptedException {
    FaultReport before = bed.platform().faults();
    List<Timeline> hit = new ArrayList<>();
    for (int i = 0; i < runs; i++) {
      String window = Math.round(calm.seconds()) + "s";
      bed.platform()
          .changeProfile(
              Map.of("seed", options.seed() + i, "faults", faults, "faultWindow", window));
      hit.add(run(bed, clicks, answer, "faults " + i, _ -> {}));
    }
    bed.platform().changeProfile(Map.of("faults", "0%"));
    List<Double> added = hit.stream().map(each -> each.seconds() - calm.seconds()).toList();
    report.atMost(clicks.format() + ", seconds added, p95", 5, Report.percentile(added, 0.95));
    report.atMost(
        clicks.format() + ", share of the attempts' time in backups",
        0.03,
        hit.stream().mapToDouble(Timeline::shareInBackups).average().orElseThrow());
    report.figure(clicks.format() + ", seconds added, median", Report.percentile(added, 0.5));
    report.figure(
        clicks.format() + ", faults fired mid-task",
        bed.platform().faults().midTask() - before.midTask());
  }

  private Timeline run(
      Testbed bed, ClickFiles clicks, Totals answer, String name, Disturbance disturbance)
      throws IOException, InterruptedException {
    bed.awaitIdle();
    bed.platform().dropWarm();
    String job = Analyst.submit(bed.folder(), QUERY.sql(clicks));
    disturbance.run(job);
    JobStatus status = bed.client().await(job);
    if (status.state() != JobState.SUCCEEDED) {
      throw new IOException("the job ended as " + status.state() + ": " + status.failure());
    }
    bed.platform().inject(Injection.all(FaultKind.KILL));
    bed.check(status.output(), answer);
    Timeline timeline = Timeline.of(bed.client().api(), status, workers);
    Report.progress(
        "%s, %s: %.1f s, %d attempts",
        clicks.format(), name, timeline.seconds(), timeline.attempts().size());
    if (timelines != null) {
      Files.write(
          Files.createDirectories(timelines)
              .resolve((clicks.format() + " " + name + ".json").replace(' ', '-')),
          JsonMapper.shared().writeValueAsBytes(timeline));
    }
    return timeline;
  }
}
