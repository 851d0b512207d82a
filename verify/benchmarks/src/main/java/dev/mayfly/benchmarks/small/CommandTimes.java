package dev.mayfly.benchmarks.small;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.benchmarks.data.Answer;
import dev.mayfly.benchmarks.data.Clickstream;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.cluster.Installation;
import dev.mayfly.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Runs {@code ./mayfly} as a user would, on a cluster of its own, and keeps each median time. */
final class CommandTimes implements AutoCloseable {
  private static final int ROUNDS = 3;

  private final Path home = Installation.find().home();
  private final Path folder;
  private final Answer answer;
  private final Map<String, List<Double>> seconds = new LinkedHashMap<>();

  CommandTimes(long seed) throws IOException {
    folder = Files.createTempDirectory("mayfly-bench-");
    Clickstream source = new Clickstream(seed, 100);
    answer = new Answer(source.billing());
    answer.add(source.clicks(0, 1000));
    Files.write(folder.resolve("billing.csv"), source.billing());
    Files.write(folder.resolve("clicks.csv"), source.clicks(0, 1000));
    Files.writeString(
        folder.resolve("plans.sql"),
        "CREATE EXTERNAL TABLE billing (plan VARCHAR) LOCATION 'billing/'; SELECT plan, count(*)"
            + " FROM billing GROUP BY plan");
  }

  Map<String, Double> measure() throws IOException, InterruptedException {
    String jar = Installation.find().jar("examples").toString();
    for (int round = 0; round < ROUNDS; round++) {
      String output = "out/" + round;
      run("up", "--workers", "4");
      run("nodes");
      run("put", "clicks.csv", "clicks");
      run("put", "billing.csv", "billing");
      run("doctor");
      run(
          "submit",
          jar,
          "dev.mayfly.examples.NightlyJob",
          "--output",
          output,
          "--",
          "clicks/",
          "billing/");
      String job = run("sql", "plans.sql", "--output", "plans/" + round, "--detach").strip();
      run("wait", job);
      run("status", job);
      run("logs", job);
      run("jobs");
      run("get", output, output);
      try (Stream<Path> files = Files.list(folder.resolve(output))) {
        answer.check(files.toList());
      }
      run("prune", output);
      run("down");
    }
    Map<String, Double> medians = new LinkedHashMap<>();
    seconds.forEach((command, times) -> medians.put(command, Report.percentile(times, 0.5)));
    return medians;
  }

  private String run(String... words) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(home.resolve("mayfly").toString()));
    command.addAll(List.of(words));
    Path errors = folder.resolve("errors");
    long start = System.nanoTime();
    Process process =
        new ProcessBuilder(command)
            .directory(folder.toFile())
            .redirectError(errors.toFile())
            .start();
    String printed = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(
          "mayfly " + words[0] + " failed: " + printed + Files.readString(errors));
    }
    seconds
        .computeIfAbsent(words[0], _ -> new ArrayList<>())
        .add((double) (System.nanoTime() - start) / 1e9);
    return printed;
  }

  @Override
  public void close() throws IOException {
    Optional<LocalCluster> cluster = LocalCluster.find(folder.resolve(".mayfly"));
    if (cluster.isPresent()) {
      cluster.get().down();
    }
    Testbed.deleteTree(folder);
  }
}
