package dev.mayfly.operators.planner.joins;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.aggregate.Grouping;
import dev.mayfly.operators.exchange.BucketSet;
import dev.mayfly.operators.exchange.Inlet;
import dev.mayfly.operators.join.JoinSpec;
import dev.mayfly.operators.nested.Canonical;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.operators.planner.rewrites.JoinKeys;
import dev.mayfly.operators.planner.rewrites.OuterJoins;
import dev.mayfly.operators.planner.stages.Exchanges;
import dev.mayfly.operators.planner.stages.Flow;
import dev.mayfly.operators.planner.stages.Sent;
import dev.mayfly.operators.planner.stages.Shuffle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Joins the buckets in which a partitioned join's right side has a hot key. There the sides change
 * places, so that many tasks can each pass some right rows by a table of the left ones. No such
 * task can tell that a left row has no match. So an earlier stage lists the rows that have one, by
 * the columns on which that depends, and the left rows are then looked up in that list.
 */
record HotRightSides(Exchanges exchanges) {
  /** Whether left rows that are equal in those columns are sure to have the same matches. */
  static boolean canTurn(Plan.Join join) {
    List<Type> types = join.left().schema().types();
    return join.kind() == Plan.JoinKind.INNER
        || conditionColumns(join).stream().map(types::get).noneMatch(Canonical::hasSeveralForms);
  }

  private static List<Integer> conditionColumns(Plan.Join join) {
    return Exprs.columns(List.of(join.condition())).get(0, join.left().schema().size()).stream()
        .boxed()
        .toList();
  }

  /** The flows of the joined rows whose left rows are in these buckets of the left side. */
  List<Flow> join(Plan.Join join, Sent wholeLeft, Sent wholeRight, BucketSet hot) {
    Sent left = exchanges.inFewSegments(wholeLeft.only(hot));
    Sent right = wholeRight.only(hot);
    List<Flow> flows = new ArrayList<>();
    if (join.kind() != Plan.JoinKind.INNER) {
      Sent matched = exchanges.inFewSegments(listMatched(join, left, right));
      flows.add(lookUp(join, exchanges.readHot(wholeLeft.only(hot)), left, matched));
    }
    if (join.kind().yieldsRight()) {
      Flow pairs = pairs(join, left, right);
      flows.addFirst(pairs.project(joinedColumns(join, right, Plans.identity(pairs.types()))));
    }
    return flows;
  }

  /** Yields all the stored columns of the right side, and then those of the left. */
  private Flow pairs(Plan.Join join, Sent left, Sent right) {
    Flow flow = exchanges.readHot(right).named("join hot buckets");
    Expr condition =
        Exprs.inline(
            join.condition(),
            bothSides(join, right, Plans.identity(Plans.concat(right.types(), left.types()))));
    return flow.then(
        new JoinSpec(
            Plan.JoinKind.INNER,
            right.side(),
            left.side(),
            JoinKeys.nullSafety(join),
            condition.equals(Exprs.TRUE) ? null : condition,
            Exchanges.inletAsItIs(left, flow, false),
            0),
        Plans.concat(right.types(), left.types()));
  }

  private static List<Expr> joinedColumns(Plan.Join join, Sent right, List<Expr> ofPairs) {
    return bothSides(join, right, ofPairs).subList(0, join.schema().size());
  }

  /** The left plan's columns and then the right one's, among those of {@link #pairs}. */
  private static List<Expr> bothSides(Plan.Join join, Sent right, List<Expr> ofPairs) {
    int firstLeft = right.types().size();
    return Plans.concat(
        ofPairs.subList(firstLeft, firstLeft + join.left().schema().size()),
        ofPairs.subList(0, join.right().schema().size()));
  }

  /** The left's keys, and then the other columns that decide whether a row matches. */
  private static List<Integer> deciding(Plan.Join join, Sent left) {
    return Plans.concat(left.shuffle().keys(), conditionColumns(join));
  }

  private Sent listMatched(Plan.Join join, Sent left, Sent right) {
    Flow flow;
    List<Integer> columns;
    if (join.condition().equals(Exprs.TRUE)) {
      flow = exchanges.readHot(right);
      columns = right.shuffle().keys();
    } else {
      flow = pairs(join, left, right);
      columns = deciding(join, left).stream().map(at -> right.types().size() + at).toList();
    }
    flow.project(columns.stream().map(Plans.identity(flow.types())::get).toList());
    List<Integer> keys = IntStream.range(0, join.keys().size()).boxed().toList();
    Grouping distinct = new Grouping(flow.types(), List.of(), false);
    return exchanges.send(
        flow.named("list what has a match"), new Shuffle(keys, 0, distinct), left.buckets());
  }

  /** Keeps the left rows that the join yields for having a match, or for having none. */
  private static Flow lookUp(Plan.Join join, Flow flow, Sent left, Sent matched) {
    int[] columns = Plans.toArray(deciding(join, left));
    boolean[] nullSafe = Arrays.copyOf(JoinKeys.nullSafety(join), columns.length);
    Arrays.fill(nullSafe, join.keys().size(), columns.length, true);
    Inlet inlet = Exchanges.inletAsItIs(matched, flow, false);
    flow.then(
        new JoinSpec(
            join.kind() == Plan.JoinKind.SEMI ? Plan.JoinKind.SEMI : Plan.JoinKind.ANTI,
            new JoinSpec.Side(left.types(), columns),
            new JoinSpec.Side(matched.types(), IntStream.range(0, columns.length).toArray()),
            nullSafe,
            null,
            inlet,
            0),
        left.types());
    return flow.project(OuterJoins.withNulls(join)).named("look up matches");
  }
}
