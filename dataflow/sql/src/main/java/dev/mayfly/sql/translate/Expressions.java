package dev.mayfly.sql.translate;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.scalar.Coercion;
import dev.mayfly.operators.scalar.Lambdas;
import dev.mayfly.operators.scalar.Scalars;
import dev.mayfly.operators.scalar.TrinoRules;
import dev.mayfly.sql.Dialect;
import dev.mayfly.sql.aggregate.Bound;
import dev.mayfly.sql.aggregate.Ordering;
import dev.mayfly.sql.aggregate.TrinoAggregates;
import dev.mayfly.sql.aggregate.WindowFunctions;
import dev.mayfly.sql.aggregate.Windows;
import dev.mayfly.sql.calcite.Meaning;
import dev.mayfly.sql.calcite.Opaque;
import dev.mayfly.sql.calcite.Refusals;
import dev.mayfly.sql.subquery.OuterColumns;
import dev.mayfly.sql.subquery.Relations;
import dev.mayfly.sql.subquery.Subqueries;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/** Translates the expressions over one input, and joins their subqueries to it. */
final class Expressions {
  private final List<Expr> columns;

  /** What an expression reads for each column. */
  private final List<Expr> readings;

  private final List<Expr> arguments;
  private final Subqueries subqueries;
  private final Dialect dialect;
  private final Function<List<Expr>, Translator> inside;

  /** Only a projection has windows. */
  private @Nullable Windows windows;

  /** The window calls that the input already has as columns. */
  private final IdentityHashMap<RexNode, Expr> computed = new IdentityHashMap<>();

  /** The column of the item that other items read, once the input has it. */
  private @Nullable Expr shared;

  private List<Ordering> inputOrder = List.of();

  /** The values of the parameters of the lambdas around what is being translated. */
  private final List<Expr> variables = new ArrayList<>();

  /**
   * Starts on an input.
   *
   * @param arguments the outer values of the query that the expressions are in
   * @param inside gives the translator of a subquery, from its outer values
   */
  Expressions(
      Subqueries input,
      List<Expr> arguments,
      Function<List<Expr>, Translator> inside,
      Dialect dialect) {
    this.dialect = dialect;
    this.inside = inside;
    this.columns = Relations.columns(input.plan());
    this.readings = Untyped.columns(input.plan());
    this.arguments = arguments;
    this.subqueries = input;
  }

  /** Computes the expressions, and keeps the keys of the input's order after them. */
  Plan project(List<RexNode> nodes, List<Ordering> order) {
    Windows found = new Windows();
    windows = found;
    inputOrder = order;
    for (RexNode node : nodes) {
      if (shared == null && meaning(node) instanceof Meaning.Shared) {
        Expressions after = after(((RexCall) node).getOperands(), found);
        after.shared = after.columns.getLast();
        return after.project(nodes, order);
      }
    }
    if (computed.isEmpty() && nodes.stream().anyMatch(Expressions::mixesWindowAndSubquery)) {
      return afterWindows(nodes, found).project(nodes, order);
    }
    List<Expr> exprs = nodes.stream().map(this::translate).toList();
    return found.project(
        subqueries.plan(), Relations.concat(exprs, order.stream().map(Ordering::key).toList()));
  }

  private static boolean mixesWindowAndSubquery(RexNode node) {
    return !windowsIn(node).isEmpty() && readsSubqueryOutsideWindows(node);
  }

  private static boolean readsSubqueryOutsideWindows(RexNode node) {
    return meaning(node) instanceof Meaning.Subquery
        || (node instanceof RexCall call
            && !(meaning(node) instanceof Meaning.Window)
            && call.getOperands().stream().anyMatch(Expressions::readsSubqueryOutsideWindows));
  }

  private static List<RexNode> windowsIn(RexNode node) {
    if (meaning(node) instanceof Meaning.Window) {
      return List.of(node);
    }
    return node instanceof RexCall call
        ? call.getOperands().stream().flatMap(each -> windowsIn(each).stream()).toList()
        : List.of();
  }

