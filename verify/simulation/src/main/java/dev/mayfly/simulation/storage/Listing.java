package dev.mayfly.simulation.storage;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.scheduler.core.Event;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** A manifest, cut down to what the promises are about. */
public record Listing(String owner, long sealedAtMs, List<String> files) {
  /** The key of the newest manifest or tombstone at a path. */
  public static Optional<ManifestKey> newest(Bucket bucket, String path) {
    return bucket.list(path + "/").stream()
        .flatMap(key -> ManifestKey.parse(path, key).stream())
        .reduce((_, later) -> later);
  }

  /** What a reader finds at a path. */
  public static PublishedVersion published(Bucket bucket, String path) {
    return newest(bucket, path)
        .filter(key -> !key.isTombstone())
        .map(
            key ->
                PublishedVersion.newBuilder()
                    .setVersion(key.version())
                    .setOwner(read(bucket, key).owner())
                    .build())
        .orElse(PublishedVersion.getDefaultInstance());
  }

  /** What one job has published at a path. */
  public static Event.Found publishedBy(Bucket bucket, String path, String job) {
    return bucket.list(path + "/").stream()
        .flatMap(key -> ManifestKey.parse(path, key).stream())
        .filter(key -> key.hasFolderOf(job))
        .findAny()
        .map(
            key ->
                new Event.Found(
                    key.isBy(job) ? key.version() : 0, Set.copyOf(read(bucket, key).files())))
        .orElse(new Event.Found(0, Set.of()));
  }

  public static Listing read(Bucket bucket, ManifestKey key) {
    return key.isTombstone()
        ? new Listing("", 0, List.of())
        : decode(bucket.get(key.toString()).orElseThrow());
  }

  public static Listing decode(ByteString bytes) {
    List<String> lines = bytes.toStringUtf8().lines().toList();
    return new Listing(lines.get(0), Long.parseLong(lines.get(1)), lines.subList(2, lines.size()));
  }

  public ByteString encode() {
    return ByteString.copyFromUtf8(owner + "\n" + sealedAtMs + "\n" + String.join("\n", files));
  }
}
