package dev.mayfly.scheduler.core.catalog;

import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.RowSource;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.CatalogListing;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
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
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One state of the catalog in the API's forms, for judging rights and for answering reads. */
public record CatalogView(Entries entries) implements Rights.Catalog {

  /** The answer to a read. With a denial, it lists nothing. */
  public record Answer(CatalogListing listing, Optional<String> denial) {}

  @Override
  public @Nullable CatalogEntry byId(String id) {
    CatalogRecord entry = entries.byId(id);
    return entry == null ? null : ApiForms.of(entry);
  }

  @Override
  public @Nullable CatalogEntry byName(EntryName name) {
    CatalogRecord entry = entries.byName(ApiForms.logged(name));
    return entry == null ? null : ApiForms.of(entry);
  }

  @Override
  public List<RowSource> rowSourcesOf(String id) {
    CatalogRecord entry = entries.byId(id);
    return entry == null ? List.of() : entry.getRowSourcesList();
  }

  public Rights rightsOf(Event.Caller caller) {
    return new Rights(this, caller);
  }

  /** Answers one user from the commits that have been served. */
  public static Answer read(Catalog catalog, Event.Caller caller, CatalogRequest request) {
    CatalogView view = new CatalogView(catalog.served());
    Rights rights = view.rightsOf(caller);
    long sequence = catalog.lastServed().getSequence();
    List<Read> reads =
        request.selected().stream()
            .flatMap(name -> Stream.ofNullable(view.byName(name)))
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
        new TreeMap<>(Comparator.comparing(EntryName::schema).thenComparing(EntryName::name));
    Deque<EntryName> wanted = new ArrayDeque<>(request.names());
    request.names().forEach(name -> wanted.add(EntryName.ofSchema(name.schema())));
    while (!wanted.isEmpty()) {
      CatalogEntry entry = view.byName(wanted.pop());
      if (entry != null && found.put(entry.name(), entry) == null) {
        wanted.add(EntryName.ofSchema(entry.name().schema()));
        wanted.addAll(entry.viewReads());
      }
    }
    view.listed(request)
        .map(ApiForms::of)
        .filter(rights::sees)
        .forEach(entry -> found.put(entry.name(), entry));
    return new Answer(new CatalogListing(sequence, List.copyOf(found.values())), denial);
  }

  private Stream<CatalogRecord> listed(CatalogRequest request) {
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