  /** Computes the windows first, so that a subquery can depend on them. */
  private Expressions afterWindows(List<RexNode> nodes, Windows found) {
    List<RexNode> calls = nodes.stream().flatMap(node -> windowsIn(node).stream()).toList();
    Expressions after = after(calls, found);
    for (int call = 0; call < calls.size(); call++) {
      after.computed.put(calls.get(call), after.columns.get(columns.size() + call));
    }
    return after;
  }

  /** Goes on over an input that has these values as further columns. */
  private Expressions after(List<RexNode> values, Windows found) {
    List<Expr> results = values.stream().map(this::translate).toList();
    Plan wide = found.project(subqueries.plan(), Relations.concat(readings, results));
    Expressions after = new Expressions(subqueries.over(wide), arguments, inside, dialect);
    after.shared = shared;
    return after;
  }

  /** Filters, by the conjuncts with subqueries last, so that the others can become join keys. */
  Plan filter(RexNode condition) {
    List<RexNode> conjuncts = conjuncts(condition);
    List<Expr> plain =
        conjuncts.stream()
            .filter(conjunct -> findSubquery(conjunct) == null)
            .map(conjunct -> condition(conjunct, condition))
            .toList();
    if (!plain.isEmpty()) {
      subqueries.keep(Exprs.and(plain));
    }
    for (RexNode conjunct : conjuncts) {
      if (findSubquery(conjunct) != null && !keepByJoin(conjunct, true)) {
        subqueries.keep(condition(conjunct, condition));
      }
    }
    return Relations.project(subqueries.plan(), columns);
  }

  /** The first subquery in an expression, or null. */
  static @Nullable Opaque findSubquery(RexNode node) {
    return find(node, Meaning.Subquery.class);
  }

  /** Whether computing an expression moves the rows out of their order. */
  static boolean losesOrder(RexNode node) {
    return findSubquery(node) != null || find(node, Meaning.Window.class) != null;
  }

  private static @Nullable Opaque find(RexNode node, Class<? extends Meaning> kind) {
    if (!(node instanceof RexCall call)) {
      return null;
    }
    return kind.isInstance(meaning(node))
        ? (Opaque) call.getOperator()
        : call.getOperands().stream()
            .map(operand -> find(operand, kind))
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
  }

  static @Nullable Meaning meaning(RexNode node) {
    return node instanceof RexCall call && call.getOperator() instanceof Opaque opaque
        ? opaque.meaning()
        : null;
  }

  static SqlParserPos place(RexNode node) {
    return node instanceof RexCall call && call.getOperator() instanceof Opaque opaque
        ? opaque.place()
        : SqlParserPos.ZERO;
  }

  private static List<RexNode> conjuncts(RexNode node) {
    return meaning(node) instanceof Meaning.Condition
            || new Meaning.Call("and").equals(meaning(node))
        ? ((RexCall) node).getOperands().stream().flatMap(each -> conjuncts(each).stream()).toList()
        : List.of(node);
  }

  private Expr condition(RexNode conjunct, RexNode whole) {
    return Refusals.locating(place(whole), "", () -> Coercion.condition(translate(conjunct)));
  }

  /** Applies EXISTS or IN as a semi or anti join, or returns false if it is something else. */
  private boolean keepByJoin(RexNode node, boolean wanted) {
    RexCall call = (RexCall) node;
    if (new Meaning.Call("not").equals(meaning(call))) {
      return keepByJoin(call.getOperands().getFirst(), !wanted);
    }
    return meaning(call) instanceof Meaning.Subquery subquery
        && subquery.form() != Meaning.Form.SCALAR
        && subquery.comparison() == Expr.Comparison.EQUAL
        && withSubquery(
            call,
            subquery,
            (compared, plan) -> {
              if (compared.isEmpty()) {
                subqueries.keepIfExists(plan, wanted);
              } else {
                subqueries.keepIfIn(wanted ? compared : flat(compared), plan, wanted);
              }
              return true;
            });
  }

