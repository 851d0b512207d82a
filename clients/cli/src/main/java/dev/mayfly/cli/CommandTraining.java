package dev.mayfly.cli;

import dev.mayfly.cli.text.Terminal;
import dev.mayfly.client.Profile;
import dev.mayfly.client.rehearsal.MadeUpCluster;
import dev.mayfly.cluster.Installation;
import dev.mayfly.cluster.Secrets;
import dev.mayfly.storage.StorageSettings;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The run that the JVM records for one of this command's ahead-of-time caches. It takes the
 * everyday commands down their usual paths, against a server with fixed answers, to load their
 * classes.
 */
final class CommandTraining {
  static final String OPTION = "--train=";

  private static final String QUERY_FILE = "query.sql";

  private static final String TABLE_STATEMENT = "CREATE TABLE s.t AS SELECT 1 AS k, 'a' AS v";

  private CommandTraining() {}

  /** Returns what the commands said besides their results. */
  static String run(boolean sql) throws IOException, InterruptedException {
    PlanTraining.run(sql);

    Path folder = Files.createTempDirectory("mayfly");
    ByteArrayOutputStream notes = new ByteArrayOutputStream();
    try (var cluster = new MadeUpCluster()) {
      Files.writeString(folder.resolve(QUERY_FILE), PlanTraining.QUERY);
      cluster.profile().write(folder);
      Terminal silent = new Terminal(OutputStream.nullOutputStream(), notes, 0);
      for (List<String> line : sql ? queryLines(folder) : commandLines(folder)) {
        List<String> words = new ArrayList<>(line);
        words.add("--cluster=" + folder);
        Main.run(silent, words.toArray(String[]::new));
      }
      if (sql) {
        runWithTls(silent, folder);
      }
      HeadStart.of(sql ? "sql" : "submit").await();
      return notes.toString(StandardCharsets.UTF_8);
    } finally {

      try (Stream<Path> files = Files.walk(folder)) {
        for (Path file : files.toList().reversed()) {
          Files.delete(file);
        }
      }
    }
  }

  /** A cluster on several machines has TLS, which has many classes. */
  private static void runWithTls(Terminal silent, Path folder) throws IOException {
    Profile plain = Profile.read(folder);
    Secrets.generate(
        folder,
        plain.schedulers(),
        StorageSettings.fromEnvironment(plain.environment()),
        List.of("127.0.0.1"));
    try (var cluster = new MadeUpCluster(Secrets.read(folder))) {
      Profile profile = cluster.profile();
      for (Profile each : List.of(profile, profile.planningAt(profile.schedulers()))) {
        each.write(folder);
        Main.run(silent, "sql", TABLE_STATEMENT, "--cluster=" + folder);
      }
    }
  }

  private static List<List<String>> queryLines(Path folder) throws IOException {
    return List.of(
        List.of("sql", folder.resolve(QUERY_FILE).toString(), "--output=output"),
        List.of(
            "sql", folder.resolve(QUERY_FILE).toString(), "--output=output", "--replace", "--json"),
        List.of("sql", TABLE_STATEMENT));
  }

  private static List<String> probe() throws IOException {
    String jar = Installation.find().jar("cli").toString();
    return List.of("submit", jar, "dev.mayfly.cli.operate.ProbeTask", "--output=output");
  }

  private static List<List<String>> commandLines(Path folder) throws IOException {
    return List.of(
        List.of("--help"),
        List.of("jobs"),
        List.of("jobs", "--json"),
        List.of("status", "job"),
        List.of("wait", "job"),
        List.of("cancel", "job"),
        List.of("logs", "job"),
        List.of("nodes"),
        List.of("put", folder.toString(), "prefix"),
        List.of("get", "output", folder.toString()),
        probe());
  }
}
