package dev.mayfly.platform.host;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A command that runs beside a host's first workers, which do without its result. */
public final class Preparation {
  private static final Logger LOG = LoggerFactory.getLogger(Preparation.class);
  private static final int TRIES = 5;

  private Preparation() {}

  /** Repeats the command while it fails, after a pause that doubles. It ends with this process. */
  public static Thread start(List<String> command, Duration firstPause) {
    LOG.info("Workers may start slowly until this has ended: {}", String.join(" ", command));
    ProcessBuilder builder =
        new ProcessBuilder(
                Stream.concat(Launcher.DIE_WITH_PARENT.stream(), command.stream()).toList())
            .inheritIO();
    builder.environment().keySet().removeIf(variable -> variable.startsWith("MAYFLY_"));
    return Thread.ofPlatform().name("preparation").daemon().start(() -> run(builder, firstPause));
  }

  private static void run(ProcessBuilder command, Duration firstPause) {
    try {
      for (int tries = 1; ; tries++) {
        int status = command.start().waitFor();
        LOG.info("The workers' preparation has ended with status {}", status);
        if (status == 0 || tries == TRIES) {
          return;
        }
        Thread.sleep(firstPause.multipliedBy(1L << (tries - 1)));
      }
    } catch (IOException e) {
      LOG.warn("The workers' preparation can't start: {}", e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