  /** Trino takes null members as equal in IN over a subquery, unless it only filters. */
  private List<Expr> flat(List<Expr> compared) {
    if (dialect == Dialect.TRINO
        && (compared.size() > 1 || compared.getFirst().type().isNested())) {
      throw TrinoRules.unsupported(
          "Except as a plain IN that filters, looking for a row, an array or a map in a subquery");
    }
    return compared;
  }

  /** Hands over the operands that are compared with a subquery, and its plan. */
  private <T> T withSubquery(
      RexCall call, Meaning.Subquery subquery, BiFunction<List<Expr>, Plan, T> use) {
    OuterColumns outer = subqueries.outer();
    List<Expr> operands =
        call.getOperands().stream().map(each -> outer.seenFromInside(translate(each))).toList();
    return Refusals.locating(
        place(call),
        "",
        () -> {
          Translator inner = inside.apply(operands.subList(subquery.compared(), operands.size()));
          Plan plan = inner.unordered(subquery.query());
          int wanted = Math.max(1, subquery.compared());
          if (subquery.form() != Meaning.Form.EXISTS && plan.schema().size() != wanted) {
            throw new IllegalArgumentException(
                "The subquery has " + plan.schema().size() + " columns instead of " + wanted);
          }
          List<Expr> compared = operands.subList(0, subquery.compared());
          if (dialect == Dialect.TRINO && subquery.form() == Meaning.Form.ANY) {
            Relations.concat(compared, Relations.columns(plan))
                .forEach(TrinoRules::requireNoDouble);
          }
          return use.apply(compared, Untyped.meeting(compared, plan));
        });
  }

  Expr translate(RexNode node) {
    return switch (node) {
      case RexCall call when computed.containsKey(call) ->
          Objects.requireNonNull(computed.get(call));
      case RexInputRef column -> readings.get(column.getIndex());
      // Calcite's own: the condition of a cross join, or a column that nothing reads.
      case RexLiteral literal -> literal.isAlwaysTrue() ? Exprs.TRUE : Coercion.NULL;
      case RexCall call when call.getOperator() instanceof Opaque opaque -> opaque(call, opaque);
      default -> throw new IllegalArgumentException("The expression " + node + " is not supported");
    };
  }

  private Expr located(String name, RexCall call) {
    return Refusals.locating(
        place(call), "In " + name.toUpperCase(Locale.ROOT) + ": ", () -> apply(name, call));
  }

  private Expr apply(String name, RexCall call) {
    List<RexNode> nodes = call.getOperands();
    if (Lambdas.areTakenBy(name)
        && (!Scalars.exists(name)
            || nodes.stream().anyMatch(node -> meaning(node) instanceof Meaning.Lambda))) {
      return withLambdas(name, nodes);
    }
    List<Expr> operands =
        switch (name) {
          case "case", "if" -> choices(List.of(), nodes);
          case "coalesce", "ifnull", "nvl" -> defaults(nodes);
          case "||", "concat" -> concatenated(nodes);
          default -> nodes.stream().map(this::translate).toList();
        };
    Expr expansion =
        dialect == Dialect.TRINO ? TrinoRules.apply(name, operands) : Scalars.apply(name, operands);
    return settled(name, operands, expansion);
  }

  private Expr settled(String name, List<Expr> operands, Expr expansion) {
    return Untyped.isNull(expansion)
        ? Coercion.NULL
        : RepeatedOperands.computeOnce(name, operands, expansion, new Lambdas(variables.size()));
  }

  /** Beside an array, only a NULL that is written there may be an array too. Any other is text. */
  private List<Expr> concatenated(List<RexNode> nodes) {
    List<Expr> exprs = new ArrayList<>(nodes.stream().map(this::translate).toList());
    if (exprs.stream().anyMatch(each -> each.type().isNested())) {
      for (int at = 0; at < nodes.size(); at++) {
        if (Untyped.isNull(exprs.get(at))
            && !(meaning(nodes.get(at)) instanceof Meaning.Constant)) {
          exprs.set(at, Untyped.NULL_TEXT);
        }
      }
    }
    return exprs;
  }

