package dev.mayfly.catalogs;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.UnavailableException;
import dev.mayfly.client.WholeObjects;
import dev.mayfly.scheduler.api.catalog.Attachment;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.CatalogListing;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.sql.script.TableName;
import dev.mayfly.tables.outside.OutsideFiles;
import dev.mayfly.tables.outside.OutsideTable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The attached catalogs, as one planning for one user sees them. Thread-safe. */
public final class AttachedCatalogs {

  private final Entries log;
  private final Remote remote;
  private final OutsideFiles files;

  /** Every use of a table in a statement, or in a transaction, reads the same version. */
  private final Map<List<?>, OutsideTable> versions;

  private @Nullable CatalogListing all;

  public AttachedCatalogs(
      Entries log, Remote remote, OutsideFiles files, Map<List<?>, OutsideTable> versions) {
    this.log = log;
    this.remote = remote;
    this.files = files;
    this.versions = versions;
  }

  /** The entries of some names, and then what stands for each attached table that can be opened. */
  public static List<CatalogEntry> meaningsOf(List<EntryName> names, MayflyClient client)
      throws IOException {
    CatalogRequest request = CatalogRequest.named(names);
    Entries log = client.api().catalog()::read;
    List<CatalogEntry> listed = log.read(request).entries();
    var objects = new WholeObjects(client);
    var files = new OutsideFiles(objects::open, objects::sizeOf, objects::list, client.bucket());
    var catalogs = new AttachedCatalogs(log, Remotes.of(client.api()), files, new HashMap<>());
    List<CatalogEntry> all = new ArrayList<>(listed);
    for (EntryName name : names) {
      try {
        if (name.catalog() != null && !name.name().isEmpty()) {
          Optional.ofNullable(catalogs.open(name, listed, request))
              .ifPresent(table -> all.add(table.standIn()));
        }
      } catch (BadInputException | UnavailableException unknown) {
        // A retry then takes all of the table's rows for newer.
      }
    }
    return all;
  }

  /** The same, with the versions that a transaction's earlier steps have read. */
  public AttachedCatalogs keeping(Map<List<?>, OutsideTable> earlier) {
    return new AttachedCatalogs(log, remote, files, earlier);
  }

  /**
   * Opens a table, or gives null if there is none.
   *
   * @param listed the answer to a request that has named the table
   * @param judged that request, which has been judged on the narrowest entry around the name
   */
  public @Nullable AttachedTable open(
      EntryName name, List<CatalogEntry> listed, CatalogRequest judged) throws IOException {
    var entries = new CatalogListing(0, listed);
    boolean isJudged =
        judged.selected().contains(name)
            || judged.changed().stream().anyMatch(change -> change.name().equals(name));
    if (!isJudged && !seesAllOf(name) && all().find(name).isEmpty()) {
      return null;
    }
    OutsideTable table = load(name, entries);
    if (table == null) {
      return null;
    }
    CatalogEntry governor = entries.governing(name, table.uuid()).orElseThrow();
    if (entries.find(name).isPresent() && !governor.name().equals(name)) {
      // What was judged is an earlier table of that name.
      if (!isJudged && !seesAllOf(name)) {
        return null;
      }
      var _ = log.read(movedTo(governor.name(), name, judged));
    }
    return new AttachedTable(name, governor, table);
  }

  /**
   * The names that a request selects, with the entry that holds its rights for each attached table.
   */
  public List<EntryName> governorsOf(CatalogRequest judged, List<CatalogEntry> listed)
      throws IOException {
    List<EntryName> names = new ArrayList<>();
    for (EntryName name : judged.selected()) {
      boolean isAttached =
          name.catalog() != null
              && new CatalogListing(0, listed).find(name.governors().getLast()).isPresent();
      AttachedTable table = isAttached ? open(name, listed, judged) : null;
      names.add(table == null ? name : table.governor().name());
    }
    return names;
  }

  private static CatalogRequest movedTo(EntryName governor, EntryName name, CatalogRequest judged) {
    return CatalogRequest.selecting(
            List.of(governor), judged.selected().contains(name) ? List.of(governor) : List.of())
        .changing(
            judged.changed().stream()
                .filter(change -> change.name().equals(name))
                .map(change -> new CatalogRequest.Change(governor, change.privileges()))
                .toList());
  }

  /**
   * Opens a table that a view reads. The view has been judged on the entries that it was made with,
   * so this gives null unless one of those still holds the table's rights.
   */
  public @Nullable AttachedTable openThrough(
      CatalogEntry view, EntryName name, List<CatalogEntry> listed) throws IOException {
    var entries = new CatalogListing(0, listed);
    var own =
        new CatalogListing(
            0, listed.stream().filter(entry -> view.viewReads().contains(entry.name())).toList());
    OutsideTable table =
        name.governors().stream().anyMatch(each -> own.find(each).isPresent())
            ? load(name, entries)
            : null;
    return table == null
        ? null
        : own.governing(name, table.uuid())
            .map(governor -> new AttachedTable(name, governor, table))
            .orElse(null);
  }

  private @Nullable OutsideTable load(EntryName name, CatalogListing entries) throws IOException {
    OutsideTable known = versions.get(List.of(name));
    OutsideTable loaded = known == null ? ask(Remote.Kind.LOAD, name, entries, null) : known;
    return loaded == null ? null : versions.computeIfAbsent(List.of(name), _ -> loaded);
  }

