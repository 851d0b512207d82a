package dev.mayfly.operators.planner.rewrites;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.planner.estimates.Sizes;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives keys and an order to the joins that have only conditions, as SQL's do.
 *
 * <p>No keys are declared, so inner joins are taken to form a snowflake. The largest input is its
 * centre, and each other input hangs from the largest one that it has an equality with. That keeps
 * two small tables that share a coarse attribute from being joined to each other on it.
 */
final class JoinOrder {
  private final Sizes sizes;

  JoinOrder(Sizes sizes) {
    this.sizes = sizes;
  }

  Plan apply(Plan plan) {
    if (isInnerJoin(plan)) {
      return new Group().order(plan);
    }
    if (plan instanceof Plan.Join join && join.keys().isEmpty()) {
      Optional<Plan> earlier = new EarlySemiJoins(sizes, join).move();
      if (earlier.isPresent()) {
        return apply(earlier.get());
      }
      return JoinKeys.join(
          apply(join.left()),
          apply(join.right()),
          join.kind(),
          JoinKeys.conjuncts(join.condition()),
          join.strategy());
    }
    return Plans.mapInputs(plan, this::apply);
  }

  private static boolean isOpen(Plan.Join join) {
    return join.keys().isEmpty() && join.strategy() == Plan.JoinStrategy.AUTO;
  }

  private static boolean isInnerJoin(Plan plan) {
    return plan instanceof Plan.Filter filter
        ? isInnerJoin(filter.input())
        : plan instanceof Plan.Join join && join.kind() == Plan.JoinKind.INNER && isOpen(join);
  }

  /** Some inputs, joined. Its columns are numbered as they are in the result of the whole group. */
  private record Part(Plan plan, List<Integer> columns, long bytes) {
    boolean covers(Expr expr) {
      return Exprs.columns(List.of(expr)).stream().allMatch(columns::contains);
    }
  }

  /** Joined inputs, and the part of the rows of the one that they hang from that they keep. */
  private record Branch(Part part, double kept) {}

  /** Inner joins of any number of inputs, with the filters between and above them. */
  private final class Group {
    private final List<Part> inputs = new ArrayList<>();
    private final List<Expr> conditions = new ArrayList<>();

    Plan order(Plan plan) {
      gather(plan, 0);
      // A later rewrite picks the sides of a single join.
      if (inputs.size() > 2) {
        inputs.sort(Comparator.comparingLong(Part::bytes).reversed());
      }
      Part all = snowflake();
      while (!inputs.isEmpty()) {
        all = join(all, snowflake());
      }
      List<Integer> columns = all.columns();
      // What is left can fail, so it sees only the rows that every join keeps.
      Plan result =
          Plans.filter(
              all.plan(),
              conditions.stream().map(each -> Plans.renumber(each, columns::indexOf)).toList());
      return Plans.select(
          result, IntStream.range(0, columns.size()).mapToObj(columns::indexOf).toList());
    }

    private void gather(Plan plan, int offset) {
      if (!isInnerJoin(plan)) {
        List<Integer> columns =
            IntStream.range(offset, offset + plan.schema().size()).boxed().toList();
        inputs.add(new Part(apply(plan), columns, sizes.bytes(plan)));
      } else if (plan instanceof Plan.Filter filter) {
        gather(filter.input(), offset);
        conditions.addAll(
            JoinKeys.conjuncts(Plans.renumber(filter.condition(), index -> index + offset)));
      } else if (plan instanceof Plan.Join join) {
        gather(join.left(), offset);
        gather(join.right(), offset + join.left().schema().size());
        conditions.addAll(
            JoinKeys.conjuncts(Plans.renumber(join.condition(), index -> index + offset)));
      }
    }

