package dev.mayfly.benchmarks.fullsize;

import dev.mayfly.benchmarks.front.FrontedBed;
import dev.mayfly.benchmarks.front.Fronts;
import dev.mayfly.benchmarks.front.Throttle;
import dev.mayfly.benchmarks.harness.Machine;
import dev.mayfly.benchmarks.harness.Options;
import dev.mayfly.benchmarks.harness.ProgressLines;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.harness.Run;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.benchmarks.pool.ClickFiles;
import dev.mayfly.benchmarks.pool.ClickTable;
import dev.mayfly.benchmarks.pool.Events;
import dev.mayfly.benchmarks.pool.Format;
import dev.mayfly.benchmarks.pool.Table;
import dev.mayfly.cluster.ClusterSpec;
import dev.mayfly.platform.admin.FaultReport;
import dev.mayfly.platform.profile.Profile;
import dev.mayfly.scheduler.api.FunctionStatus;
import dev.mayfly.scheduler.api.MemorySizes;
import dev.mayfly.storage.server.faults.S3Limits;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/** Seconds and dollars from an analyst's command to the manifest, against the ideal. */
@Command(
    name = "full-size",
    sortOptions = false,
    description =
        "The nightly SQL on real, unpaced bytes, with the real services' limits and faults.")
public final class FullSizeBench implements Callable<Integer> {
  /** What a function of 2 GB has. */
  private static final double LAMBDA_CORES = 1.16;

  @Mixin private Workload workload;

  @Option(names = "--workers", description = "Default: one a core, and at most 32.")
  private int workers = Machine.holds(32, 1, 2L << 30);

  @Option(names = "--faults", description = "Default: 5%%.")
  private String faults = "5%";

  @Option(names = "--lifetime", description = "Of a worker. Default: 10m.")
  private Duration lifetime = Duration.ofMinutes(10);

  @Option(
      names = "--fronts",
      paramLabel = "URL",
      split = ",",
      description = "With --cluster, every machine's front, which counts its requests.")
  private List<URI> fronts = new ArrayList<>();

  @Option(
      names = "--timeline",
      paramLabel = "FILE",
      description =
          "Save each job's status, attempts, decisions and times as a line of JSON, as soon as it"
              + " ends.")
  private @Nullable Path timeline;

  @Option(
      names = "--nights",
      description =
          "Keep the week in daily folders, and the query as a materialized view. Run it plainly,"
              + " and then for this many nights, each with a new day.")
  private int nights;

  @Option(names = "--skip-plain", description = "With --nights, leave out the plain query.")
  private boolean skipPlain;

  @Option(
      names = "--worker-sizes",
      paramLabel = "SIZE",
      split = ",",
      description =
          "Such as 1GB,2GB. With --cluster, it checks that the cluster has just these. Default:"
              + " 2GB.")
  private List<String> workerSizes = new ArrayList<>();

  @Mixin private StoreSpeed store;
  @Mixin private Options options;

