package dev.mayfly.chaos;

import dev.mayfly.chaos.history.Recorder;
import dev.mayfly.chaos.load.Load;
import dev.mayfly.client.Profile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "load",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Loads a running cluster and records a history, while others inject the faults.")
final class LoadCommand implements Callable<Integer> {
  @Option(names = "--cluster", description = "A folder with a profile. Repeat it for more users.")
  List<Path> folders = new ArrayList<>();

  @Option(names = "--history", description = "The file to write.")
  Path history = Path.of("history.jsonl");

  @Option(names = "--duration", defaultValue = "60s", description = "How long to submit for.")
  Duration duration = Duration.ZERO;

  @Option(names = "--longest-task", defaultValue = "8s", description = "From 1s to 10m.")
  Duration longestTask = Duration.ZERO;

  @Option(names = "--analysts", description = "How many submit at once. Each fills about 3 slots.")
  int analysts = 4;

  @Option(names = "--seed", description = "Fixes the jobs.")
  long seed = 1;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (analysts < 1 || longestTask.toSeconds() < 1 || longestTask.toSeconds() > 600) {
      throw new IllegalArgumentException("a load needs an analyst, and tasks of 1s to 10m");
    }
    List<Profile> profiles = new ArrayList<>();
    for (int i = 0; i < analysts; i++) {
      profiles.add(
          Profile.read(folders.isEmpty() ? Path.of(".mayfly") : folders.get(i % folders.size())));
    }
    try (Recorder recorder = new Recorder(history, seed);
        Load load = new Load(profiles, longestTask, seed, recorder)) {
      System.out.println("loading");
      Thread.sleep(duration);
      System.out.println("settling");
      load.settle();
      System.out.println("recorded " + load.jobs().all().size() + " jobs in " + history);
    }
    return 0;
  }
}
