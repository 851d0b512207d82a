package dev.mayfly.sql.calcite;

import dev.mayfly.sql.Dialect;
import dev.mayfly.sql.calcite.SelectNames.Clause;
import dev.mayfly.sql.script.QueryText;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOperatorTable;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.validate.SqlValidatorCatalogReader;
import org.apache.calcite.sql.validate.SqlValidatorImpl;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.jspecify.annotations.Nullable;

/** Calcite's validator, corrected where it would take a name for another column than SQL does. */
final class Validator extends SqlValidatorImpl {
  private final IdentityHashMap<SqlSelect, SelectNames> names = new IdentityHashMap<>();

  private final IdentityHashMap<SqlSelect, Boolean> aggregating = new IdentityHashMap<>();

  /** The names of the queries whose expressions are being validated, innermost first. */
  private final Deque<SelectNames> open = new ArrayDeque<>();

  private final RealNames realNames;
  private final Dialect dialect;
  private final Edition edition;

  Validator(
      RealNames realNames,
      Dialect dialect,
      Edition edition,
      SqlOperatorTable operators,
      SqlValidatorCatalogReader catalog,
      RelDataTypeFactory types,
      Config config) {
    super(operators, catalog, types, config);
    this.realNames = realNames;
    this.dialect = dialect;
    this.edition = edition;
  }

  Edition edition() {
    return edition;
  }

  Dialect dialect() {
    return dialect;
  }

  private SelectNames names(SqlSelect select) {
    return Objects.requireNonNull(names.get(select));
  }

  /** Gives each column its table before Calcite sees its name. */
  @Override
  protected void validateSelect(SqlSelect select, RelDataType target) {
    FromColumns input = inputOf(select);
    names.put(select, new SelectNames(this, select, input));
    open.push(names(select));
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
    select.setSelectList(QueryMask.map(select.getSelectList(), names(select)::withOuterConstants));
    if (select.getGroup() != null) {
      select.setGroupBy(QueryMask.map(select.getGroup(), names(select)::withOuterConstants));
    }
    super.validateSelect(select, target);
    open.pop();
  }

  /** The tables on the right of a semi or anti join are read apart from its left side. */
  private FromColumns inputOf(SqlSelect select) {
    if (!(select instanceof SemiJoin join)) {
      return new FromColumns(this, realNames, select, open.peek());
    }
    SelectNames left = open.pop();
    FromColumns right = new FromColumns(this, realNames, select, open.peek());
    open.push(left);
    right.follow(left.input(), join);
    return right;
  }

  private SqlNode groupKey(SqlSelect select, SqlNode key) {
    if (key.isA(Set.of(SqlKind.GROUPING_SETS, SqlKind.ROW))) {
      return QueryMask.rebuild((SqlCall) key, each -> groupKey(select, each));
    }
    return names(select).resolve(key, key instanceof SqlIdentifier ? Clause.KEY : Clause.IN_KEY);
  }

  @Override
  protected void validateJoin(SqlJoin join, SqlValidatorScope scope) {
    open.getFirst().input().within(join, () -> super.validateJoin(join, scope));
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
      select.setHaving(afterGrouping(select, select.getHaving(), Clause.HAVING));
    }
    super.validateHavingClause(select);
  }

  /** Calcite would prefer an alias to a column, and ask for a window function that it knows. */
  @Override
  protected void validateQualifyClause(SqlSelect select) {
    if (select.getQualify() != null) {
      SqlNode condition = afterGrouping(select, select.getQualify(), Clause.QUALIFY);
      select.setQualify(condition);
      condition.validateExpr(this, getSelectScope(select));
      getSelectScope(select).validateExpr(condition);
    }
  }

  private SqlNode afterGrouping(SqlSelect select, SqlNode condition, Clause clause) {
    return expand(names(select).resolve(condition, clause), getSelectScope(select));
  }

  /** Only a position is left to replace. Calcite would also look for aliases in a WITH query. */
  @Override
  public SqlNode expandOrderExpr(SqlSelect select, SqlNode key) {
    return key instanceof SqlLiteral ? super.expandOrderExpr(select, key) : key;
  }

  @Override
  protected void validateOrderList(SqlSelect select) {
    SqlNodeList keys = select.getOrderList();
    if (keys != null) {
      select.setOrderBy(QueryMask.map(keys, key -> names(select).resolve(key, Clause.ORDER_BY)));
    }
    super.validateOrderList(select);
  }
}