  private final List<String> timelines = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (options.namesCluster() == fronts.isEmpty()) {
      throw new IllegalArgumentException("--cluster and --fronts go together");
    }
    if (nights < 0 || nights > Nights.MOST) {
      throw new IllegalArgumentException("--nights can be from 1 to " + Nights.MOST);
    } else if (nights > 0
        && (workload.shape != Shape.NIGHTLY || workload.clicks(workers).format() != Format.CSV)) {
      throw new IllegalArgumentException("--nights takes no --shape, --format or --wide");
    } else if (nights > 0 && workload.form != null) {
      throw new IllegalArgumentException("--nights takes no --form");
    } else if (skipPlain && nights == 0) {
      throw new IllegalArgumentException("--skip-plain needs --nights");
    }
    options.profileByDefault(ClusterSpec.AWS);
    Report report = options.newReport("full-size");
    Analyst.prepare();
    ClusterSpec.Builder spec =
        // As `mayfly up` has.
        ClusterSpec.builder().gateways(1).workers(workers).lifetime(lifetime).seed(options.seed());
    if (!workerSizes.isEmpty()) {
      spec.workerSizes(wantedSizes());
    }
    Throttle throttle = store.throttle(workers, !options.namesCluster());
    S3Limits limits = options.inputLimits(store.readShare(workers));
    try (FrontedBed own =
        new FrontedBed(options, store.tell(spec, workers), limits, store.rateShare(), throttle)) {
      measure(own.bed, fronts.isEmpty() ? List.of(own.front.uri()) : fronts, report);
    }
    report.print();
    return 0;
  }

  private List<Integer> wantedSizes() {
    return workerSizes.stream().map(MemorySizes::parse).distinct().sorted().toList();
  }

  private void reportSizes(Testbed bed, Report report) throws IOException {
    List<Integer> sizes =
        bed.client().api().cluster().functions().stream()
            .map(FunctionStatus::memoryMb)
            .distinct()
            .sorted()
            .toList();
    String named = String.join(",", sizes.stream().map(MemorySizes::format).toList());
    if (!workerSizes.isEmpty() && !sizes.equals(wantedSizes())) {
      throw new IllegalArgumentException("the cluster's sizes of worker are " + named);
    }
    report.figure("sizes of worker", named);
  }

  private void setFaults(Testbed bed, Ideal ideal, int night)
      throws IOException, InterruptedException {
    String window = (long) (ideal.seconds() * 1000) + "ms";
    bed.platform()
        .changeProfile(
            Map.of("seed", options.seed() + night, "faults", faults, "faultWindow", window));
    bed.platform().dropWarm();
  }

  private void save(Timeline stages) throws IOException {
    if (timeline != null) {
      timelines.add(JsonMapper.shared().writeValueAsString(stages));
      Files.write(timeline, timelines);
    }
  }

  private void measure(Testbed bed, List<URI> counting, Report report)
      throws IOException, InterruptedException {
    int slots = bed.client().api().cluster().slots();
    reportSizes(bed, report);
    if (workload.form != null) {
      time(job(workload.form, bed, report, slots), bed, counting, report, slots);
      return;
    }
    Shape shape = workload.shape;
    ClickTable clicks = workload.clicks(slots);
    if (nights > 0) {
      new Nights(
              bed,
              counting,
              (job, night) -> setFaults(bed, job, night),
              this::save,
              (ClickFiles) clicks,
              nights)
          .measure(report, !skipPlain);
      return;
    }
    Format format = clicks.format();
    Ideal ideal = Ideal.of(shape, clicks, slots, store.readShare(slots), bed.platform().profile());
    Report.progress(
        "%s: %.1f GB in %,d %s files on %d workers; the ideal is %.1f s",
        shape, (double) clicks.bytes() / 1e9, clicks.files(), format, slots, ideal.seconds());
    report.figure("query", shape.toString());
    report.figure(
        "input",
        "%d bytes in %d %s files, %s"
            .formatted(clicks.bytes(), clicks.files(), format, clicks.origin()));
    Job job =
        new Job(
            shape.tables(clicks),
            ideal,
            () -> Analyst.submit(bed.folder(), shape.sql(clicks)),
            run -> bed.check(run.status().output(), new Totals(shape, clicks)));
    time(job, bed, counting, report, slots);
  }

  private Job job(Form form, Testbed bed, Report report, int slots)
      throws IOException, InterruptedException {
    Events events = workload.events(form, slots);
    Profile links = bed.platform().profile();
    double bytes = (double) form.leastBytes(events);
    String limit =
        "the larger of %.1f s for %.1f GB over the links, and %.1f s for DuckDB on as many cores"
            .formatted(
                Ideal.linkSeconds(bytes, links) / slots,
                bytes / 1e9,
                form.referenceSeconds(events) / slots);
    Report.progress(
        "%s: %,d rows on %d workers; the ideal is %s", form, events.allRows(), slots, limit);
    report.figure("query", form.toString());
    report.figure(
        "input",
        "%d rows, as %d bytes in %d parquet files"
            .formatted(events.allRows(), events.bytes(), events.files()));
    report.figure("the ideal", limit);
    FormRun run = new FormRun(bed, form, events);
    Ideal ideal = Ideal.of(form, events, slots, store.readShare(slots), links);
    return new Job(form.tables(events), ideal, run::submit, _ -> run.check());
  }

  private record Job(List<Table> tables, Ideal ideal, Run.Submit submit, Check check) {}

  /** Returns the result's number of rows, and throws unless it is right. */
  private interface Check {
    long of(Run run) throws IOException, InterruptedException;
  }

  private void time(Job timed, Testbed bed, List<URI> counting, Report report, int slots)
      throws IOException, InterruptedException {
    Ideal ideal = timed.ideal();
    setFaults(bed, ideal, 0);
    report.figure("hosts", bed.platform().meter().hosts());

    FaultReport faultsBefore = bed.platform().faults();
    Fronts before = Fronts.ask(counting, bed.tls(), timed.tables());
    Processors idle = bed.isLocal() ? Processors.of(bed.local()) : null;
    Run run =
        Run.time(
            bed,
            timed.submit(),
            new ProgressLines(Duration.ofSeconds(10)),
            (job, seconds) -> {
              Timeline stages = Timeline.of(bed.client().api(), job, slots);
              save(stages);
              stages.addTo(report, seconds, ideal);
            });
    Bill bill = new Bill(run, before.growth(), slots);
    Report.progress("%.1f s to the manifest; checking the answer", run.seconds());

    report.figure("workers", slots);
    report.figure("store", store.toString());
    if (idle != null) {
      Map<String, Long> used = Processors.of(bed.local()).since(idle);
      report.figure("CPU-seconds", used);
      report.atMost(
          "cores that a worker used",
          LAMBDA_CORES,
          (double) used.getOrDefault("workers", 0L) / run.billedSeconds());
    }
    report.figure("faults fired", bed.platform().faults().byKindSince(faultsBefore));
    report.figure("rows, all exact", timed.check().of(run));
    report.figure("counts", run.status().counts());
    report.figure("seconds to plan and submit", run.secondsToSubmit());
    bill.addTo(report, ideal);
    run.addHeadline(report);
  }
}
