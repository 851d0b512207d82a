package dev.mayfly.scheduler.core.state.catalog;

import dev.mayfly.proto.AttachmentSpec;
import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.NameSpec;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The catalog's entries as of one commit. */
public final class Entries {
  private static final Comparator<NameSpec> ORDER =
      Comparator.comparing(NameSpec::getCatalog)
          .thenComparing(NameSpec::getSchema)
          .thenComparing(NameSpec::getName);

  private final NavigableMap<NameSpec, CatalogRecord> byName = new TreeMap<>(ORDER);
  private final Map<String, CatalogRecord> byId = new HashMap<>();
  private final Ledgers ledgers = new Ledgers();
  final Shares count = new Shares();
  final Shares bytes = new Shares();

  public Entries(Collection<CatalogRecord> entries) {
    entries.forEach(this::add);
  }

  public Ledgers ledgers() {
    return ledgers;
  }

  public @Nullable CatalogRecord byId(String id) {
    return byId.get(id);
  }

  public @Nullable CatalogRecord byName(NameSpec name) {
    return byName.get(name);
  }

  /** In order of name. */
  public Collection<CatalogRecord> all() {
    return Collections.unmodifiableCollection(byName.values());
  }

  /** What a schema holds, without the schema itself. */
  public Stream<CatalogRecord> in(String schema) {
    return byName.tailMap(schemaNamed(schema), false).values().stream()
        .takeWhile(
            entry ->
                entry.getName().getCatalog().isEmpty()
                    && entry.getName().getSchema().equals(schema));
  }

  /** That of the catalog which holds a name. It is empty if there is none. */
  public AttachmentSpec attachmentOf(NameSpec name) {
    CatalogRecord catalog = byName.get(name.toBuilder().clearSchema().clearName().build());
    return catalog == null ? AttachmentSpec.getDefaultInstance() : catalog.getAttachment();
  }

  /** The entries for an attached catalog's schemas and tables. */
  Stream<CatalogRecord> inCatalog(NameSpec catalog) {
    return byName.tailMap(catalog, false).values().stream()
        .takeWhile(entry -> entry.getName().getCatalog().equals(catalog.getCatalog()));
  }

  /** What an entry has in common with those that it has replaced, and those that replace it. */
  public static String lineOf(CatalogRecord entry) {
    return entry.getOrigin().isEmpty() ? entry.getId() : entry.getOrigin();
  }

  public static NameSpec schemaNamed(String schema) {
    return NameSpec.newBuilder().setSchema(schema).build();
  }

  /** Entries may swap their names, so all leave before any comes back. */
  public void apply(CatalogCommit commit) {
    commit.getDroppedList().forEach(entry -> remove(byId.get(entry.getId())));
    commit.getChangedList().forEach(entry -> remove(byId.get(entry.getId())));
    commit.getChangedList().forEach(this::add);
    if (commit.hasLedger()) {
      ledgers.put(commit.getLedger());
    }
  }

  private void add(CatalogRecord entry) {
    remove(byId.get(entry.getId()));
    remove(byName.get(entry.getName()));
    byId.put(entry.getId(), entry);
    byName.put(entry.getName(), entry);
    count.add(entry.getPayer(), 1);
    bytes.add(entry.getPayer(), entry.getSerializedSize());
  }

  private void remove(@Nullable CatalogRecord entry) {
    if (entry != null) {
      byId.remove(entry.getId());
      byName.remove(entry.getName());
      count.add(entry.getPayer(), -1);
      bytes.add(entry.getPayer(), -entry.getSerializedSize());
    }
  }
}
