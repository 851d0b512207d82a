package dev.mayfly.catalogs;

import dev.mayfly.scheduler.api.catalog.CatalogListing;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import java.io.IOException;

/** The catalog in the log. It refuses a request that its user has no right to make. */
@FunctionalInterface
public interface Entries {
  CatalogListing read(CatalogRequest request) throws IOException;
}
