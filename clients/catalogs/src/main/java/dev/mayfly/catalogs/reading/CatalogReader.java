package dev.mayfly.catalogs.reading;

import static dev.mayfly.catalogs.reading.CatalogSource.nameOf;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.catalogs.AttachedCatalogs;
import dev.mayfly.catalogs.AttachedChanges;
import dev.mayfly.catalogs.AttachedTable;
import dev.mayfly.catalogs.Entries;
import dev.mayfly.catalogs.Remote;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.Threads;
import dev.mayfly.client.WholeObjects;
import dev.mayfly.client.input.StoreCatalog;
import dev.mayfly.formats.IcebergOptions;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.protocol.Hashes;
import dev.mayfly.scheduler.api.SignedIn;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.CatalogListing;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.Head;
import dev.mayfly.scheduler.api.catalog.Privilege;
import dev.mayfly.scheduler.api.catalog.Read;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.sql.script.TableName;
import dev.mayfly.tables.Definitions;
import dev.mayfly.tables.MaterializedView;
import dev.mayfly.tables.Table;
import dev.mayfly.tables.TableDefinition;
import dev.mayfly.tables.outside.OutsideFiles;
import dev.mayfly.tables.outside.OutsideTable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the catalog and its heads, for one planning of one statement. Thread-safe. */
public final class CatalogReader implements CatalogSource {

  /** The catalog as the earlier steps of a transaction have left it. */
  public interface Overlay extends Entries {
    /** Null if the transaction does not name it. */
    @Nullable Table table(CatalogEntry entry) throws IOException;

    /** Null unless the transaction has made it. */
    byte @Nullable [] head(CatalogEntry entry);
  }

  private final Entries entries;
  private final StoreCatalog storage;
  private final String bucket;
  private final OutsideFiles outside;
  private final AttachedCatalogs attached;

  /** The attached tables that it has opened for changes or questions, by their UUIDs. */
  private final Map<String, AttachedTable> targets = new ConcurrentHashMap<>();

  private final SystemTables system;
  private final Parallel.Call<SignedIn> user;
  private volatile int level;
  private long sequence = Long.MAX_VALUE;
  private final Map<CatalogRequest, List<CatalogEntry>> listings = new HashMap<>();
  private final Set<EntryName> closed = ConcurrentHashMap.newKeySet();

  /** A write finds its conflicts from the reads of the very same object. */
  private final Map<Read, Table> tables = new ConcurrentHashMap<>();

  private final Map<Read, Future<byte[]>> definitions = new ConcurrentHashMap<>();

  /** Every use of one in a statement reads the same version. */
  private final Map<List<?>, OutsideTable> outsideTables;

  public CatalogReader(
      Entries entries,
      StoreCatalog storage,
      String bucket,
      WholeObjects objects,
      Remote remote,
      SystemTables system,
      Parallel.Call<SignedIn> user) {
    this.user = user;
    this.entries = entries;
    this.storage = storage;
    this.bucket = bucket;
    this.outside = new OutsideFiles(objects::open, objects::sizeOf, objects::list, bucket);
    this.system = system;
    outsideTables = new ConcurrentHashMap<>();
    attached = new AttachedCatalogs(entries, remote, outside, outsideTables);
  }

  /** The reader of one step of a transaction, which began on a cluster of some level. */
  public CatalogReader(
      CatalogReader whole, Overlay overlay, Map<List<?>, OutsideTable> outsideTables, int level) {
    this.level = level;
    user = whole.user;
    entries = overlay;
    storage = whole.storage;
    bucket = whole.bucket;
    outside = whole.outside;
    system = whole.system;
    this.outsideTables = outsideTables;
    attached = whole.attached.keeping(outsideTables);
  }

  @Override
  public StoreCatalog storage() {
    return storage;
  }

  @Override
  public AttachedCatalogs attached() {
    return attached;
  }

  /** What plans the definitions in attached catalogs. */
  public AttachedChanges attachedChanges() throws IOException {
    return new AttachedChanges(attached, entries, user.run());
  }

  /**
   * What a statement's target in an attached catalog stands for, if it exists.
   *
   * @param judged the request that has named it
   */
  public Optional<CatalogEntry> standInFor(EntryName name, CatalogRequest judged)
      throws IOException {
    if (name.name().isEmpty()) {
      return attached.has(name) ? Optional.of(AttachedCatalogs.standInFor(name)) : Optional.empty();
    }
    Optional<AttachedTable> table = Optional.ofNullable(attached.open(name, list(judged), judged));
    table.ifPresent(found -> targets.put(found.version().uuid(), found));
    return table.map(AttachedTable::standIn);
  }

