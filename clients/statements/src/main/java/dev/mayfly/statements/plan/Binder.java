package dev.mayfly.statements.plan;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.catalogs.AttachedTable;
import dev.mayfly.catalogs.reading.CatalogReader;
import dev.mayfly.catalogs.reading.StoredDefinition;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.bucket.HeldResult;
import dev.mayfly.formats.FileColumns;
import dev.mayfly.formats.IcebergOptions;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.Read;
import dev.mayfly.sql.ParsedQuery;
import dev.mayfly.sql.script.AsOf;
import dev.mayfly.sql.script.ExternalTable;
import dev.mayfly.sql.script.Place;
import dev.mayfly.sql.script.QueryText;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.SqlException.Code;
import dev.mayfly.sql.script.StatedColumns;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.sql.script.TableName;
import dev.mayfly.sql.script.TableReference;
import dev.mayfly.sql.script.Target;
import dev.mayfly.sql.subquery.Relations;
import dev.mayfly.tables.MetadataTable;
import dev.mayfly.tables.scan.Snapshots;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves one statement's names, compiles its query with its views, and notes what that reads. */
final class Binder {
  private static final int MOST_NESTED_VIEWS = 64;
  private static final int MOST_REPLACEMENTS = 10;
  private static final int TABLES_AT_ONCE = 8;

  private final Script script;
  private final CatalogReader catalog;
  private final StatedColumns stated;
  private final Map<String, Read> reads = new LinkedHashMap<>();
  private final Map<String, Plan> views = new HashMap<>();
  private final MetadataScans metadata = new MetadataScans();

  /** The views that are being compiled, outermost first. */
  private final List<EntryName> open = new ArrayList<>();

  /** The locations of the external tables that the statement itself names. */
  private final Set<String> namedLocations = new HashSet<>();

  /** For each attached table that it names itself, the entry that holds the rights. */
  private final Map<EntryName, EntryName> governors = new HashMap<>();

  private CatalogRequest request = CatalogRequest.named(List.of());
  private @Nullable ResolvedNames names;
  private @Nullable CatalogEntry refreshed;

  Binder(Script script, CatalogReader catalog, StatedColumns stated) {
    this.script = script;
    this.catalog = catalog;
    this.stated = stated;
  }

  ParsedQuery parse(QueryText query) {
    return new ParsedQuery(query, script.tables().keySet(), script.settings());
  }

  /** Makes the statement's one call. Views come with all that they read. */
  ResolvedNames resolve(List<Target> targets, List<TableReference> tables) throws IOException {
    if (names != null) {
      throw new IllegalStateException("a statement reads the catalog at one place in the log");
    }
    List<EntryName> wanted =
        Stream.concat(
                targets.stream()
                    .map(target -> ResolvedNames.entryName(target.name(), target.place())),
                entryNames(tables).stream())
            .distinct()
            .toList();
    request =
        CatalogRequest.selecting(wanted, isBlind() ? List.of() : entryNames(tables))
            .changing(NeededRights.of(script.statement()))
            .asOf(latestPast(tables));
    List<CatalogEntry> entries = wanted.isEmpty() ? List.of() : catalog.list(request);
    if (!tables.isEmpty()) {
      catalog.readAhead(entries);
    }
    ResolvedNames found = new ResolvedNames(entries);
    names = found;
    for (Target target : targets) {
      if (target.name().isAttached() && target.kind() != Target.Kind.CATALOG) {
        found.requireCatalog(target.name(), target.place());
        Located.at(target.place(), () -> catalog.standInFor(UsedNames.nameOf(target), request))
            .ifPresent(entry -> found.standIn(target.name(), entry));
      }
    }
    return found;
  }

  ResolvedNames resolve(Target... targets) throws IOException {
    return resolve(List.of(targets), List.of());
  }

  /** The latest time as of which a table is read, or zero. */
  static long latestPast(List<TableReference> tables) {
    long latest = 0;
    for (TableReference use : tables) {
      if (use.asOf() instanceof AsOf(boolean isVersion, long time) && !isVersion) {
        if (time > System.currentTimeMillis()) {
          throw use.place()
              .error(Code.NOT_SUPPORTED, "FOR TIMESTAMP AS OF needs a time in the past");
        }
        latest = Math.max(latest, time);
      }
    }
    return latest;
  }

  /** A materialized view, with its query. */
  record Defined(CatalogEntry entry, StoredDefinition definition, ParsedQuery query) {}

