package dev.mayfly.fleetmodel;

import dev.mayfly.fleetmodel.ground.Ground;
import dev.mayfly.fleetmodel.job.Format;
import dev.mayfly.fleetmodel.job.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The named scenarios, and the options that vary them. */
public final class ScenarioOptions {
  /** The three runs that were measured, and those that no rig can carry. */
  enum Name {
    NIGHT(Workload.Form.NEXT_NIGHT, 40e12, 2.7e9, 3000, 625),
    WEEK(Workload.Form.FIRST_NIGHT, 40e12, 2.7e9, 3000, 625),
    WIDE(Workload.Form.QUERY, 5.12e12, 0.34e9, 10_000, 80),
    WIDE_FULL(Workload.Form.QUERY, 40e12, 2.7e9, 10_000, 625),
    EXCHANGE(Workload.Form.EXCHANGE, 10e12, 1e9, 3000, 625),
    COMPUTED_EXCHANGE(Workload.Form.COMPUTED_EXCHANGE, 10e12, 1e9, 3000, 625);

    private final Workload.Form form;
    private final double bytes;
    private final double fileBytes;
    private final int slots;
    private final int linkMbit;

    Name(Workload.Form form, double bytes, double fileBytes, int slots, int linkMbit) {
      this.form = form;
      this.bytes = bytes;
      this.fileBytes = fileBytes;
      this.slots = slots;
      this.linkMbit = linkMbit;
    }
  }

  @Parameters(
      paramLabel = "SCENARIO",
      description =
          "night or week, on 3,000 workers; wide, on 10,000 with slow links and less input; or"
              + " wide_full, with 40 TB on 10,000 full links; exchange, of 10 TB on 3,000, or"
              + " computed_exchange, where its rows also take time to compute.")
  private Name name = Name.NIGHT;

  @Option(
      names = "--workers",
      description = "Scales the input, and the bytes that the rig's store can move, with them.")
  private @Nullable Integer workers;

  @Option(names = "--gigabytes", description = "Of the week's clicks, as CSV.")
  private @Nullable Double gigabytes;

  @Option(names = "--file-mb", description = "Of each file, as CSV.")
  private @Nullable Double fileMb;

  @Option(names = "--format", description = "csv, gzip or parquet. Default: csv.")
  private Format format = Format.CSV;

  @Option(names = "--cloud", description = "A core for each worker and S3, in place of the rig.")
  private boolean cloud;

  @Option(names = "--s3", description = "The rig's hosts, with S3 in place of its store.")
  private boolean s3;

  @Option(names = "--store-times", description = "Makes the store so many times as fast.")
  private double storeTimes = 1;

  @Option(names = "--scratch-buckets", description = "On S3, each has its own request rates.")
  private int scratchBuckets;

  @Option(names = "--worker-mb", split = ",", description = "The sizes on offer. Default: 2048.")
  private List<Integer> workerMb = List.of(2048);

  @Option(names = "--skew", description = "Of the accounts, as Zipf's exponent. Default: 1.1.")
  private double skew = 1.1;

  @Option(names = "--accounts", description = "Default: 1000000.")
  private int accounts = 1_000_000;

  @Option(names = "--no-early-merges", description = "Leaves them out of the plan.")
  private boolean unmerged;

  @Option(
      names = "--planning-seconds",
      description = "From the launch to the reservation. Default: 2.7, as it took on the rig.")
  private double planningSeconds = 2.7;

  @Option(names = "--faults", description = "Percent of the invocations. Default: 5.")
  private double faults = 5;

  @Option(
      names = "--trouble",
      split = ",",
      paramLabel = "HARM@MOMENT",
      description =
          "leader, hosts, half, store or blips; or kill, freeze, crawl, stall or hang, which strike"
              + " one worker. The moments are start, early, half and end, of the scan; writing, its"
              + " last segment; and result.")
  private List<String> troubles = new ArrayList<>();

  /** The scenario of a command line such as {@code night --workers 300}. */
  public static Scenario parse(String... arguments) {
    ScenarioOptions options = new ScenarioOptions();
    new CommandLine(options).setCaseInsensitiveEnumValuesAllowed(true).parseArgs(arguments);
    return options.scenario();
  }

  Scenario scenario() {
    int slots = Objects.requireNonNullElse(workers, name.slots);
    if (slots < 1 || accounts < 1 || skew < 0 || storeTimes <= 0 || faults < 0 || faults > 100) {
      throw new IllegalArgumentException(
          "counts and rates must be positive, and --faults a percentage");
    }
    double scale = (double) slots / name.slots;
    Workload workload =
        new Workload(
            name.form,
            (long) (gigabytes == null ? name.bytes * scale : gigabytes * 1e9),
            (long) (fileMb == null ? name.fileBytes : fileMb * 1e6),
            format,
            skew,
            accounts,
            !unmerged);
    if (workload.bytes() < 1e6 || workload.fileBytes() < 1e3) {
      throw new IllegalArgumentException("the input needs a megabyte, and each file a kilobyte");
    }
    Ground ground = cloud ? Ground.CLOUD : s3 ? Ground.CLOUD.onSharedHosts() : Ground.RIG;
    // More buckets give the rig's store no more machines.
    int buckets = ground.oneQueue() ? 1 : Math.max(1, scratchBuckets);
    return new Scenario(
        workload,
        slots,
        name.linkMbit,
        List.copyOf(workerMb),
        ground.withStoreTimes(storeTimes * buckets, storeTimes * scale),
        faults / 100,
        troubles.stream().map(Trouble::parse).toList(),
        Duration.ofMillis((long) (1000 * Math.max(0, planningSeconds))),
        scratchBuckets);
  }
}
