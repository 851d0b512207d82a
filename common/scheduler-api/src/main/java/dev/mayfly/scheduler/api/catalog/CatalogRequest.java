package dev.mayfly.scheduler.api.catalog;

import java.util.List;

/**
 * Asks for entries as of one place in the log.
 *
 * @param names entries that are wanted. Each comes with its schema, and a view with all that it
 *     reads, through any number of views
 * @param contentsOf schemas whose entries are all wanted
 * @param schemas whether every schema and role is wanted
 * @param everything whether every entry is wanted
 */
public record CatalogRequest(
    List<EntryName> names, List<String> contentsOf, boolean schemas, boolean everything) {
  public static final CatalogRequest SCHEMAS =
      new CatalogRequest(List.of(), List.of(), true, false);
  public static final CatalogRequest EVERYTHING =
      new CatalogRequest(List.of(), List.of(), true, true);

  public static CatalogRequest named(List<EntryName> names) {
    return new CatalogRequest(names, List.of(), false, false);
  }

  public static CatalogRequest inSchema(String schema) {
    return new CatalogRequest(List.of(), List.of(schema), false, false);
  }
}