  /** Makes the statement's one call for a materialized view and its tables, once it knows those. */
  Defined resolveWithItsQuery(Target target) throws IOException {
    CatalogEntry entry = resolve(target).require(target);
    for (int tries = 0; tries < MOST_REPLACEMENTS; tries++) {
      String id = entry.id();
      StoredDefinition definition = catalog.definition(entry);
      ParsedQuery query = parse(definition);
      names = null;
      entry = resolve(List.of(target), query.tables()).require(target);
      if (entry.id().equals(id)) {
        reads.put(id, Read.of(entry));
        refreshed = entry;
        return new Defined(entry, definition, query);
      }
    }
    throw target
        .place()
        .error(Code.INVALID_VIEW, "The view " + entry.name() + " keeps being replaced");
  }

  /** The entries that a new view reads, once its query has been compiled. */
  List<EntryName> viewReads(List<TableReference> tables) {
    return entryNames(tables).stream()
        .map(name -> governors.getOrDefault(name, name))
        .distinct()
        .toList();
  }

  private List<EntryName> entryNames(List<TableReference> tables) {
    return tables.stream()
        .filter(table -> !catalog.system().has(table.name()))
        .map(table -> ResolvedNames.entryName(table.name(), table.place()))
        .distinct()
        .toList();
  }

  /** Compiles a query whose tables have been resolved. */
  Stream<Plan> plans(ParsedQuery query) throws IOException {
    return plans(query, null);
  }

  /** The same, with the only entries that its system tables need to list. */
  Stream<Plan> plans(ParsedQuery query, @Nullable List<CatalogEntry> listed) throws IOException {
    Map<ExternalTable, HeldResult<Plan.Scan>> inferred = inferSideBySide();
    Map<String, Plan> declared = new HashMap<>();
    for (Map.Entry<String, ExternalTable> table : script.tables().entrySet()) {
      HeldResult<Plan.Scan> known = inferred.get(table.getValue());
      declared.put(table.getKey(), known == null ? scan(table.getValue()) : known.get());
    }
    return bound(query, declared)
        .map(metadata::fill)
        .map(plan -> catalog.system().fill(plan, catalog, listed));
  }

  /**
   * A table that lists no columns takes several requests. Those at one location share a listing.
   */
  private Map<ExternalTable, HeldResult<Plan.Scan>> inferSideBySide() throws IOException {
    Map<String, List<ExternalTable>> byLocation =
        script.tables().values().stream()
            .filter(table -> table.columns() == null && !IcebergOptions.areGiven(table.options()))
            .collect(Collectors.groupingBy(ExternalTable::location));
    Map<ExternalTable, HeldResult<Plan.Scan>> scans = new ConcurrentHashMap<>();
    if (byLocation.size() > 1) {
      Parallel.map(
          List.copyOf(byLocation.values()),
          TABLES_AT_ONCE,
          tables -> {
            for (ExternalTable table : tables) {
              scans.put(table, HeldResult.of(() -> table.scan(stated)));
            }
            return tables;
          });
    }
    return scans;
  }

  /** What the catalog keeps of an external table, which must be readable now. */
  StoredDefinition define(ExternalTable table) throws IOException {
    Plan.Scan rows = scan(table);
    return IcebergOptions.areGiven(table.options())
        ? StoredDefinition.ofIceberg(table).withColumns(rows.schema())
        : StoredDefinition.ofFiles(rows);
  }

  /** Whether a compiled query names the external table at a location, and not just a view of it. */
  boolean names(String location) {
    return namedLocations.contains(location);
  }

  /** Whether the statement's own file declares a table at a location. */
  boolean declares(String location) {
    return script.tables().values().stream().anyMatch(table -> table.location().equals(location));
  }

  List<Read> reads() {
    return isBlind() ? List.of() : List.copyOf(reads.values());
  }

