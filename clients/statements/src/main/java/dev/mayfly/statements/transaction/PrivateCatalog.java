package dev.mayfly.statements.transaction;

import dev.mayfly.catalogs.reading.CatalogReader;
import dev.mayfly.client.submit.HeadUpload;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.CatalogListing;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.Read;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.sql.script.TableName;
import dev.mayfly.statements.plan.Draft;
import dev.mayfly.tables.PrivateTable;
import dev.mayfly.tables.Table;
import dev.mayfly.tables.TableWrite;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The entries that a transaction names, as of one place in the log and with what its steps have
 * done since. It serves one planning, on one thread, and is copied for the next.
 */
final class PrivateCatalog implements CatalogReader.Overlay {
  private static final CatalogEntry TEMPORARY_SCHEMA =
      new CatalogEntry(
          TableName.TEMPORARY,
          EntryName.ofSchema(TableName.TEMPORARY),
          EntryKind.SCHEMA,
          "",
          1,
          null,
          List.of(),
          List.of());

  private final CatalogReader cluster;
  private final List<EntryName> closed;

  /** The names whose meaning it knows, free ones included. */
  private final Set<EntryName> known = new HashSet<>();

  private final Map<EntryName, PrivateEntry> entries = new LinkedHashMap<>();

  /** By id, as they were before the transaction. */
  private final Map<String, CatalogEntry> stored = new HashMap<>();

  final NetWrites writes;

  PrivateCatalog(CatalogReader cluster, CatalogRequest names) throws IOException {
    this.cluster = cluster;
    writes = new NetWrites();
    known.addAll(names.names());
    for (CatalogEntry entry : cluster.list(names)) {
      put(PrivateEntry.of(entry));
      stored.put(entry.id(), entry);
      known.addAll(entry.viewReads());
    }
    put(PrivateEntry.of(TEMPORARY_SCHEMA));
    closed = cluster.closed();
  }

  /** A copy, for a planning that has this reader. */
  PrivateCatalog(PrivateCatalog other, CatalogReader cluster) {
    this.cluster = cluster;
    closed = other.closed;
    writes = other.writes.copy();
    known.addAll(other.known);
    stored.putAll(other.stored);
    for (PrivateEntry entry : other.entries.values()) {
      put(entry.table() == null ? entry : entry.with(entry.table().in(cluster.storage())));
    }
  }

  @Nullable PrivateEntry named(EntryName name) {
    return entries.get(name);
  }

  Optional<PrivateEntry> withId(String id) {
    return entries.values().stream().filter(entry -> entry.id().equals(id)).findFirst();
  }

  @Nullable CatalogEntry stored(String id) {
    return stored.get(id);
  }

  void put(PrivateEntry entry) {
    entries.put(entry.now().name(), entry);
    known.add(entry.now().name());
  }

  /** The entries with some names, and those that the views among them read. */
  List<PrivateEntry> reachedFrom(List<EntryName> names) {
    Map<EntryName, PrivateEntry> found = new LinkedHashMap<>();
    for (Deque<EntryName> rest = new ArrayDeque<>(names); !rest.isEmpty(); ) {
      PrivateEntry entry = entries.get(rest.pop());
      if (entry != null
          && found.put(entry.now().name(), entry) == null
          && entry.now().kind() == EntryKind.VIEW) {
        rest.addAll(entry.now().viewReads());
      }
    }
    return List.copyOf(found.values());
  }

  /** Only a listing of the catalog itself can ask for more than the transaction names. */
  @Override
  public CatalogListing read(CatalogRequest request) throws IOException {
    boolean lists = request.schemas() || request.everything() || !request.contentsOf().isEmpty();
    List<CatalogEntry> found = new ArrayList<>();
    for (PrivateEntry entry : entries.values()) {
      if (!lists || (!entry.isTemporary() && isListed(entry.now(), request))) {
        found.add(entry.now());
      }
    }
    if (lists
        || !request.names().stream()
            .allMatch(name -> known.contains(name) || name.schema().equals(TableName.TEMPORARY))) {
      cluster.list(request).stream()
          .filter(entry -> !known.contains(entry.name()) && !stored.containsKey(entry.id()))
          .forEach(found::add);
    }
    return new CatalogListing(0, found, closed);
  }

