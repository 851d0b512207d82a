package dev.mayfly.system.jobs;

import dev.mayfly.api.task.TaskContext;
import java.io.IOException;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;

/**
 * A folder through which a test holds job code at chosen places, and learns where it has been. So a
 * fault can strike at a known moment however slow the machine is.
 */
public record Gates(String folder) implements Serializable {
  private static final Duration PAUSE = Duration.ofMillis(20);

  /** One attempt, as its own code saw it begin. */
  public record Start(int task, long position, long pid) {}

  public static Gates in(Path parent) throws IOException {
    return new Gates(Files.createTempDirectory(parent, "gates-").toString());
  }

  public void close(long place) throws IOException {
    Files.writeString(file("closed-" + place), "");
  }

  public void open(long place) throws IOException {
    Files.deleteIfExists(file("closed-" + place));
  }

  public void openAll() throws IOException {
    Files.writeString(file("all-open"), "");
  }

  /** Whether job code has been held at a place. */
  public boolean reached(long place) {
    return Files.exists(file("reached-" + place));
  }

  /** Every attempt so far, oldest first. */
  public List<Start> starts() throws IOException {
    if (!Files.exists(file("starts"))) {
      return List.of();
    }
    return Files.readAllLines(file("starts")).stream()
        .map(line -> line.split(" ", -1))
        .map(f -> new Start(Integer.parseInt(f[0]), Long.parseLong(f[1]), Long.parseLong(f[2])))
        .toList();
  }

  /** The longest part of a span in which the first attempt that began in it took no step. */
  public Duration longestStandstill(int task, long fromMs, long toMs) throws IOException {
    String first = null;
    long longest = 0;
    long last = fromMs;
    for (String line : Files.readAllLines(file("steps-" + task))) {
      String[] fields = line.split(" ", -1);
      long began = Long.parseLong(fields[0]);
      long at = Long.parseLong(fields[1]);
      first = first == null && began >= fromMs ? fields[0] : first;
      if (fields[0].equals(first) && at <= toMs) {
        longest = Math.max(longest, at - last);
        last = at;
      }
    }
    return Duration.ofMillis(Math.max(longest, toMs - last));
  }

  /** Has job code record the time of each step. */
  public void timeSteps() throws IOException {
    Files.writeString(file("timed"), "");
  }

  /** For job code. */
  void stepped(TaskContext context, long beganAtMs) throws IOException {
    if (Files.exists(file("timed"))) {
      append("steps-" + context.origin(), beganAtMs + " " + System.currentTimeMillis());
    }
  }

  /** For job code. If the place is closed, it returns true after a pause. */
  boolean holds(long place) throws IOException, InterruptedException {
    if (!Files.exists(file("closed-" + place)) || Files.exists(file("all-open"))) {
      return false;
    }
    Files.writeString(file("reached-" + place), "");
    Thread.sleep(PAUSE);
    return true;
  }

  /** For job code. Returns when the place is open. */
  void pass(long place) throws IOException, InterruptedException {
    while (holds(place)) {
      // Each look pauses.
    }
  }

  /** For job code. */
  void started(TaskContext context) throws IOException {
    String line = context.origin() + " " + context.position() + " " + ProcessHandle.current().pid();
    append("starts", line);
  }

  private void append(String name, String line) throws IOException {
    Files.writeString(
        file(name), line + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }

  private Path file(String name) {
    return Path.of(folder, name);
  }
}
