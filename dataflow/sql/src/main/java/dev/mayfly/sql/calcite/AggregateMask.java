package dev.mayfly.sql.calcite;

import static dev.mayfly.sql.calcite.Refusals.refuseIf;

import dev.mayfly.api.plan.Exprs;
import dev.mayfly.operators.scalar.Coercion;
import dev.mayfly.sql.aggregate.Aggregates;
import dev.mayfly.sql.aggregate.Bound;
import dev.mayfly.sql.aggregate.Direction;
import dev.mayfly.sql.aggregate.WindowFunctions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelectKeyword;
import org.apache.calcite.sql.SqlWindow;
import org.jspecify.annotations.Nullable;

/** Masks aggregates and window functions, with the clauses that follow their arguments. */
final class AggregateMask {
  /** A call without its clauses, and what they say. */
  private record Parts(
      SqlCall call,
      List<SqlNode> arguments,
      List<SqlNode> order,
      @Nullable SqlNode filter,
      boolean ignoreNulls) {
    static Parts of(SqlCall written) {
      SqlCall call = written;
      List<SqlNode> order = List.of();
      SqlNode filter = null;
      boolean ignoreNulls = false;
      for (; call.isA(CLAUSES); call = call.operand(0)) {
        filter = call.getKind() == SqlKind.FILTER ? call.operand(1) : filter;
        order = call.getKind() == SqlKind.WITHIN_GROUP ? call.<SqlNodeList>operand(1) : order;
        ignoreNulls |= call.getKind() == SqlKind.IGNORE_NULLS;
      }
      List<SqlNode> arguments = new ArrayList<>(call.getOperandList());
      if (!arguments.isEmpty() && arguments.getLast() instanceof SqlNodeList keys) {
        refuseIf(!order.isEmpty(), written, "ORDER BY beside WITHIN GROUP");
        arguments.removeLast();
        order = keys;
      }
      return new Parts(call, arguments, order, filter, ignoreNulls);
    }

    String name() {
      return call.getOperator().getName().toLowerCase(Locale.ROOT);
    }

    String shown() {
      return name().toUpperCase(Locale.ROOT);
    }
  }

  static final Set<SqlKind> CLAUSES =
      Set.of(SqlKind.FILTER, SqlKind.WITHIN_GROUP, SqlKind.IGNORE_NULLS, SqlKind.RESPECT_NULLS);

  /** The bits of GROUPING must fit in a BIGINT. */
  private static final int MAX_GROUPING_KEYS = 63;

  private final ExpressionMask expressions;

  /** The named windows of each SELECT that is being masked, innermost first. */
  private final Deque<Map<String, SqlWindow>> declared = new ArrayDeque<>();

  AggregateMask(ExpressionMask expressions) {
    this.expressions = expressions;
  }

  static boolean isAggregate(String name) {
    return Aggregates.exists(name) || name.equals("grouping");
  }

  /** Masks something that can use the windows of a WINDOW clause. */
  <T> T with(List<SqlNode> windows, Supplier<T> masking) {
    Map<String, SqlWindow> named = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    declared.push(named);
    for (SqlNode each : windows) {
      SqlIdentifier name = Objects.requireNonNull(((SqlWindow) each).getDeclName());
      if (named.put(name.getSimple(), resolve(each)) != null) {
        throw Refusals.at(name.getParserPosition(), "The window " + name + " is declared twice");
      }
    }
    T masked = masking.get();
    declared.pop();
    return masked;
  }

  SqlNode aggregate(SqlCall written) {
    Parts parts = Parts.of(written);
    SqlCall call = parts.call();
    refuseIf(WindowFunctions.exists(parts.name()), call, parts.shown() + " without OVER");
    refuseIf(!isAggregate(parts.name()), call, "The aggregate " + parts.shown());
    refuseIf(parts.ignoreNulls(), call, "IGNORE NULLS without OVER");
    refuseIf(
        parts.arguments().isEmpty() || parts.arguments().size() > MAX_GROUPING_KEYS,
        call,
        parts.shown() + " of " + parts.arguments().size() + " arguments");
    List<SqlNode> operands = arguments(parts);
    operands.forEach(operand -> refuseWindowIn(operand, "an aggregate"));
    return new OpaqueAggregate(parts.name(), directions(parts.order()))
        .createCall(
            call.getFunctionQuantifier(),
            call.getParserPosition(),
            operands.toArray(SqlNode[]::new));
  }

