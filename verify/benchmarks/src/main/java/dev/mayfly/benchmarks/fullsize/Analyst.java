package dev.mayfly.benchmarks.fullsize;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.benchmarks.harness.Run;
import dev.mayfly.cluster.Installation;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Types the commands that an analyst would, so that their start-up and planning are timed too. */
final class Analyst {
  private Analyst() {}

  /** Trains the command's start-up caches, as an installation does once. */
  static void prepare() throws IOException, InterruptedException {
    var _ = mayfly("prepare");
  }

  /** Returns the job's id. */
  static String submit(Path cluster, String sql) throws IOException, InterruptedException {
    return submit(cluster, sql, Run.freshOutput(), "csv");
  }

  static String submit(Path cluster, String sql, String output, String format)
      throws IOException, InterruptedException {
    Path file = Files.writeString(Files.createTempFile("full-size", ".sql"), sql);
    try {
      return mayfly(
          "sql",
          file.toString(),
          "--cluster",
          cluster.toString(),
          "--output",
          output,
          "--format",
          format,
          "--detach");
    } finally {
      Files.delete(file);
    }
  }

  /** Waits for a statement that has no output. */
  static void run(Path cluster, String sql) throws IOException, InterruptedException {
    var _ = mayfly("sql", sql, "--cluster", cluster.toString());
  }

  /** Starts a statement that has no output, and returns its job's id. */
  static String change(Path cluster, String schema, String sql)
      throws IOException, InterruptedException {
    return mayfly("sql", sql, "--cluster", cluster.toString(), "--schema", schema, "--detach");
  }

  private static String mayfly(String... arguments) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst(Installation.find().home().resolve("mayfly").toString());
    ProcessBuilder builder = new ProcessBuilder(command).redirectError(Redirect.INHERIT);
    builder.environment().put("MAYFLY_SKIP_BUILD", "1");
    Process process = builder.start();
    String printed = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    if (process.waitFor() != 0) {
      throw new IOException("this command did not succeed: " + String.join(" ", command));
    }
    return printed;
  }
}
