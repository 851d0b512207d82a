package dev.mayfly.operators.planner.steps;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.api.plan.WindowCall;
import dev.mayfly.operators.aggregate.Grouping;
import dev.mayfly.operators.exchange.TaskTag;
import dev.mayfly.operators.join.JoinSpec;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.operators.planner.estimates.Sizes;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.operators.planner.stages.Exchanges;
import dev.mayfly.operators.planner.stages.Flow;
import dev.mayfly.operators.planner.stages.Measured;
import dev.mayfly.operators.planner.stages.Sent;
import dev.mayfly.operators.planner.stages.Shuffle;
import dev.mayfly.operators.planner.stages.Stages;
import dev.mayfly.operators.row.Filter;
import dev.mayfly.operators.sort.Sort;
import dev.mayfly.operators.window.Window;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Ranks wide rows whose keys seldom repeat, as removing duplicates does. Only the keys are
 * exchanged, and each task of the scan is told which of its own repeat. Those rows go through the
 * window, and the others are first of their keys where they are. See journal/exchanging-less.md.
 */
public record Duplicates(Stages stages, Exchanges exchanges, Sizes sizes, Costs costs) {
  /** The table is read twice more, which only an exchange of many columns makes up for. */
  private static final int COLUMNS_PER_KEY = 16;

  /** There must be at least this many keys for each row. The count can be a fifth off. */
  private static final double LEAST_KEYS = 0.7;

  private static final int BUCKETS = 256;

  /** Returns nothing if the rows had better all go through the window, which {@code rank} adds. */
  public Optional<Flow> rank(Flow rows, Plan.Window window, UnaryOperator<Flow> rank) {
    long bytes = sizes.bytes(window);
    if (!window.calls().stream().allMatch(RankLimits.OF_A_LONE_ROW::containsKey)
        || rows.width() == 1
        || bytes <= costs.guessedBytes() / 2) {
      return Optional.empty();
    }
    return KeyScans.of(window.input(), rows, window.keys(), COLUMNS_PER_KEY)
        .filter(_ -> exchanges.measures(true))
        .flatMap(keys -> repeated(keys, bytes / COLUMNS_PER_KEY, rows.width()))
        .map(
            repeated -> {
              Flow again = rows.repeatOn(rows.table().orElseThrow().beforehand());
              Flow few = rank.apply(keep(Plan.JoinKind.SEMI, again, window, repeated));
              List<Expr> ranks =
                  window.calls().stream().map(RankLimits.OF_A_LONE_ROW::get).toList();
              Flow lone = keep(Plan.JoinKind.ANTI, rows, window, repeated);
              lone.project(Plans.concat(Plans.identity(lone.types()), ranks));
              Unions both = new Unions(exchanges, sizes);
              both.add(lone, bytes);
              both.add(few, bytes / COLUMNS_PER_KEY);
              return both.flow();
            });
  }

  /** The keys that repeat, each with the tag of every task that has it, unless too many do. */
  private Optional<Sent> repeated(Flow keys, long bytes, int tasks) {
    List<Integer> columns = IntStream.range(0, keys.types().size()).boxed().toList();
    keys.project(Plans.identity(keys.types()).stream().map(Plans::asKey).toList());
    List<Type> tagged = Plans.concat(keys.types(), List.of(Type.BIGINT));
    Sent all =
        exchanges.sendCounting(keys.then(new TaskTag(), tagged).named("keys"), columns, BUCKETS);
    if (!stages.decide(() -> seldomRepeat(stages.measure(all)))) {
      stages.neverMeasure(all.stages().getFirst());
      return Optional.empty();
    }
    List<SortKey> order = columns.stream().map(key -> new SortKey(key, false, false)).toList();
    List<WindowCall> count = List.of(new WindowCall.Size(WindowCall.Frame.WHOLE));
    List<Type> counted = Plans.concat(tagged, List.of(Type.BIGINT));
    Expr repeats =
        Exprs.compare(
            Expr.Comparison.GREATER, Plans.identity(counted).getLast(), Exprs.literal(1L));
    Flow flow =
        exchanges
            .readMeasured(all, Measured::heapBytes, null)
            .then(new Sort.Spec(tagged, order, 0, Plan.Sort.NO_LIMIT), tagged)
            .then(new Window.Spec(tagged, columns, List.of(), count), counted)
            .then(new Filter.Spec(repeats), counted)
            .project(Plans.identity(tagged))
            .named("find keys that repeat")
            .unsplittable();
    Shuffle byTag =
        new Shuffle(
            List.of(columns.size()),
            bytes / COLUMNS_PER_KEY,
            new Grouping(tagged, List.of(), false));
    return Optional.of(exchanges.narrowedFor(exchanges.send(flow, byTag, BUCKETS), tasks, false));
  }

  private boolean seldomRepeat(Measured keys) {
    return keys.groups() >= LEAST_KEYS * (double) keys.rows()
        && !keys.hasAKeyOfOver(1.0 / sizes.slots(), BUCKETS);
  }

  private static Flow keep(Plan.JoinKind kind, Flow flow, Plan.Window window, Sent repeated) {
    List<Expr> columns = Plans.identity(flow.types());
    List<Integer> keys =
        flow.addColumns(window.keys().stream().map(columns::get).map(Plans::asKey).toList());
    boolean[] nullSafe = new boolean[keys.size()];
    Arrays.fill(nullSafe, true);
    JoinSpec lookUp =
        new JoinSpec(
            kind,
            new JoinSpec.Side(flow.types(), Plans.toArray(keys)),
            new JoinSpec.Side(repeated.types(), IntStream.range(0, keys.size()).toArray()),
            nullSafe,
            null,
            Exchanges.inletAsItIs(repeated, flow, false).ofOwnTag(),
            0);
    return flow.then(lookUp, flow.types())
        .project(columns)
        .named(kind == Plan.JoinKind.SEMI ? "keep keys that repeat" : "keep lone keys");
  }
}
