package dev.mayfly.sql.calcite;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.sql.Dialect;
import dev.mayfly.sql.script.Place;
import dev.mayfly.sql.script.QueryText;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.SqlSettings;
import dev.mayfly.sql.script.TableReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.apache.calcite.avatica.util.Casing;
import org.apache.calcite.config.CalciteConnectionConfig;
import org.apache.calcite.config.CalciteConnectionProperty;
import org.apache.calcite.config.NullCollation;
import org.apache.calcite.jdbc.CalciteSchema;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.plan.hep.HepPlanner;
import org.apache.calcite.plan.hep.HepProgram;
import org.apache.calcite.prepare.CalciteCatalogReader;
import org.apache.calcite.rel.RelRoot;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rel.type.RelDataTypeSystem;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.runtime.CalciteContextException;
import org.apache.calcite.schema.impl.AbstractTable;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOperatorTable;
import org.apache.calcite.sql.SqlSyntax;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParseException;
import org.apache.calcite.sql.parser.SqlParser;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.parser.babel.SqlBabelParserImpl;
import org.apache.calcite.sql.type.SqlTypeFactoryImpl;
import org.apache.calcite.sql.util.SqlOperatorTables;
import org.apache.calcite.sql.validate.SqlAbstractConformance;
import org.apache.calcite.sql.validate.SqlValidator;
import org.jspecify.annotations.Nullable;

/** Takes a query through Calcite. */
public final class Analyzer {
  private static final int MAX_NAME_LENGTH = 1024;

  /** A table or a view, as Calcite sees it. */
  public static final class Table extends AbstractTable {
    private final Plan rows;

    Table(Plan rows) {
      this.rows = rows;
    }

    public Plan rows() {
      return rows;
    }

    @Override
    public RelDataType getRowType(RelDataTypeFactory types) {
      RelDataTypeFactory.Builder row = types.builder();
      rows.schema().columns().forEach(column -> row.add(column.name(), Opaque.anyType(types)));
      return row.build();
    }
  }

  /** A query's algebra, and the names of its result's columns. */
  public record Analysis(RelRoot root, List<String> headings, SqlSettings settings) {}

  /** Standard SQL, and the additions that PostgreSQL and DuckDB have made usual. */
  private static final class Conformance extends SqlAbstractConformance {
    /** Allows LEFT SEMI JOIN and LEFT ANTI JOIN. */
    @Override
    public boolean isLiberal() {
      return true;
    }

    @Override
    public boolean isGroupByAlias() {
      return true;
    }

    @Override
    public boolean isGroupByOrdinal() {
      return true;
    }

    @Override
    public boolean isBangEqualAllowed() {
      return true;
    }

    @Override
    public boolean isPercentRemainderAllowed() {
      return true;
    }

    @Override
    public boolean isOffsetLimitAllowed() {
      return true;
    }

    @Override
    public boolean allowPluralTimeUnits() {
      return true;
    }
  }

  private final SqlSettings settings;
  private final QueryText text;
  private final Set<String> declared;
  private final SqlNode parsed;

  /** The catalog's tables, by the names that they have in {@link #parsed}. */
  private final Map<String, TableReference> references;

  /** The first column of the result that has no name, from 1, or else 0. */
  private int unnamed;

  private @Nullable String user;

  /** Parses a query, in which the declared names are not the catalog's. */
  public Analyzer(QueryText text, Set<String> declared, SqlSettings settings) {
    this.settings = settings;
    this.text = text;
    this.declared = declared;
    this.parsed = parseInDialect();
    this.references = StoredNames.rename(parsed, text, declared, settings);
  }

  private SqlNode parseInDialect() {
    SqlNode query = parse(text.text());
    if (settings.dialect() == Dialect.TRINO) {
      TrinoSyntax.settle(query);
      new TrinoLiterals(text.text()).settle(query);
    }
    return query;
  }

  public void askedBy(String name) {
    user = name;
  }

  public List<TableReference> tables() {
    return List.copyOf(references.values());
  }

  /**
   * Analyzes the query. That uses it up, so the current edition is asked for once, and first.
   *
   * @param typeOf gives the type of the first column of another query
   * @throws SqlException if it is wrong or unsupported
   */
  public Analysis analyze(
      Map<String, Plan> declared,
      Map<TableReference, Plan> stored,
      Edition edition,
      Function<Analysis, Type> typeOf) {
    Map<String, Plan> tables = new HashMap<>(declared);
    references.forEach(
        (name, table) -> tables.put(name, Objects.requireNonNull(stored.get(table))));
    SqlNode whole = edition == Edition.CURRENT ? parsed : parseAgain();
    RealNames names = new RealNames(tables.values(), whole);
    List<Type> answers = new ArrayList<>();
    while (true) {
      SqlNode question = TypedColumns.spellOut(whole, names, answers);
      if (question == null) {
        return analyze(whole, tables, names, edition);
      }
      answers.add(typeOf.apply(analyze(question, tables, names, edition)));
      whole = parseAgain();
    }
  }