  /** The write that gives a table new rows. */
  public Write commit(CatalogEntry table, List<Privilege> needed) {
    AttachedTable target = targets.get(table.id());
    return target == null ? Write.commit(table, needed) : target.commit(needed);
  }

  /** The cluster's level as of the last listing, or zero if none has told it. */
  public int level() {
    return level;
  }

  /** The name of the cluster's bucket. */
  public String bucket() {
    return bucket;
  }

  /** That of the catalog's last commit at its first listing, or zero if it has had none. */
  public synchronized long sequence() {
    return listings.isEmpty() ? 0 : sequence;
  }

  public String userName() throws IOException {
    return user.run().name();
  }

  /** Whether the user is an administrator, or owns an entry under their own name. */
  public boolean isOwn(CatalogEntry entry) throws IOException {
    SignedIn me = user.run();
    return me.admin() || me.name().equalsIgnoreCase(entry.owner());
  }

  /** Whether the user can get at all the rows of some entries, if only with the bucket's keys. */
  public boolean mayRead(List<EntryName> names) throws IOException {
    return Collections.disjoint(closed, names) || user.run().trusted();
  }

  /** Those that the listed views read, and that the user may not read directly. */
  public List<EntryName> closed() {
    return List.copyOf(closed);
  }

  public SystemTables system() {
    return system;
  }

  @Override
  public synchronized List<CatalogEntry> list(CatalogRequest request) throws IOException {
    List<CatalogEntry> known = listings.get(request);
    if (known == null) {
      CatalogListing listing = entries.read(request);
      listing.entries().stream()
          .flatMap(entry -> entry.viewReads().stream())
          .filter(Set.copyOf(listing.closed())::contains)
          .forEach(closed::add);
      level = Objects.requireNonNullElse(listing.level(), level);
      sequence = Math.min(sequence, listing.sequence());
      known = listing.entries();
      listings.put(request, known);
    }
    return known;
  }

  /** A table that is not stored yet. */
  public Table define(TableName name, TableDefinition definition) {
    return Table.define(
        name.toString(), definition, bucket, name.isAttached() ? Table.SETTINGS_LEVEL : level);
  }

  /** One whose head is not stored. */
  public Table parse(CatalogEntry entry, byte[] head) {
    return Table.parse(nameOf(entry).toString(), head, bucket, storage).atLevel(level);
  }

  public Table table(CatalogEntry entry) throws IOException {
    Table known = tables.get(Read.of(entry));
    if (known != null) {
      return known;
    }
    Table opened = open(entry);
    return tables.computeIfAbsent(Read.of(entry), _ -> opened);
  }

  private Table open(CatalogEntry entry) throws IOException {
    if (entry.kind() == EntryKind.ATTACHED_TABLE) {
      return Table.sharing(versionOf(entry), bucket);
    }
    Table own = entries instanceof Overlay overlay ? overlay.table(entry) : null;
    if (own != null) {
      return own;
    }
    Head head = Objects.requireNonNull(entry.head());
    return Table.open(
            nameOf(entry).toString(),
            new StoredObject(head.key(), head.size(), head.crc32c(), 0),
            bucket,
            storage)
        .atLevel(level);
  }

  private OutsideTable versionOf(CatalogEntry standIn) throws IOException {
    return Optional.ofNullable(attached.peek(standIn.name()))
        .orElseThrow(() -> new BadInputException(standIn.name() + " has been dropped."));
  }

  /** All that this planning has been shown, and then what stands for its attached targets. */
  public synchronized List<CatalogEntry> listed() {
    return Stream.concat(
            listings.values().stream().flatMap(List::stream),
            targets.values().stream().map(AttachedTable::standIn))
        .toList();
  }

  /** Notes an input in some storage. A table's upkeep changes only what is read of its past. */
  public void noteIn(StoreCatalog inputs, CatalogEntry entry, Read read) throws IOException {
    if (entry.kind() == EntryKind.TABLE && !read.past()) {
      inputs.willRead(entry, table(entry).contents());
    } else {
      inputs.willRead(entry);
    }
  }

  /** An entry that this planning has read. */
  public Optional<CatalogEntry> entry(Read read) {
    return listed().stream()
        .filter(entry -> entry.id().equals(read.id()) && entry.version() == read.version())
        .findFirst();
  }

