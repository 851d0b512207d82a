package dev.mayfly.sql.calcite;

import static dev.mayfly.sql.calcite.Refusals.refuseIf;
import static dev.mayfly.sql.calcite.Refusals.unsupported;

import dev.mayfly.sql.script.QueryText;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlSelectKeyword;
import org.apache.calcite.sql.SqlSetOperator;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.jspecify.annotations.Nullable;

/** Masks every expression of a parsed query, and refuses each clause that it does not know. */
final class QueryMask {
  /** Its place among the operands of a SELECT, which has no setter for it. */
  private static final int WINDOW_CLAUSE = 6;

  private final ExpressionMask expressions;

  /** What the expressions of a SELECT can name, those of its ORDER BY included. */
  private record Declared(List<SqlNode> windows, TableNames.Scope tables) {}

  private final IdentityHashMap<SqlNode, Declared> declared = new IdentityHashMap<>();

  /** Calcite matches the name of a WITH query only in the same letter case. */
  private final Map<String, String> spellings = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  private final RealNames names;

  QueryMask(RealNames names, SessionWords session, Edition edition) {
    this.names = names;
    this.expressions =
        new ExpressionMask(
            this::query,
            new ClockWords(session.words(), session.settings().dialect()),
            session,
            edition);
  }

  SqlNode query(SqlNode node) {
    switch (node) {
      case SqlSelect select -> {
        FromMask from = new FromMask(expressions, this::query, this::respell);
        declared.put(select, new Declared(select.getWindowList(), from.maskTables(select)));
        select.setOperand(WINDOW_CLAUSE, SqlNodeList.EMPTY);
        return within(select, () -> select(select, from));
      }
      case SqlOrderBy order -> {
        requireCounts(order.offset, order.fetch);
        // Calcite fails on one ORDER BY directly inside another.
        SqlNode input =
            query(order.query instanceof SqlOrderBy ? selectAll(order.query, null) : order.query);
        SqlNode body = input instanceof SqlWith with ? with.body : input;
        SqlNodeList group = body instanceof SqlSelect select ? select.getGroup() : null;
        SqlNodeList keys =
            within(
                body,
                () ->
                    map(
                        order.orderList,
                        key -> Subtotals.readingConstantKeys(group, orderItem(key))));
        return new SqlOrderBy(order.getParserPosition(), input, keys, order.offset, order.fetch);
      }
      case SqlWith with -> {
        for (SqlNode each : with.withList) {
          SqlWithItem item = (SqlWithItem) each;
          refuseIf(item.recursive.booleanValue(), item, "WITH RECURSIVE");
          item.name = respell(item.name);
          item.query = query(item.query);
        }
        with.body = query(with.body);
      }
      case SqlCall values when values.getKind() == SqlKind.VALUES -> {
        return rebuild(values, row -> withNames((SqlCall) expressions.row((SqlCall) row)));
      }
      case SqlCall set when set.getOperator() instanceof SqlSetOperator operator -> {
        refuseIf(operator.isAll() && set.getKind() != SqlKind.UNION, set, operator.getName());
        return rebuild(set, this::query);
      }
      default -> throw unsupported(node, name(node));
    }
    return node;
  }

  private <T> T within(SqlNode select, Supplier<T> masking) {
    Declared own = declared.getOrDefault(select, new Declared(List.of(), new TableNames.Scope()));
    return expressions
        .tables()
        .within(own.tables(), () -> expressions.aggregates().with(own.windows(), masking));
  }

  /** Names the columns of a row of VALUES, before Calcite does so with no regard for real names. */
  private SqlNode withNames(SqlCall row) {
    return row.getOperator()
        .createCall(
            row.getParserPosition(),
            IntStream.range(0, row.operandCount())
                .mapToObj(at -> SqlValidatorUtil.addAlias(row.operand(at), names.unnamed(at)))
                .toList());
  }

  /** Spells a table's name as it was first spelled. */
  private SqlIdentifier respell(SqlIdentifier table) {
    return table.setName(0, spellings.computeIfAbsent(table.names.getFirst(), name -> name));
  }

  static SqlNode selectAll(SqlNode from, @Nullable SqlNode where) {
    return select(
        new SqlNodeList(
            List.of(SqlIdentifier.star(from.getParserPosition())), from.getParserPosition()),
        from,
        where);
  }