  private SqlNode parseAgain() {
    SqlNode whole = parseInDialect();
    var _ = StoredNames.rename(whole, text, declared, settings);
    return whole;
  }

  private Analysis analyze(
      SqlNode written, Map<String, Plan> tables, RealNames names, Edition edition) {
    var words = new ReservedWords(names, text, edition.reservesWords(settings.dialect()));
    SqlNode query =
        new QueryMask(names, new SessionWords(words, settings, user), edition).query(written);
    RelDataTypeFactory types = new SqlTypeFactoryImpl(RelDataTypeSystem.DEFAULT);
    CalciteSchema schema = CalciteSchema.createRootSchema(false, false);
    tables.forEach((name, rows) -> schema.add(name, new Table(rows)));
    CalciteCatalogReader catalog =
        new CalciteCatalogReader(
            schema,
            List.of(),
            types,
            CalciteConnectionConfig.DEFAULT.set(CalciteConnectionProperty.CASE_SENSITIVE, "false"));
    SqlValidator validator =
        new Validator(
            names,
            settings.dialect(),
            edition,
            operators(),
            catalog,
            types,
            SqlValidator.Config.DEFAULT
                .withConformance(new Conformance())
                .withIdentifierExpansion(true)
                .withCallRewrite(false)
                .withDefaultNullCollation(NullCollation.LAST));
    RelOptCluster cluster =
        RelOptCluster.create(new HepPlanner(HepProgram.builder().build()), new RexBuilder(types));
    try {
      RelRoot root =
          new Converter(validator, catalog, cluster)
              .convertQuery(validator.validate(query), false, true);
      unnamed =
          1
              + root.validatedRowType.getFieldNames().stream()
                  .map(names::isUnnamed)
                  .toList()
                  .indexOf(true);
      return new Analysis(
          root,
          names.headings(root.validatedRowType.getFieldNames(), settings.dialect()),
          settings);
    } catch (RuntimeException | AssertionError e) {
      throw explain(e, parsed);
    }
  }

  /** Refuses an analyzed query in Trino's dialect if a column has no name. */
  public void requireNames(Place place) {
    if (unnamed > 0 && settings.dialect() == Dialect.TRINO) {
      throw place.error(
          SqlException.Code.GENERIC_USER_ERROR, "Column name not specified at position " + unnamed);
    }
  }

  /** Leaves out functions without parentheses, such as USER, which would hide a column. */
  private static SqlOperatorTable operators() {
    return SqlOperatorTables.of(
        SqlStdOperatorTable.instance().getOperatorList().stream()
            .filter(
                each ->
                    each.getSyntax() != SqlSyntax.FUNCTION_ID
                        && each.getSyntax() != SqlSyntax.FUNCTION_ID_CONSTANT)
            .toList());
  }

  /** Calcite wraps some errors, and reports others by a failed assertion. */
  private static SqlException explain(Throwable failure, SqlNode query) {
    Throwable last = failure;
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof SqlException refusal) {
        return refusal;
      } else if (cause instanceof CalciteContextException located && cause.getCause() != null) {
        String message = String.valueOf(cause.getCause().getMessage());
        return Refusals.at(
            message.matches("(?s)Column '.*' not found.*")
                ? SqlException.Code.COLUMN_NOT_FOUND
                : SqlException.Code.GENERIC_USER_ERROR,
            new SqlParserPos(located.getPosLine(), located.getPosColumn()),
            message);
      }
      last = cause;
    }
    SqlException refusal =
        Refusals.at(query.getParserPosition(), "Calcite cannot plan this query: " + last);
    refusal.initCause(failure);
    return refusal;
  }

  /** The Babel grammar reserves few words, so columns may be called day, value or user. */
  static SqlNode parse(String query) {
    return parse(query, false);
  }

  static SqlNode parse(String sql, boolean isExpression) {
    SqlParser.Config config =
        SqlParser.config()
            .withParserFactory(SqlBabelParserImpl.FACTORY)
            .withConformance(new Conformance())
            .withUnquotedCasing(Casing.UNCHANGED)
            .withIdentifierMaxLength(MAX_NAME_LENGTH);
    try {
      SqlParser parser = SqlParser.create(sql, config);
      return isExpression ? parser.parseExpression() : parser.parseQuery();
    } catch (SqlParseException e) {
      if (e.getCause() instanceof StackOverflowError overflow) {
        throw overflow;
      }
      String message =
          String.valueOf(e.getMessage())
              .lines()
              .findFirst()
              .orElse("")
              .replaceFirst(" at line [0-9]+, column [0-9]+\\.?", "")
              .replace("\"<EOF>\"", "the end of the query");
      throw Refusals.at(
          SqlException.Code.SYNTAX_ERROR,
          Objects.requireNonNullElse(e.getPos(), new SqlParserPos(1, 1)),
          "Syntax error. " + message);
    }
  }
}
