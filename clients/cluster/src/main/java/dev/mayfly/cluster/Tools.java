package dev.mayfly.cluster;

import dev.mayfly.client.Parallel;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Other programs, which are run to their end. */
final class Tools {
  /** Training a cache can take a minute on two busy cores. */
  private static final Duration LONGEST = Duration.ofMinutes(5);

  private Tools() {}

  static Optional<Path> onPath(String name) {
    return Arrays.stream(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator, -1))
        .filter(folder -> !folder.isEmpty())
        .map(folder -> Path.of(folder, name).toAbsolutePath())
        .filter(file -> Files.isRegularFile(file) && Files.isExecutable(file))
        .findFirst();
  }

  /** Runs a program, and fails with what it printed unless it succeeds. */
  static void run(List<String> command, Map<String, String> environment) throws IOException {
    Path output = Files.createTempFile("mayfly", ".log");
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(output.toFile());
    builder.environment().putAll(environment);
    try {
      Process process = builder.start();
      try {
        if (!process.waitFor(LONGEST) || process.exitValue() != 0) {
          throw new IOException(
              String.join(" ", command) + " failed: " + NodeProcess.cause(output, 0));
        }
      } finally {
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        process.destroyForcibly();
      }
    } catch (InterruptedException e) {
      throw Parallel.interrupted();
    } finally {
      Files.delete(output);
    }
  }
}
