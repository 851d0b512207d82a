package dev.mayfly.sql.calcite;

import java.util.List;
import java.util.Objects;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOperatorTable;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.util.SqlShuttle;
import org.apache.calcite.sql.validate.SqlValidatorCatalogReader;
import org.apache.calcite.sql.validate.SqlValidatorImpl;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.jspecify.annotations.Nullable;

/** Calcite's validator, corrected where it would take a name for another column than SQL does. */
final class Validator extends SqlValidatorImpl {
  Validator(
      SqlOperatorTable operators,
      SqlValidatorCatalogReader catalog,
      RelDataTypeFactory types,
      Config config) {
    super(operators, catalog, types, config);
  }

  /** Calcite joins on the first column of a name, even if that is in a table before a comma. */
  @Override
  protected void validateJoin(SqlJoin join, SqlValidatorScope scope) {
    super.validateJoin(join, scope);
    for (String name : sharedNames(join)) {
      for (SqlNode left = join.getLeft();
          left instanceof SqlJoin earlier;
          left = earlier.getLeft()) {
        if (earlier.getJoinType() == JoinType.COMMA && count(earlier.getLeft(), name) > 0) {
          throw Refusals.at(
              join.getParserPosition(),
              "A table before the comma also has the column " + name + "; join with ON");
        }
      }
      if (count(join.getLeft(), name) > 1 || count(join.getRight(), name) > 1) {
        throw Refusals.at(
            join.getParserPosition(),
            "One side of the join has several columns named " + name + "; join with ON");
      }
    }
  }

  private List<String> sharedNames(SqlJoin join) {
    return Objects.requireNonNullElse(usingNames(join), List.of());
  }

  /** How many columns of a name a table or a join yields. */
  private int count(SqlNode from, String name) {
    if (from instanceof SqlJoin join) {
      return count(join.getLeft(), name)
          + count(join.getRight(), name)
          - frequency(sharedNames(join), name);
    }
    return frequency(Objects.requireNonNull(getNamespace(from)).getRowType().getFieldNames(), name);
  }

  private int frequency(List<String> names, String name) {
    return getCatalogReader().nameMatcher().frequency(names, name);
  }

  /**
   * When Calcite merges shared columns, it can misjudge where a star starts, and so drop columns.
   * It does not if the star is alone.
   */
  @Override
  protected RelDataType validateSelectList(
      SqlNodeList items, SqlSelect select, RelDataType target) {
    if (!sharesColumns(select.getFrom())) {
      return super.validateSelectList(items, select, target);
    }
    SqlNodeList expanded = new SqlNodeList(items.getParserPosition());
    for (SqlNode item : items) {
      boolean laterStar =
          !expanded.isEmpty()
              && item instanceof SqlIdentifier name
              && name.names.equals(List.of(""));
      expanded.addAll(laterStar ? expandStar(SqlNodeList.of(item), select, false) : List.of(item));
    }
    select.setSelectList(expanded);
    return super.validateSelectList(expanded, select, target);
  }

  private boolean sharesColumns(@Nullable SqlNode from) {
    return from instanceof SqlJoin join
        && (!sharedNames(join).isEmpty()
            || sharesColumns(join.getLeft())
            || sharesColumns(join.getRight()));
  }

  /** An output column hides a shared one of its name. Only now are a star's columns known. */
  @Override
  protected void validateOrderList(SqlSelect select) {
    SqlNodeList keys = select.getOrderList();
    if (keys != null) {
      List<String> outputs =
          Objects.requireNonNull(getNamespace(select)).getRowType().getFieldNames();
      select.setOrderBy((SqlNodeList) keys.accept(new OutputsFirst(outputs)));
    }
    super.validateOrderList(select);
  }

  private final class OutputsFirst extends SqlShuttle {
    private final List<String> outputs;

    OutputsFirst(List<String> outputs) {
      this.outputs = outputs;
    }

    @Override
    public @Nullable SqlNode visit(SqlCall call) {
      boolean readsInput = call.isA(SqlKind.QUERY) || call.getOperator() instanceof OpaqueAggregate;
      return readsInput ? call : super.visit(call);
    }

    @Override
    public SqlNode visit(SqlIdentifier name) {
      return name instanceof FromMask.SharedColumn && frequency(outputs, name.names.getLast()) == 1
          ? name.getComponent(1)
          : name;
    }
  }

  /** Inside an aggregate, a name is the input's column even if it is also an alias. */
  @Override
  public SqlNode expandOrderExpr(SqlSelect select, SqlNode key) {
    SqlNode qualified = key.accept(new ColumnsInAggregates(getWhereScope(select)));
    return super.expandOrderExpr(select, Objects.requireNonNull(qualified));
  }

  private final class ColumnsInAggregates extends SqlShuttle {
    private final SqlValidatorScope input;
    private int aggregates;

    ColumnsInAggregates(SqlValidatorScope input) {
      this.input = input;
    }

    @Override
    public @Nullable SqlNode visit(SqlCall call) {
      int step = call.getOperator() instanceof OpaqueAggregate ? 1 : 0;
      aggregates += step;
      SqlNode visited = call.isA(SqlKind.QUERY) ? call : super.visit(call);
      aggregates -= step;
      return visited;
    }

    @Override
    public SqlNode visit(SqlIdentifier name) {
      boolean isColumn =
          aggregates > 0
              && name.isSimple()
              && !input
                  .findQualifyingTableNames(
                      name.getSimple(), name, getCatalogReader().nameMatcher())
                  .isEmpty();
      return isColumn ? input.fullyQualify(name).identifier : name;
    }
  }
}
