package dev.mayfly.sql.calcite;

import dev.mayfly.sql.Dialect;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.apache.calcite.util.Litmus;
import org.jspecify.annotations.Nullable;

/** Decides what a name means in each clause of one SELECT that can read its aliases. */
final class SelectNames {
  /** Where a name is written. */
  enum Clause {
    /** Anywhere that has no aliases. */
    INPUT,
    /** As a whole key of GROUP BY. */
    KEY,
    /** Inside a computed key. */
    IN_KEY,
    HAVING,
    WINDOW,
    QUALIFY,
    ORDER_BY
  }

  private enum Source {
    COLUMN,
    /** Likewise, but if the query groups, only as a key or inside one that is written out. */
    KEPT_COLUMN,
    ALIAS,
    OUTER
  }

  private final Validator validator;
  private final SqlSelect select;
  private final FromColumns input;

  /** The clause of each subquery that can read the aliases. */
  private final IdentityHashMap<SqlNode, Clause> subqueries = new IdentityHashMap<>();

  SelectNames(Validator validator, SqlSelect select, FromColumns input) {
    this.validator = validator;
    this.select = select;
    this.input = input;
  }

  FromColumns input() {
    return input;
  }

  /**
   * Where a name is looked for, in order. Trino has aliases only in ORDER BY. Elsewhere they come
   * last in its dialect, and so serve only in a query that Trino would refuse.
   */
  private List<Source> sources(Clause clause) {
    boolean trino = validator.dialect() == Dialect.TRINO;
    return switch (clause) {
      case INPUT -> List.of(Source.COLUMN, Source.OUTER);
      case KEY ->
          trino ? sources(Clause.IN_KEY) : List.of(Source.COLUMN, Source.ALIAS, Source.OUTER);
      case IN_KEY -> List.of(Source.COLUMN, Source.OUTER, Source.ALIAS);
      case HAVING -> sources(trino ? Clause.WINDOW : Clause.QUALIFY);
      case WINDOW -> List.of(Source.KEPT_COLUMN, Source.OUTER, Source.ALIAS);
      case QUALIFY -> List.of(Source.KEPT_COLUMN, Source.ALIAS, Source.OUTER);
      case ORDER_BY -> List.of(Source.ALIAS, Source.COLUMN, Source.OUTER);
    };
  }

  /** DuckDB's HAVING prefers an alias to a column that is only inside a key. */
  private boolean readsComputedKeys(Clause clause) {
    return sources(clause).contains(Source.KEPT_COLUMN)
        && (clause != Clause.HAVING || validator.dialect() == Dialect.TRINO);
  }

  /** Replaces each name with its value. One that has none is left for Calcite to refuse. */
  SqlNode resolve(SqlNode expression, Clause clause) {
    List<SqlNode> keys = readsComputedKeys(clause) ? keys() : List.of();
    return Names.replace(
        expression,
        part -> {
          if (part instanceof SqlIdentifier name) {
            SqlNode value = name.isSimple() ? value(name, clause, this::item) : name;
            return value == null ? name : withOuterConstants(value);
          } else if (Names.isAggregate(part)) {
            return withOuterConstants(inAggregate(input.resolve(part), clause));
          } else if (Names.isDeclaredKey(part)) {
            return resolve(((SqlCall) part).operand(0), Clause.WINDOW);
          } else if (part.isA(SqlKind.QUERY)) {
            if (clause == Clause.QUALIFY || clause == Clause.ORDER_BY) {
              RealNames.within(part).stream()
                  .filter(SqlSelect.class::isInstance)
                  .forEach(subquery -> subqueries.put(subquery, clause));
            }
            return part;
          }
          SqlNode asKey = keys.isEmpty() ? part : resolve(part, Clause.IN_KEY);
          return Subtotals.has(keys, asKey) ? asKey : null;
        });
  }

  /** In an aggregate, only ORDER BY reads an alias, and only if no column has its name. */
  private SqlNode inAggregate(SqlNode ofInput, Clause clause) {
    return Names.replace(
        ofInput,
        part ->
            clause == Clause.ORDER_BY && part instanceof SqlIdentifier name && name.isSimple()
                ? value(name, clause, this::item)
                : null);
  }

  /** To a query that groups, an outer column is a constant, which need not be a key. */
  SqlNode withOuterConstants(SqlNode resolved) {
    if (!validator.isAggregate(select)) {
      return resolved;
    }
    return Names.replace(
        resolved,
        part -> {
          if (part instanceof SqlCall call
              && call.getOperator() instanceof OpaqueAggregate aggregate) {
            // The arguments of GROUPING must equal the keys.
            return aggregate.function().equals("grouping") ? null : part;
          }
          return input.isOuter(part) ? OuterValue.column(select, part) : null;
        });
  }

  /** The value of a name that a subquery does not have itself. */
  @Nullable SqlNode seenBy(SqlSelect subquery, SqlIdentifier name) {
    Clause clause = subqueries.getOrDefault(subquery, Clause.INPUT);
    return value(name, clause, index -> OuterValue.item(select, index, name));
  }

  private @Nullable SqlNode value(SqlIdentifier name, Clause clause, IntFunction<SqlNode> items) {
    for (Source source : sources(clause)) {
      if (source == Source.ALIAS) {
        int index = indexOf(name);
        if (index >= 0) {
          return items.apply(index);
        }
      } else if (input.has(name) != (source == Source.OUTER)) {
        SqlNode column = input.value(name);
        if (column != null && (source != Source.KEPT_COLUMN || isKept(column))) {
          return column;
        }
      }
    }
    return input.value(name);
  }

  private boolean isKept(SqlNode column) {
    return !validator.isAggregate(select) || Subtotals.has(keys(), column);
  }

  private List<SqlNode> keys() {
    return Subtotals.keys(Objects.requireNonNullElse(select.getGroup(), List.of()));
  }

  private SqlNode item(int index) {
    return SqlUtil.stripAs(select.getSelectList().get(index));
  }

  /** The place in the select list of the item that has a name, or -1. */
  private int indexOf(SqlIdentifier name) {
    List<SqlNode> items = select.getSelectList();
    int[] found =
        IntStream.range(0, items.size())
            .filter(at -> name.getSimple().equalsIgnoreCase(SqlValidatorUtil.alias(items.get(at))))
            .toArray();
    if (!IntStream.of(found).allMatch(at -> item(at).equalsDeep(item(found[0]), Litmus.IGNORE))) {
      throw Refusals.at(name.getParserPosition(), "Column '" + name + "' is ambiguous");
    }
    return found.length == 0 ? -1 : found[0];
  }
}
