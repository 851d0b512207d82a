package dev.mayfly.sql.calcite;

import dev.mayfly.formats.FileColumns;
import dev.mayfly.sql.Dialect;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.validate.SqlValidatorTable;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.jspecify.annotations.Nullable;

/**
 * The columns of one FROM clause, as {@code *} lists them. USING and NATURAL make one column of
 * two, which Calcite gets wrong in several ways. So it is shown an ON, and never that column's
 * name.
 */
final class FromColumns {
  /** A column, and its value in terms of the tables' own. */
  private record Column(String name, Function<SqlParserPos, SqlNode> value, boolean isHidden) {
    Column(String name, Function<SqlParserPos, SqlNode> value) {
      this(name, value, false);
    }
  }

  private record Prefix(List<String> tables, List<Column> columns) {}

  private final Validator validator;
  private final RealNames realNames;
  private final Map<String, List<Column>> tables = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final List<Column> columns;

  /** The query around this one. The left side of a semi or anti join is not that. */
  private final @Nullable SelectNames outer;

  private final SqlSelect select;

  /** What each join's ON can read. */
  private final IdentityHashMap<SqlJoin, Map<String, List<Column>>> sides = new IdentityHashMap<>();

  /** What there is with only the first table, and then after each join to it. */
  private final List<Prefix> prefixes = new ArrayList<>();

  private final Map<String, List<Column>> own;

  /** Those, and the left side's if this is the right side of a semi or anti join. */
  private Map<String, List<Column>> visible;

  private boolean followsLeftSide;

  /** The join whose ON is being validated. */
  private @Nullable SqlJoin joining;

  /** Also rewrites the conditions of the joins. */
  FromColumns(
      Validator validator, RealNames realNames, SqlSelect select, @Nullable SelectNames outer) {
    SqlNode from = select.getFrom();
    this.select = select;
    this.realNames = realNames;
    this.validator = validator;
    this.outer = outer;
    this.columns =
        from == null ? List.of() : of(from, true).stream().flatMap(List::stream).toList();
    this.own = byName(columns);
    this.visible = own;
  }

  /** Makes this the right side of a join in another clause. */
  void follow(FromColumns clause, SemiJoin join) {
    followsLeftSide = true;
    Prefix left = clause.prefixes.get(join.leftJoins());
    visible = byName(Stream.concat(left.columns().stream(), columns.stream()).toList());
    for (String table : left.tables()) {
      if (!UnnestMask.isNoTable(table) && tables.containsKey(table)) {
        throw Refusals.at(
            Objects.requireNonNull(join.getFrom()).getParserPosition(),
            "Duplicate relation name '" + table + "' in FROM clause");
      }
    }
  }

  /** Lets the subqueries of a join's ON see only its two sides while it is validated. */
  void within(SqlJoin join, Runnable validation) {
    SqlJoin before = joining;
    joining = join;
    validation.run();
    joining = before;
  }

  /** Whether a resolved name is a column of an outer query. */
  boolean isOuter(SqlNode column) {
    if (Names.isMerged(column)) {
      return isOuter(((SqlCall) column).operand(0));
    }
    return outer != null
        && column instanceof SqlIdentifier name
        && name.names.size() == 2
        && !tables.containsKey(name.names.getFirst())
        && (outer.input().tables.containsKey(name.names.getFirst()) || outer.input().isOuter(name));
  }

  boolean has(SqlIdentifier name) {
    return name.isSimple() && own.containsKey(name.getSimple());
  }

  /**
   * Replaces each name that means exactly one column, here or in an outer query, with its value.
   */
  SqlNode resolve(SqlNode node) {
    return resolve(node, visible);
  }

  private SqlNode resolve(SqlNode node, Map<String, List<Column>> byName) {
    return Names.replace(
        node,
        part ->
            switch (part) {
              case SqlIdentifier name when name.isSimple() -> find(name, byName);
              case SqlCall key when Names.isDeclaredKey(key) -> resolve(key.operand(0), byName);
              default -> null;
            });
  }

  private @Nullable SqlNode find(SqlIdentifier name, Map<String, List<Column>> byName) {
    List<Column> found = byName.get(name.getSimple());
    if (found == null) {
      return outer == null ? null : outer.seenBy(select, name);
    }
    if (found.size() == 1) {
      return found.getFirst().value().apply(name.getParserPosition());
    }
    // Calcite refuses any other ambiguous name, but would give this one to the right side.
    if (followsLeftSide) {
      throw Refusals.at(name.getParserPosition(), "Column '" + name + "' is ambiguous");
    }
    return null;
  }

