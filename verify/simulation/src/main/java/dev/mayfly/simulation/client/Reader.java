package dev.mayfly.simulation.client;

import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.simulation.check.OutputChecks;
import dev.mayfly.simulation.storage.Bucket;
import dev.mayfly.simulation.storage.Listing;
import dev.mayfly.simulation.world.World;
import java.util.List;
import java.util.Optional;

/** Polls output paths, and takes its time between listing one and fetching what it found. */
public final class Reader {
  private final World world;
  private final Bucket bucket;
  private final OutputChecks checks;
  private final List<String> paths;

  public Reader(World world, Bucket bucket, OutputChecks checks, List<String> paths) {
    this.world = world;
    this.bucket = bucket;
    this.checks = checks;
    this.paths = paths;
  }

  /** Polls from now on. */
  public void poll() {
    String path = world.pick(paths);
    Optional<ManifestKey> newest = Listing.newest(bucket, path);
    checks.listed(path, newest);
    newest
        .filter(key -> !key.isTombstone())
        .ifPresent(manifest -> world.after(world.between(0, 5000), () -> checks.read(manifest)));
    world.after(world.between(500, 6000), this::poll);
  }
}
