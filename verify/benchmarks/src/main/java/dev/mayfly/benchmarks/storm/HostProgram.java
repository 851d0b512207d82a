package dev.mayfly.benchmarks.storm;

import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.cluster.Installation;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * What a local host runs in its sandboxes: the worker or a {@link BareFetch}, with the same JVM
 * options and start-up cache. The JVM reads which from a file, so one host serves for both.
 */
final class HostProgram implements AutoCloseable {
  private final Path folder = Files.createTempDirectory("mayfly-storm-");
  private final Path choice = folder.resolve("program.args");
  private final Path jar = Installation.find().jar("worker");

  HostProgram() throws IOException {
    Path copy = folder.resolve(BareFetch.class.getName().replace('.', '/') + ".class");
    Files.createDirectories(copy.resolveSibling(""));
    try (InputStream code = BareFetch.class.getResourceAsStream("BareFetch.class")) {
      Files.copy(Objects.requireNonNull(code), copy);
    }
    useWorker();
  }

  List<String> command() throws IOException {
    List<String> usual = Installation.find().workerCommand();
    List<String> command = new ArrayList<>(usual.subList(0, usual.indexOf("-jar")));
    command.add("@" + choice);
    return command;
  }

  void useWorker() throws IOException {
    Files.writeString(choice, "-jar \"%s\"".formatted(jar));
  }

  void useBareFetch() throws IOException {
    Files.writeString(
        choice,
        "-cp \"%s\" %s".formatted(jar + File.pathSeparator + folder, BareFetch.class.getName()));
  }

  @Override
  public void close() throws IOException {
    Testbed.deleteTree(folder);
  }
}
