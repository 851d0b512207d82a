package dev.mayfly.sql.calcite;

import dev.mayfly.sql.Dialect;
import dev.mayfly.sql.script.QueryText;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOperatorTable;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.validate.SqlValidatorCatalogReader;
import org.apache.calcite.sql.validate.SqlValidatorImpl;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.jspecify.annotations.Nullable;

/** Calcite's validator, corrected where it would take a name for another column than SQL does. */
final class Validator extends SqlValidatorImpl {
  private final IdentityHashMap<SqlSelect, FromColumns> inputs = new IdentityHashMap<>();

  private final IdentityHashMap<SqlSelect, Boolean> aggregating = new IdentityHashMap<>();

  /** The inputs of the queries whose expressions are being validated, innermost first. */
  private final Deque<FromColumns> open = new ArrayDeque<>();

  private final RealNames realNames;
  private final Dialect dialect;

  Validator(
      RealNames realNames,
      Dialect dialect,
      SqlOperatorTable operators,
      SqlValidatorCatalogReader catalog,
      RelDataTypeFactory types,
      Config config) {
    super(operators, catalog, types, config);
    this.realNames = realNames;
    this.dialect = dialect;
  }

  Dialect dialect() {
    return dialect;
  }

  private FromColumns input(SqlSelect select) {
    return Objects.requireNonNull(inputs.get(select));
  }

  /** Gives each column its table before Calcite sees its name. */
  @Override
  protected void validateSelect(SqlSelect select, RelDataType target) {
    FromColumns input = inputOf(select);
    inputs.put(select, input);
    open.push(input);
    select.setSelectList(input.resolveItems(select.getSelectList()));
    if (select.getWhere() != null) {
      select.setWhere(input.resolve(select.getWhere()));
    }
    SqlNodeList keys = select.getGroup();
    if (keys != null) {
      boolean all =
          keys.size() == 1
              && keys.getFirst() instanceof SqlIdentifier name
              && name.names.equals(List.of(QueryText.ALL_KEYS));
      select.setGroupBy(all ? allKeys(select) : QueryMask.map(keys, key -> groupKey(select, key)));
    }
    aggregating.remove(select);
    super.validateSelect(select, target);
    open.pop();
  }

  /** The tables on the right of a semi or anti join are read apart from its left side. */
  private FromColumns inputOf(SqlSelect select) {
    if (!(select instanceof SemiJoin join)) {
      return new FromColumns(this, realNames, select.getFrom(), open.peek());
    }
    FromColumns left = open.pop();
    FromColumns right = new FromColumns(this, realNames, select.getFrom(), open.peek());
    open.push(left);
    right.follow(left, join);
    return right;
  }

  /**
   * A key is a column, or else an alias. Calcite would try an outer query's columns before that.
   */
  private SqlNode groupKey(SqlSelect select, SqlNode key) {
    if (key.isA(Set.of(SqlKind.GROUPING_SETS, SqlKind.ROW))) {
      return QueryMask.rebuild((SqlCall) key, each -> groupKey(select, each));
    }
    FromColumns input = input(select);
    SqlNode item =
        key instanceof SqlIdentifier name && !input.has(name) ? aliased(select, name) : null;
    return item != null ? item : input.resolve(key);
  }

  @Override
  protected void validateJoin(SqlJoin join, SqlValidatorScope scope) {
    open.getFirst().within(join, () -> super.validateJoin(join, scope));
  }

  /** Calcite asks for each item of a select list, and would search the whole list each time. */
  @Override
  public boolean isAggregate(SqlSelect select) {
    Boolean known = aggregating.get(select);
    if (known == null) {
      known = super.isAggregate(select);
      aggregating.put(select, known);
    }
    return known;
  }

