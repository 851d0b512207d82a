package dev.mayfly.sql.calcite;

import static dev.mayfly.sql.calcite.ExpressionMask.apply;
import static dev.mayfly.sql.calcite.ExpressionMask.isInterval;
import static dev.mayfly.sql.calcite.ExpressionMask.lower;

import dev.mayfly.operators.function.TimeSequence;
import dev.mayfly.sql.Dialect;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Masks the forms in which intervals, differences of times and zones are written. */
record TimeMask(ExpressionMask expressions, Dialect dialect) {
  /** Returns null for any other call. */
  @Nullable SqlNode call(SqlCall call) {
    List<SqlNode> operands = call.getOperandList();
    return switch (call.getKind()) {
      case PLUS, MINUS -> {
        if (isInterval(operands.getLast())) {
          yield shift(call, operands.getFirst(), operands.getLast());
        }
        yield call.getKind() == SqlKind.PLUS && isInterval(operands.getFirst())
            ? shift(call, operands.getLast(), operands.getFirst())
            : null;
      }
      case EQUALS, NOT_EQUALS, LESS_THAN, LESS_THAN_OR_EQUAL, GREATER_THAN, GREATER_THAN_OR_EQUAL ->
          isDifference(operands.getFirst()) && isInterval(operands.getLast()) ? gap(call) : null;
      default -> function(call);
    };
  }

  private @Nullable SqlNode function(SqlCall call) {
    String name = lower(call.getOperator().getName());
    if (!zoneAndTime(call).isEmpty()) {
      return atTimeZone(call);
    } else if (name.equals("date_add") && call.operandCount() == 2 && isInterval(call.operand(1))) {
      return shift(call, call.operand(0), call.operand(1));
    } else if (name.equals("sequence") && call.operandCount() == 3 && isInterval(call.operand(2))) {
      List<SqlNode> operands = expressions.mask(call.getOperandList().subList(0, 2));
      operands.addAll(expressions.interval(call.operand(2), false));
      return apply(TimeSequence.NAME, call, operands);
    } else if (name.equals("to_milliseconds")
        && call.operandCount() == 1
        && isDifference(call.operand(0))) {
      return apply(
          "milliseconds between",
          call,
          expressions.mask(call.<SqlCall>operand(0).getOperandList()));
    } else if (isEpochOfDifference(name, call.getOperandList())) {
      return apply(
          "epoch of difference",
          call,
          expressions.mask(((SqlCall) call.getOperandList().getLast()).getOperandList()));
    }
    return null;
  }

  private static boolean isDifference(SqlNode node) {
    return node.getKind() == SqlKind.MINUS && !isInterval(((SqlCall) node).operand(1));
  }

  /** Compares the time between two timestamps with an interval. */
  private SqlNode gap(SqlCall comparison) {
    SqlCall difference = comparison.operand(0);
    return apply(
        comparison.getOperator().getName(),
        comparison,
        List.of(
            apply(
                "microseconds between", difference, expressions.mask(difference.getOperandList())),
            apply(
                "microseconds in",
                comparison.operand(1),
                expressions.interval(comparison.operand(1), false))));
  }

  /** Whether this is {@code epoch(a - b)} or {@code EXTRACT(EPOCH FROM a - b)}. */
  private static boolean isEpochOfDifference(String name, List<SqlNode> operands) {
    boolean epoch =
        operands.size() == 2
            ? name.matches("extract|date_part")
                && operands.getFirst().toString().matches("(?i)\\W?epoch\\W?")
            : operands.size() == 1 && name.equals("epoch");
    return epoch && isDifference(operands.getLast());
  }

  /** The operands of {@code timezone(zone, t)} or of {@code t AT TIME ZONE zone}; else none. */
  private static List<SqlNode> zoneAndTime(SqlNode node) {
    if (!(node instanceof SqlCall call) || call.operandCount() != 2) {
      return List.of();
    } else if (call.getKind() == SqlKind.ITEM) {
      return call.operand(1) instanceof SqlCall ? List.of() : call.getOperandList().reversed();
    }
    return lower(call.getOperator().getName()).equals("timezone")
        ? call.getOperandList()
        : List.of();
  }

  /**
   * Of a plain timestamp, this converts from the zone in some engines and to it in others. So the
   * default dialect takes it only where the time is known to be an instant.
   */
  private SqlNode atTimeZone(SqlCall call) {
    List<SqlNode> operands = new ArrayList<>(zoneAndTime(call));
    List<SqlNode> inner = zoneAndTime(operands.getLast());
    if (dialect == Dialect.TRINO) {
      return apply("at time zone", call, expressions.mask(operands.reversed()));
    } else if (!inner.isEmpty()) {
      operands = List.of(inner.getFirst(), operands.getFirst(), inner.getLast());
    } else if (!(operands.getLast() instanceof SqlCall time
        && lower(time.getOperator().getName()).equals("to_timestamp"))) {
      return apply("at time zone", call, expressions.mask(operands.reversed()));
    }
    return apply("convert_timezone", call, expressions.mask(operands));
  }

  /** Adds an interval to a time, or subtracts it. */
  private SqlNode shift(SqlCall call, SqlNode time, SqlNode interval) {
    List<SqlNode> operands = new ArrayList<>(List.of(expressions.mask(time)));
    operands.addAll(expressions.interval(interval, call.getKind() == SqlKind.MINUS));
    return apply("+ interval", call, operands);
  }
}
