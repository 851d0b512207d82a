package dev.mayfly.operators.planner.rewrites;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Roundings;
import dev.mayfly.operators.expression.AnyValue;
import dev.mayfly.operators.expression.Assignments;
import dev.mayfly.operators.expression.Attempts;
import dev.mayfly.operators.expression.Try;
import dev.mayfly.operators.function.GenericFunctions;
import dev.mayfly.operators.nested.Canonical;
import dev.mayfly.operators.nested.LambdaCall;
import dev.mayfly.operators.nested.NestedFunction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A value's witness is computed as the value is, except that a number which one of the {@link
 * Roundings} changes is moved by one step. So the two differ where such a number has only been
 * chosen or moved. A rounding that feeds a condition, a sum or other arithmetic leaves no trace,
 * since nobody takes that result for the original.
 *
 * @param ofColumns the witnesses of the input's columns, except those that are their own
 */
record Witnesses(Map<Integer, Expr> ofColumns, Witnesses.Kind kind) {
  /**
   * An extreme hides a step that leads away from it if another number ties, so it takes both ways.
   *
   * @param forExactColumns whether the table's column holds exact numbers
   * @param inward whether the steps go towards zero
   */
  record Kind(boolean forExactColumns, boolean inward) {}

  /** The functions of flat values that yield one of their operands. */
  private static final Set<String> CHOICES =
      Set.of(
          GenericFunctions.COALESCE,
          GenericFunctions.NULL_IF,
          "greatest",
          "least",
          "only value",
          "pack pair",
          "unpack pair",
          AnyValue.CANDIDATE,
          AnyValue.CHOSEN,
          Attempts.OR_NULL,
          Attempts.RESULT);

  /** The functions that keep some of an array's elements, by comparing them. */
  private static final Set<NestedFunction> SUBSETS =
      Set.of(
          NestedFunction.REMOVE,
          NestedFunction.EXCEPT,
          NestedFunction.INTERSECT,
          NestedFunction.DISTINCT);

  /** The witness, which is the value itself if no rounding reaches that. */
  Expr of(Expr value) {
    return switch (value) {
      case Expr.Column column -> ofColumns.getOrDefault(column.index(), column);
      case Expr.Case choice ->
          new Expr.Case(choice.condition(), of(choice.then()), of(choice.otherwise()));
      case Expr.Lambda lambda ->
          new Expr.Lambda(lambda.parameters(), new Witnesses(Map.of(), kind).of(lambda.body()));
      case Expr.Call call when call.name().equals(Roundings.UNASKED) ->
          Assignments.witness(
              of(call.arguments().getFirst()),
              call.type(),
              kind.forExactColumns(),
              kind.inward(),
              call.arguments().getLast());
      case Expr.Call call
          when call.name().equals(LambdaCall.PREFIX + LambdaCall.Use.FILTER)
              && call.type().kind() == Type.Kind.ARRAY ->
          ofFiltered(call);
      case Expr.Call call when call.name().equals(Assignments.ROUNDED) -> ofChecked(call);
      case Expr.Call call when SUBSETS.stream().anyMatch(each -> each.isCalledBy(call)) ->
          ofSubset(call);
      case Expr.Call call when passesOn(call) -> ofOperands(call);
      default -> keepsDigits(value) ? Exprs.mapChildren(value, this::of) : value;
    };
  }

  /** Where the input has the witness of a column. */
  int placeOf(int column) {
    return ofColumns.get(column) instanceof Expr.Column witness ? witness.index() : column;
  }

  /** A value for a table's column, which fails where its witness differs. */
  Expr checked(Expr value, Type columnType, Expr columnName) {
    Expr witness = of(value);
    return witness.equals(value)
            || Canonical.holds(columnType, Type::isExact) != kind.forExactColumns()
        ? value
        : Assignments.unlessRounded(value, witness, columnName);
  }

  /** Checks each value that an expression converts for a column, which could hide a difference. */
  Expr withCheckedAssignments(Expr expr) {
    if (expr instanceof Expr.Call call && call.name().equals(Assignments.NAME)) {
      List<Expr> operands = new ArrayList<>(call.arguments());
      operands.set(0, checked(operands.getFirst(), call.type(), operands.get(1)));
      return new Expr.Call(call.name(), operands, call.type());
    }
    return Exprs.mapChildren(expr, this::withCheckedAssignments);
  }

