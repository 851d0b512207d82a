package dev.mayfly.scheduler.core.rights;

import dev.mayfly.proto.RowSource;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.EntryName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Fetches each entry once, since that converts all of its grants. */
final class RememberedCatalog implements Rights.Catalog {
  private final Rights.Catalog source;
  private final Map<String, CatalogEntry> ids = new HashMap<>();
  private final Map<EntryName, CatalogEntry> names = new HashMap<>();

  RememberedCatalog(Rights.Catalog source) {
    this.source = source;
  }

  @Override
  public @Nullable CatalogEntry byId(String id) {
    return ids.computeIfAbsent(id, key -> source.byId(key));
  }

  @Override
  public @Nullable CatalogEntry byName(EntryName name) {
    return names.computeIfAbsent(name, key -> source.byName(key));
  }

  @Override
  public List<RowSource> rowSourcesOf(String id) {
    return source.rowSourcesOf(id);
  }
}
