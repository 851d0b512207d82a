package dev.mayfly.simulation.storage;

import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.MarkerBody;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.protocol.MarkerKey;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The commits that a bucket holds, in any form. */
public record StoredCommits(Bucket bucket) {
  /** Those in copies, spares and rounds, in order. */
  public Stream<CatalogCommit> all() {
    Stream<CatalogCommit> filed =
        Stream.of(CatalogObjects.COPIES, CatalogObjects.SPARES)
            .flatMap(prefix -> bucket.list(prefix).stream())
            .flatMap(key -> bucket.get(key).stream())
            .flatMap(bytes -> CatalogObjects.decode(bytes, CatalogCommit.parser()).stream());
    return Stream.concat(
            filed, bucket.list(MarkerKey.PREFIX).stream().flatMap(key -> inMarker(key).stream()))
        .distinct()
        .sorted(Comparator.comparing(copy -> CatalogObjects.copyKey(copy.getSummary().getId())));
  }

  public List<CatalogCommit> inMarker(String key) {
    return bucket
        .get(key)
        .flatMap(bytes -> CatalogObjects.decode(bytes, MarkerBody.parser()))
        .map(MarkerBody::getCommitsList)
        .orElse(List.of());
  }

  /** The markers, and their spares, that hold the commit of this number. */
  public List<String> roundsWith(long sequence) {
    return bucket.list(MarkerKey.PREFIX).stream()
        .filter(
            key ->
                inMarker(key).stream()
                    .anyMatch(commit -> commit.getSummary().getId().getSequence() == sequence))
        .toList();
  }
}
