package dev.mayfly.fleetmodel;

import dev.mayfly.fleetmodel.ground.Ground;
import dev.mayfly.fleetmodel.job.Workload;
import dev.mayfly.fleetmodel.worker.Platform;
import dev.mayfly.scheduler.api.ClusterSpeeds;
import dev.mayfly.scheduler.core.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * One job, the fleet that runs it, and what goes wrong.
 *
 * @param workerMb the sizes of worker on offer
 * @param faults the share of invocations that go wrong, in the standard mix
 * @param planning how long the command takes to start, list and plan
 */
public record Scenario(
    Workload workload,
    int slots,
    int linkMbit,
    List<Integer> workerMb,
    Ground ground,
    double faults,
    List<Trouble> troubles,
    Duration planning,
    int scratchBuckets) {

  /** The input's bytes over all the links. */
  public double limitSeconds() {
    return (double) workload.bytesToScan() / slots / speeds().linkBytesPerSecond();
  }

  private ClusterSpeeds speeds() {
    ClusterSpeeds usual = ClusterSpeeds.DEFAULTS;
    return new ClusterSpeeds(
        linkMbit,
        usual.storeMbit(),
        usual.readsPerSecond(),
        usual.writesPerSecond(),
        usual.latencyMs(),
        usual.findsReadRate(),
        scratchBuckets);
  }

  /** The defaults, with enough functions of each size to start all slots at once. */
  Settings settings() {
    List<String> functions = new ArrayList<>();
    for (int size : workerMb) {
      for (int index = 0; index * Platform.STARTS_PER_FUNCTION < slots; index++) {
        functions.add("worker-%d-%d=%dMB".formatted(size, index, size));
      }
    }
    return Settings.DEFAULTS.withSlots(slots).withFunctions(functions).withSpeeds(speeds());
  }
}