  /** Whether views lead it to entries of other users, which it may not be allowed to know of. */
  boolean readsOthersThroughViews() throws IOException {
    for (CatalogEntry entry : Objects.requireNonNull(names).all()) {
      Read read = reads.get(entry.id());
      if (read != null && read.indirect() && !catalog.isOwn(entry)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Gives a place to a step's refusal, unless that may tell of files behind another user's view. A
   * gateway shows a refusal with no place only to trusted users.
   */
  <T> T located(Place place, Parallel.Call<T> step) throws IOException {
    try {
      return step.run();
    } catch (BadInputException e) {
      throw names != null && readsOthersThroughViews() ? e : Located.error(place, e);
    }
  }

  /** Emptying a table shows none of its rows, so it takes no right to read them. */
  private boolean isBlind() {
    return script.statement() instanceof Statement.Truncate
        || (script.statement() instanceof Statement.Delete delete && delete.where() == null);
  }

  private boolean isMaterialized() {
    return script.statement() instanceof Statement.CreateMaterializedView
        || script.statement() instanceof Statement.RefreshMaterializedView;
  }

  private Stream<Plan> bound(ParsedQuery query, Map<String, Plan> declared) throws IOException {
    if (query.mentionsTheUser() && !isMaterialized()) {
      query.askedBy(catalog.userName());
    }
    Map<TableReference, Plan> rows = new HashMap<>();
    for (TableReference table : query.tables()) {
      Plan found = Located.at(table.place(), () -> rowsOf(table));
      rows.put(table, isOfFiles(table) ? ofFiles(found, query) : found);
    }
    Map<String, Plan> own = new HashMap<>(declared);
    own.replaceAll((_, table) -> ofFiles(table, query));
    return query.plans(own, rows);
  }

  private boolean isOfFiles(TableReference table) {
    CatalogEntry entry =
        catalog.system().has(table.name())
            ? null
            : Objects.requireNonNull(names)
                .find(ResolvedNames.entryName(table.name(), table.place()));
    return entry != null && entry.kind() == EntryKind.EXTERNAL;
  }

  /** An external table, with the columns about its files that a query names. */
  private Plan ofFiles(Plan table, ParsedQuery query) {
    if (isMaterialized() && query.fileColumns().contains(FileColumns.MODIFIED)) {
      throw script
          .place()
          .error(
              Code.NOT_SUPPORTED,
              "A materialized view can't read \"$file_modified_time\", which may change while a"
                  + " file's bytes don't");
    }
    Plan.Scan scan = (Plan.Scan) table;
    if (open.isEmpty()) {
      namedLocations.add(scan.location());
    }
    return FileColumns.addTo(scan, query.fileColumns(), catalog.bucket());
  }

  private Plan rowsOf(TableReference table) throws IOException {
    TableName name = table.name();
    if (catalog.system().has(name) && table.asOf() == null) {
      if (isMaterialized()) {
        throw table
            .place()
            .error(
                Code.NOT_SUPPORTED,
                "A materialized view can't read '" + name + "', whose rows depend on who asks");
      }
      if (name.isAttached()
          && name.schema().equals(TableName.INFORMATION_SCHEMA)
          && !catalog.attached().catalogs().contains(name.catalog())) {
        throw ResolvedNames.missing(new TableName(name.catalog(), "", ""), table.place());
      }
      return catalog.system().scan(name);
    } else if (name.isAttached()) {
      return scan(attached(table).version(), table);
    }
    CatalogEntry entry =
        Objects.requireNonNull(names).find(ResolvedNames.entryName(name, table.place()));
    if (entry == null) {
      throw ResolvedNames.missing(name, table.place());
    }
    String suffix = name.table().substring(entry.name().name().length());
    Read present = open.isEmpty() ? Read.of(entry) : Read.throughView(entry);
    Read read = table.asOf() == null && suffix.isEmpty() ? present : present.ofThePast();
    reads.merge(read.id(), read, Read::and);
    catalog.noteIn(catalog.storage(), entry, read);
    StoredDefinition external =
        entry.kind() == EntryKind.EXTERNAL ? catalog.definition(entry) : null;
    if (external != null && external.isIceberg() && suffix.isEmpty()) {
      return scan(catalog.outsideTable(external), table);
    } else if (table.asOf() != null && (entry.kind() != EntryKind.TABLE || !suffix.isEmpty())) {
      throw table
          .place()
          .error(Code.NOT_SUPPORTED, "'" + name + "' has no snapshots to go back to");
    } else if (suffix.equals("$loads") && entry.kind() == EntryKind.TABLE) {
      return catalog.table(entry).scanLoads();
    } else if (!suffix.isEmpty()) {
      Optional<MetadataTable> rows =
          entry.kind().hasRows()
              ? catalog.table(entry).metadataTable(suffix.substring(1))
              : Optional.empty();
      return metadata.scan(
          name.quoted(),
          rows.orElseThrow(() -> ResolvedNames.missing(name, table.place())),
          open.isEmpty() ? table.place() : script.place());
    }
    return switch (entry.kind()) {
      case TABLE, MATERIALIZED_VIEW -> scan(catalog.table(entry), table);
      case VIEW -> view(entry, table.place());
      default -> {
        StoredDefinition definition = Objects.requireNonNull(external);
        StoredDefinition.Files files = Objects.requireNonNull(definition.files());
        yield new Plan.Scan(files.location(), definition.schema(), files.options());
      }
    };
  }

  private AttachedTable attached(TableReference use) throws IOException {
    ResolvedNames known = Objects.requireNonNull(names);
    known.requireCatalog(use.name(), use.place());
    EntryName name = ResolvedNames.entryName(use.name(), use.place());
    CatalogEntry view = open.isEmpty() ? refreshed : known.find(open.getLast());
    AttachedTable table =
        view == null
            ? catalog.attached().open(name, known.all(), request)
            : catalog.attached().openThrough(view, name, known.all());
    if (table == null) {
      throw ResolvedNames.missing(use.name(), use.place());
    } else if (open.isEmpty()) {
      governors.put(name, table.governor().name());
    }
    catalog.storage().willRead(List.of(Row.of(name.toString(), table.version().version())));
    Read read = open.isEmpty() ? Read.of(table.governor()) : Read.throughView(table.governor());
    reads.merge(read.id(), read, Read::and);
    return table;
  }

  private Plan.Scan scan(ExternalTable table) throws IOException {
    return IcebergOptions.areGiven(table.options())
        ? catalog.outsideTable(StoredDefinition.ofIceberg(table)).scan()
        : table.scan(stated);
  }

  private static Plan scan(Snapshots table, TableReference use) {
    AsOf asOf = use.asOf();
    if (asOf == null) {
      return use.withRowIds() ? table.scanWithRowIds() : table.scan();
    }
    return asOf.isVersion()
        ? table.scanVersion(asOf.value())
        : table.scanAsOf(Instant.ofEpochMilli(asOf.value()));
  }

  private Plan view(CatalogEntry view, Place use) throws IOException {
    Plan rows = views.get(view.id());
    if (rows != null) {
      return rows;
    } else if (open.contains(view.name())) {
      throw use.error(Code.INVALID_VIEW, "The view " + view.name() + " reads itself");
    } else if (open.size() + (script.statement() instanceof Statement.CreateView ? 1 : 0)
        == MOST_NESTED_VIEWS) {
      throw use.error(Code.INVALID_VIEW, "Views may be nested " + MOST_NESTED_VIEWS + " deep");
    }
    StoredDefinition definition = catalog.definition(view);
    open.add(view.name());
    try {
      rows = compile(definition);
    } catch (SqlException e) {
      throw use.error(
          Code.INVALID_VIEW,
          catalog.isOwn(view)
              ? "In the view " + view.name() + ", " + e.getMessage()
              : "The view " + view.name() + " is no longer valid; ask its owner");
    } finally {
      open.removeLast();
    }
    requireColumns(view, definition.schema(), rows, use);
    if (HiddenRows.mayBeIn(rows) && !catalog.mayRead(view.viewReads())) {
      rows = HiddenRows.guard(rows);
    }
    views.put(view.id(), rows);
    return rows;
  }

  static void requireColumns(CatalogEntry view, Schema columns, Plan rows, Place use) {
    if (!NewColumns.inLowerCase(rows.schema()).equals(columns)) {
      throw use.error(
          Code.INVALID_VIEW,
          "The view %s is stale, since its query no longer gives the columns (%s); replace it"
              .formatted(view.name(), columns));
    }
  }

  private ParsedQuery parse(StoredDefinition definition) {
    StoredDefinition.Query view = Objects.requireNonNull(definition.query());
    Script stored = Script.read(view.sql(), view.settings(script.settings()));
    var query =
        new ParsedQuery(
            ((Statement.Query) stored.statement()).query(), Set.of(), stored.settings());
    query.keepColumns(columns -> NewColumns.inLowerCase(columns).equals(definition.schema()));
    return query;
  }

  private Plan compile(StoredDefinition view) throws IOException {
    ParsedQuery query = parse(view);
    return Relations.withOrigins(bound(query, Map.of()).findFirst().orElseThrow());
  }
}