  /** Null unless the name means exactly one column, here or in an outer query. */
  @Nullable SqlNode value(SqlIdentifier name) {
    return find(name, joining == null ? visible : sides.getOrDefault(joining, visible));
  }

  /** Spells out a select list's stars, and resolves its other items under their own names. */
  SqlNodeList resolveItems(SqlNodeList items) {
    SqlNodeList resolved = new SqlNodeList(items.getParserPosition());
    Set<String> taken = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    Set<String> reserved = namesOf(items);
    for (SqlNode item : items) {
      SqlParserPos place = item.getParserPosition();
      List<Column> starred = starred(item);
      if (starred != null) {
        if (starred.isEmpty() && item instanceof SqlIdentifier star && star.names.size() > 1) {
          throw Refusals.at(place, star + " has no columns besides those of USING; name them");
        }

        for (Column column : starred) {
          String name = taken.add(column.name()) ? column.name() : madeUp(column.name(), reserved);
          resolved.add(SqlValidatorUtil.addAlias(column.value().apply(place), name));
        }
      } else {
        SqlNode value = resolve(SqlUtil.stripAs(item));
        String name =
            Objects.requireNonNullElse(
                SqlValidatorUtil.alias(item), realNames.unnamed(resolved.size()));
        taken.add(name);
        resolved.add(
            value instanceof SqlIdentifier star && star.isStar()
                ? value
                : SqlValidatorUtil.addAlias(value, name));
      }
    }
    return resolved;
  }

  /** A name for a repeated column, which it also reserves. */
  private String madeUp(String repeated, Set<String> reserved) {
    String numbered =
        SqlValidatorUtil.uniquify(repeated, reserved, SqlValidatorUtil.EXPR_SUGGESTER);
    String name =
        RealNames.lengthen(
            numbered,
            each -> realNames.has(each) || (!each.equals(numbered) && reserved.contains(each)));
    reserved.add(name);
    return name;
  }

  /** The names that the items have of their own, which a repeated column must not be given. */
  private Set<String> namesOf(SqlNodeList items) {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (SqlNode item : items) {
      List<Column> starred = starred(item);
      if (starred != null) {
        starred.forEach(column -> names.add(column.name()));
      } else {
        Optional.ofNullable(SqlValidatorUtil.alias(item)).ifPresent(names::add);
      }
    }
    return names;
  }

  /** Null if the item is no star, or has no table. */
  private @Nullable List<Column> starred(SqlNode item) {
    if (!(item instanceof SqlIdentifier star) || !star.isStar()) {
      return null;
    } else if (star.names.size() == 1) {
      return tables.isEmpty() ? null : shown(columns);
    }
    List<Column> found = tables.get(star.skipLast(1).toString());
    return found != null ? shown(found) : outer == null ? null : outer.input().starred(star);
  }

  private static List<Column> shown(List<Column> columns) {
    return columns.stream().filter(column -> !column.isHidden()).toList();
  }

  /** Whether an item of FROM is a table, and a column of it is one that only its name finds. */
  private boolean hides(SqlNode from, String column) {
    SqlValidatorTable table =
        Objects.requireNonNull(validator.getNamespace(SqlUtil.stripAs(from))).getTable();
    Analyzer.Table stored = table == null ? null : table.unwrap(Analyzer.Table.class);
    return stored != null && FileColumns.isOne(stored.rows(), column);
  }

  /** The columns of each part between commas. Calcite binds a comma as tightly as JOIN. */
  private List<List<Column>> of(SqlNode from, boolean leftmost) {
    List<List<Column>> parts = parts(from, leftmost);
    if (leftmost) {
      prefixes.add(
          new Prefix(List.copyOf(tables.keySet()), parts.stream().flatMap(List::stream).toList()));
    }
    return parts;
  }

  private List<List<Column>> parts(SqlNode from, boolean leftmost) {
    if (!(from instanceof SqlJoin join)) {
      String table = Objects.requireNonNull(SqlValidatorUtil.alias(from));
      List<Column> own =
          Objects.requireNonNull(validator.getNamespace(from)).getRowType().getFieldNames().stream()
              .map(
                  name ->
                      new Column(
                          name,
                          place -> new SqlIdentifier(List.of(table, name), place),
                          name.startsWith("$") && hides(from, name)))
              .toList();
      tables.put(table, own);
      return List.of(UnnestMask.isNoTable(table) ? List.of() : own);
    }
    List<List<Column>> parts = new ArrayList<>(of(join.getLeft(), leftmost));
    List<Column> right = of(join.getRight(), false).stream().flatMap(List::stream).toList();
    if (join.getConditionType() == JoinConditionType.ON) {
      List<Column> left = parts.stream().flatMap(List::stream).toList();
      SqlNode on =
          UnnestMask.withJson(
              Objects.requireNonNull(join.getCondition()), json -> resolve(json, byName(left)));
      Map<String, List<Column>> both =
          byName(Stream.concat(left.stream(), right.stream()).toList());
      sides.put(join, both);
      join.setOperand(FromMask.CONDITION, resolve(on, both));
    }
    parts.add(
        join.getJoinType() == JoinType.COMMA ? right : joined(join, parts.removeLast(), right));
    return parts;
  }

