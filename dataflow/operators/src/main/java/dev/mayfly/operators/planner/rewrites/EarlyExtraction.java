package dev.mayfly.operators.planner.rewrites;

import static dev.mayfly.operators.planner.plans.Plans.concat;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.expression.Attempts;
import dev.mayfly.operators.planner.estimates.Sizes;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/**
 * Computes the small values that a plan takes out of a text before that text is shuffled, so that
 * only the values move. Those that can fail are {@link Attempts}, so no guard is lost and an error
 * still names its file.
 */
final class EarlyExtraction {
  private static final String EXTRACTED = "extracted";

  private final Sizes sizes;
  private final List<Expr> numbered = new ArrayList<>();

  /**
   * What any use asks of a step whose uses must all be {@linkplain Plans#isSameInEveryUse alike}.
   */
  private final Map<Object, Set<Expr>> askedOfAll = new HashMap<>();

  /** By a shared step and what is asked of it, what it has become in this pass over the plan. */
  private final Map<List<?>, Plan> shared = new HashMap<>();

  private boolean askedForMore;

  private EarlyExtraction(Sizes sizes) {
    this.sizes = sizes;
  }

  /** Leaves the texts in the plan, for {@link ColumnPruning} to drop. */
  static Plan apply(Plan plan, Sizes sizes) {
    EarlyExtraction extraction = new EarlyExtraction(sizes);
    Plan result;
    do {
      extraction.askedForMore = false;
      extraction.shared.clear();
      result = extraction.rewrite(plan, List.of());
    } while (extraction.askedForMore);
    return result;
  }

  /**
   * Returns a plan that also yields the wanted values, each of a column that {@link #isShuffled}.
   */
  private Plan rewrite(Plan plan, List<Expr> wanted) {
    return switch (plan) {
      case Plan.Filter filter -> {
        Input input = new Input(filter.input(), false);
        Expr condition = input.extract(filter.condition());
        List<Expr> outputs = concat(columns(plan), wanted.stream().map(input::ask).toList());
        yield select(new Plan.Filter(input.build(), condition), outputs);
      }
      case Plan.Project project -> {
        Input input = new Input(project.input(), false);
        List<Expr> exprs =
            concat(
                project.exprs().stream().map(input::extract).toList(),
                wanted.stream()
                    .map(each -> input.ask(Exprs.inline(each, project.exprs())))
                    .toList());
        yield new Plan.Project(
            input.build(),
            exprs,
            concat(project.names(), Collections.nCopies(wanted.size(), EXTRACTED)));
      }
      case Plan.Aggregate aggregate -> {
        Input input = new Input(aggregate.input(), false);
        List<Expr> keys = aggregate.keys().stream().map(input::extract).toList();
        List<Aggregation> measures =
            aggregate.aggregations().stream()
                .map(each -> each.withArgument(input.extract(each.argument())))
                .toList();
        yield new Plan.Aggregate(input.build(), keys, measures, aggregate.names());
      }
      case Plan.Join join -> join(join, wanted);
      case Plan.UnionAll _ -> Plans.mapInputs(plan, input -> with(input, wanted));
      case Plan.Window _, Plan.Shared _, Plan.Unnest _ -> passOn(plan, wanted);
      default -> Plans.mapInputs(plan, input -> rewrite(input, List.of()));
    };
  }

  /** For a step that yields its input's columns, and then perhaps some of its own. */
  private Plan passOn(Plan plan, List<Expr> wanted) {
    List<Expr> all = List.copyOf(Plans.isSameInEveryUse(plan) ? askOfAll(plan, wanted) : wanted);
    int width =
        (plan instanceof Plan.Shared ? plan : Plans.inputs(plan).getFirst()).schema().size();
    List<Expr> outputs = new ArrayList<>();
    columns(plan)
        .forEach(
            each -> outputs.add(Plans.renumber(each, at -> at < width ? at : at + all.size())));
    wanted.forEach(each -> outputs.add(new Expr.Column(width + all.indexOf(each), each.type())));
    return select(
        plan instanceof Plan.Shared step
            ? sharedWith(step, all)
            : Plans.mapInputs(plan, input -> with(input, all)),
        outputs);
  }

  private Plan sharedWith(Plan.Shared step, List<Expr> wanted) {
    Plan result = shared.get(List.of(step, wanted));
    if (result == null) {
      result = new Plan.Shared(with(step.input(), wanted));
      shared.put(List.of(step, wanted), result);
    }
    return result;
  }

  private Set<Expr> askOfAll(Plan plan, List<Expr> wanted) {
    Set<Expr> asked =
        askedOfAll.computeIfAbsent(Plans.uses(plan), _ -> new LinkedHashSet<>(wanted));
    askedForMore |= asked.addAll(wanted);
    return asked;
  }

  private Plan with(Plan plan, List<Expr> wanted) {
    Input input = new Input(plan, true);
    List<Expr> outputs = concat(columns(plan), wanted.stream().map(input::ask).toList());
    return select(input.build(), outputs);
  }

