package dev.mayfly.operators.planner.joins;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.exchange.Inlet;
import dev.mayfly.operators.join.JoinSpec;
import dev.mayfly.operators.pipeline.PipelineTask;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.operators.planner.estimates.Estimate;
import dev.mayfly.operators.planner.estimates.Estimates;
import dev.mayfly.operators.planner.estimates.Selectivity;
import dev.mayfly.operators.planner.estimates.Sizes;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.operators.planner.stages.Exchanges;
import dev.mayfly.operators.planner.stages.Flow;
import dev.mayfly.operators.planner.stages.Sent;
import dev.mayfly.operators.planner.stages.Stages;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Carries {@link KeyFilter}s through a plan while it is compiled, and adds those that pay to the
 * earliest flow that has their column. Each is a broadcast semi join with committed segments, so
 * every attempt of every task drops the same keys. See journal/joins-that-filter-scans.md.
 */
public final class KeyFilters {

  /** Filters get this part of the room for tables, so that some is left for the joins. */
  private static final int ROOM_PARTS = 3;

  /** Rows of less than this part of a cheap exchange are not worth another round of planning. */
  private static final int SHORT_PARTS = 8;

  /** Filters on the columns of a step. */
  private record At(Plan step, List<KeyFilter> filters) {}

  private final Stages stages;
  private final Exchanges exchanges;
  private final Sizes sizes;
  private final Estimates estimates;
  private final Costs costs;
  private final long taskMemory;

  /** What is wanted of the steps that are being compiled, from the innermost out. */
  private final Deque<At> wanted = new ArrayDeque<>();

  /** What the rows of the last step to be compiled have passed. */
  private @Nullable At passed;

  KeyFilters(
      Stages stages,
      Exchanges exchanges,
      Sizes sizes,
      Estimates estimates,
      Costs costs,
      long taskMemory) {
    this.stages = stages;
    this.exchanges = exchanges;
    this.sizes = sizes;
    this.estimates = estimates;
    this.costs = costs;
    this.taskMemory = taskMemory;
  }

  /** Comes before a step is compiled. It takes no callback, since a long plan fills the stack. */
  public void enter(Plan step) {
    want(step, wantedOf(step));
    passed = null;
  }

  /** Comes after, and filters the step's rows unless a step below it has. */
  public Flow leave(Flow flow) {
    Plan step = wanted.getFirst().step();
    List<KeyFilter> filters = wanted.removeFirst().filters();
    List<KeyFilter> done = new ArrayList<>(passedBy(step));
    for (KeyFilter filter : filters) {
      boolean wasLeftToBranches = step instanceof Plan.UnionAll && filter.below(step).isPresent();
      if (filter.distance() != KeyFilter.Distance.NOTHING
          && !wasLeftToBranches
          && done.stream().noneMatch(filter::saysTheSameAs)
          && pays(filter, step, flow, done)) {
        add(filter, flow);
        done.add(filter);
      }
    }
    notePassed(step, done);
    return flow;
  }

  /** Says, until {@link #wantNoLonger}, that only the rows that pass some filters are needed. */
  void want(Plan step, List<KeyFilter> filters) {
    wanted.addFirst(new At(step, filters));
  }

  void wantNoLonger() {
    wanted.removeFirst();
  }

  /** What is wanted of the step that is being compiled. */
  List<KeyFilter> wantedOf(Plan step) {
    return wanted.isEmpty() ? List.of() : descend(wanted.getFirst(), step);
  }

  void notePassed(Plan step, List<KeyFilter> filters) {
    passed = new At(step, filters);
  }

  /** What the rows of a step have passed. Nothing may have been compiled since. */
  List<KeyFilter> passedBy(Plan step) {
    if (passed == null || passed.filters().isEmpty()) {
      return List.of();
    }
    if (isSame(passed.step(), step)) {
      return passed.filters();
    }
    List<Plan> inputs = Plans.inputs(step);
    List<KeyFilter> above = new ArrayList<>();
    List<KeyFilter> below = inputs.size() == 1 ? passedBy(inputs.getFirst()) : List.of();
    int width = below.isEmpty() ? 0 : step.schema().size();
    for (int column = 0; column < width; column++) {
      int source = below.getFirst().on(column).below(step).map(KeyFilter::column).orElse(-1);
      for (KeyFilter filter : below) {
        if (filter.column() == source) {
          above.add(filter.on(column));
        }
      }
    }
    return above;
  }

