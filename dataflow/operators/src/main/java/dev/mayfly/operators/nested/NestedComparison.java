package dev.mayfly.operators.nested;

import dev.mayfly.api.data.Members;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.operators.expression.Comparing;
import dev.mayfly.operators.expression.ScalarFunction;
import java.util.ArrayList;
import java.util.List;

/** Compares nested values as SQL's operators do, for which a null member is unknown. */
public final class NestedComparison {
  /** The answers of an equality. Of several, the last in this order counts. */
  enum Match {
    EQUAL,
    UNKNOWN,
    DIFFERENT
  }

  private final Members left = new Members();
  private final Members right = new Members();
  private final List<NestedComparison> fields = new ArrayList<>();

  NestedComparison(Type type) {
    type.fields().forEach(field -> fields.add(new NestedComparison(field.type())));
  }

  /** Whether a comparison needs more than the order of its values' bytes. */
  public static boolean isNeededBy(Expr.Compare compare) {
    return compare.left().type().isNested() && compare.comparison() != Expr.Comparison.NOT_DISTINCT;
  }

  /** Whether a comparison fails on a null member. */
  public static boolean mayFail(Expr.Compare compare) {
    return isNeededBy(compare) && Comparing.orders(compare.comparison());
  }

  /** The code for a comparison that {@link #isNeededBy needs} it. */
  public static ScalarFunction bind(Expr.Compare compare) {
    NestedComparison values = new NestedComparison(compare.left().type());
    boolean orders = mayFail(compare);
    return ScalarFunction.strict(
        (in, row, out) -> {
          values.left.open(in[0], row);
          values.right.open(in[1], row);
          Match match = orders ? Match.DIFFERENT : values.match();
          if (match == Match.UNKNOWN) {
            out.appendNull();
          } else {
            int order = orders ? Integer.signum(values.order()) : match == Match.EQUAL ? 0 : 1;
            out.appendLong(Comparing.holds(compare.comparison(), order) ? 1 : 0);
          }
        });
  }

  void unlessItHasNull(Vector[] in, int row, Vector out) {
    left.open(in[0], row);
    right.open(in[0], row);
    if (match() == Match.EQUAL) {
      out.appendFrom(in[0], row);
    } else {
      out.appendNull();
    }
  }

  /** Compares two members that have this one's type. */
  Match match(Members some, int one, Members others, int other) {
    if (some.isNull(one) || others.isNull(other)) {
      return Match.UNKNOWN;
    } else if (fields.isEmpty()) {
      return some.compare(one, others, other) == 0 ? Match.EQUAL : Match.DIFFERENT;
    }
    some.openMember(one, left);
    others.openMember(other, right);
    return match();
  }

  private Match match() {
    Match all = left.size() == right.size() ? Match.EQUAL : Match.DIFFERENT;
    for (int member = 0; member < left.size() && all != Match.DIFFERENT; member++) {
      Match next = fields.get(member % fields.size()).match(left, member, right, member);
      all = next == Match.EQUAL ? all : next;
    }
    return all;
  }

  private int order() {
    for (int member = 0; member < Math.min(left.size(), right.size()); member++) {
      if (left.isNull(member) || right.isNull(member)) {
        throw new ArithmeticException(
            "A null element or field leaves the order of two arrays or rows open");
      }
      NestedComparison inner = fields.get(member % fields.size());
      if (!inner.fields.isEmpty()) {
        left.openMember(member, inner.left);
        right.openMember(member, inner.right);
      }
      int order = inner.fields.isEmpty() ? left.compare(member, right, member) : inner.order();
      if (order != 0) {
        return order;
      }
    }
    return left.size() - right.size();
  }
}
