package dev.mayfly.benchmarks.harness;

import dev.mayfly.platform.admin.FiredFault;
import dev.mayfly.platform.admin.Injection;
import dev.mayfly.platform.admin.InvocationView;
import dev.mayfly.platform.admin.PlatformClient;
import dev.mayfly.platform.profile.FaultKind;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/**
 * Workers that are still cut off or frozen after their job has ended. A whole fleet would stand
 * idle for up to a minute until the last had come back and left.
 */
final class Zombies {
  private Zombies() {}

  /** Kills them, and returns the seconds that their faults still had to last, in all. */
  static double end(PlatformClient platform) throws IOException {
    Map<String, Long> faultEndsMs = new HashMap<>();
    for (FiredFault fault : platform.faults().fired()) {
      faultEndsMs.merge(fault.victim().id(), fault.at() + fault.duration().toMillis(), Math::max);
    }
    long sparedMs = 0;
    for (InvocationView run : platform.invocations()) {
      long leftMs = faultEndsMs.getOrDefault(run.id(), 0L) - System.currentTimeMillis();
      if (run.ending() == null && leftMs > 0 && killed(platform, run)) {
        sparedMs += leftMs;
      }
    }
    return (double) sparedMs / 1000;
  }

  private static boolean killed(PlatformClient platform, InvocationView run) throws IOException {
    try {
      return !platform.inject(Injection.into(run.sandbox(), FaultKind.KILL)).isEmpty();
    } catch (PlatformClient.Refused leftMeanwhile) {
      return false;
    }
  }
}
