package dev.mayfly.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.client.PrivateFiles;
import dev.mayfly.http.LogRotation;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The process of one node, known by a pid file so that any later command can find it.
 *
 * @param data the node's own folder. The pid file and the log lie outside it, so that it can be
 *     emptied or rolled back like a disk.
 */
record NodeProcess(String name, Path data, Path pidFile, Path log) {
  private static final Duration START = Duration.ofMinutes(2);
  private static final Duration GRACE = Duration.ofSeconds(5);
  private static final Duration DEATH = Duration.ofSeconds(30);
  private static final int LOG_READ_BYTES = 4 << 20;

  /** A process that was just spawned, and where its part of the log begins. */
  record Starting(NodeProcess node, Process process, long logOffset) {
    boolean saidReady() throws IOException {
      return printed(node.log, logOffset).stream().anyMatch(line -> line.startsWith("ready"));
    }

    boolean endedSaying(String words) throws IOException {
      return !process.isAlive()
          && printed(node.log, logOffset).stream().anyMatch(line -> line.contains(words));
    }

    void await(Waits.Condition ready) throws IOException {
      boolean inTime = Waits.until(START, () -> !process.isAlive() || ready.holds());
      if (!inTime || !process.isAlive()) {
        throw new IOException(
            "%s %s: %s (see %s)"
                .formatted(
                    node.name,
                    inTime ? "did not start" : "was not ready in " + START.toSeconds() + " s",
                    cause(node.log, logOffset),
                    node.log));
      }
    }
  }

  /** Spawns it in a session of its own, so that it outlives this process and its terminal. */
  Starting spawn(List<String> command, Map<String, String> environment) throws IOException {
    endOffspring();
    Files.createDirectories(data);
    Files.createDirectories(log.resolveSibling(""));
    LogRotation.rotateIfFull(log);
    long logOffset = Files.exists(log) ? Files.size(log) : 0;
    List<String> detached = new ArrayList<>(command);
    detached.addFirst(Tools.onPath("setsid").map(Path::toString).orElse("nohup"));
    ProcessBuilder builder =
        new ProcessBuilder(detached)
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log.toFile()));
    builder.environment().keySet().removeIf(variable -> variable.matches("(MAYFLY|AWS|MINIO)_.*"));
    builder.environment().putAll(environment);
    builder.environment().put(LogRotation.VARIABLE, log.toString());
    Process process = builder.start();
    try {
      Optional<ProcessIdentity> identity = ProcessIdentity.of(process.pid());
      if (identity.isPresent()) {
        PrivateFiles.write(pidFile, (process.pid() + " " + identity.get().start()).getBytes(UTF_8));
      }
    } catch (IOException e) {
      process.destroyForcibly();
      throw e;
    }
    return new Starting(this, process, logOffset);
  }

  /** The process, if the one that was spawned last from this folder is still there. */
  Optional<ProcessIdentity> running() throws IOException {
    Optional<ProcessIdentity> process = recorded().filter(ProcessIdentity::isRunning);
    return process.isPresent() && servesAnotherFolder(process.get()) ? Optional.empty() : process;
  }

  /**
   * A copy of a cluster's folder has the original's pid files. A folder that was moved takes its
   * processes along, and then the path that they were given leads nowhere.
   */
  private boolean servesAnotherFolder(ProcessIdentity process) throws IOException {
    Optional<Path> served =
        process
            .variable(LogRotation.VARIABLE)
            .map(path -> clusterOf(Path.of(path)))
            .filter(Files::exists);
    Path own = clusterOf(log);
    return served.isPresent() && !(Files.exists(own) && Files.isSameFile(served.get(), own));
  }

  /** By its spelling, since the folder of logs may be a link that a copy has too. */
  private static Path clusterOf(Path log) {
    return log.resolveSibling("").resolveSibling("");
  }

  /** Sends a signal, such as {@code STOP}. */
  void signal(String signal) throws IOException {
    long pid = running().orElseThrow(() -> new IOException(name + " is not running")).pid();
    Tools.run(List.of("sh", "-c", "kill -s " + signal + " " + pid), Map.of());
  }

  /** Ends it as a crash would, and returns once it is gone. */
  void kill() throws IOException {
    killAll(running().stream().toList());
  }

  /** Asks it to end, kills it if it does not, and then kills what it left behind. */
  void stop() throws IOException {
    Optional<ProcessIdentity> process = running();
    if (process.isPresent()) {
      process.flatMap(ProcessIdentity::handle).ifPresent(ProcessHandle::destroy);
      if (!Waits.until(GRACE, () -> !process.get().isRunning())) {
        kill();
      }
    }
    endOffspring();
    Files.deleteIfExists(pidFile);
  }

  /**
   * The line of a failed program's output that says why: as a rule its last, above any stack trace.
   */
  static String cause(Path log, long offset) throws IOException {
    List<String> lines = printed(log, offset).stream().filter(line -> !line.isBlank()).toList();
    // After a bad option, the cause comes first and the usage follows.
    boolean usage = lines.stream().anyMatch(line -> line.startsWith("Usage:"));
    // Other threads may log after a scheduler has said why it ends.
    Stream<String> own = lines.stream().filter(line -> line.startsWith("mayfly scheduler: "));
    return Stream.concat(own, (usage ? lines : lines.reversed()).stream())
        .filter(line -> !Character.isWhitespace(line.charAt(0)))
        .findFirst()
        .orElse("it printed nothing");
  }

  private static List<String> printed(Path log, long offset) throws IOException {
    try (InputStream in = Files.newInputStream(log)) {
      // A shorter log has been rotated since.
      in.skipNBytes(offset <= Files.size(log) ? offset : 0);
      return new String(in.readNBytes(LOG_READ_BYTES), UTF_8).lines().toList();
    }
  }

  /** A host agent that was killed leaves its workers, and a frozen one would never end. */
  private void endOffspring() throws IOException {
    killAll(recorded().map(process -> process.offspring(data)).orElse(List.of()));
  }

  private void killAll(List<ProcessIdentity> processes) throws IOException {
    processes.forEach(process -> process.handle().ifPresent(ProcessHandle::destroyForcibly));
    if (!Waits.until(DEATH, () -> processes.stream().noneMatch(ProcessIdentity::isRunning))) {
      throw new IOException(name + " is still running after SIGKILL");
    }
  }

  private Optional<ProcessIdentity> recorded() throws IOException {
    try {
      String[] fields = Files.readString(pidFile).strip().split(" ", 2);
      return Optional.of(new ProcessIdentity(Long.parseLong(fields[0]), fields[1]));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }
}