    /** Takes the first input and all that equalities connect it to, and joins them. */
    private Part snowflake() {
      Part centre = inputs.removeFirst();
      IdentityHashMap<Part, List<Part>> children = new IdentityHashMap<>();
      Queue<Part> placed = new PriorityQueue<>(Comparator.comparingLong(Part::bytes).reversed());
      placed.add(centre);
      while (!placed.isEmpty()) {
        Part parent = placed.remove();
        List<Part> neighbours =
            inputs.stream().filter(other -> areConnected(parent, other)).toList();
        inputs.removeIf(other -> areConnected(parent, other));
        children.put(parent, neighbours);
        placed.addAll(neighbours);
      }
      List<Branch> late = new ArrayList<>();
      Part all = assemble(centre, children, rowsOf(centre, children), late);
      late.sort(Comparator.comparingLong(branch -> branch.part().bytes()));
      for (Branch branch : late) {
        all = join(all, branch.part());
      }
      return all;
    }

    /**
     * Joins a part with its branches, of which those that drop most rows go first. One that drops
     * none is left for the end if fewer rows are expected there, so that its columns are not
     * carried.
     */
    private Part assemble(
        Part parent,
        IdentityHashMap<Part, List<Part>> children,
        double lastRows,
        List<Branch> late) {
      List<Branch> branches = new ArrayList<>();
      double ownRows = rowsOf(parent, children);
      for (Part child : children.getOrDefault(parent, List.of()).reversed()) {
        double kept = keptBy(parent, child, children);
        boolean isSmaller =
            sizes.estimate(child.plan()).rows() <= sizes.estimate(parent.plan()).unfiltered();
        if (kept == 1 && lastRows < ownRows && isSmaller && !sizes.isTrivial(child.plan())) {
          late.add(new Branch(assemble(child, children, Double.MAX_VALUE, late), kept));
        } else {
          branches.add(new Branch(assemble(child, children, lastRows, late), kept));
        }
      }
      branches.sort(Comparator.comparingDouble(Branch::kept));
      Part joined = parent;
      for (Branch branch : branches) {
        joined = join(joined, branch.part());
      }
      return joined;
    }

    /** The rows of a part once it is joined with all its branches. */
    private double rowsOf(Part parent, IdentityHashMap<Part, List<Part>> children) {
      double rows = sizes.estimate(parent.plan()).rows();
      for (Part child : children.getOrDefault(parent, List.of())) {
        rows *= keptBy(parent, child, children);
      }
      return rows;
    }

    /** The part of a parent's rows that find a match in a branch. */
    private double keptBy(Part parent, Part child, IdentityHashMap<Part, List<Part>> children) {
      double rows = rowsOf(child, children);
      double all = sizes.estimate(child.plan()).unfiltered();
      double keys = 1;
      for (Expr condition : conditions) {
        if (connects(condition, parent, child)) {
          keys *=
              Exprs.children(condition).stream()
                  .mapToDouble(side -> valuesOf(side, parent.covers(side) ? parent : child))
                  .min()
                  .orElseThrow();
        }
      }
      return Math.min(1, rows / Math.min(keys, all));
    }

    private double valuesOf(Expr expr, Part part) {
      return sizes.estimate(part.plan()).valuesOf(Plans.renumber(expr, part.columns()::indexOf));
    }

    private boolean areConnected(Part first, Part second) {
      return conditions.stream().anyMatch(each -> connects(each, first, second));
    }

    private static boolean connects(Expr condition, Part first, Part second) {
      return condition instanceof Expr.Compare compare
          && JoinKeys.isEquality(compare)
          && ((first.covers(compare.left()) && second.covers(compare.right()))
              || (second.covers(compare.left()) && first.covers(compare.right())));
    }

    private Part join(Part left, Part right) {
      List<Integer> columns =
          Stream.concat(left.columns().stream(), right.columns().stream()).toList();
      Predicate<Expr> belongs =
          each ->
              connects(each, left, right)
                  || (Plans.cannotFail(each)
                      && Exprs.columns(List.of(each)).stream().allMatch(columns::contains));
      List<Expr> here =
          conditions.stream()
              .filter(belongs)
              .map(each -> Plans.renumber(each, columns::indexOf))
              .toList();
      conditions.removeIf(belongs);
      return new Part(
          JoinKeys.join(
              left.plan(), right.plan(), Plan.JoinKind.INNER, here, Plan.JoinStrategy.AUTO),
          columns,
          left.bytes() + right.bytes());
    }
  }
}
