package dev.mayfly.sql.calcite;

import static dev.mayfly.sql.calcite.Refusals.refuseIf;
import static dev.mayfly.sql.calcite.Refusals.unsupported;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.operators.scalar.IntervalRules;
import dev.mayfly.operators.scalar.Lambdas;
import dev.mayfly.operators.scalar.Scalars;
import dev.mayfly.sql.Dialect;
import dev.mayfly.sql.aggregate.WindowFunctions;
import dev.mayfly.sql.script.Respellings;
import dev.mayfly.sql.script.SharedValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlDynamicParam;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlIntervalLiteral;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.fun.SqlCase;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;

/** Replaces an expression's constants and operators with opaque ones, and refuses unknown ones. */
final class ExpressionMask {
  /** This many operands of AND or OR stay nested, since any start of them may be a grouping key. */
  private static final int NESTED_OPERANDS = 64;

  private final UnaryOperator<SqlNode> queries;
  private final ClockWords clocks;
  private final SessionWords session;
  private final Edition edition;
  private final TimeMask times;
  private final TableNames tables = new TableNames();
  private final AggregateMask aggregates = new AggregateMask(this);
  private final NestedMask nested = new NestedMask(this);

  /** Calcite compares names in any letter case, so a constant is named by a number. */
  private final Map<Expr, Integer> constants = new HashMap<>();

  ExpressionMask(
      UnaryOperator<SqlNode> queries, ClockWords clocks, SessionWords session, Edition edition) {
    this.session = session;
    this.edition = edition;
    this.queries = queries;
    this.clocks = clocks;
    this.times = new TimeMask(this, clocks.dialect());
  }

  AggregateMask aggregates() {
    return aggregates;
  }

  TableNames tables() {
    return tables;
  }

  static SqlNode asCondition(SqlNode masked) {
    return new Opaque("condition", new Meaning.Condition(), masked.getParserPosition())
        .of(List.of(masked));
  }

  SqlNode mask(SqlNode node) {
    return Refusals.locating(
        node.getParserPosition(),
        "",
        () ->
            switch (node) {
              case SqlIdentifier name when clocks.isClock(name) ->
                  apply(lower(name.getSimple()), name, List.of());
              case SqlIdentifier name when session.has(name) -> constant(session.value(name), name);
              case SqlIdentifier name -> nested.name(name);
              case SqlNode length when isInterval(length) ->
                  apply(IntervalRules.OF_UNITS, length, interval(length, false));
              case SqlLiteral literal -> constant(Literals.value(literal, clocks.dialect()), node);
              case SqlDataTypeSpec type ->
                  constant(
                      new Expr.Literal(null, Literals.type(type, clocks.dialect(), edition)), node);
              case SqlIntervalQualifier unit -> constant(Exprs.literal(Literals.unit(unit)), node);
              case SqlCall query when query.isA(SqlKind.QUERY) -> queries.apply(query);
              case SqlCall call -> call(call);
              default ->
                  throw unsupported(
                      node,
                      node instanceof SqlDynamicParam ? "A parameter" : "A list in this place");
            });
  }

  List<SqlNode> mask(List<SqlNode> nodes) {
    List<SqlNode> masked = new ArrayList<>();
    for (SqlNode node : nodes) {
      refuseIf(node instanceof SqlIdentifier name && name.isStar(), node, "* in this place");
      masked.add(mask(node));
    }
    return masked;
  }

  /** Masks a whole item or key. */
  SqlNode maskWhole(SqlNode node) {
    return asWhole(mask(node));
  }

  /**
   * Calcite reads the key's column in place of any part that equals a key, so a constant item or
   * key is given a name that no part of another expression has.
   */
  static SqlNode asWhole(SqlNode masked) {
    return masked instanceof SqlCall call
            && call.getOperator() instanceof Opaque opaque
            && isConstant(call)
        ? new Opaque("whole " + opaque.getName(), opaque.meaning(), opaque.place())
            .of(call.getOperandList())
        : masked;
  }

  static boolean isConstant(SqlNode masked) {
    return !Names.contains(masked, ExpressionMask::readsRows);
  }

  private static boolean readsRows(SqlNode masked) {
    return !(masked instanceof SqlCall call && call.getOperator() instanceof Opaque)
        || Names.isWindow(masked);
  }

  static String lower(String name) {
    return name.toLowerCase(Locale.ROOT);
  }

  SqlNode constant(Expr value, SqlNode at) {
    int number = constants.computeIfAbsent(value, _ -> constants.size());
    return new Opaque("constant " + number, new Meaning.Constant(value), at.getParserPosition())
        .of(List.of());
  }

  static SqlNode apply(String name, SqlNode at, List<SqlNode> masked) {
    return new Opaque(name, new Meaning.Call(name), at.getParserPosition()).of(masked);
  }

