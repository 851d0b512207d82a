package dev.mayfly.benchmarks.join;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.benchmarks.harness.Run;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.cluster.Installation;
import dev.mayfly.examples.NightlyJob;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.sql.Sql;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * One way to ask for the main job.
 *
 * @param passes how many times each file of clicks is read
 */
record Query(Api api, Tables tables, Tuning tuning, int passes) {
  private static final Duration LONGEST_COMMAND = Duration.ofMinutes(30);

  enum Api {
    JAVA,
    SQL
  }

  /** For a running client. Parsing and planning happen inside its submit. */
  Submission submission() throws IOException {
    if (api == Api.JAVA && tuning.equals(Tuning.AUTOMATIC) && passes == 1) {
      return Run.example("NightlyJob", tables.arguments());
    }
    return Submission.compiled(
        "nightly",
        List.of(),
        catalog ->
            Planner.plan(
                define().tuned(tuning), new RepeatingCatalog(catalog, tables.clicks(), passes)),
        Run.freshOutput());
  }

  private Output define() throws IOException {
    return switch (api) {
      case JAVA -> new NightlyJob().define(tables.arguments());
      case SQL -> new Output(Sql.compile(tables.sql()), "csv");
    };
  }

  /** Runs the command that an analyst would type, and returns its seconds from launch to exit. */
  double launch(Path cluster, String output) throws IOException, InterruptedException {
    Path script = Files.writeString(Files.createTempFile("nightly", ".sql"), tables.sql());
    Installation installation = Installation.find();
    List<String> command =
        new ArrayList<>(List.of(installation.home().resolve("mayfly").toString()));
    command.addAll(
        switch (api) {
          case JAVA ->
              List.of(
                  "submit", installation.jar("examples").toString(), NightlyJob.class.getName());
          case SQL -> List.of("sql", script.toString());
        });
    command.addAll(List.of("--cluster", cluster.toString(), "--output", output));
    if (api == Api.JAVA) {
      command.add("--");
      command.addAll(tables.arguments());
    }
    long start = System.nanoTime();
    Process process =
        new ProcessBuilder(command)
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.INHERIT)
            .start();
    try {
      if (!process.waitFor(LONGEST_COMMAND) || process.exitValue() != 0) {
        throw new IOException("this command did not succeed: " + String.join(" ", command));
      }
      return (double) (System.nanoTime() - start) / 1e9;
    } finally {
      process.destroy();
      Files.delete(script);
    }
  }
}
