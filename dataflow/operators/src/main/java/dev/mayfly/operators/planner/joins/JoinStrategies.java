package dev.mayfly.operators.planner.joins;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.StoredField;
import dev.mayfly.operators.aggregate.Grouping;
import dev.mayfly.operators.exchange.BucketSet;
import dev.mayfly.operators.exchange.Inlet;
import dev.mayfly.operators.expression.Evaluator;
import dev.mayfly.operators.join.JoinSpec;
import dev.mayfly.operators.pipeline.PipelineTask;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.operators.planner.estimates.Estimates;
import dev.mayfly.operators.planner.estimates.Levels;
import dev.mayfly.operators.planner.estimates.Sizes;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.operators.planner.rewrites.JoinKeys;
import dev.mayfly.operators.planner.rewrites.JoinRewrites;
import dev.mayfly.operators.planner.stages.Consumer;
import dev.mayfly.operators.planner.stages.Exchanges;
import dev.mayfly.operators.planner.stages.Flow;
import dev.mayfly.operators.planner.stages.HotBuckets;
import dev.mayfly.operators.planner.stages.Measured;
import dev.mayfly.operators.planner.stages.Sent;
import dev.mayfly.operators.planner.stages.Shuffle;
import dev.mayfly.operators.planner.stages.Stages;
import dev.mayfly.operators.row.Filter;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Chooses between broadcasting a join's right side and partitioning both, and adds the join. */
final class JoinStrategies {
  /** A byte of the left's estimate costs about this many of a link's bytes to shuffle. */
  private static final double SHUFFLED_BYTES = 1.2;

  /** A compressed file's rows can take about this many times its estimate in a table. */
  private static final int WORST_UNDERESTIMATE = 1024;

  /** Narrow rows take about this many times their text in a table. */
  private static final int TABLE_EXPANSION = 4;

  /** Sides change places only if the right is this many times as large as the left. */
  private static final int WORTH_A_SWAP = 2;

  /** A partition of a measured right side is given up to this part of a task's memory. */
  private static final int RESERVED_PARTS = 3;

  /**
   * So it may be planned this many times as large as an operator's usual share, with some to spare.
   * In a few large tasks the link and the core work at once; in many small ones they take turns.
   */
  private static final double MEASURED_SHARES = 2.5;

  /** A side is worth thinning, and a look for hot keys, from this part of a cheap exchange. */
  private static final int LARGE_PARTS = 4;

  /** About what a value takes in an exchange. */
  private static final int PACKED_BYTES = 3;

  /** Whether to broadcast, and what the right side's table takes, or zero if that is not known. */
  private record Choice(boolean broadcast, long tableBytes) implements Serializable {}

  private final Stages stages;
  private final Exchanges exchanges;
  private final HotKeys hotKeys;
  private final HotBuckets hotBuckets;
  private final Sizes sizes;
  private final Estimates estimates;
  private final Costs costs;
  private final long taskMemory;
  private final Set<Sent> undivided = new HashSet<>();

  JoinStrategies(
      Stages stages,
      Exchanges exchanges,
      HotKeys hotKeys,
      Sizes sizes,
      Estimates estimates,
      Costs costs,
      long taskMemory) {
    this.hotKeys = hotKeys;
    this.hotBuckets = new HotBuckets(stages, sizes, costs);
    this.stages = stages;
    this.exchanges = exchanges;
    this.sizes = sizes;
    this.estimates = estimates;
    this.costs = costs;
    this.taskMemory = taskMemory;
  }

  private static List<Expr> keys(Plan.Join join, Function<Plan.JoinKey, Expr> side) {
    return join.keys().stream().map(key -> Plans.asKey(side.apply(key), key.nullSafe())).toList();
  }

  /** The consumer of a join's left side, given the join's own. */
  Consumer ofLeft(Plan.Join join, Consumer consumer) {
    return consumer
        .leftOf(join.left().schema().size())
        .preferring(
            sizes.broadcasts(join)
                ? List.of()
                : Plans.plainColumns(keys(join, Plan.JoinKey::left)));
  }

  /**
   * A side that is likely to be broadcast gets one bucket. Its rows then keep their order, so they
   * pack better, and a table of sorted keys is filled and probed without a cache miss.
   *
   * @param leftIsSent whether the join is sure to be partitioned
   */
  Sent sendRight(Plan.Join join, Flow right, boolean leftIsSent) {
    List<Integer> keys = right.addColumns(keys(join, Plan.JoinKey::right));
    long bytes = sizes.bytes(join.right());
    double rows = estimates.of(join.right()).rows();
    boolean likelyBroadcast =
        !leftIsSent
            && join.strategy() != Plan.JoinStrategy.PARTITIONED
            && streams(join.left())
            && costs.intake(rows * PACKED_BYTES * right.types().size(), rows) <= costs.perStage();
    if (!exchanges.measures(likelyBroadcast && isWorthMeasuring(join))) {
      return isLarge(join.right())
          ? exchanges.sendLargeSide(right, withoutNeedlessRows(join, right, keys))
          : exchanges.sendSide(right, keys, bytes);
    }
    Sent sent = exchanges.send(right, new Shuffle(keys, bytes, null), 1);
    undivided.add(sent);
    return sent;
  }