  private SqlNode call(SqlCall call) {
    SqlNode ofTimes = times.call(call);
    if (ofTimes != null) {
      return ofTimes;
    }
    List<SqlNode> operands = call.getOperandList();
    return switch (call.getKind()) {
      case OVER -> aggregates.window(call);
      case ROW -> apply("row", call, mask(operands));
      case ARRAY_VALUE_CONSTRUCTOR -> apply("array of", call, mask(operands));
      case DOT -> nested.dot(call);
      case CAST -> isCastAsJson(call) ? castAsJson(call) : function(call);

      case ITEM -> subscript(call);
      case FILTER, WITHIN_GROUP, IGNORE_NULLS, RESPECT_NULLS -> aggregates.aggregate(call);
      case EXISTS ->
          call.getOperator().createCall(call.getParserPosition(), queries.apply(call.operand(0)));
      case IN, NOT_IN, SOME, ALL -> membership(call);
      case AND, OR -> chain(call);
      case CASE -> choice((SqlCase) call);
      default -> function(call);
    };
  }

  private SqlNode choice(SqlCase choice) {
    List<SqlNode> parts = new ArrayList<>(choice.getWhenOperands());

    boolean inOneType =
        clocks.dialect() == Dialect.TRINO
            && sharesItsValue(choice)
            && parts.stream().allMatch(each -> each.getKind() == SqlKind.EQUALS);
    if (inOneType) {
      SqlNode value = ((SqlCall) parts.getFirst()).operand(0);
      parts.replaceAll(equality -> ((SqlCall) equality).operand(1));
      parts.addFirst(value);
    } else if (sharesItsValue(choice)) {
      // Masking changes a query in place, so each condition needs a whole copy.
      parts.replaceAll(ExpressionMask::copy);
    }
    parts.addAll(choice.getThenOperands());
    parts.add(Objects.requireNonNull(choice.getElseOperand()));
    return inOneType
        ? new Opaque("simple case", new Meaning.SimpleCase(), choice.getParserPosition())
            .of(mask(parts))
        : apply("case", choice, mask(parts));
  }

  /** The parser gives each WHEN of {@code CASE x} a shallow copy of x. */
  private static boolean sharesItsValue(SqlCase choice) {
    List<SqlNode> conditions = choice.getWhenOperands();
    return conditions.size() > 1
        && conditions.get(0) instanceof SqlCall first
        && conditions.get(1) instanceof SqlCall second
        && first.isA(Set.of(SqlKind.EQUALS, SqlKind.IN))
        && second.isA(Set.of(SqlKind.EQUALS, SqlKind.IN))
        && first.operand(0).getParserPosition().equals(second.operand(0).getParserPosition());
  }

  static SqlNode copy(SqlNode node) {
    return switch (node) {
      case SqlNodeList list -> QueryMask.map(list, ExpressionMask::copy);
      case SqlCall call -> QueryMask.rebuild(call, part -> part == null ? part : copy(part));
      default -> node;
    };
  }

  /** The rest of a long chain is one call, or it would overflow the stack. */
  private SqlNode chain(SqlCall call) {
    String name = lower(call.getKind().name());
    List<SqlNode> operands = mask(chained(call));
    int nested = Math.min(operands.size() - 1, NESTED_OPERANDS);
    SqlNode start = operands.getFirst();
    for (SqlNode operand : operands.subList(1, nested)) {
      start = apply(name, call, List.of(start, operand));
    }
    List<SqlNode> rest = new ArrayList<>(operands.subList(nested, operands.size()));
    rest.addFirst(start);
    return apply(name, call, rest);
  }

  /** The operands of a chain of one operator, which the parser nests as deep as it is long. */
  private static List<SqlNode> chained(SqlCall chain) {
    List<SqlNode> reversed = new ArrayList<>();
    SqlNode rest = chain;
    for (; rest.getKind() == chain.getKind(); rest = ((SqlCall) rest).operand(0)) {
      List<SqlNode> operands = ((SqlCall) rest).getOperandList();
      reversed.addAll(operands.subList(1, operands.size()).reversed());
    }
    reversed.add(rest);
    return reversed.reversed();
  }

  /** The script writes as subscripts the operators that must bind tightly. */
  private SqlNode subscript(SqlCall call) {
    SqlCall inside = call.operand(1);
    if (isCastAsJson(inside)) {
      return castAsJson(call);
    }
    return inside.getKind() == SqlKind.CAST
        ? apply("cast", call, mask(call.getOperandList()))
        : apply(
            inside.getOperator().getName(),
            call,
            mask(List.of(call.operand(0), inside.operand(0))));
  }

  /** JSON is no type of its own. */
  private static boolean isCastAsJson(SqlCall call) {
    return call.getKind() == SqlKind.CAST
        && call.operand(1) instanceof SqlDataTypeSpec type
        && type.getTypeName().toString().equalsIgnoreCase("json");
  }

