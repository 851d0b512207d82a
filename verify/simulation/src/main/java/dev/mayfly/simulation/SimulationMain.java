package dev.mayfly.simulation;

import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs seeds from the command line. Exits with 1 if any breaks an invariant. */
@Command(name = "simulation", description = "Runs the deterministic simulator.")
public final class SimulationMain implements Callable<Integer> {
  @Option(names = "--seed", description = "The first seed (default: ${DEFAULT-VALUE}).")
  private long seed = 1;

  @Option(names = "--count", description = "How many seeds (default: ${DEFAULT-VALUE}).")
  private long count = 1000;

  @Option(names = "--threads", description = "How many at once (default: one for each core).")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--trace", description = "Run only the first seed, and print what happens.")
  private boolean trace;

  @Option(names = "--coverage", description = "Print how often each fault and branch was reached.")
  private boolean coverage;

  @Option(names = "--help", usageHelp = true, description = "Print this help.")
  boolean help;

  public static void main(String[] args) {
    System.exit(new CommandLine(new SimulationMain()).execute(args));
  }

  @Override
  public Integer call() {
    if (count < 1 || threads < 1) {
      System.err.println("--count and --threads must be at least 1");
      return CommandLine.ExitCode.USAGE;
    }
    if (trace) {
      Result result = Simulation.run(seed, System.out::println);
      System.out.println(result.describe());
      return result.breach() == null ? 0 : 1;
    }
    Campaign campaign = Campaign.run(seed, count, threads);
    if (coverage) {
      campaign.reached().forEach((mark, times) -> System.out.printf("%,12d %s%n", times, mark));
    }
    campaign.failures().forEach(failure -> System.out.println(failure.describe()));
    System.out.println(campaign.describe());
    return campaign.failures().isEmpty() ? 0 : 1;
  }
}
