package dev.mayfly.scheduler.core.catalog;

import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.LapsedGrants;
import dev.mayfly.proto.NameSpec;
import dev.mayfly.proto.RowSource;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.CatalogListing;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.Read;
import dev.mayfly.scheduler.api.catalog.Transaction;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.rights.Rights;
import dev.mayfly.scheduler.core.state.catalog.Catalog;
import dev.mayfly.scheduler.core.state.catalog.Entries;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One state of the catalog in the API's forms, for judging rights and for answering reads. It
 * remembers what it has worked out, so it must not be used once its entries have changed.
 */
public final class CatalogView implements Rights.Catalog {

  /** The answer to a read. With a denial, it lists nothing. */
  public record Answer(CatalogListing listing, Optional<String> denial) {}

  private final Entries entries;
  private final Function<String, @Nullable CatalogRecord> byId;
  private final Function<NameSpec, @Nullable CatalogRecord> byName;
  private final StandingGrants grants;
  private @Nullable Rights judged;

  public CatalogView(Entries entries) {
    this(entries, entries::byId, entries::byName);
  }

  private CatalogView(
      Entries entries,
      Function<String, @Nullable CatalogRecord> byId,
      Function<NameSpec, @Nullable CatalogRecord> byName) {
    this.entries = entries;
    this.byId = byId;
    this.byName = byName;
    grants = new StandingGrants(byName, () -> entries.in("").toList());
  }

  /** The same roles and schemas, but no other entries than these, which go by these names. */
  public CatalogView holdingOnly(Map<NameSpec, CatalogRecord> named) {
    Map<String, CatalogRecord> ids = new HashMap<>();
    named.values().forEach(entry -> ids.put(entry.getId(), entry));
    return new CatalogView(
        entries,
        id -> ids.get(id),
        name ->
            named.containsKey(name) || (!name.getSchema().isEmpty() && !name.getName().isEmpty())
                ? named.get(name)
                : entries.byName(name));
  }

  @Override
  public @Nullable CatalogEntry byId(String id) {
    CatalogRecord entry = byId.apply(id);
    return entry == null ? null : formOf(entry);
  }

  @Override
  public @Nullable CatalogEntry byName(EntryName name) {
    CatalogRecord entry = byName.apply(ApiForms.logged(name));
    return entry == null ? null : formOf(entry);
  }

  private CatalogEntry formOf(CatalogRecord entry) {
    return ApiForms.of(grants.in(entry));
  }

  @Override
  public List<RowSource> rowSourcesOf(String id) {
    CatalogRecord entry = byId.apply(id);
    return entry == null ? List.of() : entry.getRowSourcesList();
  }

  public Rights rightsOf(Event.Caller caller) {
    judged = judged == null ? new Rights(this, caller) : judged.of(caller);
    return judged;
  }

  /** The grants that are still stored, but no longer stand. */
  public List<LapsedGrants> lapsedGrants() {
    return entries.all().stream()
        .filter(StandingGrants::hasPassedOn)
        .flatMap(grants::lapsedOn)
        .toList();
  }

  /** Answers one user from the commits that have been served. */
  public static Answer read(Catalog catalog, Event.Caller caller, CatalogRequest request) {
    CatalogView view = new CatalogView(catalog.served());
    Rights rights = view.rightsOf(caller);
    long sequence = catalog.lastServed().getSequence();
    List<Read> reads =
        request.selected().stream()
            .flatMap(name -> Stream.ofNullable(view.governing(name)))
            .map(Read::of)
            .toList();
    Optional<String> denial =
        request.names().stream()
            .flatMap(name -> Stream.ofNullable(view.byName(name)))
            .flatMap(entry -> rights.denialToName(entry).stream())
            .findFirst()
            .or(() -> rights.denial(Transaction.reading(reads)))
            .or(
                () ->
                    request.changed().stream()
                        .flatMap(change -> rights.denial(change).stream())
                        .findFirst());
    if (denial.isPresent()) {
      return new Answer(new CatalogListing(sequence, List.of()), denial);
    }
    Map<EntryName, CatalogEntry> found =
        new TreeMap<>(
            Comparator.<EntryName, String>comparing(name -> Objects.toString(name.catalog(), ""))
                .thenComparing(EntryName::schema)
                .thenComparing(EntryName::name));
    Deque<EntryName> wanted = new ArrayDeque<>(request.names());
    request.names().forEach(name -> wanted.addAll(name.containers()));
    while (!wanted.isEmpty()) {
      CatalogEntry entry = view.byName(wanted.pop());
      if (entry != null && found.put(entry.name(), entry) == null) {
        wanted.addAll(entry.name().containers());
        wanted.addAll(entry.viewReads());
      }
    }
    List<EntryName> closed =
        found.values().stream()
            .flatMap(entry -> entry.viewReads().stream())
            .distinct()
            .flatMap(name -> Stream.ofNullable(found.get(name)))
            .filter(
                entry -> rights.denial(Transaction.reading(List.of(Read.of(entry)))).isPresent())
            .map(CatalogEntry::name)
            .toList();
    view.listed(request)
        .map(view::formOf)
        .filter(
            entry ->
                entry.kind() == EntryKind.ATTACHED_SCHEMA
                    ? rights.hasAnyRightOn(entry)
                    : rights.sees(entry))
        .forEach(entry -> found.put(entry.name(), entry));
    Stream<EntryName> closedCatalogs =
        found.values().stream()
            .filter(entry -> entry.kind() == EntryKind.CATALOG && !rights.hasAnyRightOn(entry))
            .map(CatalogEntry::name);
    return new Answer(
        new CatalogListing(
            sequence,
            List.copyOf(found.values()),
            Stream.concat(closed.stream(), closedCatalogs).distinct().toList()),
        denial);
  }

  private Stream<CatalogRecord> listed(CatalogRequest request) {
    Stream<CatalogRecord> own =
        listedOfOwn(request).filter(entry -> entry.getName().getCatalog().isEmpty());
    return Boolean.TRUE.equals(request.catalogs())
        ? Stream.concat(
            own, entries.all().stream().filter(entry -> !entry.getName().getCatalog().isEmpty()))
        : own;
  }

  private Stream<CatalogRecord> listedOfOwn(CatalogRequest request) {
    if (request.everything()) {
      return entries.all().stream();
    }
    Stream<CatalogRecord> contents = request.contentsOf().stream().distinct().flatMap(entries::in);
    return request.schemas()
        ? Stream.concat(
            contents,
            entries.all().stream()
                .filter(
                    entry ->
                        entry.getKind() == WriteSpec.Kind.SCHEMA
                            || entry.getKind() == WriteSpec.Kind.ROLE))
        : contents;
  }
}
