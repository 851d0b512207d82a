package dev.mayfly.catalogs.reading;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.catalogs.AttachedCatalogs;
import dev.mayfly.client.Parallel;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.sql.script.TableName;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The entries that a user may see and that a query may want. They are fetched at their first use.
 */
public final class CatalogContents {
  private static final int AT_ONCE = 4 * Parallel.TRANSFERS;
  private static final int SCHEMAS_AT_ONCE = 4;

  /** How much may be described before {@link RowShelf.Needed} is thrown. */
  enum Limit {
    /** In characters of comments. */
    MEMORY(32 << 20),
    /** In bytes, which leaves room for any other rows in a gateway's answer. */
    ONE_ANSWER(24 << 20),
    NONE(Long.MAX_VALUE);

    final long most;

    Limit(long most) {
      this.most = most;
    }
  }

  private final CatalogSource reader;
  private final boolean withComments;
  private final Limit limit;
  private final Map<String, Long> textBySchema = new HashMap<>();
  private long text;
  private final NameFilter filter;

  /** The one catalog that is asked about, or null for all. */
  private final @Nullable String only;

  private final boolean isListing;
  private @Nullable List<CatalogEntry> entries;

  /** Lists the catalog, unless the entries are already known. */
  CatalogContents(
      CatalogSource reader,
      @Nullable String only,
      NameFilter filter,
      @Nullable List<CatalogEntry> entries,
      boolean withComments,
      Limit limit) {
    this.limit = limit;
    this.withComments = withComments;
    this.reader = reader;
    this.filter = filter;
    this.only = only;
    this.isListing = entries == null;
    this.entries = entries;
  }

  /** The catalogs' names. */
  public Stream<String> catalogs() throws IOException {
    Stream<String> all =
        only != null
            ? Stream.of(only)
            : Stream.concat(Stream.of(TableName.CATALOG), reader.attached().catalogs().stream());
    return all.filter(name -> filter.admits(new TableName(name, "", "")));
  }

  /** The schemas' names, with {@code information_schema}. */
  public Stream<TableName> schemas() throws IOException {
    List<TableName> all = new ArrayList<>();
    for (String catalog : catalogs().toList()) {
      all.add(new TableName(catalog, TableName.INFORMATION_SCHEMA, ""));
      if (catalog.equals(TableName.CATALOG)) {
        reader.list(CatalogRequest.SCHEMAS).stream()
            .filter(entry -> entry.kind() == EntryKind.SCHEMA)
            .map(CatalogSource::nameOf)
            .forEach(all::add);
      } else {
        unlessDown(() -> reader.attached().schemasOf(catalog))
            .forEach(schema -> all.add(new TableName(catalog, schema, "")));
      }
    }
    return all.stream();
  }

  /** An attached catalog that is down must not fail a question about all catalogs. */
  private <T> List<T> unlessDown(Parallel.Call<List<T>> listing) throws IOException {
    try {
      return listing.run();
    } catch (BadInputException e) {
      if (only != null) {
        throw e;
      }
      return List.of();
    }
  }

  private List<CatalogEntry> entriesOf(String catalog) throws IOException {
    if (catalog.equals(TableName.CATALOG)) {
      return reader.list(
          filter.schema().map(CatalogRequest::inSchema).orElse(CatalogRequest.EVERYTHING));
    }
    AttachedCatalogs attached = reader.attached();
    List<String> schemas =
        filter.schema().isPresent()
            ? filter.schema().stream().toList()
            : attached.schemasOf(catalog);
    return Parallel.map(
            schemas.stream()
                .filter(
                    schema ->
                        !schema.equals(TableName.INFORMATION_SCHEMA)
                            && filter.admits(new TableName(catalog, schema, "")))
                .toList(),
            SCHEMAS_AT_ONCE,
            schema -> attached.tablesOf(EntryName.attached(catalog, schema, "")))
        .stream()
        .flatMap(List::stream)
        .toList();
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
      List<CatalogEntry> all = new ArrayList<>();
      for (String catalog : catalogs().toList()) {
        all.addAll(unlessDown(() -> entriesOf(catalog)));
      }
      entries = all;
    }
    return entries.stream()
        .filter(entry -> entry.kind() != EntryKind.SCHEMA && entry.kind() != EntryKind.ROLE)
        .filter(entry -> filter.admits(CatalogSource.nameOf(entry)));
  }

  /** The tables of {@code information_schema} itself. */
  public Stream<Description> builtIn() throws IOException {
    return catalogs()
        .flatMap(InformationSchema::descriptions)
        .filter(table -> filter.admits(table.name()));
  }

  /** Reads one object for each entry, as the stream is used. */
  public Stream<Description> describe(Stream<CatalogEntry> wanted) throws IOException {
    return describe(wanted, true);
  }

  private Stream<Description> describe(Stream<CatalogEntry> wanted, boolean withQueries) {
    return wanted
        .gather(Gatherers.windowFixed(AT_ONCE))
        .flatMap(some -> describeAll(some, withQueries));
  }

  private Stream<Description> describeAll(List<CatalogEntry> some, boolean withQueries) {
    try {
      return Parallel.map(some, Parallel.TRANSFERS, entry -> describe(entry, withQueries)).stream();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Description describe(CatalogEntry entry, boolean withQuery) throws IOException {
    Description stored = stored(entry);
    Description whole = withQuery ? stored : stored.withoutQuery();
    Description wanted = withComments ? whole : whole.withoutComments();
    count(
        entry.name().schema(),
        limit == Limit.ONE_ANSWER ? wanted.mostBytes() : wanted.lengthOfComments());
    return wanted;
  }

  /** Nor must one of its tables that can't be read fail a listing of every table's columns. */
  private Description stored(CatalogEntry entry) throws IOException {
    try {
      return reader.describe(entry);
    } catch (BadInputException e) {
      if (!isListing || entry.kind() != EntryKind.ATTACHED_TABLE) {
        throw e;
      }
      return new Description(CatalogSource.nameOf(entry), List.of(), null, null);
    }
  }

  private synchronized void count(String schema, long length) {
    textBySchema.merge(schema, length, Long::sum);
    text += length;
    if (text > limit.most) {
      throw new RowShelf.Needed(
          "The comments that this asks for have over %d characters, most of all in the schema %s; ask for some schemas or tables by name, or for no comments"
              .formatted(
                  limit.most,
                  Collections.max(textBySchema.entrySet(), Map.Entry.comparingByValue()).getKey()));
    }
  }

  /** Describes the {@link #relations} and the {@link #builtIn} tables, without views' queries. */
  public Stream<Description> descriptions() throws IOException {
    return Stream.concat(builtIn(), describe(relations(), false));
  }
}