  /**
   * The items that read columns, and have no aggregate or window function. With none, the query
   * groups only if it has an aggregate, since an empty list of keys gives a row even of no rows.
   */
  private static @Nullable SqlNodeList allKeys(SqlSelect select) {
    SqlNodeList keys =
        new SqlNodeList(
            select.getSelectList().stream()
                .map(SqlUtil::stripAs)
                .filter(item -> Names.contains(item, SqlIdentifier.class::isInstance))
                .filter(
                    item ->
                        !Names.contains(
                            item, part -> Names.isAggregate(part) || Names.isWindow(part)))
                .toList(),
            select.getParserPosition());
    boolean aggregates =
        Stream.of(select.getSelectList(), select.getOrderList())
                .filter(Objects::nonNull)
                .flatMap(SqlNodeList::stream)
                .anyMatch(item -> Names.contains(item, Names::isAggregate))
            || select.getHaving() != null
            || (select.getQualify() != null
                && Names.contains(select.getQualify(), Names::isAggregate));
    return keys.isEmpty() && !aggregates ? null : keys;
  }

  @Override
  protected void validateHavingClause(SqlSelect select) {
    if (select.getHaving() != null) {
      select.setHaving(afterGrouping(select, select.getHaving(), false));
    }
    super.validateHavingClause(select);
  }

  /** Calcite would prefer an alias to a column, and ask for a window function that it knows. */
  @Override
  protected void validateQualifyClause(SqlSelect select) {
    if (select.getQualify() != null) {
      SqlNode condition = afterGrouping(select, select.getQualify(), true);
      select.setQualify(condition);
      condition.validateExpr(this, getSelectScope(select));
      getSelectScope(select).validateExpr(condition);
    }
  }

  /**
   * In HAVING and QUALIFY, a name is a column wherever one could be read, and else an alias.
   *
   * @param inKeys whether it is also the column inside a computed key, as DuckDB has it in QUALIFY
   */
  private SqlNode afterGrouping(SqlSelect select, SqlNode condition, boolean inKeys) {
    FromColumns input = input(select);
    List<SqlNode> keys = Subtotals.keys(Objects.requireNonNullElse(select.getGroup(), List.of()));
    Set<String> aliases = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    select.getSelectList().stream()
        .map(SqlValidatorUtil::alias)
        .filter(Objects::nonNull)
        .forEach(aliases::add);
    Predicate<SqlNode> isOnlyAnAlias =
        part ->
            part instanceof SqlIdentifier name
                && name.isSimple()
                && !input.has(name)
                && aliases.contains(name.getSimple());
    SqlNode resolved =
        Names.replace(
            condition,
            part -> {
              if (!Names.isAggregate(part) && Names.contains(part, isOnlyAnAlias)) {
                return part instanceof SqlIdentifier name ? aliased(select, name) : null;
              }
              SqlNode ofInput = input.resolve(part);
              if (Names.isAggregate(part)
                  || ((inKeys || part instanceof SqlIdentifier) && Subtotals.has(keys, ofInput))
                  || (!isAggregate(select)
                      && part instanceof SqlIdentifier name
                      && input.has(name))) {
                return ofInput;
              }
              return part instanceof SqlIdentifier name
                  ? Objects.requireNonNullElse(aliased(select, name), ofInput)
                  : null;
            });
    return expand(resolved, getSelectScope(select));
  }

  /** The item of the select list that has a name, or null. */
  private static @Nullable SqlNode aliased(SqlSelect select, SqlIdentifier name) {
    List<SqlNode> found =
        select.getSelectList().stream()
            .filter(
                item ->
                    name.isSimple()
                        && name.getSimple().equalsIgnoreCase(SqlValidatorUtil.alias(item)))
            .toList();
    if (found.size() > 1) {
      throw Refusals.at(name.getParserPosition(), "Column '" + name + "' is ambiguous");
    }
    return found.isEmpty() ? null : SqlUtil.stripAs(found.getFirst());
  }

  /** An output column hides the input's, except inside an aggregate. */
  @Override
  protected void validateOrderList(SqlSelect select) {
    SqlNodeList keys = select.getOrderList();
    if (keys != null) {
      List<String> outputs =
          Objects.requireNonNull(getNamespace(select)).getRowType().getFieldNames();
      Predicate<SqlNode> readsInput =
          part ->
              Names.isAggregate(part)
                  || (part instanceof SqlIdentifier name
                      && outputs.stream().noneMatch(name.toString()::equalsIgnoreCase));
      select.setOrderBy(
          QueryMask.map(
              keys,
              key ->
                  Names.replace(
                      key, part -> readsInput.test(part) ? input(select).resolve(part) : null)));
    }
    super.validateOrderList(select);
  }
}
