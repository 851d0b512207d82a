package dev.mayfly.platform.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A worker's operating-system process. */
final class WorkerProcess {
  private static final int MAX_LINE_BYTES = 8192;
  private static final long READER_STACK_BYTES = 256 << 10;
  private static final int SIGNAL_STATUS = 128;
  private static final Pattern RESIDENT = Pattern.compile("VmRSS:\\s*([0-9]+) kB");

  /** The fields utime and stime, which follow the program's name and eleven others. */
  private static final Pattern CPU_TICKS = Pattern.compile("(?s).*\\)(?: \\S+){11} (\\d+) (\\d+)");

  private static final Duration TICK = Duration.ofMillis(10);

  private final Process process;

  /** Idleness, freezes and slowing can overlap. The process runs when none of them holds it. */
  private int holds;

  WorkerProcess(Process process) {
    this.process = process;
  }

  long pid() {
    return process.pid();
  }

  /** Turns false before {@link #watch} reports the end, which waits for the last output. */
  boolean exists() {
    return Signal.NONE.sendTo(process);
  }

  void hold() {
    if (holds++ == 0) {
      Signal.STOP.sendTo(process);
    }
  }

  void release() {
    if (--holds == 0) {
      Signal.CONTINUE.sendTo(process);
    }
  }

  void kill() {
    if (process.isAlive()) {
      Signal.KILL.sendToGroupOf(process);
    }
    Signal.KILL.sendTo(process);
  }

  /** Any thread may ask. It is 0 for a process that has ended. */
  long residentBytes() {
    try {
      Matcher resident = RESIDENT.matcher(Files.readString(Path.of("/proc/" + pid() + "/status")));
      return resident.find() ? Long.parseLong(resident.group(1)) << 10 : 0;
    } catch (IOException ended) {
      return 0;
    }
  }

  /** The time for which its threads have run. Any thread may ask. It is 0 once it has ended. */
  Duration cpuTime() {
    try {
      Matcher ticks =
          CPU_TICKS.matcher(
              Files.readString(Path.of("/proc/" + pid() + "/stat"), StandardCharsets.ISO_8859_1));
      return ticks.lookingAt()
          ? TICK.multipliedBy(Long.parseLong(ticks.group(1)) + Long.parseLong(ticks.group(2)))
          : Duration.ZERO;
    } catch (IOException ended) {
      return Duration.ZERO;
    }
  }

  /**
   * Starts a thread that passes on each line of output, and then how the process ended, in Lambda's
   * words. It is a platform thread because reading a pipe would tie up a virtual one's carrier.
   */
  void watch(Consumer<String> lines, Consumer<String> ended) {
    // Starting a platform thread waits until it has run, which on a busy host would stall the loop.
    Thread.startVirtualThread(() -> startReader(lines, ended));
  }

  private void startReader(Consumer<String> lines, Consumer<String> ended) {
    Thread reader =
        Thread.ofPlatform()
            .name("output-" + pid())
            .daemon()
            .stackSize(READER_STACK_BYTES)
            .start(() -> readLines(lines));
    var _ = process.onExit().thenRun(() -> Thread.startVirtualThread(() -> report(reader, ended)));
  }

  private void report(Thread reader, Consumer<String> ended) {
    // A worker that was killed could not end the programs that its job had started.
    Signal.KILL.sendToGroupOf(process);
    try {
      // The last lines explain the exit, but a child of the worker may keep the pipe open.
      reader.join(200);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    int status = process.exitValue();
    ended.accept(status == SIGNAL_STATUS + 9 ? "signal: killed" : "exit status " + status);
  }

  private void readLines(Consumer<String> lines) {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    try (InputStream output = process.getInputStream()) {
      for (int next = output.read(); next >= 0; next = output.read()) {
        if (next != '\n') {
          line.write(next);
        }
        if (next == '\n' || line.size() >= MAX_LINE_BYTES) {
          lines.accept(line.toString(UTF_8));
          line.reset();
        }
      }
    } catch (IOException e) {
      line.writeBytes((" [output lost: " + e + "]").getBytes(UTF_8));
    }
    if (line.size() > 0) {
      lines.accept(line.toString(UTF_8));
    }
  }
}
