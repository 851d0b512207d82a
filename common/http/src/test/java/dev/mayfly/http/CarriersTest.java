package dev.mayfly.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CarriersTest {
  @Test
  void aProcessGoesOnAlthoughEveryCarrierWaitsForAClass() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djdk.virtualThreadScheduler.parallelism=1",
                "-cp",
                System.getProperty("java.class.path"),
                Knot.class.getName())
            .start();
    try {
      assertThat(process.waitFor(30, TimeUnit.SECONDS)).as("it ends").isTrue();
      assertThat(process.exitValue()).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  /** The lock stands for that of a JAR, which loading a class and reading a resource both take. */
  static final class Knot {
    private static final Object JAR = new Object();
    private static final CountDownLatch READERS = new CountDownLatch(2);

    private Knot() {}

    public static void main(String[] arguments) throws InterruptedException {
      Carriers.watch();
      CountDownLatch mounted = new CountDownLatch(1);
      synchronized (JAR) {
        awaitBlocked(Thread.startVirtualThread(Knot::read));
        awaitBlocked(Thread.ofPlatform().daemon().start(() -> Loaded.use()));
        Thread.startVirtualThread(
            () -> {
              mounted.countDown();
              Loaded.use();
            });
        mounted.await();
      }
      READERS.await();
    }

    private static void read() {
      synchronized (JAR) {
        READERS.countDown();
      }
    }

    private static void awaitBlocked(Thread thread) throws InterruptedException {
      do {
        Thread.sleep(100);
      } while (thread.getState() != Thread.State.BLOCKED);
    }
  }

  private static final class Loaded {
    static {
      Knot.read();
    }

    static void use() {
      // Calling it initializes the class.
    }
  }
}