  /** Trino compares the value of {@code CASE x} with all of its WHENs in one type. */
  private Expr simpleCase(List<RexNode> nodes) {
    int count = nodes.size() / 2;
    List<Expr> compared = compared(nodes.subList(0, count), List.of());
    Type common = inOneType(compared).getFirst().type();
    if (common.equals(Type.DOUBLE)
        && compared.stream().anyMatch(each -> each.type().equals(Type.REAL))
        && nodes.subList(2, count).stream().anyMatch(Expressions::readsSubqueryOutsideWindows)) {
      // Values that are equal as REALs may differ as DOUBLEs, so the guards were too narrow.
      compared = compared(nodes.subList(0, count), List.of(Exprs.literal(0.0)));
    }
    List<Expr> operands =
        choices(equalities(inOneType(compared)), nodes.subList(count, nodes.size()));
    List<Expr> given = Relations.concat(compared, operands.subList(count - 1, operands.size()));
    return settled("case", given, TrinoRules.apply("case", operands));
  }

  /**
   * Translates the value of {@code CASE x} and its WHENs, each for the rows that reach it.
   *
   * @param later stands for the types of the WHENs that follow
   */
  private List<Expr> compared(List<RexNode> nodes, List<Expr> later) {
    List<Expr> values = new ArrayList<>();
    for (RexNode node : nodes) {
      if (values.size() > 1 && readsSubqueryOutsideWindows(node)) {
        List<Expr> earlier = inOneType(Relations.concat(values, later)).subList(0, values.size());
        values.add(
            subqueries.onlyWhere(reaches(equalities(earlier), false), () -> translate(node)));
      } else {
        values.add(translate(node));
      }
    }
    return values;
  }

  private static List<Expr> inOneType(List<Expr> values) {
    return values.stream().anyMatch(each -> each.type().isFloating())
        ? Coercion.unify(values)
        : values;
  }

  /** Compares the first value with each of the others. */
  private static List<Expr> equalities(List<Expr> values) {
    return values.stream()
        .skip(1)
        .map(each -> TrinoRules.apply("=", List.of(values.getFirst(), each)))
        .toList();
  }

  private Expr withLambdas(String name, List<RexNode> nodes) {
    List<Expr> values = new ArrayList<>();
    List<Lambdas.Written> lambdas = new ArrayList<>();
    for (RexNode node : nodes) {
      if (meaning(node) instanceof Meaning.Lambda(int parameters)) {
        lambdas.add(new Lambdas.Written(parameters, given -> body((RexCall) node, given)));
      } else if (lambdas.isEmpty()) {
        values.add(translate(node));
      } else {
        throw new IllegalArgumentException("Its lambdas come after its values");
      }
    }
    return settled(name, values, new Lambdas(variables.size()).apply(name, values, lambdas));
  }

  private Expr body(RexCall lambda, List<Expr> parameters) {
    variables.addAll(parameters);
    Expr body = translate(lambda.getOperands().getFirst());
    variables.subList(variables.size() - parameters.size(), variables.size()).clear();
    return body;
  }

  /** Translates values of which each is needed only where all before it are null. */
  private List<Expr> defaults(List<RexNode> nodes) {
    List<Expr> exprs = new ArrayList<>();
    for (RexNode node : nodes) {
      boolean guards = !exprs.isEmpty() && readsSubqueryOutsideWindows(node);
      exprs.add(
          guards
              ? subqueries.onlyWhere(
                  Exprs.and(exprs.stream().<Expr>map(Expr.IsNull::new).toList()),
                  () -> translate(node))
              : translate(node));
    }
    return exprs;
  }

  /**
   * Translates the conditions of a CASE, their results, and the result if none is true.
   *
   * @param first the conditions that are translated already
   */
  private List<Expr> choices(List<Expr> first, List<RexNode> nodes) {
    int count = (first.size() + nodes.size()) / 2;
    List<Expr> exprs = new ArrayList<>(first);
    for (RexNode node : nodes) {
      int at = exprs.size();
      boolean isPicked = at >= count && at < 2 * count;
      List<Expr> tests = exprs.subList(0, isPicked ? at - count + 1 : Math.min(at, count));
      boolean guards = at > 0 && readsSubqueryOutsideWindows(node);
      exprs.add(
          guards
              ? subqueries.onlyWhere(reaches(tests, isPicked), () -> translate(node))
              : translate(node));
    }
    return exprs;
  }