  private boolean isLarge(Plan side) {
    return sizes.bytes(side) > costs.guessedBytes() / LARGE_PARTS;
  }

  /** Null is often the hottest key, and matches nothing. Where only keys count, one row will do. */
  private Shuffle withoutNeedlessRows(Plan.Join join, Flow right, List<Integer> keys) {
    List<Expr> columns = Plans.identity(right.types());
    List<Expr> known =
        IntStream.range(0, keys.size())
            .filter(key -> !join.keys().get(key).nullSafe())
            .<Expr>mapToObj(key -> new Expr.Not(new Expr.IsNull(columns.get(keys.get(key)))))
            .toList();
    if (!known.isEmpty()) {
      right.then(new Filter.Spec(Exprs.and(known)), right.types());
    }
    boolean onlyKeysCount =
        !keys.isEmpty() && !join.kind().yieldsRight() && join.condition().equals(Exprs.TRUE);
    return new Shuffle(
        keys,
        sizes.bytes(join.right()),
        onlyKeysCount ? new Grouping(right.types(), List.of(), false) : null);
  }

  private static boolean streams(Plan plan) {
    return plan instanceof Plan.Scan
        || ((plan instanceof Plan.Filter
                || plan instanceof Plan.Project
                || plan instanceof Plan.Join)
            && streams(Plans.inputs(plan).getFirst()));
  }

  /** Divides a side that was wrongly expected to be broadcast, or every task would load it all. */
  private Sent inBuckets(StoredSide right) {
    StoredSide.Size size = right.size();
    Sent sent = right.sent;
    if (!undivided.contains(sent) || size == null || size.rows() <= Batch.ROWS) {
      return sent;
    }
    return exchanges.resendSide(sent, sent.shuffle().keys());
  }

  private boolean isWorthMeasuring(Plan.Join join) {
    return sizes.bytes(join.right()) > costs.guessedBytes() / WORST_UNDERESTIMATE
        || sizes.bytes(join) > costs.guessedBytes();
  }

  Sent sendLeft(Plan.Join join, Flow left) {
    List<Integer> keys = left.addColumns(keys(join, Plan.JoinKey::left));
    return exchanges.sendByKeys(left, new Shuffle(keys, sizes.bytes(join.left()), null), false);
  }

  /** Starts the flow of a join whose left side has been sent too. */
  Flow joinStored(Plan.Join join, Consumer consumer, Sent left, StoredSide right) {
    Choice choice = new Choice(false, right.measure(stages, estimates).tableBytes());
    return joinSent(join, left, right.sent, choice, consumer.streams(left.shuffle().keys()));
  }

  /** Adds a join to the flow of its left side. */
  Flow join(Plan.Join join, Consumer consumer, Flow left, StoredSide right) {
    List<Integer> rightKeys = right.sent.shuffle().keys();
    List<Integer> leftKeys = left.addColumns(keys(join, Plan.JoinKey::left));
    HotKeys.Search search = hotKeys.search(join, left, leftKeys, consumer);
    boolean grouped = left.isGroupedBy(leftKeys) && !hasAHotKey(join, right);
    Choice choice = choose(join, left, grouped, right);
    Sent sent = choice.broadcast() ? right.sent : inBuckets(right);
    if (!choice.broadcast() && !grouped) {
      return search
          .find(sent, choice.tableBytes())
          .map(hot -> joinHotKeysHere(join, left, leftKeys, hot, choice))
          .orElseGet(
              () -> partitionBoth(join, left, leftKeys, sent, choice, consumer.streams(leftKeys)));
    }
    if (!choice.broadcast() && !left.partitionedBy().equals(leftKeys)) {
      List<Integer> keys =
          left.partitionedBy().stream().map(leftKeys::indexOf).map(rightKeys::get).toList();
      return probe(join, left, leftKeys, exchanges.resendSide(sent, keys), rightKeys, choice);
    }
    return probe(join, left, leftKeys, sent, rightKeys, choice);
  }

  private boolean hasAHotKey(Plan.Join join, StoredSide right) {
    return exchanges.measures(sizes.bytes(join.right()) > costs.guessedBytes())
        && !hotOnTheRight(join, right.sent).isEmpty();
  }

