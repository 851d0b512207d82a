package dev.mayfly.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One run of one process, which a later process with the same pid cannot be taken for.
 *
 * <p>On Linux this reads /proc, because the JDK's start time moves when the clock is set, and it
 * calls a process alive until its parent reaps it, which in a container may be never.
 */
record ProcessIdentity(long pid, String start) {
  private static final Path PROC = Path.of("/proc");
  private static final boolean LINUX = Files.exists(PROC.resolve("self/stat"));

  // The places of fields in /proc/PID/stat, counted from after the program's name.
  private static final int STATE = 0;
  private static final int SESSION = 3;
  private static final int THREADS = 17;
  private static final int START_TICKS = 19;

  /** Identifies the process that has a pid now, if one is running. */
  static Optional<ProcessIdentity> of(long pid) {
    Optional<String> start =
        LINUX
            ? stat(pid).map(fields -> fields.get(START_TICKS) + "@" + bootId())
            : ProcessHandle.of(pid).flatMap(p -> p.info().startInstant()).map(Instant::toString);
    return start.map(time -> new ProcessIdentity(pid, time));
  }

  /** Whether a signal has stopped the process that has a pid now, as Ctrl-Z does. */
  static boolean isSuspended(long pid) {
    return stat(pid).filter(fields -> fields.get(STATE).equals("T")).isPresent();
  }

  boolean isRunning() {
    return of(pid).filter(this::equals).isPresent();
  }

  /** Empty once this run has ended. */
  Optional<ProcessHandle> handle() {
    return ProcessHandle.of(pid).filter(_ -> isRunning());
  }

  /** A variable of the environment that it was started with, where the system shows that. */
  Optional<String> variable(String name) {
    return Stream.of(read(pid + "/environ").split("\0", -1))
        .filter(entry -> entry.startsWith(name + "="))
        .map(entry -> entry.substring(name.length() + 1))
        .findFirst();
  }

  /** What this process started in its own session and folder, whether or not it is still alive. */
  List<ProcessIdentity> offspring(Path folder) {
    return ProcessHandle.allProcesses()
        .map(ProcessHandle::pid)
        .filter(other -> other != pid && inSession(other))
        .filter(other -> read(other + "/cmdline").contains(folder + "/"))
        .flatMap(other -> of(other).stream())
        .toList();
  }

  private boolean inSession(long other) {
    return stat(other).filter(fields -> fields.get(SESSION).equals("" + pid)).isPresent();
  }

  private static Optional<List<String>> stat(long pid) {
    String line = read(pid + "/stat");
    if (line.isEmpty()) {
      return Optional.empty();
    }
    List<String> fields = List.of(line.substring(line.lastIndexOf(')') + 2).split(" ", -1));
    // A dead process holds its ports and locks until its last thread has gone.
    boolean dead = fields.get(STATE).matches("[ZX]") && fields.get(THREADS).matches("[01]");
    return dead ? Optional.empty() : Optional.of(fields);
  }

  private static String bootId() {
    return read("sys/kernel/random/boot_id").strip();
  }

  private static String read(String name) {
    try {
      return new String(Files.readAllBytes(PROC.resolve(name)), UTF_8);
    } catch (IOException gone) {
      return "";
    }
  }
}
