package dev.mayfly.simulation.storage;

import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.protocol.OutputSites;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;

/** The product's own look at an output path and its folder, on the simulated bucket. */
public record Outputs(Bucket bucket) implements OutputSites.Shelf {
  /** The one folder to which any analyst may add. */
  public static final String SHARED = "team";

  public PublishedVersion look(String path, String analyst, boolean removes) {
    try {
      return new OutputSites(this, Set.of(SHARED)).look(path, analyst, removes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public List<String> keys(String prefix) {
    return bucket.list(prefix);
  }

  @Override
  public List<String> someKeys(String prefix) {
    return keys(prefix).stream().limit(1).toList();
  }

  @Override
  public boolean has(String key) {
    return bucket.get(key).isPresent();
  }

  @Override
  public String owner(ManifestKey version) {
    return Listing.read(bucket, version).owner();
  }

  @Override
  public boolean ownsAny(String analyst, List<ManifestKey> versions) {
    return versions.stream().map(this::owner).anyMatch(analyst::equals);
  }
}
