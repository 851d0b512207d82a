package dev.mayfly.statements.catalog;

import dev.mayfly.client.Parallel;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.sql.script.TableName;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The entries that a user may see and that a query may want. They are fetched at their first use.
 */
public final class CatalogContents {
  private final CatalogReader reader;
  private final NameFilter filter;
  private @Nullable List<CatalogEntry> entries;

  /** Lists the catalog, unless the entries are already known. */
  CatalogContents(CatalogReader reader, NameFilter filter, @Nullable List<CatalogEntry> entries) {
    this.reader = reader;
    this.filter = filter;
    this.entries = entries;
  }

  /** The schemas' names, with {@code information_schema}. */
  public Stream<String> schemas() throws IOException {
    return Stream.concat(
        Stream.of(TableName.INFORMATION_SCHEMA),
        reader.list(CatalogRequest.SCHEMAS).stream()
            .filter(entry -> entry.kind() == EntryKind.SCHEMA)
            .map(entry -> entry.name().schema()));
  }

  /** The roles' names. Any other grantee is a user, or everyone. */
  Stream<String> roles() throws IOException {
    return reader.list(CatalogRequest.SCHEMAS).stream()
        .filter(entry -> entry.kind() == EntryKind.ROLE)
        .map(entry -> entry.name().name());
  }

  /** The stored tables, views and external tables. */
  public Stream<CatalogEntry> relations() throws IOException {
    if (entries == null) {
      entries = reader.list(filter.request());
    }
    return entries.stream()
        .filter(entry -> entry.kind() != EntryKind.SCHEMA && entry.kind() != EntryKind.ROLE)
        .filter(entry -> filter.admits(CatalogReader.nameOf(entry)));
  }

  /** The tables of {@code information_schema} itself. */
  public Stream<Description> builtIn() {
    return InformationSchema.TABLES.stream()
        .filter(table -> filter.admits(table.name()))
        .map(
            table ->
                new Description(table.name(), Description.Column.of(table.columns()), null, null));
  }

  /** Reads one object for each entry. */
  public Stream<Description> describe(Stream<CatalogEntry> wanted) throws IOException {
    return Parallel.map(wanted.toList(), Parallel.TRANSFERS, reader::describe).stream();
  }

  /** Describes the {@link #relations} and the {@link #builtIn} tables. */
  public Stream<Description> descriptions() throws IOException {
    return Stream.concat(builtIn(), describe(relations()));
  }
}