  /**
   * The arguments, and then the keys of the order. Aggregates skip nulls, so a FILTER is a CASE
   * around each, except for later arguments that are constants.
   */
  private List<SqlNode> arguments(Parts parts) {
    SqlCall call = parts.call();
    boolean rows =
        parts.name().equals("count")
            && call.getFunctionQuantifier() == null
            && parts.arguments().toString().equals("[*]");
    List<SqlNode> arguments =
        new ArrayList<>(
            rows
                ? List.of(expressions.constant(Exprs.TRUE, call))
                : expressions.mask(parts.arguments()));
    if (parts.name().equals("grouping")) {
      arguments.replaceAll(ExpressionMask::asWhole);
    } else if (Aggregates.isPercentile(parts.name())) {
      if (parts.order().size() != 1) {
        throw Refusals.at(
            call.getParserPosition(),
            "Write " + parts.shown() + "(fraction) WITHIN GROUP (ORDER BY value)");
      }
      arguments.addAll(0, keys(parts.order()));
    } else if (parts.name().matches("(multi)?map_agg")) {
      refuseIf(
          arguments.size() != 2, call, parts.shown() + " of " + arguments.size() + " arguments");
      arguments = new ArrayList<>(List.of(entry(arguments, call)));
    }
    int count = arguments.size();
    arguments.addAll(keys(parts.order()));
    if (parts.name().equals("array_agg")) {
      arguments
          .subList(0, isDistinct(call) ? arguments.size() : count)
          .replaceAll(element -> ExpressionMask.apply("array of", call, List.of(element)));
    }
    SqlNode filter = parts.filter();
    if (filter != null) {
      SqlNode condition = expressions.mask(filter);
      SqlNode skipped = expressions.constant(Coercion.NULL, call);
      for (int at = 0; at < arguments.size(); at++) {
        SqlNode value = arguments.get(at);
        if (at == 0
            || at >= count
            || Names.contains(
                value, part -> part instanceof SqlIdentifier || part.isA(SqlKind.QUERY))) {
          arguments.set(
              at, ExpressionMask.apply("case", filter, List.of(condition, value, skipped)));
        }
      }
    }
    return arguments;
  }

  /** An array of one entry, or null if its key is. */
  private SqlNode entry(List<SqlNode> pair, SqlCall at) {
    return ExpressionMask.apply(
        "case",
        at,
        List.of(
            ExpressionMask.apply("is not null", at, pair.subList(0, 1)),
            ExpressionMask.apply("array of", at, List.of(ExpressionMask.apply("row", at, pair))),
            expressions.constant(Coercion.NULL, at)));
  }

  private static boolean isDistinct(SqlCall call) {
    SqlLiteral quantifier = call.getFunctionQuantifier();
    return quantifier != null && quantifier.getValue() == SqlSelectKeyword.DISTINCT;
  }

  private List<SqlNode> keys(List<SqlNode> order) {
    return expressions.mask(order.stream().map(AggregateMask::key).toList());
  }

  private static SqlNode key(SqlNode item) {
    return item.isA(Set.of(SqlKind.DESCENDING, SqlKind.NULLS_FIRST, SqlKind.NULLS_LAST))
        ? key(((SqlCall) item).operand(0))
        : item;
  }

  private static List<Direction> directions(List<SqlNode> order) {
    List<Direction> directions = new ArrayList<>();
    for (SqlNode item : order) {
      boolean nulls = item.isA(Set.of(SqlKind.NULLS_FIRST, SqlKind.NULLS_LAST));
      SqlNode inner = nulls ? ((SqlCall) item).operand(0) : item;
      directions.add(
          new Direction(
              inner.getKind() == SqlKind.DESCENDING, item.getKind() == SqlKind.NULLS_FIRST));
    }
    return directions;
  }

  static void refuseWindowIn(SqlNode masked, String place) {
    if (masked instanceof SqlCall call && !call.isA(SqlKind.QUERY)) {
      refuseIf(Names.isWindow(call), call, "A window function in " + place);
      call.getOperandList().forEach(operand -> refuseWindowIn(operand, place));
    }
  }

