package dev.mayfly.scheduler.api.catalog;

import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * The wanted entries that exist and that the caller may see, in order of name.
 *
 * @param sequence the number of the catalog's last commit. Listings with equal numbers agree
 * @param closed those that views read, and that the caller may not read directly
 */
public record CatalogListing(long sequence, List<CatalogEntry> entries, List<EntryName> closed) {
  public CatalogListing {
    closed = Objects.requireNonNullElse(closed, List.of());
  }

  public CatalogListing(long sequence, List<CatalogEntry> entries) {
    this(sequence, entries, List.of());
  }

  public Optional<CatalogEntry> find(EntryName name) {
    return entries.stream().filter(entry -> entry.name().equals(name)).findFirst();
  }
}
