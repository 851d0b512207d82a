package dev.mayfly.statements.catalog;

import dev.mayfly.client.Parallel;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.sql.script.TableName;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The entries that a user may see and that a query may want. They are fetched at their first use.
 */
public final class CatalogContents {
  /** Of the comments that one question reads. No answer of a gateway is longer. */
  private static final long MOST_TEXT = 32 << 20;

  private final CatalogReader reader;
  private final boolean withComments;
  private final Map<String, Long> textBySchema = new HashMap<>();
  private long text;
  private final NameFilter filter;
  private @Nullable List<CatalogEntry> entries;

  /** Lists the catalog, unless the entries are already known. */
  CatalogContents(
      CatalogReader reader,
      NameFilter filter,
      @Nullable List<CatalogEntry> entries,
      boolean withComments) {
    this.withComments = withComments;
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
    return Parallel.map(wanted.toList(), Parallel.TRANSFERS, this::describe).stream();
  }

  private Description describe(CatalogEntry entry) throws IOException {
    Description whole = reader.describe(entry);
    Description wanted = withComments ? whole : whole.withoutComments();
    count(entry.name().schema(), wanted.lengthOfComments());
    return wanted;
  }

  private synchronized void count(String schema, long length) {
    textBySchema.merge(schema, length, Long::sum);
    text += length;
    if (text > MOST_TEXT) {
      throw new IllegalArgumentException(
          "The comments that this asks for have over %d characters, most of all in the schema %s; ask for some schemas or tables by name, or for no comments"
              .formatted(
                  MOST_TEXT,
                  Collections.max(textBySchema.entrySet(), Map.Entry.comparingByValue()).getKey()));
    }
  }

  /** Describes the {@link #relations} and the {@link #builtIn} tables, without views' queries. */
  public Stream<Description> descriptions() throws IOException {
    return Stream.concat(
        builtIn(),
        Parallel.map(
            relations().toList(), Parallel.TRANSFERS, entry -> describe(entry).withoutQuery())
            .stream());
  }
}
