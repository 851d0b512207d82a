package dev.mayfly.scheduler.api.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks for entries as of one place in the log.
 *
 * @param names entries that are wanted. Each comes with its schema, and a view with all that it
 *     reads, through any number of views
 * @param selected those whose rows are to be read. The request is refused unless the caller may
 *     read them, since a plan and its errors already tell of the data
 * @param changed those that are to be changed. It is refused unless the caller may do that
 * @param contentsOf schemas whose entries are all wanted
 * @param schemas whether every schema and role is wanted
 * @param everything whether every entry is wanted
 * @param pastMs the latest time as of which the selected ones are to be read, or zero. The answer
 *     waits until none of them can gain a commit of that time or an earlier one
 * @param catalogs whether the attached catalogs and their entries are wanted, which no other
 *     listing has. A name in one of them stands for the narrowest of its entries that exists
 */
public record CatalogRequest(
    List<EntryName> names,
    List<EntryName> selected,
    List<Change> changed,
    List<String> contentsOf,
    boolean schemas,
    boolean everything,
    long pastMs,
    @Nullable Boolean catalogs) {
  public static final CatalogRequest CATALOGS =
      new CatalogRequest(List.of(), List.of(), List.of(), List.of(), false, false, 0, true);

  public static final CatalogRequest SCHEMAS =
      new CatalogRequest(List.of(), List.of(), List.of(), List.of(), true, false, 0);
  public static final CatalogRequest EVERYTHING =
      new CatalogRequest(List.of(), List.of(), List.of(), List.of(), true, true, 0);

  /**
   * A new head that an entry is to get.
   *
   * @param privileges those that it needs. With none, it is for the owner alone
   */
  public record Change(EntryName name, List<Privilege> privileges) {}

  public CatalogRequest {
    changed = changed == null ? List.of() : changed;
  }

  public CatalogRequest(
      List<EntryName> names,
      List<EntryName> selected,
      List<Change> changed,
      List<String> contentsOf,
      boolean schemas,
      boolean everything,
      long pastMs) {
    this(names, selected, changed, contentsOf, schemas, everything, pastMs, null);
  }

  public static CatalogRequest named(List<EntryName> names) {
    return selecting(names, List.of());
  }

  public static CatalogRequest selecting(List<EntryName> names, List<EntryName> selected) {
    return new CatalogRequest(names, selected, List.of(), List.of(), false, false, 0);
  }

  public CatalogRequest changing(List<Change> changes) {
    return new CatalogRequest(
        names, selected, changes, contentsOf, schemas, everything, pastMs, catalogs);
  }

  public CatalogRequest asOf(long timeMs) {
    return new CatalogRequest(
        names, selected, changed, contentsOf, schemas, everything, timeMs, catalogs);
  }

  public static CatalogRequest inSchema(String schema) {
    return new CatalogRequest(List.of(), List.of(), List.of(), List.of(schema), false, false, 0);
  }
}
