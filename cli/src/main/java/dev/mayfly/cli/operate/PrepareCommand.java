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

/** {@code mayfly prepare}. */
@Command(description = "Train the caches that make workers and this command start fast.")
public final class PrepareCommand extends Subcommand {
  @Override
  protected boolean run() throws IOException {
    Parallel.map(
        List.of(true, false),
        2,
        worker -> worker ? Installation.find().workerCommand() : cacheCommand());
    return true;
  }

  /** The script uses whichever cache it finds beside the JAR, with these same JVM options. */
  static Optional<Path> cacheCommand() throws IOException {
    List<String> jvm =
        List.of(
            Installation.jdkTool("java"), "-XX:+UseSerialGC", "--enable-native-access=ALL-UNNAMED");
    return AotCache.ensure(jvm, Installation.find().jar("cli"), "--train");
  }
}