  /** Whether the last of the conditions is the first that is true, or else whether none is. */
  private static Expr reaches(List<Expr> conditions, boolean byTheLast) {
    List<Expr> operands = new ArrayList<>(conditions);
    operands.addAll(Collections.nCopies(conditions.size() - 1, Exprs.literal(false)));
    operands.addAll(List.of(Exprs.literal(byTheLast), Exprs.literal(!byTheLast)));
    return Scalars.apply("case", operands);
  }

  private Expr window(Meaning.Window window, List<Expr> operands) {
    if (windows == null) {
      throw new IllegalArgumentException(
          "A window function can be only in SELECT, QUALIFY or ORDER BY; to filter by it, use"
              + " QUALIFY");
    }
    int keys = window.arguments();
    int order = keys + window.keys();
    int bounds = order + window.order().size();
    WindowFunctions.Over over =
        new WindowFunctions.Over(
            operands.subList(keys, order),
            Ordering.of(operands.subList(order, bounds), window.order()),
            inputOrder,
            window.rows(),
            new Bound(window.start(), operands.get(bounds), operands.get(bounds + 1)),
            new Bound(window.end(), operands.get(bounds + 2), operands.get(bounds + 3)));
    Expr result =
        new WindowFunctions(windows, over)
            .apply(
                dialect == Dialect.TRINO
                    ? TrinoAggregates.meaningOf(window.function())
                    : window.function(),
                operands.subList(0, keys),
                window.distinct(),
                window.ignoreNulls());
    return Untyped.picksOnlyNull(window.function(), operands.subList(0, keys))
        ? Coercion.NULL
        : result;
  }

  /** A subquery of a bare NULL is that NULL, but must still fail if it has several rows. */
  private Expr scalar(Plan subquery) {
    if (!Untyped.isNull(Relations.row(subquery).getFirst())) {
      return subqueries.scalar(subquery);
    } else if (!Relations.source(subquery).equals(Translator.ONE_ROW)) {
      subqueries.requireScalarNull(subquery);
    }
    return Coercion.NULL;
  }

  private Expr opaque(RexCall call, Opaque operator) {
    return switch (operator.meaning()) {
      case Meaning.Constant(Expr value) -> value;
      case Meaning.Parameter(int index) -> arguments.get(index);
      case Meaning.Shared() -> Objects.requireNonNull(shared);
      case Meaning.Condition() -> condition(call.getOperands().getFirst(), call);
      case Meaning.Variable(int index) -> variables.get(index);
      case Meaning.Lambda _ ->
          throw Refusals.at(operator.place(), "A lambda in this place is not supported");
      case Meaning.Members _ -> throw new IllegalStateException("Only a join has members");
      case Meaning.Merged(String function) -> located(function, call);
      case Meaning.Call(String name) -> located(name, call);
      case Meaning.SimpleCase() ->
          Refusals.locating(operator.place(), "In CASE: ", () -> simpleCase(call.getOperands()));
      case Meaning.Window window ->
          Refusals.locating(
              operator.place(),
              "In " + window.function().toUpperCase(Locale.ROOT) + ": ",
              () -> window(window, call.getOperands().stream().map(this::translate).toList()));
      case Meaning.Subquery subquery ->
          withSubquery(
              call,
              subquery,
              (compared, plan) ->
                  switch (subquery.form()) {
                    case SCALAR -> scalar(plan);
                    case EXISTS -> subqueries.exists(plan);
                    case ANY ->
                        subquery.comparison() == Expr.Comparison.EQUAL
                            ? subqueries.in(flat(compared), plan)
                            : subqueries.any(subquery.comparison(), compared.getFirst(), plan);
                  });
    };
  }
}