  /** Calcite takes a window function for a scalar one, whose operands are all that it reads. */
  SqlNode window(SqlCall over) {
    Parts parts = Parts.of(over.operand(0));
    SqlCall call = parts.call();
    boolean aggregates = Aggregates.exists(parts.name());
    refuseIf(
        !aggregates && !WindowFunctions.exists(parts.name()),
        call,
        "The window function " + parts.shown());
    boolean distinct = isDistinct(call);
    refuseIf(distinct && !aggregates, call, "DISTINCT with " + parts.shown());
    refuseIf(!parts.order().isEmpty(), call, "An ordered aggregate with OVER");
    refuseIf(!aggregates && parts.filter() != null, call, "FILTER with " + parts.shown());
    SqlWindow window = resolve(over.operand(1));
    refuseIf(!SqlWindow.isExcludeNoOthers(window.getExclude()), window, "EXCLUDE");
    refuseIf(!window.isAllowPartial(), window, "DISALLOW PARTIAL");
    List<SqlNode> operands = arguments(parts);
    Meaning.Window meaning =
        new Meaning.Window(
            parts.name(),
            distinct,
            parts.ignoreNulls(),
            operands.size(),
            window.getPartitionList().size(),
            directions(window.getOrderList()),
            window.isRows(),
            side(window.getLowerBound(), Bound.Side.UNBOUNDED_PRECEDING),
            side(window.getUpperBound(), Bound.Side.CURRENT_ROW));
    if (meaning.start().compareTo(meaning.end()) > 0
        || meaning.start() == Bound.Side.UNBOUNDED_FOLLOWING
        || meaning.end() == Bound.Side.UNBOUNDED_PRECEDING) {
      throw Refusals.at(window.getParserPosition(), "This frame ends before it starts");
    }
    window.getPartitionList().forEach(item -> operands.add(windowKey(item)));
    window.getOrderList().forEach(item -> operands.add(windowKey(key(item))));
    operands.addAll(offset(window.getLowerBound(), call));
    operands.addAll(offset(window.getUpperBound(), call));
    return new Opaque(meaning.toString(), meaning, call.getParserPosition()).of(operands);
  }

  /** Masks an expression of a window. Several calls may share a named window's. */
  private SqlNode windowKey(SqlNode expression) {
    boolean isDeclared =
        declared.stream()
            .limit(1)
            .flatMap(named -> named.values().stream())
            .anyMatch(window -> RealNames.within(window).contains(expression));
    return isDeclared
        ? Names.asDeclaredKey(expressions.mask(ExpressionMask.copy(expression)))
        : expressions.mask(expression);
  }

  private static Bound.Side side(@Nullable SqlNode bound, Bound.Side absent) {
    if (bound == null) {
      return absent;
    } else if (bound instanceof SqlCall) {
      return bound.getKind() == SqlKind.PRECEDING ? Bound.Side.PRECEDING : Bound.Side.FOLLOWING;
    }
    return Bound.Side.valueOf(bound.toString().replace(' ', '_'));
  }

  /** The amount and the unit of one end of a frame, which are NULL where it has none. */
  private List<SqlNode> offset(@Nullable SqlNode bound, SqlNode at) {
    SqlNode none = expressions.constant(Coercion.NULL, at);
    if (!(bound instanceof SqlCall call)) {
      return List.of(none, none);
    }
    SqlNode amount = call.operand(0);
    return ExpressionMask.isInterval(amount)
        ? expressions.interval(amount, false)
        : List.of(windowKey(amount), none);
  }

  /** A window with the clauses of the one that it names. */
  private SqlWindow resolve(SqlNode written) {
    SqlIdentifier name =
        written instanceof SqlWindow window ? window.getRefName() : (SqlIdentifier) written;
    if (name == null) {
      return (SqlWindow) written;
    }
    SqlWindow base = declared.isEmpty() ? null : declared.getFirst().get(name.getSimple());
    if (base == null) {
      throw Refusals.at(name.getParserPosition(), "There is no window " + name);
    }
    if (!(written instanceof SqlWindow window)) {
      return base;
    }
    boolean ordered = !window.getOrderList().isEmpty();
    if (!window.getPartitionList().isEmpty()
        || (ordered && !base.getOrderList().isEmpty())
        || base.getLowerBound() != null
        || base.getUpperBound() != null) {
      throw Refusals.at(
          name.getParserPosition(),
          "Only an order and a frame can be added to a window, if it lacks them");
    }
    SqlWindow joined = SqlNode.clone(window);
    joined.setPartitionList(base.getPartitionList());
    joined.setOrderList(ordered ? window.getOrderList() : base.getOrderList());
    return joined;
  }
}
