package dev.mayfly.statements;

import dev.mayfly.catalogs.Entries;
import dev.mayfly.scheduler.api.catalog.CatalogListing;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.Head;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Remembers the heads that one planning was shown. Nothing pins them until its job starts, so their
 * files may be deleted under it. Thread-safe.
 */
final class WatchedEntries implements Entries {
  private final Entries scheduler;
  private final Map<CatalogRequest, Set<Head>> shown = new ConcurrentHashMap<>();

  WatchedEntries(Entries scheduler) {
    this.scheduler = scheduler;
  }

  @Override
  public CatalogListing read(CatalogRequest request) throws IOException {
    CatalogListing listing = scheduler.read(request);
    shown.put(request, headsIn(listing));
    return listing;
  }

  boolean haveMoved() throws IOException {
    for (var earlier : shown.entrySet()) {
      if (!earlier.getValue().isEmpty()
          && !headsIn(scheduler.read(earlier.getKey())).containsAll(earlier.getValue())) {
        return true;
      }
    }
    return false;
  }

  private static Set<Head> headsIn(CatalogListing listing) {
    return listing.entries().stream()
        .flatMap(entry -> Stream.ofNullable(entry.head()))
        .collect(Collectors.toSet());
  }
}
