package dev.mayfly.catalogs.reading;

import dev.mayfly.catalogs.AttachedCatalogs;
import dev.mayfly.client.input.StoreCatalog;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.sql.script.TableName;
import java.io.IOException;
import java.util.List;
import java.util.Objects;

/** What the tables that describe the catalog are made from. */
public interface CatalogSource {
  /** The grantee that stands for all users. */
  String EVERYONE = "public";

  static TableName nameOf(CatalogEntry entry) {
    EntryName name = entry.name();
    return new TableName(
        Objects.requireNonNullElse(name.catalog(), TableName.CATALOG), name.schema(), name.name());
  }

  /** The entries of one request are all from one place in the log. */
  List<CatalogEntry> list(CatalogRequest request) throws IOException;

  Description describe(CatalogEntry entry) throws IOException;

  StoreCatalog storage();

  AttachedCatalogs attached();
}
