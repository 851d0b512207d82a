package dev.mayfly.catalogs.reading;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.catalogs.reading.CatalogContents.Limit;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.sql.ParsedQuery;
import dev.mayfly.sql.script.QueryText;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.sql.script.TableName;
import dev.mayfly.sql.script.TableReference;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables that describe the catalog. A plan scans them, until their rows are filled in. */
public final class SystemTables {
  /**
   * No declaration can give this option, so it tells these scans from all others. Its value is
   * their catalog.
   */
  private static final String MARK = "system table";

  private static final Set<String> COMMENT_COLUMNS = Set.of("comment", "remarks");

  private final Map<String, SystemTable> tables = new HashMap<>();
  private final @Nullable RowShelf shelf;
  private final Limit limit;

  /** Those of {@code information_schema}, and more. */
  public SystemTables(List<SystemTable> more) {
    this(more, null, Limit.MEMORY);
  }

  public SystemTables(List<SystemTable> more, RowShelf shelf) {
    this(more, shelf, Limit.ONE_ANSWER);
  }

  private SystemTables(List<SystemTable> more, @Nullable RowShelf shelf, Limit limit) {
    this.shelf = shelf;
    this.limit = limit;
    Stream.concat(InformationSchema.TABLES.stream(), more.stream())
        .forEach(table -> tables.put(table.name().quoted(), table));
    tables.put(InformationSchema.CATALOGS.name().quoted(), InformationSchema.CATALOGS);
  }

  public boolean hasShelf() {
    return shelf != null;
  }

  /** The same, but it throws {@link RowShelf.Needed} where these would store rows. */
  public SystemTables withoutShelf() {
    return new SystemTables(List.copyOf(tables.values()), null, limit);
  }

  public boolean has(TableName name) {
    return tables.containsKey(keyOf(name));
  }

  /** Every catalog has an {@code information_schema}. */
  private static String keyOf(TableName name) {
    return (name.schema().equals(TableName.INFORMATION_SCHEMA)
            ? TableName.of(name.schema(), name.table())
            : name)
        .quoted();
  }

  /** Whether a statement asks only about the catalog. */
  public boolean answers(Script script) {
    if (script.statement() instanceof Statement.Explain explain) {
      return !explain.runs();
    }
    if (!(script.statement() instanceof Statement.Query(QueryText query))) {
      return !(script.statement() instanceof Statement.Change);
    } else if (!script.tables().isEmpty()) {
      return false;
    }
    List<TableReference> read = new ParsedQuery(query, Set.of(), script.settings()).tables();
    return !read.isEmpty() && read.stream().allMatch(table -> has(table.name()));
  }

  /** Stands for one of them in a plan. */
  public Plan scan(TableName name) {
    return new Plan.Scan(
        keyOf(name),
        Objects.requireNonNull(tables.get(keyOf(name))).columns(),
        Map.of(MARK, name.catalog()));
  }

  /**
   * Replaces each {@link #scan} with rows.
   *
   * @param entries all that the plan can want, or null if the catalog must be listed
   */
  public Plan fill(Plan plan, CatalogSource reader, @Nullable List<CatalogEntry> entries) {
    if (Plans.steps(plan).stream().noneMatch(SystemTables::isScan)) {
      return plan;
    }
    boolean withComments =
        Planner.prunedScansOf(plan).stream()
            .filter(SystemTables::isScan)
            .flatMap(scan -> Plans.names(scan.schema()).stream())
            .anyMatch(name -> COMMENT_COLUMNS.contains(name.toLowerCase(Locale.ROOT)));
    IdentityHashMap<Plan, Plan> filled = new IdentityHashMap<>();
    for (Plan step : Plans.steps(plan)) {
      Expr condition = step instanceof Plan.Filter filter ? filter.condition() : Exprs.TRUE;
      if (Plans.inputs(step).stream()
          .anyMatch(input -> isScan(input) || filled.containsKey(input))) {
        filled.put(
            step,
            Plans.mapInputs(
                step,
                input ->
                    isScan(input)
                        ? rows((Plan.Scan) input, condition, reader, entries, withComments)
                        : filled.getOrDefault(input, input)));
      }
    }
    return filled.getOrDefault(plan, plan);
  }

  private static boolean isScan(Plan step) {
    return step instanceof Plan.Scan scan && scan.options().containsKey(MARK);
  }

  private Plan rows(
      Plan.Scan scan,
      Expr condition,
      CatalogSource reader,
      @Nullable List<CatalogEntry> entries,
      boolean withComments) {
    SystemTable table = Objects.requireNonNull(tables.get(scan.location()));
    String catalog = Objects.requireNonNull(scan.options().get(MARK));
    Function<Limit, CatalogContents> holding =
        most ->
            new CatalogContents(
                reader,
                table.name().schema().equals(TableName.INFORMATION_SCHEMA) ? catalog : null,
                new NameFilter(
                    table.columns(), table.schemaColumn(), table.tableColumn(), condition),
                entries,
                withComments,
                most);
    try {
      return rows(
          table, List.of(catalog, table.name(), condition, withComments) + "", holding, reader);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Plan rows(
      SystemTable table,
      String question,
      Function<Limit, CatalogContents> holding,
      CatalogSource reader)
      throws IOException {
    try {
      List<Row> rows = table.source().rows(holding.apply(limit)).toList();
      reader.storage().willRead(rows);
      return new Plan.Values(table.columns(), rows);
    } catch (RowShelf.Needed tooLarge) {
      if (shelf == null) {
        throw tooLarge;
      }
      return shelf.store(question, table.columns(), table.source().rows(holding.apply(Limit.NONE)));
    }
  }
}
