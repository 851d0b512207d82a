package dev.mayfly.scheduler.api.catalog;

import java.util.List;
import java.util.Optional;

/**
 * The wanted entries that exist and that the caller may see, in order of name.
 *
 * @param sequence the number of the catalog's last commit. Listings with equal numbers agree
 */
public record CatalogListing(long sequence, List<CatalogEntry> entries) {
  public Optional<CatalogEntry> find(EntryName name) {
    return entries.stream().filter(entry -> entry.name().equals(name)).findFirst();
  }
}
