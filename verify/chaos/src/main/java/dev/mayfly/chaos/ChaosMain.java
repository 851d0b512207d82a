package dev.mayfly.chaos;

import dev.mayfly.chaos.faults.Folders;
import dev.mayfly.cluster.ClusterSpec;
import dev.mayfly.http.Durations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What {@code mayfly chaos} runs. */
@Command(
    name = "mayfly chaos",
    description = "Injects faults into a temporary cluster under load, then checks the promises.",
    mixinStandardHelpOptions = true,
    subcommands = {LoadCommand.class, CheckCommand.class})
public final class ChaosMain implements Callable<Integer> {
  private static final String SCENARIOS =
      "zombies, cutoffs, merges, failover, slow, disks, five, storage, restores, refusals, tables,"
          + " upgrade, everything";

  @Parameters(arity = "0..1", paramLabel = "SCENARIO", description = "One of " + SCENARIOS + ".")
  Scenario.@Nullable Name name;

  @Option(names = "--seed", description = "Fixes the jobs and faults. Random by default.")
  long seed = ThreadLocalRandom.current().nextInt(1_000_000);

  @Option(names = "--duration", description = "Inject faults for at least this long, such as 10m.")
  @Nullable Duration duration;

  @Option(names = "--analysts", description = "How many submit at once (${DEFAULT-VALUE}).")
  int analysts = 4;

  @Option(names = "--workers", description = "The most that run at once (${DEFAULT-VALUE}).")
  int workers = 12;

  @Option(names = "--storage-nodes", description = "4 or more for MinIO, as in 'up'.")
  int storageNodes = 1;

  @Option(names = "--storage-host", description = "The address of MinIO's nodes, as in 'up'.")
  @Nullable String storageHost;

  @Option(names = "--keep", description = "Keep the history and logs even if the run passes.")
  boolean keep;

  @Option(names = "--json", description = "Print the report as JSON.")
  boolean json;

  @Option(names = "--cluster", hidden = true)
  @Nullable Path cluster;

  private ChaosMain() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new ChaosMain())
            .registerConverter(Duration.class, Durations::parse)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExecutionExceptionHandler(
                (error, line, _) -> {
                  line.getErr().println("mayfly: " + explain(error));
                  return 1;
                })
            .execute(arguments));
  }

  private static Object explain(Exception error) {
    return error instanceof NoSuchFileException missing
        ? "there is no " + missing.getFile()
        : Objects.requireNonNullElse(error.getMessage(), error);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (name == null) {
      throw new IllegalArgumentException("name a scenario: " + SCENARIOS);
    }
    if (analysts < 1) {
      throw new IllegalArgumentException("a run needs at least one analyst");
    }
    if (cluster != null) {
      System.err.println("A scenario starts its own cluster, and leaves " + cluster + " alone.");
    }
    ClusterSpec.Builder spec =
        ClusterSpec.builder().hosts(2).workers(workers).storageNodes(storageNodes).seed(seed);
    if (storageHost != null) {
      spec.storageHost(storageHost);
    }
    Path folder = Files.createTempDirectory("mayfly-chaos-");
    System.err.println("seed " + seed + ", in " + folder);
    Scenario scenario = new Scenario(name, spec, folder);
    scenario.duration = Objects.requireNonNullElse(duration, scenario.duration);
    Report report = new Run(scenario, folder, seed, analysts).run();
    if (report.passed() && !keep) {
      Folders.empty(folder);
      Files.delete(folder);
    } else {
      System.err.println("The history, audit trails and logs are in " + folder);
    }
    return report.print(System.out, json);
  }
}