  /** Loads a table or creates it, and keeps nothing. */
  @Nullable OutsideTable ask(
      Remote.Kind kind, EntryName name, CatalogListing entries, @Nullable String request)
      throws IOException {
    Attachment catalog = attachmentOf(name, entries);
    String metadata = remote.ask(new Remote.Question(kind, name, catalog, request)).metadata();
    return metadata == null
        ? null
        : OutsideTable.of(
            name.toString(), metadata.getBytes(UTF_8), files.within(catalog.prefixes()));
  }

  static Attachment attachmentOf(EntryName name, CatalogListing entries) {
    return entries
        .find(name.governors().getLast())
        .map(CatalogEntry::attachment)
        .orElseThrow(() -> new BadInputException("The catalog of " + name + " has been dropped."));
  }

  /** Fails unless a catalog with these properties answers. */
  void requireAnswer(EntryName name, Attachment catalog) throws IOException {
    var _ = remote.ask(new Remote.Question(Remote.Kind.SCHEMAS, name, catalog, null));
  }

  /** A new folder for a table, if its schema has a location. Glue chooses none by itself. */
  Optional<String> newLocationOf(EntryName table, Attachment catalog) throws IOException {
    List<String> ofSchema =
        remote.ask(new Remote.Question(Remote.Kind.LOCATION, table, catalog, null)).names();
    String folder = table.name().replaceAll("\\W", "_") + "-" + UUID.randomUUID();
    return Objects.requireNonNull(ofSchema).stream()
        .findFirst()
        .map(location -> location.replaceFirst("/*$", "/" + folder));
  }

  /** Every catalog, and those of their schemas and tables on which the user has a right. */
  synchronized CatalogListing all() throws IOException {
    if (all == null) {
      // A scheduler of the release before would refuse the second request.
      CatalogListing none = log.read(CatalogRequest.named(List.of()));
      all =
          Objects.requireNonNullElse(none.level(), 0) < Attachment.LEVEL
              ? none
              : log.read(CatalogRequest.CATALOGS);
    }
    return all;
  }

  /** Their names. */
  public List<String> catalogs() throws IOException {
    return all().entries().stream()
        .filter(entry -> entry.kind() == EntryKind.CATALOG)
        .flatMap(entry -> Stream.ofNullable(entry.name().catalog()))
        .toList();
  }

  /** Whether the user has a right on the catalog or the schema of a name. */
  private boolean seesAllOf(EntryName name) throws IOException {
    String catalog = Objects.requireNonNull(name.catalog());
    return !all().closed().contains(EntryName.ofCatalog(catalog))
        || all().find(EntryName.attached(catalog, name.schema(), "")).isPresent();
  }

  /** Those of a catalog's schemas in which the user has a right. */
  public List<String> schemasOf(String catalog) throws IOException {
    EntryName name = EntryName.ofCatalog(catalog);
    Stream<String> granted =
        all().entries().stream()
            .map(CatalogEntry::name)
            .filter(each -> catalog.equals(each.catalog()) && !each.schema().isEmpty())
            .map(EntryName::schema);
    return all().closed().contains(name)
        ? granted.distinct().toList()
        : names(Remote.Kind.SCHEMAS, name).orElse(List.of());
  }

  /** Whether a schema exists, as far as the user may know. */
  public boolean has(EntryName schema) throws IOException {
    return seesAllOf(schema)
        ? names(Remote.Kind.TABLES, schema).isPresent()
        : schemasOf(Objects.requireNonNull(schema.catalog())).contains(schema.schema());
  }

  /** Entries that stand for those of a schema's tables on which the user has a right. */
  public List<CatalogEntry> tablesOf(EntryName schema) throws IOException {
    List<CatalogEntry> tables = new ArrayList<>();
    boolean seesAll = seesAllOf(schema);
    for (String each :
        seesAll || has(schema)
            ? names(Remote.Kind.TABLES, schema).orElse(List.of())
            : List.<String>of()) {
      var name = new EntryName(schema.schema(), each, schema.catalog());
      CatalogEntry own = all().find(name).filter(_ -> seesAll || isCurrent(name)).orElse(null);
      if (own != null) {
        tables.add(own);
      } else if (seesAll) {
        tables.add(standInFor(name));
      }
    }
    return tables;
  }

  /** An entry for a schema or a table of which only the name is known. */
  public static CatalogEntry standInFor(EntryName name) {
    return new CatalogEntry(
        "", name, EntryKind.ofAttached(name), "", 0, null, List.of(), List.of());
  }

  /** Whether the entry of a name is that of the table which has the name now. */
  private boolean isCurrent(EntryName name) {
    try {
      OutsideTable table = peek(name);
      return table != null && all().governing(name, table.uuid()).orElseThrow().name().equals(name);
    } catch (BadInputException unreadable) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A table that has been opened or listed, or null if it has gone. A listing's is not kept. */
  public @Nullable OutsideTable peek(EntryName name) throws IOException {
    OutsideTable known = versions.get(List.of(name));
    return known == null ? ask(Remote.Kind.LOAD, name, all(), null) : known;
  }

  /** SQL folds names to lower case, so it can reach no others. */
  private Optional<List<String>> names(Remote.Kind kind, EntryName parent) throws IOException {
    var question = new Remote.Question(kind, parent, attachmentOf(parent, all()), null);
    return Optional.ofNullable(remote.ask(question).names())
        .map(
            names ->
                names.stream()
                    .filter(name -> name.equals(name.toLowerCase(Locale.ROOT)))
                    .filter(name -> !name.equals(TableName.INFORMATION_SCHEMA))
                    .toList());
  }
}
