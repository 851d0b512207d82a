package dev.mayfly.benchmarks.harness;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** What this machine has room for. */
public final class Machine {
  private Machine() {}

  /** How many of the wanted workers its cores and memory hold. */
  public static int holds(int wanted, int perCore, long bytesEach) {
    long memory =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long cores = Runtime.getRuntime().availableProcessors();
    return (int) Math.min(Math.min(wanted, perCore * cores), memory / bytesEach);
  }
}