  /** Pairs each element with its witness, or with null. The witness may have another length. */
  static Expr paired(Expr array, Expr witness) {
    Type type = array.type();
    Expr orEmpty =
        new Expr.Call(
            GenericFunctions.COALESCE, List.of(witness, new Expr.Literal(List.of(), type)), type);
    Expr fitted =
        NestedFunction.SLICE.call(
            type, orEmpty, Exprs.literal(1L), NestedFunction.CARDINALITY.call(Type.BIGINT, array));
    Type pair = Type.row(Collections.nCopies(2, new Schema.Column("", type.field(0))));
    return NestedFunction.ZIP.call(Type.array(pair), array, fitted);
  }

  /** The element of such a pair at 0, or its witness at 1. */
  static Expr half(Expr pair, int at) {
    return NestedFunction.FIELD.call(pair.type().field(at), pair, Exprs.literal(at));
  }

  /**
   * The condition sees the elements themselves, so that it keeps the witnesses of the same ones.
   */
  private Expr ofFiltered(Expr.Call filter) {
    List<Expr> operands = new ArrayList<>(filter.arguments());
    Expr witness = of(operands.getFirst());
    if (witness.equals(operands.getFirst())) {
      return filter;
    }
    Expr pairs = paired(operands.getFirst(), witness);
    Expr pair = new Expr.Column(0, pairs.type().field(0));
    Expr condition =
        Exprs.mapColumns(
            ((Expr.Lambda) operands.get(1)).body(),
            column -> column.index() == 0 ? half(pair, 0) : column);
    operands.set(0, pairs);
    operands.set(1, new Expr.Lambda(List.of(pair.type()), condition));
    return new Expr.Call(
        LambdaCall.PREFIX + LambdaCall.Use.TRANSFORM,
        List.of(
            new Expr.Call(filter.name(), operands, pairs.type()),
            new Expr.Lambda(List.of(pair.type()), half(pair, 1))),
        filter.type());
  }

  /** A value that has passed one kind of check is still followed for the next. */
  private Expr ofChecked(Expr.Call check) {
    Expr value = check.arguments().getFirst();
    Expr witness = of(value);
    return witness.equals(value) ? check : witness;
  }

  /** The elements themselves are compared, and those that stay are then replaced. */
  private Expr ofSubset(Expr.Call subset) {
    Expr given =
        NestedFunction.INTERSECT.isCalledBy(subset)
            ? NestedFunction.CONCAT.call(subset.type(), subset.arguments())
            : subset.arguments().getFirst();
    Expr witness = of(given);
    return witness.equals(given)
        ? subset
        : NestedFunction.TRANSLATE.call(
            subset.type(), Canonical.of(subset), Canonical.of(given), Canonical.of(witness));
  }

  private Expr ofOperands(Expr.Call call) {
    List<Expr> operands = new ArrayList<>(call.arguments());
    for (int at = 0; at < operands.size(); at++) {
      if (!isOnlyCompared(call, at)) {
        operands.set(at, of(operands.get(at)));
      }
    }
    return new Expr.Call(call.name(), operands, call.type());
  }

  private static boolean isOnlyCompared(Expr.Call call, int operand) {
    return call.name().equals(operand == 0 ? "pack pair" : GenericFunctions.NULL_IF);
  }

  private static boolean passesOn(Expr.Call call) {
    if (call.name().equals(Assignments.NAME)) {
      return false;
    }
    return CHOICES.contains(call.name())
        || Try.isCalledBy(call)
        || (Canonical.holds(call.type(), type -> type.isFloating() || type.kind().hasSeconds())
            && (call.type().isNested()
                || call.arguments().stream().anyMatch(each -> each.type().isNested())));
  }

  /**
   * A cast to the same or a narrower type asks for a rounding. Trino's {@code greatest} negates
   * twice.
   */
  private static boolean keepsDigits(Expr value) {
    return switch (value) {
      case Expr.Cast cast ->
          !cast.operand().type().equals(cast.type()) && widens(cast.operand().type(), cast.type());
      case Expr.Arithmetic product ->
          product.operator() == Expr.Operator.MULTIPLY
              && product.right().equals(Exprs.literal(-1.0));
      default -> false;
    };
  }

  private static boolean widens(Type from, Type to) {
    if (from.isNested() && from.kind() == to.kind()) {
      return IntStream.range(0, to.fields().size())
          .anyMatch(at -> widens(from.field(at), to.field(at)));
    }
    return from.isFloating()
        ? to.equals(from) || to.equals(Type.DOUBLE)
        : from.kind().hasSeconds() && to.kind().hasSeconds() && to.precision() >= from.precision();
  }
}
