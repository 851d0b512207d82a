package dev.mayfly.http;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Keeps virtual threads running. One that loads a class keeps its carrier thread while it waits for
 * a lock, and the next in line for that lock may be a virtual thread that needs a carrier. Once all
 * carriers wait like that, no thread of the process can load a class again. So there are more
 * carriers for as long as no virtual thread gets a turn.
 */
public final class Carriers {
  private static final Duration STEP = Duration.ofMillis(500);

  /** The JDK's limit. A carrier is started only once a thread needs it. */
  private static final int MOST = Short.MAX_VALUE;

  // All that a step needs is loaded beforehand.
  private final VirtualThreadSchedulerMXBean scheduler =
      ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
  private final int usual = scheduler.getParallelism();
  private final AtomicLong turns = new AtomicLong();
  private final Runnable probe = turns::incrementAndGet;

  private Carriers() {}

  /** Watches this process from now on. Call it before the first virtual thread starts. */
  public static void watch() {
    Thread.ofPlatform().name("carriers").daemon().start(new Carriers()::run);
  }

  private void run() {
    int carriers = usual;
    while (true) {
      scheduler.setParallelism(carriers);
      long before = turns.get();
      Thread.startVirtualThread(probe);
      LockSupport.parkNanos(STEP.toNanos());
      carriers = turns.get() == before ? Math.min(MOST, 2 * carriers) : usual;
    }
  }
}
