package dev.mayfly.statements.plan;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.catalogs.reading.CatalogReader;
import dev.mayfly.client.input.NoFilesException;
import dev.mayfly.formats.FileColumns;
import dev.mayfly.formats.TableFiles;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.inputs.FolderFilters;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.sql.Ways;
import dev.mayfly.sql.script.Identifier;
import dev.mayfly.sql.script.Place;
import dev.mayfly.sql.script.SqlException.Code;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.tables.Table;
import dev.mayfly.tables.TableWrite;
import dev.mayfly.tables.load.LoadChoice;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Plans COPY INTO, as an INSERT whose source has only the files that its table has not had. */
final class LoadPlanner {
  /** The level from which a table has a record of its files. */
  private static final int LEVEL = 7;

  private final Statement.Copy copy;
  private final Binder binder;
  private final CatalogReader catalog;
  private LoadChoice.Present present = LoadChoice.Present.UNKNOWN;
  private boolean keepsChanged;

  LoadPlanner(Statement.Copy copy, Binder binder, CatalogReader catalog) {
    this.copy = copy;
    this.binder = binder;
    this.catalog = catalog;
    for (Statement.Property option : copy.options()) {
      switch (option.name().name()
          + " = "
          + String.join(",", option.values()).toLowerCase(Locale.ROOT)) {
        case "present_files = loaded" -> present = LoadChoice.Present.LOADED;
        case "present_files = new" -> present = LoadChoice.Present.NEW;
        case "changed_files = keep" -> keepsChanged = true;
        default ->
            throw option
                .name()
                .place()
                .error(
                    Code.GENERIC_USER_ERROR,
                    "COPY INTO takes present_files = 'loaded' or 'new', and changed_files ="
                        + " 'keep'");
      }
    }
  }

  /** A whole source's columns go by their names if the table has them all, and else by place. */
  List<Identifier> columnsFor(Schema source, Schema table) {
    Place place = copy.query().place();
    if (!copy.isWhole() || !copy.columns().isEmpty()) {
      return copy.columns();
    }
    List<String> names = Plans.names(source);
    if (names.stream().allMatch(name -> table.find(name) >= 0)) {
      return names.stream()
          .map(name -> new Identifier(name.toLowerCase(Locale.ROOT), place))
          .toList();
    }
    for (int at = 0; at < names.size(); at++) {
      int same = table.find(names.get(at));
      if (same >= 0 && same != at) {
        throw place.error(
            Code.GENERIC_USER_ERROR,
            "The source's columns (%s) match the table's (%s) neither by name nor by place. Choose them with a query"
                .formatted(source, table));
      }
    }
    return List.of();
  }

  /** Narrows the INSERT of the same query. */
  Draft from(Draft insert) throws IOException {
    Place place = copy.query().place();
    if (catalog.level() < LEVEL) {
      throw copy.target()
          .place()
          .error(Code.NOT_SUPPORTED, "COPY INTO needs the cluster to be at level " + LEVEL);
    }
    Table table = insert.rows().getFirst().write().table();
    Ways ways = Ways.withFirstCompiled(insert.rows().getFirst().ways());
    Plan.Scan source = LoadSource.of(ways.best(), place);
    if (!binder.names(source.location())) {
      throw place.error(
          Code.NOT_SUPPORTED, "COPY INTO must name its external table, and not a view of it");
    }
    LoadChoice choice = table.loads();
    LoadChoice.Chosen chosen = choose(choice, source);
    String reading = readingOf(ways.best());
    chosen.load().reads(reading);
    return Draft.writing(
        insert.writes().getFirst(),
        TableWrite.load(table, chosen.load()),
        ways.all()
            .map(
                way ->
                    Plans.rewriteSteps(
                        way,
                        step ->
                            step instanceof Plan.Scan scan && scan.index() == null
                                ? loading(scan, choice.record().knows(reading))
                                    .withIndex(chosen.files())
                                : null)));
  }

  /** The source's location, options and used columns. */
  private static String readingOf(Plan query) {
    return Planner.prunedScansOf(query).stream()
        .filter(scan -> scan.index() == null)
        .map(
            scan ->
                scan.location() + " " + new TreeMap<>(scan.options()) + Plans.names(scan.schema()))
        .collect(Collectors.joining());
  }

  private static Plan.Scan loading(Plan.Scan scan, boolean hadItsColumns) {
    Map<String, String> options = new HashMap<>(scan.options());
    options.put(TableOptions.LOADS, "");
    if (hadItsColumns) {
      options.put(TableOptions.HAD_ITS_COLUMNS, "");
    }
    return new Plan.Scan(
        scan.location(),
        scan.table(),
        options,
        scan.columns(),
        scan.conditions(),
        scan.jsonPaths(),
        null);
  }

  private LoadChoice.Chosen choose(LoadChoice choice, Plan.Scan written) throws IOException {
    String location = written.location();
    choice.requireRecord(present);
    // A later load with other conditions must not take what the caller has declared to be loaded.
    Plan.Scan source =
        choice.onlyRecords(location, present) ? written.withConditions(List.of()) : written;
    TableOptions options = TableOptions.parse(source.options());
    List<InputFile> listing = List.of();
    try {
      if (source.conditions().stream().noneMatch(LoadPlanner::isNeverTrue)) {
        listing =
            catalog
                .storage()
                .survey(location, options.hiddenFiles(), new FolderFilters.Needed(List.of(source)));
      }
    } catch (BadInputException e) {
      // A folder may be emptied once it is loaded. One that nothing has vouched for may be
      // misspelled.
      if (!(e.getCause() instanceof NoFilesException)
          || (binder.declares(location) && !choice.record().knows(location))) {
        throw e;
      }
    }
    if (listing.stream().anyMatch(InputFile::isPublished)) {
      throw new BadInputException(
          "COPY INTO reads only plain files, but '%s' has published outputs. Use INSERT with a key."
              .formatted(location));
    }
    listing = listing.stream().filter(FolderFilters.of(source, options)).toList();
    TableFiles.refuseCompressedCopies(listing);
    return choice.choose(
        location,
        listing,
        FolderFilters.byFile(source, options)
            .map(files -> new LoadChoice.Allowed(files, asksTheTime(source)))
            .orElse(null),
        present,
        keepsChanged,
        catalog.storage());
  }

  private static boolean asksTheTime(Plan.Scan source) {
    return Exprs.columns(source.conditions()).stream()
        .anyMatch(column -> source.table().name(column).equals(FileColumns.MODIFIED.name()));
  }

  private static boolean isNeverTrue(Expr condition) {
    return condition instanceof Expr.Literal && !condition.equals(Exprs.TRUE);
  }
}