  private static boolean isListed(CatalogEntry entry, CatalogRequest request) {
    return request.everything()
        || request.contentsOf().contains(entry.name().schema())
        || (request.schemas()
            && (entry.kind() == EntryKind.SCHEMA || entry.kind() == EntryKind.ROLE));
  }

  @Override
  public synchronized @Nullable Table table(CatalogEntry listed) throws IOException {
    PrivateEntry entry = entries.get(listed.name());
    if (entry == null) {
      return null;
    }
    return entry.head() == null ? opened(entry).now() : cluster.parse(listed, entry.head().bytes());
  }

  /** The entry must be as this holds it. */
  PrivateTable opened(PrivateEntry entry) throws IOException {
    PrivateTable table = entry.table();
    if (table == null) {
      table = PrivateTable.of(cluster.table(Objects.requireNonNull(entry.stored())));
      put(entry.with(table));
    }
    return table;
  }

  @Override
  public synchronized byte @Nullable [] head(CatalogEntry listed) {
    PrivateEntry entry = entries.get(listed.name());
    return entry == null || entry.head() == null ? null : entry.head().bytes();
  }

  /** Takes on all that a step does, but for the rows that its job has yet to write. */
  void apply(Script step, Draft draft) throws IOException {
    for (Write write : draft.writes()) {
      PrivateEntry entry = entries.get(write.name());
      switch (write.action()) {
        case CREATE -> create(write, entry, draft);
        case DROP -> drop(write, entry);
        case COMMIT ->
            commit(write, Objects.requireNonNull(entry), step, draft.rows().getFirst().write());
        case ALTER -> {
          put(Objects.requireNonNull(entry).with(draft.uploads().getFirst()));
          writes.giveHead(entry, write);
        }
        case RENAME, GRANT, REVOKE, SET_OWNER -> {
          put(Objects.requireNonNull(entries.remove(write.name())).after(write));
          writes.add(Objects.requireNonNull(entry), write);
        }
      }
    }
  }

  private void create(Write write, @Nullable PrivateEntry replaced, Draft draft)
      throws IOException {
    var entry =
        new CatalogEntry(
            writes.create(write, replaced),
            write.name(),
            Objects.requireNonNull(write.kind()),
            write.user() == null ? cluster.userName() : write.user(),
            1,
            write.head(),
            replaced == null ? List.of() : replaced.now().grants(),
            write.viewReads());
    HeadUpload head = draft.uploads().isEmpty() ? null : draft.uploads().getFirst();
    if (entry.kind() != EntryKind.TABLE) {
      put(new PrivateEntry(entry, null, head, null, true, false));
    } else {
      Table table =
          head == null
              ? draft.rows().getFirst().write().table()
              : cluster.parse(entry, head.bytes());
      put(new PrivateEntry(entry, null, null, PrivateTable.of(table), true, false));
    }
  }

  /** A CASCADE also drops entries that the transaction does not name. */
  private void drop(Write write, @Nullable PrivateEntry named) {
    PrivateEntry entry =
        named != null
            ? named
            : PrivateEntry.of(
                cluster
                    .entry(new Read(Objects.requireNonNull(write.id()), write.version(), false))
                    .orElseThrow());
    if (named == null) {
      stored.put(entry.id(), entry.now());
    }
    entries.remove(write.name());
    known.add(write.name());
    writes.drop(entry, write);
  }

  private void commit(Write write, PrivateEntry entry, Script step, TableWrite how)
      throws IOException {
    PrivateTable table = opened(entry);
    if (write.rolledBackTo() != null && (entry.stored() == null || !table.isUntouched())) {
      throw step.place()
          .error(
              SqlException.Code.NOT_SUPPORTED,
              "A transaction can roll a table back only before it changes that table in any other"
                  + " way");
    }
    put(
        entry
            .with(how.alterations().map(table::altered).orElse(table))
            .writtenBy((Statement.Change) step.statement()));
    writes.giveHead(entry, write);
  }
}