  /** The Iceberg table that an external table stands for, as it is now. */
  public OutsideTable outsideTable(StoredDefinition external) throws IOException {
    StoredDefinition.Files files = Objects.requireNonNull(external.files());
    Map<String, String> options = new HashMap<>(files.options());
    boolean listsColumns = options.remove(TableOptions.INFERRED) == null;
    List<?> address = List.of(files.location(), options);
    OutsideTable table = outsideTables.get(address);
    if (table == null) {
      OutsideTable opened =
          OutsideTable.open(files.location(), IcebergOptions.parse(options), outside);
      table = outsideTables.computeIfAbsent(address, _ -> opened);
      storage.willRead(List.of(Row.of(files.location(), table.version())));
    }
    return listsColumns ? table.withColumns(external.schema()) : table;
  }

  /** The versions of the other engines' tables that it has opened, but for some attached ones. */
  public List<Row> outsideVersions(Predicate<EntryName> leftOut) {
    return outsideTables.entrySet().stream()
        .filter(each -> !(each.getKey().getFirst() instanceof EntryName name && leftOut.test(name)))
        .map(each -> each.getValue().version())
        .sorted()
        .map(Row::of)
        .toList();
  }

  /** One outside catalog that is down must not fail a listing of every table's columns. */
  private StoredDefinition withCurrentColumns(StoredDefinition stored) throws IOException {
    try {
      return stored.isIceberg() ? stored.withColumns(outsideTable(stored).scan().schema()) : stored;
    } catch (BadInputException unreadable) {
      return stored;
    }
  }

  /** Starts to read these entries' definitions, which a query would otherwise meet one by one. */
  public void readAhead(List<CatalogEntry> named) {
    List<CatalogEntry> defined =
        named.stream()
            .filter(entry -> entry.kind() == EntryKind.VIEW || entry.kind() == EntryKind.EXTERNAL)
            .limit(Parallel.TRANSFERS)
            .toList();
    if (defined.stream().anyMatch(entry -> entry.kind() == EntryKind.EXTERNAL)) {
      storage.expectListing();
    }
    if (defined.size() > 1 && !(entries instanceof Overlay)) {
      for (CatalogEntry entry : defined) {
        var read = new FutureTask<>(() -> readDefinition(entry));
        if (definitions.putIfAbsent(Read.of(entry), read) == null) {
          Threads.start(read);
        }
      }
    }
  }

  /** That of a view, a materialized view or an external table. */
  public StoredDefinition definition(CatalogEntry entry) throws IOException {
    if (entry.kind() == EntryKind.MATERIALIZED_VIEW) {
      return definitionIn(table(entry), entry);
    }
    byte[] own = entries instanceof Overlay overlay ? overlay.head(entry) : null;
    if (own != null) {
      return StoredDefinition.read(own, nameOf(entry));
    }
    Future<byte[]> ahead = definitions.get(Read.of(entry));
    try {
      return StoredDefinition.read(
          ahead == null ? readDefinition(entry) : ahead.get(), nameOf(entry));
    } catch (InterruptedException e) {
      throw Parallel.interrupted();
    } catch (ExecutionException e) {
      throw Parallel.rethrown(e);
    }
  }

  private byte[] readDefinition(CatalogEntry entry) throws IOException {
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
      return bytes;
    }
  }

  private static StoredDefinition definitionIn(Table view, CatalogEntry entry) throws IOException {
    String json = MaterializedView.of(view).definition();
    return StoredDefinition.read(json.getBytes(StandardCharsets.UTF_8), nameOf(entry));
  }

  @Override
  public Description describe(CatalogEntry entry) throws IOException {
    if (entry.kind() == EntryKind.ATTACHED_TABLE) {
      OutsideTable table = versionOf(entry);
      return new Description(
          nameOf(entry),
          Description.Column.allOf(Definitions.columnsOf(table.columns())),
          table.property("comment"),
          null);
    } else if (!entry.kind().hasRows()) {
      return withCurrentColumns(definition(entry)).describe(nameOf(entry));
    }
    // A listing may be of every table, so their heads are not kept.
    Table opened = open(entry);
    TableDefinition table = opened.definition();
    return new Description(
        nameOf(entry),
        Description.Column.allOf(table.columns()),
        table.comment(),
        entry.kind() == EntryKind.MATERIALIZED_VIEW
            ? Objects.requireNonNull(definitionIn(opened, entry).query()).sql()
            : null);
  }
}