  static SqlNode select(SqlNodeList items, @Nullable SqlNode from, @Nullable SqlNode where) {
    return new SqlSelect(
        items.getParserPosition(),
        null,
        items,
        from,
        where,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null);
  }

  private static String name(SqlNode node) {
    return node.getKind().name().replace('_', ' ');
  }

  static SqlNode rebuild(SqlCall call, UnaryOperator<SqlNode> change) {
    return call.getOperator()
        .createCall(
            call.getFunctionQuantifier(),
            call.getParserPosition(),
            call.getOperandList().stream().map(change).toArray(SqlNode[]::new));
  }

  static SqlNodeList map(SqlNodeList nodes, UnaryOperator<SqlNode> change) {
    return new SqlNodeList(nodes.stream().map(change).toList(), nodes.getParserPosition());
  }

  /** Changes the first operand, as of {@code AS} or {@code DESC}. */
  static SqlNode inside(SqlNode node, UnaryOperator<SqlNode> change) {
    SqlCall call = (SqlCall) node;
    call.setOperand(0, change.apply(call.operand(0)));
    return call;
  }

  private SqlNode select(SqlSelect select, FromMask from) {
    refuseIf(select.isKeywordPresent(SqlSelectKeyword.STREAM), select, "STREAM");
    // Calcite parses a plain ORDER BY into a node of its own, and SELECT ... BY into this one.
    refuseIf(select.hasOrderBy(), select, "SELECT ... BY");
    requireCounts(select.getOffset(), select.getFetch());
    select.getSelectList().forEach(QueryMask::refuseNullTestAsAlias);
    from.maskWhere(select);
    if (select.getGroup() != null) {
      select.setGroupBy(Subtotals.spellOut(select.getGroup(), this::groupKey));
    }
    UnaryOperator<SqlNode> withKeys =
        masked -> Subtotals.readingConstantKeys(select.getGroup(), masked);
    select.setSelectList(
        map(
            select.getSelectList(),
            item ->
                withKeys.apply(
                    item.getKind() == SqlKind.AS
                        ? inside(item, expressions::maskWhole)
                        : NestedMask.namedAfterField(item, expressions.maskWhole(item)))));
    if (select.getHaving() != null) {
      select.setHaving(
          ExpressionMask.asCondition(withKeys.apply(expressions.mask(select.getHaving()))));
    }
    if (select.getQualify() != null) {
      select.setQualify(
          ExpressionMask.asCondition(withKeys.apply(expressions.mask(select.getQualify()))));
      refuseIf(
          !Names.contains(select.getQualify(), Names::isWindow)
              && select.getSelectList().stream()
                  .noneMatch(item -> Names.contains(item, Names::isWindow)),
          select.getQualify(),
          "QUALIFY without a window function");
    }
    return select;
  }

  private SqlNode groupKey(SqlNode item) {
    SqlNode key = positionOrExpression(item);
    AggregateMask.refuseWindowIn(key, "GROUP BY");
    return key;
  }

  /** PostgreSQL's {@code x ISNULL} would parse as x with an alias. */
  private static void refuseNullTestAsAlias(SqlNode item) {
    if (item instanceof SqlCall as && as.getKind() == SqlKind.AS) {
      SqlIdentifier alias = as.operand(1);
      refuseIf(
          QueryText.isNullTest(alias.getSimple()) && !alias.getParserPosition().isQuoted(),
          alias,
          alias + " in place of IS [NOT] NULL");
    }
  }

  private static void requireCounts(@Nullable SqlNode... counts) {
    for (SqlNode count : counts) {
      if (count != null && !count.toString().matches("[0-9]{1,18}")) {
        throw Refusals.at(count.getParserPosition(), "A LIMIT or an OFFSET must be a whole number");
      }
    }
  }

  private SqlNode positionOrExpression(SqlNode node) {
    if (node instanceof SqlNumericLiteral) {
      refuseIf(!node.toString().matches("[0-9]{1,9}"), node, "The position " + node);
      return node;
    }
    return expressions.maskWhole(node);
  }

  private SqlNode orderItem(SqlNode node) {
    return switch (node.getKind()) {
      case DESCENDING, NULLS_FIRST, NULLS_LAST -> inside(node, this::orderItem);
      default -> {
        // It may be meant as an alias, and would order nothing.
        refuseIf(
            node instanceof SqlLiteral flag && flag.getValue() instanceof Boolean,
            node,
            "Ordering by the constant " + node);
        yield positionOrExpression(node);
      }
    };
  }
}
