package dev.mayfly.operators.planner.rewrites;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.operators.planner.plans.WindowColumns;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Drops the columns that nothing reads, down to the scans. Users' functions read all of theirs. */
public final class ColumnPruning {
  /** The input's columns that any use needs of a step that is the same in every use. */
  private final Map<Object, Set<Integer>> neededByAll = new HashMap<>();

  /** What each shared step has become in this pass over the plan. */
  private final Map<Plan, Pruned> shared = new HashMap<>();

  private boolean neededMore;

  private record Pruned(Plan plan, List<Integer> kept) {}

  private ColumnPruning() {}

  public static Plan apply(Plan plan) {
    ColumnPruning pruning = new ColumnPruning();
    Plan result;
    do {
      pruning.neededMore = false;
      pruning.shared.clear();
      result = pruning.whole(plan);
    } while (pruning.neededMore);
    return result;
  }

  private Plan whole(Plan plan) {
    return prune(plan, range(plan.schema().size()));
  }

  private static List<Integer> range(int size) {
    return IntStream.range(0, size).boxed().toList();
  }

  /** Returns a plan that yields exactly the wanted columns, which are in ascending order. */
  private Plan prune(Plan plan, List<Integer> wanted) {
    return switch (plan) {
      case Plan.Scan scan -> scan.withColumns(pick(scan.columns(), wanted));
      case Plan.Filter filter -> {
        List<Integer> kept = needed(wanted, List.of(filter.condition()));
        yield narrow(
            new Plan.Filter(prune(filter.input(), kept), moved(filter.condition(), kept)),
            kept,
            wanted);
      }
      case Plan.Project project -> {
        List<Expr> exprs = pick(project.exprs(), wanted);
        List<Integer> kept = needed(List.of(), exprs);
        yield new Plan.Project(
            prune(project.input(), kept), moved(exprs, kept), pick(project.names(), wanted));
      }
      case Plan.UnionAll union -> Plans.mapInputs(union, input -> prune(input, wanted));
      case Plan.Aggregate aggregate -> pruneAggregate(aggregate, wanted);
      case Plan.Join join -> pruneJoin(join, wanted);
      case Plan.Sort sort -> pruneSort(sort, wanted);
      case Plan.Window window -> pruneWindow(window, wanted);
      case Plan.Unnest unnest -> {
        int key = unnest.input().schema().size();
        List<Integer> kept =
            range(key).stream().filter(column -> column == 0 || wanted.contains(column)).toList();
        yield narrow(
            Plans.mapInputs(unnest, input -> prune(input, kept)),
            Plans.concat(kept, List.of(key)),
            wanted);
      }
      case Plan.Shared step -> pruneShared(step, wanted);
      case Plan.Values _, Plan.FlatMap _, Plan.Fold _, Plan.Internal _ ->
          Plans.select(Plans.mapInputs(plan, this::whole), wanted);
    };
  }

  private Plan pruneShared(Plan.Shared step, List<Integer> wanted) {
    List<Integer> kept = inEveryUse(step, wanted);
    Pruned pruned = shared.get(step);
    if (pruned == null || !pruned.kept().equals(kept)) {
      pruned = new Pruned(new Plan.Shared(prune(step.input(), kept)), kept);
      shared.put(step, pruned);
    }
    return narrow(pruned.plan(), kept, wanted);
  }

  private Plan pruneWindow(Plan.Window window, List<Integer> wanted) {
    int width = window.input().schema().size();
    BitSet needed = WindowColumns.readBy(window);
    wanted.stream().filter(column -> column < width).forEach(needed::set);
    List<Integer> kept = inEveryUse(window, needed.stream().boxed().toList());
    List<Integer> calls = IntStream.range(width, window.schema().size()).boxed().toList();
    return narrow(
        WindowColumns.over(prune(window.input(), kept), window, kept::indexOf),
        Plans.concat(kept, calls),
        wanted);
  }

  private List<Integer> inEveryUse(Plan plan, List<Integer> needed) {
    Set<Integer> all = neededByAll.computeIfAbsent(Plans.uses(plan), _ -> new TreeSet<>(needed));
    neededMore |= all.addAll(needed);
    return List.copyOf(all);
  }

  private Plan pruneSort(Plan.Sort sort, List<Integer> wanted) {
    Schema schema = sort.schema();
    List<Integer> kept =
        needed(
            wanted, sort.keys().stream().map(key -> Exprs.column(schema, key.column())).toList());
    List<SortKey> keys = Plans.renumber(sort.keys(), kept::indexOf);
    return narrow(
        new Plan.Sort(prune(sort.input(), kept), keys, sort.offset(), sort.limit()), kept, wanted);
  }

  private Plan pruneAggregate(Plan.Aggregate aggregate, List<Integer> wanted) {
    int keyCount = aggregate.keys().size();
    List<Integer> outputs =
        Stream.concat(range(keyCount).stream(), wanted.stream()).distinct().toList();
    List<Aggregation> aggregations =
        outputs.stream()
            .skip(keyCount)
            .map(index -> aggregate.aggregations().get(index - keyCount))
            .toList();
    List<Expr> read = new ArrayList<>(aggregate.keys());
    aggregations.forEach(each -> read.add(each.argument()));
    List<Integer> kept = needed(List.of(), read);
    Plan pruned =
        new Plan.Aggregate(
            prune(aggregate.input(), kept),
            moved(aggregate.keys(), kept),
            aggregations.stream()
                .map(each -> each.withArgument(moved(each.argument(), kept)))
                .toList(),
            pick(aggregate.names(), outputs));
    return narrow(pruned, outputs, wanted);
  }

  private Plan pruneJoin(Plan.Join join, List<Integer> wanted) {
    int width = join.left().schema().size();
    List<Expr> read = new ArrayList<>(List.of(join.condition()));
    for (Plan.JoinKey key : join.keys()) {
      read.add(key.left());
      read.add(Plans.renumber(key.right(), index -> index + width));
    }
    List<Integer> kept = needed(wanted, read);
    List<Integer> left = kept.stream().filter(index -> index < width).toList();
    List<Integer> right = kept.stream().skip(left.size()).map(index -> index - width).toList();
    List<Plan.JoinKey> keys =
        join.keys().stream()
            .map(
                key ->
                    new Plan.JoinKey(
                        moved(key.left(), left), moved(key.right(), right), key.nullSafe()))
            .toList();
    Plan pruned =
        new Plan.Join(
            prune(join.left(), left),
            prune(join.right(), right),
            join.kind(),
            keys,
            moved(join.condition(), kept),
            join.strategy());
    return narrow(pruned, kept, wanted);
  }

  private static List<Integer> needed(List<Integer> wanted, List<Expr> read) {
    BitSet columns = Exprs.columns(read);
    wanted.forEach(columns::set);
    return columns.stream().boxed().toList();
  }

  private static Plan narrow(Plan plan, List<Integer> kept, List<Integer> wanted) {
    return Plans.select(plan, wanted.stream().map(kept::indexOf).toList());
  }

  private static Expr moved(Expr expr, List<Integer> kept) {
    return Plans.renumber(expr, kept::indexOf);
  }

  private static List<Expr> moved(List<Expr> exprs, List<Integer> kept) {
    return exprs.stream().map(expr -> moved(expr, kept)).toList();
  }

  private static <T> List<T> pick(List<T> items, List<Integer> indexes) {
    return indexes.stream().map(items::get).toList();
  }
}
