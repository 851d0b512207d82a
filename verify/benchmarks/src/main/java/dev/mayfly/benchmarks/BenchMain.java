package dev.mayfly.benchmarks;

import dev.mayfly.benchmarks.finish.FinishBench;
import dev.mayfly.benchmarks.front.FrontCommand;
import dev.mayfly.benchmarks.fullsize.FullSizeBench;
import dev.mayfly.benchmarks.fullsize.OutageBench;
import dev.mayfly.benchmarks.fullsize.StragglerBench;
import dev.mayfly.benchmarks.join.JoinBench;
import dev.mayfly.benchmarks.longtask.LongBench;
import dev.mayfly.benchmarks.night.BurstBench;
import dev.mayfly.benchmarks.night.CrowdBench;
import dev.mayfly.benchmarks.night.NightBench;
import dev.mayfly.benchmarks.night.SqlNightBench;
import dev.mayfly.benchmarks.nightly.Demo;
import dev.mayfly.benchmarks.nightly.FaultsBench;
import dev.mayfly.benchmarks.nightly.NightlyBench;
import dev.mayfly.benchmarks.recovery.RecoveryBench;
import dev.mayfly.benchmarks.scheduler.SchedulerBench;
import dev.mayfly.benchmarks.small.SmallBench;
import dev.mayfly.benchmarks.store.StoreBench;
import dev.mayfly.benchmarks.storm.StormBench;
import dev.mayfly.http.Durations;
import java.time.Duration;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** What {@code mayfly demo} and {@code mayfly bench} run. */
@Command(
    name = "mayfly",
    scope = CommandLine.ScopeType.INHERIT,
    mixinStandardHelpOptions = true,
    subcommands = {Demo.class, BenchMain.Bench.class})
public final class BenchMain {
  @Command(
      name = "bench",
      description = "Runs a benchmark, sized to this machine. A wrong answer fails it.",
      subcommands = {
        FullSizeBench.class,
        FaultsBench.class,
        FinishBench.class,
        FrontCommand.class,
        JoinBench.class,
        NightlyBench.class,
        LongBench.class,
        NightBench.class,
        SqlNightBench.class,
        OutageBench.class,
        CrowdBench.class,
        BurstBench.class,
        RecoveryBench.class,
        StragglerBench.class,
        SmallBench.class,
        StormBench.class,
        StoreBench.class,
        SchedulerBench.class
      })
  static final class Bench {}

  private BenchMain() {}

  public static void main(String[] arguments) {
    // It would say that it has no Parquet reader of its own, which Mayfly does not use.
    System.setProperty("org.slf4j.simpleLogger.log.org.apache.iceberg", "warn");
    CommandLine command =
        new CommandLine(new BenchMain())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .registerConverter(Duration.class, Durations::parse)
            .setExecutionExceptionHandler(
                (error, line, _) -> {
                  line.getErr()
                      .println("mayfly: " + Objects.requireNonNullElse(error.getMessage(), error));
                  return 1;
                });
    System.exit(command.execute(arguments));
  }
}
