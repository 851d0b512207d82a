package dev.mayfly.cli.operate;

import dev.mayfly.cli.Subcommand;
import dev.mayfly.client.Parallel;
import dev.mayfly.cluster.AotCache;
import dev.mayfly.cluster.Installation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code mayfly prepare}. */
@Command(description = "Train the caches that make workers and this command start fast.")
public final class PrepareCommand extends Subcommand {
  @Option(names = "--workers", description = "Train only the workers' cache.")
  private boolean onlyWorkers;

  @Override
  protected boolean run() throws IOException {
    Parallel.map(
        onlyWorkers ? List.of(true) : List.of(true, false),
        2,
        worker -> worker ? Installation.find().prepareWorkers() : cacheCommands());
    return true;
  }

  /**
   * The script uses whichever caches it finds beside the JAR, with these same JVM options. A JVM
   * loads every class in its cache, so {@code sql} has one of its own for Calcite's.
   */
  static List<Optional<Path>> cacheCommands() throws IOException {
    Path jar = Installation.find().jar("cli");
    return Parallel.map(
        List.of("cache", "sql"), 2, name -> AotCache.ensure(jvm(), jar, name, "--train=" + name));
  }

  /** Whether this installation has yet to be prepared, and can be. */
  static boolean isDue() throws IOException {
    return AotCache.isDue(jvm(), Installation.find().jar("cli"), "cache");
  }

  private static List<String> jvm() {
    return List.of(
        Installation.jdkTool("java"), "-XX:+UseSerialGC", "--enable-native-access=ALL-UNNAMED");
  }
}
