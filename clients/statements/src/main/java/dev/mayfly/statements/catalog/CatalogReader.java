package dev.mayfly.statements.catalog;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.input.StoreCatalog;
import dev.mayfly.protocol.Hashes;
import dev.mayfly.scheduler.api.SignedIn;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.CatalogListing;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.Head;
import dev.mayfly.scheduler.api.catalog.Read;
import dev.mayfly.sql.script.TableName;
import dev.mayfly.tables.Table;
import dev.mayfly.tables.TableDefinition;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** Reads the catalog and its heads, for one planning of one statement. Thread-safe. */
public final class CatalogReader {
  /** The scheduler's side. */
  @FunctionalInterface
  public interface Entries {
    CatalogListing read(CatalogRequest request) throws IOException;
  }

  /** The grantee that stands for all users. */
  public static final String EVERYONE = "public";

  private final Entries entries;
  private final StoreCatalog storage;
  private final String bucket;
  private final SystemTables system;
  private final Parallel.Call<SignedIn> user;
  private final Map<CatalogRequest, List<CatalogEntry>> listings = new HashMap<>();

  /** A write finds its conflicts from the reads of the very same object. */
  private final Map<Read, Table> tables = new ConcurrentHashMap<>();

  public CatalogReader(
      Entries entries,
      StoreCatalog storage,
      String bucket,
      SystemTables system,
      Parallel.Call<SignedIn> user) {
    this.user = user;
    this.entries = entries;
    this.storage = storage;
    this.bucket = bucket;
    this.system = system;
  }

  public static TableName nameOf(CatalogEntry entry) {
    return TableName.of(entry.name().schema(), entry.name().name());
  }

  public StoreCatalog storage() {
    return storage;
  }

  /** Whether the user is an administrator, or owns an entry under their own name. */
  public boolean isOwn(CatalogEntry entry) throws IOException {
    SignedIn me = user.run();
    return me.admin() || me.name().equalsIgnoreCase(entry.owner());
  }

  public SystemTables system() {
    return system;
  }

  /** The entries of one request are all from one place in the log. */
  public synchronized List<CatalogEntry> list(CatalogRequest request) throws IOException {
    List<CatalogEntry> known = listings.get(request);
    if (known == null) {
      known = entries.read(request).entries();
      listings.put(request, known);
    }
    return known;
  }

  /** A table that is not stored yet. */
  public Table define(TableName name, TableDefinition definition) {
    return Table.define(name.toString(), definition, bucket);
  }

  public Table table(CatalogEntry entry) throws IOException {
    Table known = tables.get(Read.of(entry));
    if (known != null) {
      return known;
    }
    Head head = Objects.requireNonNull(entry.head());
    Table opened =
        Table.open(
            nameOf(entry).toString(),
            new StoredObject(head.key(), head.size(), head.crc32c(), 0),
            bucket,
            storage);
    return tables.computeIfAbsent(Read.of(entry), _ -> opened);
  }

  /** That of a view or an external table. */
  public StoredDefinition definition(CatalogEntry entry) throws IOException {
    Head head = Objects.requireNonNull(entry.head());
    try (InputStream in =
        storage.read(new InputFile(head.key(), head.size(), ""), 0, head.size())) {
      byte[] bytes = in.readAllBytes();
      if ((int) Hashes.crc32c(bytes) != head.crc32c()) {
        throw new IOException(
            "the definition of "
                + nameOf(entry)
                + " is damaged: "
                + head.key()
                + " fails its checksum");
      }
      return StoredDefinition.read(bytes, nameOf(entry));
    }
  }

  public Description describe(CatalogEntry entry) throws IOException {
    if (entry.kind() != EntryKind.TABLE) {
      return definition(entry).describe(nameOf(entry));
    }
    TableDefinition table = table(entry).definition();
    return new Description(
        nameOf(entry),
        table.columns().stream()
            .map(
                each ->
                    new Description.Column(
                        each.name(), each.type(), each.required(), each.comment()))
            .toList(),
        table.comment(),
        null);
  }
}
