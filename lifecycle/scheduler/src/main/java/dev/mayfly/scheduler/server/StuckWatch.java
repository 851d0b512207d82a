package dev.mayfly.scheduler.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.scheduler.server.loop.Driver;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Ends a process whose loop or requests stand still, so that it can be started again. It counts
 * looks and not time, so a pause of the whole process is no standstill. Its thread takes no lock
 * and loads no class from a JAR, since either may be what the others wait for.
 */
final class StuckWatch {
  static final int LOOKS = 60;
  private static final Duration STEP = Duration.ofSeconds(1);

  private final AtomicBoolean answered = new AtomicBoolean(true);
  private final Executor watched;
  private final BooleanSupplier waits;
  private int looks;

  /**
   * @param waits false while what is watched works on something, which may take any time
   */
  StuckWatch(Executor watched, BooleanSupplier waits) {
    this.watched = watched;
    this.waits = waits;
  }

  /** Probes the way of a request, which is from a virtual thread to the loop. */
  static void start(Driver driver) {
    var watch =
        new StuckWatch(
            probe -> Thread.startVirtualThread(() -> driver.probe(probe)), driver::isWaiting);
    Thread.ofPlatform().name("stuck-watch").daemon().start(watch::run);
  }

  private void run() {
    while (!isStuck()) {
      LockSupport.parkNanos(STEP.toNanos());
    }
    try (FileOutputStream out = new FileOutputStream(FileDescriptor.err)) {
      out.write(report().getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }

  /** Takes one look. */
  boolean isStuck() {
    if (answered.getAndSet(false)) {
      looks = 0;
      watched.execute(() -> answered.set(true));
    } else {
      looks = waits.getAsBoolean() ? looks + 1 : 0;
    }
    return looks >= LOOKS;
  }

  private static String report() {
    var text =
        new StringBuilder("the scheduler is stopping, since it has been stuck for a minute\n");
    for (Map.Entry<Thread, StackTraceElement[]> thread : Thread.getAllStackTraces().entrySet()) {
      text.append(thread.getKey().getName()).append('\n');
      for (StackTraceElement frame : thread.getValue()) {
        text.append("\tat ").append(frame).append('\n');
      }
    }
    return text.toString();
  }
}