  private List<Column> joined(SqlJoin join, List<Column> left, List<Column> right) {
    SqlParserPos place = join.getParserPosition();
    List<Column> shared = new ArrayList<>();
    List<Column> others = new ArrayList<>(left);
    others.addAll(right);
    List<SqlNode> equalities = new ArrayList<>();
    for (SqlIdentifier name : sharedNames(join, left, right)) {
      Column first = only(left, name);
      Column second = only(right, name);
      if (!others.removeAll(List.of(first, second))) {
        throw Refusals.at(name.getParserPosition(), "USING has the column " + name + " twice");
      }
      if (!join.isNatural() && validator.edition().hidesUsingColumns(validator.dialect())) {

        tables.replaceAll(
            (_, all) ->
                all.stream().filter(each -> !each.equals(first) && !each.equals(second)).toList());
      }
      equalities.add(
          ExpressionMask.apply("=", name, both(first, second, name.getParserPosition())));
      shared.add(
          switch (join.getJoinType()) {
            case RIGHT -> kept(second, first);
            case FULL -> merged("coalesce", first, second);
            default -> kept(first, second);
          });
    }
    if (join.isNatural() || !shared.isEmpty()) {

      SqlNode on =
          equalities.stream()
              .reduce((first, second) -> ExpressionMask.apply("and", join, List.of(first, second)))
              .orElse(SqlLiteral.createBoolean(true, place));
      FromMask.setOn(join, join.getJoinType(), ExpressionMask.asCondition(on));
    }
    shared.addAll(others);
    return shared;
  }

  /** In Trino, the column that stays has the common type of the two. */
  private Column kept(Column column, Column other) {
    return validator.dialect() == Dialect.TRINO ? merged("in common type", column, other) : column;
  }

  private static Column merged(String function, Column first, Column second) {
    return new Column(
        first.name(),
        at -> new Opaque(function, new Meaning.Merged(function), at).of(both(first, second, at)));
  }

  private static List<SqlNode> both(Column first, Column second, SqlParserPos place) {
    return List.of(first.value().apply(place), second.value().apply(place));
  }

  private List<SqlIdentifier> sharedNames(SqlJoin join, List<Column> left, List<Column> right) {
    if (!join.isNatural()) {
      return join.getCondition() instanceof SqlNodeList using
          ? using.stream().map(SqlIdentifier.class::cast).toList()
          : List.of();
    }
    Refusals.refuseIf(join.getCondition() != null, join, "A NATURAL JOIN with a condition");
    // Other engines name such a column by its text, its function or its position.
    if (Stream.of(left, right)
        .allMatch(side -> side.stream().map(Column::name).anyMatch(realNames::isUnnamed))) {
      throw Refusals.at(
          join.getParserPosition(),
          "Both sides of this NATURAL JOIN have columns that have no names, so it is unclear which"
              + " must be equal; name them with AS");
    }
    return shown(left).stream()
        .filter(column -> !named(right, column.name()).isEmpty())
        .map(column -> new SqlIdentifier(column.name(), join.getParserPosition()))
        .toList();
  }

  private Column only(List<Column> side, SqlIdentifier name) {
    List<Column> found = named(side, name.toString());
    if (found.size() != 1) {
      throw Refusals.at(
          name.getParserPosition(),
          "One side of the join has %s named %s; join with ON"
              .formatted(found.isEmpty() ? "no column" : "several columns", name));
    }
    return found.getFirst();
  }

  private static Map<String, List<Column>> byName(List<Column> columns) {
    Map<String, List<Column>> found = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    columns.forEach(
        column -> found.computeIfAbsent(column.name(), _ -> new ArrayList<>()).add(column));
    return found;
  }

  private static List<Column> named(List<Column> columns, String name) {
    return columns.stream().filter(column -> column.name().equalsIgnoreCase(name)).toList();
  }
}