  private Plan join(Plan.Join join, List<Expr> wanted) {
    Input left = new Input(join.left(), !sizes.broadcasts(join));
    Input right = new Input(join.right(), true);
    List<Plan.JoinKey> keys =
        join.keys().stream()
            .map(
                key ->
                    new Plan.JoinKey(
                        left.extract(key.left()), right.extract(key.right()), key.nullSafe()))
            .toList();
    List<Expr> outputs = List.of();
    Expr condition = join.condition();
    // The right side's columns have their places only once all has been asked of the left.
    for (int pass = 0; pass < 2; pass++) {
      condition = inParts(join.condition(), part -> onItsSide(part, left, right, Input::extract));
      outputs =
          concat(
              columns(join).stream()
                  .map(each -> onItsSide(each, left, right, Input::extract))
                  .toList(),
              wanted.stream().map(each -> onItsSide(each, left, right, Input::ask)).toList());
    }
    return select(
        new Plan.Join(left.build(), right.build(), join.kind(), keys, condition, join.strategy()),
        outputs);
  }

  private static Expr onItsSide(
      Expr part, Input left, Input right, BiFunction<Input, Expr, Expr> change) {
    if (columnOf(part) < left.width) {
      return change.apply(left, part);
    }
    Expr changed = change.apply(right, Plans.renumber(part, at -> at - left.width));
    return Plans.renumber(changed, at -> at + left.width + left.asked.size());
  }

  /** Changes each largest part that reads exactly one column. */
  private static Expr inParts(Expr expr, UnaryOperator<Expr> change) {
    return Exprs.columns(List.of(expr)).cardinality() == 1
        ? change.apply(expr)
        : Exprs.mapChildren(expr, child -> inParts(child, change));
  }

  private static int columnOf(Expr part) {
    return Exprs.columns(List.of(part)).nextSetBit(0);
  }

  /** Whether a column of a plan has come, as it is, through an exchange or been repeated. */
  private boolean isShuffled(Plan plan, int column) {
    return switch (plan) {
      case Plan.Filter filter -> isShuffled(filter.input(), column);
      case Plan.Project project ->
          project.exprs().get(column) instanceof Expr.Column passed
              && isShuffled(project.input(), passed.index());
      case Plan.Join join ->
          column >= join.left().schema().size()
              || !sizes.broadcasts(join)
              || isShuffled(join.left(), column);
      case Plan.Window window -> column < window.input().schema().size();
      case Plan.Unnest unnest -> column > 0 && column < unnest.input().schema().size();
      case Plan.UnionAll _, Plan.Shared _ -> true;
      default -> false;
    };
  }

  /** The input of a step, and the values that the step wants after its columns. */
  private final class Input {
    private final Plan plan;
    private final int width;

    /** Whether the step itself shuffles it. */
    private final boolean moves;

    private final List<Expr> asked = new ArrayList<>();

    Input(Plan plan, boolean moves) {
      this.plan = plan;
      this.width = plan.schema().size();
      this.moves = moves;
    }

    Expr ask(Expr value) {
      return new Expr.Column(width + place(asked, value), value.type());
    }

    /** Rewrites an expression to read those of its parts that are better computed early. */
    Expr extract(Expr expr) {
      if (!Extracts.isOne(expr) || !(moves || isShuffled(plan, columnOf(expr)))) {
        return Exprs.mapChildren(expr, this::extract);
      } else if (Plans.cannotFail(expr)) {
        return ask(expr);
      }
      int number = place(numbered, Plans.renumber(expr, _ -> 0));
      // Only the step that computes them knows all attempts on the column, and lists them.
      Expr notes = Attempts.notes(List.of(new Expr.Column(columnOf(expr), Type.VARCHAR)));
      return Attempts.result(ask(Attempts.attempt(expr, number)), ask(notes), number);
    }

    Plan build() {
      List<Expr> below = asked.stream().filter(each -> isShuffled(plan, columnOf(each))).toList();
      List<Expr> outputs = new ArrayList<>(columns(plan));
      for (Expr value : asked) {
        outputs.add(
            below.contains(value)
                ? new Expr.Column(width + below.indexOf(value), value.type())
                : computed(value));
      }
      return select(rewrite(plan, below), outputs);
    }

    private Expr computed(Expr value) {
      return Attempts.isNotes(value)
          ? Attempts.notes(
              asked.stream()
                  .filter(each -> Attempts.isAttempt(each) && columnOf(each) == columnOf(value))
                  .toList())
          : value;
    }
  }

  private static Plan select(Plan plan, List<Expr> outputs) {
    if (outputs.equals(columns(plan))) {
      return plan;
    }
    // Users' functions read columns by name.
    List<String> names = Plans.names(plan.schema());
    return new Plan.Project(
        plan,
        outputs,
        outputs.stream()
            .map(each -> each instanceof Expr.Column column ? names.get(column.index()) : EXTRACTED)
            .toList());
  }

  private static List<Expr> columns(Plan plan) {
    return Plans.identity(plan.schema().types());
  }

  private static int place(List<Expr> items, Expr item) {
    if (!items.contains(item)) {
      items.add(item);
    }
    return items.indexOf(item);
  }
}