  private SqlNode castAsJson(SqlCall call) {
    return apply("cast as json", call, mask(call.getOperandList().subList(0, 1)));
  }

  private SqlNode function(SqlCall call) {
    String name = lower(call.getOperator().getName());
    if (AggregateMask.isAggregate(name) || WindowFunctions.exists(name)) {
      return aggregates.aggregate(call);
    } else if (name.equals(Lambdas.AS_CALL) && call.operandCount() > 1) {
      return nested.lambda(call);
    } else if (name.equals(SharedValue.FUNCTION)) {
      return new Opaque("shared value", new Meaning.Shared(), call.getParserPosition())
          .of(mask(call.getOperandList()));
    } else if (call.getKind() == SqlKind.OTHER
        && name.equals(Respellings.AS_WRITTEN)
        && !call.operand(0).isA(SqlKind.QUERY)) {
      // It has kept a number from a sign, and must not keep it from matching one in a grouping key.
      return mask(call.<SqlNode>operand(0));
    }
    boolean named = call.getOperator() instanceof SqlFunction;
    // Some internal names have spaces, and a quoted name could spell one.
    refuseIf(
        (named && !name.matches("\\w+")) || !(Scalars.exists(name) || Lambdas.areTakenBy(name)),
        call,
        (named ? "The function " : "") + name.toUpperCase(Locale.ROOT));
    if (call.isA(SqlKind.BINARY_ARITHMETIC)
        && call.getOperandList().stream().anyMatch(ExpressionMask::isConcatenation)) {
      // Calcite reads n + 1 || '0' as n + '10', and PostgreSQL as (n + 1) || '0'.
      throw Refusals.at(call.getParserPosition(), "Put arithmetic beside || in parentheses");
    }
    refuseIf(call.getFunctionQuantifier() != null, call, "DISTINCT or ALL in a scalar function");
    return apply(name, call, mask(call.getOperandList()));
  }

  private SqlNode membership(SqlCall call) {
    SqlNode left = call.operand(0);
    SqlNode right = call.operand(1);
    boolean in = call.getKind() == SqlKind.IN || call.getKind() == SqlKind.NOT_IN;
    if (right instanceof SqlNodeList list
        && list.size() == 1
        && list.getFirst().isA(SqlKind.QUERY)) {
      right = list.getFirst();
    }
    if (right instanceof SqlNodeList list) {
      refuseIf(!in, call, "ANY or ALL of a list");
      List<SqlNode> operands = new ArrayList<>(list);
      operands.addFirst(left);
      return apply(lower(call.getOperator().getName()), call, mask(operands));
    }
    return call.getOperator()
        .createCall(
            call.getParserPosition(),
            in && left instanceof SqlCall row && lower(row.getOperator().getName()).equals("row")
                ? row(row)
                : mask(left),
            queries.apply(right));
  }

  SqlNode row(SqlCall row) {
    return SqlStdOperatorTable.ROW.createCall(row.getParserPosition(), mask(row.getOperandList()));
  }

  private static boolean isConcatenation(SqlNode node) {
    return node instanceof SqlCall call && call.getOperator().getName().equals("||");
  }

  static boolean isInterval(SqlNode node) {
    return node instanceof SqlIntervalLiteral
        || node.getKind() == SqlKind.INTERVAL
        || (node.getKind() == SqlKind.TIMES
            && ((SqlCall) node)
                .getOperandList().stream().anyMatch(SqlIntervalLiteral.class::isInstance));
  }

  /** An interval's count and unit. */
  List<SqlNode> interval(SqlNode interval, boolean negated) {
    if (interval.getKind() == SqlKind.TIMES) {
      List<SqlNode> sides = ((SqlCall) interval).getOperandList();
      List<SqlNode> factors =
          sides.getFirst() instanceof SqlIntervalLiteral ? sides : sides.reversed();
      List<SqlNode> one = interval(factors.getFirst(), negated);
      return List.of(
          apply("*", interval, List.of(one.getFirst(), mask(factors.getLast()))), one.getLast());
    }
    boolean negative = negated;
    SqlNode count;
    SqlNode unit;
    if (interval instanceof SqlIntervalLiteral literal) {
      SqlIntervalLiteral.IntervalValue value =
          literal.getValueAs(SqlIntervalLiteral.IntervalValue.class);
      negative ^= value.getSign() < 0;
      count = constant(Exprs.literal(value.getIntervalLiteral()), interval);
      unit = value.getIntervalQualifier();
    } else {
      count = mask(((SqlCall) interval).<SqlNode>operand(0));
      unit = ((SqlCall) interval).operand(1);
    }
    return List.of(negative ? apply("-", interval, List.of(count)) : count, mask(unit));
  }
}
