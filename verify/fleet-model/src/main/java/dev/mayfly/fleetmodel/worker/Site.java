package dev.mayfly.fleetmodel.worker;

import dev.mayfly.fleetmodel.ground.Ground;
import dev.mayfly.fleetmodel.ground.Store;
import dev.mayfly.fleetmodel.job.PlannedJob;
import dev.mayfly.scheduler.core.Settings;
import dev.mayfly.simulation.storage.Bucket;
import dev.mayfly.simulation.world.World;

/** What all the workers of a run share. */
public record Site(
    World world, Ground ground, Settings settings, Store store, Bucket bucket, PlannedJob job) {
  long nowMs() {
    return world.nowMs();
  }

  double linkBytesInARound() {
    return settings.speeds().linkBytesPerSecond() * Ground.ROUND_SECONDS;
  }
}
