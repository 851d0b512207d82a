package dev.mayfly.scheduler.api.catalog;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The wanted entries that exist and that the caller may see, in order of name.
 *
 * @param sequence the number of the catalog's last commit. Listings with equal numbers agree
 * @param closed those that views read, and that the caller may not read directly, and the attached
 *     catalogs on which the caller has no right
 * @param level the cluster's, or null from a scheduler of 0.6.0
 */
public record CatalogListing(
    long sequence, List<CatalogEntry> entries, List<EntryName> closed, @Nullable Integer level) {
  public CatalogListing {
    closed = Objects.requireNonNullElse(closed, List.of());
  }

  public CatalogListing(long sequence, List<CatalogEntry> entries, List<EntryName> closed) {
    this(sequence, entries, closed, null);
  }

  public CatalogListing atLevel(int now) {
    return new CatalogListing(sequence, entries, closed, now);
  }

  public CatalogListing(long sequence, List<CatalogEntry> entries) {
    this(sequence, entries, List.of());
  }

  public Optional<CatalogEntry> find(EntryName name) {
    return entries.stream().filter(entry -> entry.name().equals(name)).findFirst();
  }

  /**
   * The entry whose rights count for a table of an attached catalog: its own if that is bound to
   * this UUID, or else its schema's or its catalog's.
   */
  public Optional<CatalogEntry> governing(EntryName table, String uuid) {
    return table.governors().stream()
        .flatMap(name -> find(name).stream())
        .filter(
            entry ->
                entry.kind() != EntryKind.ATTACHED_TABLE
                    || Attachment.ofTable(uuid).equals(entry.attachment()))
        .findFirst();
  }
}
