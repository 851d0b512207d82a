package dev.mayfly.sql.translate;

import dev.mayfly.sql.calcite.Meaning;
import dev.mayfly.sql.calcite.Opaque;
import dev.mayfly.sql.calcite.Refusals;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.util.ImmutableBitSet;

/**
 * Takes the subqueries out of an outer join's ON, which can't be a filter after the join. Each goes
 * to the side whose columns it uses, with as much around it as can, so that a CASE still guards it.
 */
final class SideValues {
  private final int leftWidth;
  private final RexNode on;
  private final List<RexNode> left;
  private final List<RexNode> right;
  private final IdentityHashMap<RexNode, Integer> inLeft = new IdentityHashMap<>();
  private final IdentityHashMap<RexNode, Integer> inRight = new IdentityHashMap<>();

  SideValues(Join join) {
    left = columnsOf(join.getLeft());
    right = columnsOf(join.getRight());
    leftWidth = left.size();
    on = join.getCondition();
    takeFrom(on);
  }

  private static List<RexNode> columnsOf(RelNode side) {
    return new ArrayList<>(side.getCluster().getRexBuilder().identityProjects(side.getRowType()));
  }

  private void takeFrom(RexNode node) {
    Opaque subquery = Expressions.findSubquery(node);
    if (subquery == null) {
      return;
    }
    ImmutableBitSet used = RelOptUtil.InputFinder.bits(node);
    Meaning meaning = Expressions.meaning(node);
    if (meaning instanceof Meaning.Lambda) {
      throw bothSides(subquery);
    } else if (used.length() <= leftWidth) {
      inLeft.put(node, left.size());
      left.add(node);
    } else if (used.nextSetBit(0) >= leftWidth) {
      inRight.put(node, right.size());
      right.add(RexUtil.shift(node, -leftWidth));
    } else if (meaning instanceof Meaning.Subquery) {
      throw bothSides(subquery);
    } else {
      ((RexCall) node).getOperands().forEach(this::takeFrom);
    }
  }

  private static RuntimeException bothSides(Opaque subquery) {
    return Refusals.at(
        subquery.place(),
        "In the ON of an outer join or a MERGE, a subquery that depends on both sides is not"
            + " supported");
  }

  /** The left side's columns, and then the values that it is to compute. */
  List<RexNode> left() {
    return left;
  }

  /** The same for the right side. */
  List<RexNode> right() {
    return right;
  }

  /** The ON over {@link #left} and {@link #right}. It has no subquery. */
  RexNode condition() {
    return on.accept(
        new RexShuttle() {
          @Override
          public RexNode visitInputRef(RexInputRef column) {
            int at = column.getIndex();
            return at < leftWidth
                ? column
                : new RexInputRef(at - leftWidth + left.size(), column.getType());
          }

          @Override
          public RexNode visitCall(RexCall call) {
            Integer ofLeft = inLeft.get(call);
            Integer ofRight = inRight.get(call);
            if (ofLeft != null) {
              return new RexInputRef(ofLeft, call.getType());
            }
            return ofRight == null
                ? super.visitCall(call)
                : new RexInputRef(left.size() + ofRight, call.getType());
          }
        });
  }
}
