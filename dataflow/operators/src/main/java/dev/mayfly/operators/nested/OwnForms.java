package dev.mayfly.operators.nested;

import dev.mayfly.api.data.Members;
import dev.mayfly.api.data.NestedBuilder;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.operators.expression.ScalarFunction;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;

/**
 * Lets a function choose among the {@link Canonical} forms of an array's elements, and gives the
 * chosen ones as the array had them.
 */
final class OwnForms implements ScalarFunction.OfRow {
  private final ScalarFunction.OfRow choice;
  private final ScalarFunction.OfRow toCanonical;
  private final Vector[] operands;
  private final Vector result;
  private final Vector wrapped;
  private final Members members = new Members();
  private final Members originals = new Members();
  private final NestedBuilder built = new NestedBuilder();

  /** The call gives one element of its first operand, or an array of them. */
  OwnForms(Expr.Call call, ScalarFunction.OfRow choice) {
    this.choice = choice;
    operands =
        call.arguments().stream().map(each -> new Vector(each.type())).toArray(Vector[]::new);
    toCanonical = Canonical.ofRow(operands[0].type());
    result = new Vector(call.type());
    wrapped = new Vector(operands[0].type());
  }

  @Override
  public void apply(Vector[] in, int row, Vector out) {
    choose(in, row);
    if (result.isNull(0)) {
      out.appendNull();
      return;
    }
    Map<Object, Queue<Integer>> places = new HashMap<>();
    members.open(operands[0], 0);
    for (int at = 0; at < members.size(); at++) {
      places.computeIfAbsent(members.identity(at), _ -> new ArrayDeque<>()).add(at);
    }
    originals.open(in[0], row);
    built.clear();
    if (result.type().equals(wrapped.type())) {
      members.open(result, 0);
      for (int at = 0; at < members.size(); at++) {
        built.add(originals, take(places, at));
      }
      built.appendTo(out);
    } else {
      built.add(result, 0);
      wrapped.clear();
      built.appendTo(wrapped);
      members.open(wrapped, 0);
      originals.appendTo(take(places, 0), out);
    }
  }

  private void choose(Vector[] in, int row) {
    operands[0].clear();
    toCanonical.apply(in, row, operands[0]);
    for (int at = 1; at < operands.length; at++) {
      operands[at].clear();
      operands[at].appendFrom(in[at], row);
    }
    result.clear();
    choice.apply(operands, 0, result);
  }

  private int take(Map<Object, Queue<Integer>> places, int chosen) {
    return Objects.requireNonNull(places.get(members.identity(chosen))).remove();
  }
}