  private BucketSet hotOnTheRight(Plan.Join join, Sent right) {
    return HotRightSides.canTurn(join) && right.shuffle().grouping() == null
        ? hotBuckets.of(right, HotBuckets.Remedy.ANOTHER_EXCHANGE)
        : BucketSet.ALL.others();
  }

  /** Joins the rows with hot keys in their own flow, and only the others after an exchange. */
  private Flow joinHotKeysHere(
      Plan.Join join, Flow flow, List<Integer> keys, HotKeys.Found hot, Choice choice) {
    List<Type> types = flow.types();
    hot.mark(flow, keys);
    IntFunction<Sent> cold = exchanges.divert(flow, types, byKeys(join, keys, choice));
    Inlet inlet = Exchanges.inletAsItIs(hot.rows(), flow, true);
    return addJoin(
            join, flow.named("join hot keys"), keys, hot.right().side(), inlet, hot.rowsBytes())
        .forked(
            reserved(choice),
            stage -> joinSent(join, cold.apply(stage), hot.right(), choice, true));
  }

  private Shuffle byKeys(Plan.Join join, List<Integer> keys, Choice choice) {
    // However small the left is, there must be tasks enough to hold the right.
    return new Shuffle(keys, Math.max(sizes.bytes(join.left()), choice.tableBytes()), null);
  }

  private static boolean maySwap(Plan.Join join, Choice choice) {
    return join.kind() == Plan.JoinKind.INNER && choice.tableBytes() > 0;
  }

  private Flow partitionBoth(
      Plan.Join join, Flow flow, List<Integer> keys, Sent right, Choice choice, boolean streams) {
    List<Integer> rightKeys = right.shuffle().keys();
    Shuffle shuffle = byKeys(join, keys, choice);
    boolean likelySwaps =
        maySwap(join, choice) && choice.tableBytes() > TABLE_EXPANSION * sizes.bytes(join.left());
    boolean cheap = !likelySwaps && exchanges.isCheap(flow, shuffle);
    Sent left =
        cheap ? exchanges.sendByKeys(flow, shuffle, true) : exchanges.sendLeftSide(flow, shuffle);
    if (!exchanges.measures(!cheap)) {
      return probe(join, exchanges.readGuessed(left), keys, right, rightKeys, choice);
    }
    return joinSent(join, left, right, choice, streams);
  }

  /** Once both sides of an inner join are measured, the table is built from the smaller. */
  private Flow joinSent(Plan.Join join, Sent left, Sent right, Choice choice, boolean streams) {
    List<Integer> keys = left.shuffle().keys();
    long leftBytes = stages.decide(() -> tableBytes(left));
    if (!maySwap(join, choice) || leftBytes > choice.tableBytes() / WORTH_A_SWAP) {
      return joinMeasured(join, left, leftBytes, right, choice.tableBytes(), streams);
    }
    Plan.Join swapped = JoinRewrites.swap(join);
    List<Expr> columns = Plans.identity(swapped.schema().types());
    boolean keepsKeys = keys.stream().allMatch(key -> key < join.left().schema().size());
    Flow flow = joinMeasured(swapped, right, choice.tableBytes(), left, leftBytes, streams);
    boolean whole = !flow.partitionedBy().isEmpty();
    return flow.project(JoinRewrites.swappedColumns(join).stream().map(columns::get).toList())
        .partitionBy(keepsKeys && whole ? keys : List.of());
  }

  private Flow joinMeasured(
      Plan.Join join, Sent left, long leftBytes, Sent right, long rightBytes, boolean streams) {
    // The size of a right side that was not measured is zero.
    BucketSet hot =
        rightBytes > 0
            ? hotOnTheRight(join, right).covering(left.buckets())
            : BucketSet.ALL.others();
    // Buckets that are read whole count as used up, and could not be measured for their hot keys.
    if (hot.isEmpty() || hot.isAll()) {
      return joinByBuckets(join, left, leftBytes, right, rightBytes, streams);
    }
    List<Flow> flows = new ArrayList<>(new HotRightSides(exchanges).join(join, left, right, hot));
    Sent others = right.only(hot.others());
    long othersBytes = stages.decide(() -> Math.max(1, tableBytes(others)));
    flows.add(
        joinByBuckets(join, left.only(hot.others()), leftBytes, others, othersBytes, streams));
    return Flow.together(flows).partitionBy(List.of());
  }

  private Flow joinByBuckets(
      Plan.Join join, Sent left, long leftBytes, Sent right, long rightBytes, boolean streams) {
    boolean skewed = !hotBuckets.of(left, HotBuckets.Remedy.ANOTHER_EXCHANGE).isEmpty();
    Levels.Table table =
        streams && rightBytes > 0 ? stages.decide(() -> stages.measure(right).asTable()) : null;
    Flow flow =
        exchanges
            .readMeasured(left, _ -> (double) rightBytes / MEASURED_SHARES, table)
            // Each piece builds the task's whole table again, and should probe as many rows.
            .splitsIntoAtLeast(Math.min(1, (double) rightBytes / (double) Math.max(1, leftBytes)));
    return probe(
        join,
        skewed ? flow.skewed() : flow,
        left.shuffle().keys(),
        right,
        right.shuffle().keys(),
        new Choice(false, rightBytes));
  }