  private static List<KeyFilter> descend(At from, Plan to) {
    if (from.filters().isEmpty() || isSame(from.step(), to)) {
      return from.filters();
    }
    List<KeyFilter> below =
        from.filters().stream().flatMap(each -> each.below(from.step()).stream()).toList();
    List<Plan> inputs = Plans.inputs(from.step());
    // A union's branches are compiled next, and all have its columns.
    return inputs.size() == 1 ? descend(new At(inputs.getFirst(), below), to) : below;
  }

  @SuppressWarnings("ReferenceEquality") // Equal steps in two places are filtered differently.
  private static boolean isSame(Plan first, Plan second) {
    return first == second;
  }

  /** The part of a step's rows that would pass the strongest of those filters that are worth it. */
  double keptBy(List<KeyFilter> filters, Plan step) {
    return filters.stream()
        .filter(
            each ->
                isQuickToLoad(
                    each.side(), estimates.of(step).work(), sizes.sharers(sizes.bytes(step))))
        .mapToDouble(each -> kept(each, step))
        .min()
        .orElse(1);
  }

  private double kept(KeyFilter filter, Plan step) {
    Estimate side = estimates.of(filter.side().plan);
    double values = side.values().get(filter.stored());
    return Math.min(
        1, Math.min(side.rows(), values) / estimates.of(step).values().get(filter.column()));
  }

  /**
   * Each of the tasks loads the whole side, which must be less work than the rows that it tests.
   */
  private boolean isQuickToLoad(StoredSide side, double tested, int tasks) {
    StoredSide.Size size = side.size();
    return size != null
        && costs.intake((double) size.bytes(), (double) size.rows()) * tasks
            <= costs.intake(tested * Long.BYTES, tested)
        && (double) side.sent.producers() * tasks * costs.perRequest()
            <= Math.max(costs.perStage(), tested * costs.perRow() / tasks / 2);
  }

  private boolean pays(KeyFilter filter, Plan step, Flow flow, List<KeyFilter> done) {
    boolean addsARound = filter.side().size() == null && sizes.isTrivial(filter.side().plan);
    if (addsARound && sizes.bytes(step) < costs.guessedBytes() / SHORT_PARTS) {
      return false;
    }
    if (!sizes.isWorthFiltering(step, costs) || !isNarrow(filter) || !exchanges.measures(true)) {
      return false;
    }
    StoredSide.Size size = filter.side().measure(stages, estimates);
    double before =
        done.stream()
            .filter(each -> each.column() == filter.column())
            .mapToDouble(each -> kept(each, step))
            .min()
            .orElse(1);
    return stages.decide(
        () ->
            isNarrow(filter)
                && kept(filter, step) <= Selectivity.MOST_KEPT * before
                && isQuickToLoad(
                    filter.side(), estimates.of(step).rows(), Math.min(flow.width(), sizes.slots()))
                && flow.reservedBytes() + size.tableBytes()
                    <= PipelineTask.mostReserved(taskMemory) / ROOM_PARTS);
  }

  /** Whether the side is small, or is likely to lack many of its table's values. */
  private boolean isNarrow(KeyFilter filter) {
    Estimate side = estimates.of(filter.side().plan);
    return sizes.isTrivial(filter.side().plan)
        || side.rows() <= Selectivity.MOST_KEPT * side.values().get(filter.stored());
  }

  private void add(KeyFilter filter, Flow flow) {
    Sent sent = filter.side().sent;
    int first = flow.readBesideOthers(sent.stages());
    JoinSpec semi =
        new JoinSpec(
            Plan.JoinKind.SEMI,
            new JoinSpec.Side(flow.types(), new int[] {filter.column()}),
            new JoinSpec.Side(sent.types(), new int[] {filter.stored()}),
            new boolean[1],
            null,
            new Inlet(first, first + sent.stages().size(), sent.diverted(), true, sent.part()),
            Math.max(1, filter.side().measure(stages, estimates).tableBytes()));
    flow.then(semi, flow.types()).named("keep keys of stage " + sent.stages().getLast());
  }
}