  private long tableBytes(Sent side) {
    return stages.measure(side).joinTableBytes(side.side());
  }

  private Choice choose(Plan.Join join, Flow left, boolean grouped, StoredSide right) {
    boolean forced = join.keys().isEmpty() || join.strategy() == Plan.JoinStrategy.BROADCAST;
    if (grouped && !forced) {
      if (exchanges.measures(undivided.contains(right.sent))) {
        right.measure(stages, estimates);
      }
      return new Choice(sizes.isTrivial(join.right()) && sizes.broadcasts(join), 0);
    }
    if (!exchanges.measures(isWorthMeasuring(join))) {
      return new Choice(sizes.broadcasts(join) || undivided.contains(right.sent), 0);
    }
    long tableBytes = right.measure(stages, estimates).tableBytes();
    return stages.decide(
        () -> {
          Measured size = stages.measure(right.sent);
          boolean fits = left.reservedBytes() + tableBytes <= PipelineTask.mostReserved(taskMemory);
          boolean better = join.strategy() == Plan.JoinStrategy.AUTO && isQuicker(join, left, size);
          return new Choice(forced || (fits && better), tableBytes);
        });
  }

  /** Whether each worker would load the whole right side sooner than it would shuffle its left. */
  private boolean isQuicker(Plan.Join join, Flow left, Measured right) {
    double loading = costs.intake((double) right.bytes(), (double) right.rows());
    double shuffling = SHUFFLED_BYTES * (double) sizes.bytes(join.left()) * costs.perByte();
    return loading
        <= (shuffling + loading) / Math.min(left.width(), sizes.slots()) + costs.perStage();
  }

  private Flow probe(
      Plan.Join join,
      Flow flow,
      List<Integer> leftKeys,
      Sent sent,
      List<Integer> rightKeys,
      Choice choice) {
    Inlet inlet = exchanges.inlet(sent, flow, choice.broadcast());
    if (choice.broadcast()) {
      choosesFilesBy(join).ifPresent(column -> flow.chooseFiles(column, inlet));
    }
    flow.named(choice.broadcast() ? "broadcast join" : "partitioned join");
    JoinSpec.Side right = new JoinSpec.Side(sent.types(), Plans.toArray(rightKeys));
    return addJoin(join, flow, leftKeys, right, inlet, reserved(choice));
  }

  /** The column of a scan's paths, if the join only keeps the rows of the files on its right. */
  private static Optional<String> choosesFilesBy(Plan.Join join) {
    if (join.kind() == Plan.JoinKind.SEMI
        && join.keys().size() == 1
        && join.right().schema().size() == 1
        && join.keys().getFirst() instanceof Plan.JoinKey(Expr.Column key, Expr.Column _, _)
        && join.left() instanceof Plan.Scan scan
        && scan.index() != null
        && !scan.index().fields().isEmpty()
        && scan.index().fields().get(scan.columns().get(key.index())).equals(StoredField.PATH)) {
      return Optional.of(scan.schema().name(key.index()));
    }
    return Optional.empty();
  }

  private long reserved(Choice choice) {
    return choice.broadcast()
        ? choice.tableBytes()
        : Math.min(choice.tableBytes(), taskMemory / RESERVED_PARTS);
  }

  /** Adds the join itself, and then drops the key columns that were computed for it. */
  private static Flow addJoin(
      Plan.Join join,
      Flow flow,
      List<Integer> leftKeys,
      JoinSpec.Side right,
      Inlet inlet,
      long reservedBytes) {
    JoinSpec.Side left = new JoinSpec.Side(flow.types(), Plans.toArray(leftKeys));
    int width = join.left().schema().size();
    IntUnaryOperator moved = index -> index < width ? index : index - width + left.types().size();
    Expr condition = Plans.renumber(join.condition(), moved);
    Evaluator.check(condition);
    List<Type> types = new ArrayList<>(left.types());
    types.addAll(join.kind().yieldsRight() ? right.types() : List.of());
    return flow.then(
            new JoinSpec(
                join.kind(),
                left,
                right,
                JoinKeys.nullSafety(join),
                condition.equals(Exprs.TRUE) ? null : condition,
                inlet,
                reservedBytes),
            types)
        .project(
            Plans.identity(join.schema().types()).stream()
                .map(each -> Plans.renumber(each, moved))
                .toList());
  }
}
