package dev.mayfly.sql.aggregate;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.api.plan.WindowCall;
import dev.mayfly.operators.scalar.Scalars;
import dev.mayfly.sql.subquery.Relations;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Collects the window calls of some expressions over one input, and then plans them. Until then a
 * placeholder stands for each. Calls with the same partitions and order share one sort.
 */
public final class Windows {
  private static final String PLACEHOLDER = "window ";
  private static final String PLACE = "place ";
  private static final WindowCall.Size ROWS_BEFORE =
      new WindowCall.Size(new WindowCall.Frame(WindowCall.Edge.FIRST, new WindowCall.Rows(0)));

  /** The partitions and their order, as in {@link Plan.Window}. */
  record Layout(List<Integer> keys, List<SortKey> order, List<SortKey> ties) {}

  private record Call(Layout layout, WindowCall call) {}

  /** The columns that go through the windows. */
  private final List<Expr> columns = new ArrayList<>();

  private final List<Call> calls = new ArrayList<>();

  /** The columns that keep only the first of equal values, and the layout in which it is first. */
  private final SortedMap<Integer, Layout> firstOnly = new TreeMap<>();

  /** The column that numbers a layout's rows in each partition, if a sliding DISTINCT needs one. */
  private final Map<Layout, Integer> places = new LinkedHashMap<>();

  /** Columns for the places of the nearest rows before and after that have the same value. */
  private record Repeats(Layout layout, int value, int previous, int next) {}

  private final Set<Repeats> repeats = new LinkedHashSet<>();

  /** Whether an expression reads the result of a window call. */
  public static boolean anyIn(Expr expr) {
    return isPlaceholder(expr) || Exprs.children(expr).stream().anyMatch(Windows::anyIn);
  }

  private static boolean isPlaceholder(Expr expr) {
    return expr instanceof Expr.Call call && call.name().startsWith(PLACEHOLDER);
  }

  private static <T> int place(List<T> items, T item) {
    if (!items.contains(item)) {
      items.add(item);
    }
    return items.indexOf(item);
  }

  /** The column in which the windows find a value. */
  Expr.Column column(Expr value) {
    if (anyIn(value)) {
      throw new IllegalArgumentException("Window functions cannot be nested");
    }
    return new Expr.Column(place(columns, value), value.type());
  }

  Layout layout(List<Expr> keys, List<Ordering> order, List<Ordering> ties) {
    return new Layout(
        keys.stream().map(key -> column(key).index()).distinct().sorted().toList(),
        sortKeys(order),
        sortKeys(ties));
  }

  private List<SortKey> sortKeys(List<Ordering> order) {
    return order.stream()
        .map(
            each ->
                new SortKey(
                    column(each.key()).index(),
                    each.direction().descending(),
                    each.direction().nullsFirst()))
        .toList();
  }

  /** A value in the first row of each partition that has it, and null in the others. */
  Expr firstOnly(Layout layout, Expr value) {
    Expr marked = new Expr.Call("first only in " + layout, List.of(value), value.type());
    firstOnly.put(column(marked).index(), layout);
    return marked;
  }

  /** A column that {@link #withPlaces} fills. */
  private int placeColumn(String name) {
    return column(new Expr.Call(PLACE + name, List.of(), Type.BIGINT)).index();
  }

  /** Returns the placeholder of an aggregate of the different values in a frame that slides. */
  Expr distinct(Layout layout, WindowCall.Frame frame, Aggregation aggregation) {
    Expr.Column value = column(aggregation.argument());
    places.put(layout, placeColumn("in " + layout));
    int previous = placeColumn("before " + value + " in " + layout);
    int next = placeColumn("after " + value + " in " + layout);
    repeats.add(new Repeats(layout, value.index(), previous, next));
    return add(
        layout,
        new WindowCall.Distinct(
            new WindowCall.Aggregate(frame, aggregation.withArgument(value)), previous, next));
  }

  private Plan withPlaces(Plan input) {
    Plan plan = input;
    for (Map.Entry<Layout, Integer> each : places.entrySet()) {
      Layout layout = each.getKey();
      plan =
          into(
              List.of(each.getValue()),
              new Plan.Window(
                  plan,
                  layout.keys(),
                  layout.order(),
                  ties(layout, columns.size()),
                  List.of(ROWS_BEFORE)));
    }
    WindowCall.Frame later = new WindowCall.Frame(new WindowCall.Rows(1), WindowCall.Edge.LAST);
    for (Repeats each : repeats) {
      int place = Objects.requireNonNull(places.get(each.layout()));
      plan =
          into(
              List.of(each.previous(), each.next()),
              new Plan.Window(
                  plan,
                  Relations.concat(each.layout().keys(), List.of(each.value())).stream()
                      .distinct()
                      .toList(),
                  List.of(new SortKey(place, false, false)),
                  List.of(),
                  List.of(
                      new WindowCall.Pick(ROWS_BEFORE.frame(), place, Type.BIGINT, -1),
                      new WindowCall.Pick(later, place, Type.BIGINT, 0))));
    }
    return plan;
  }

  /** Puts a window's results into columns that its input already has. */
  private static Plan into(List<Integer> targets, Plan.Window window) {
    List<Expr> row = new ArrayList<>(Relations.columns(window.input()));
    for (int call = 0; call < targets.size(); call++) {
      row.set(targets.get(call), new Expr.Column(row.size() + call, Type.BIGINT));
    }
    return Relations.project(window, row);
  }

  /** Rows that have been numbered must come in that order again. */
  private List<SortKey> finalTies(Layout layout) {
    Integer place = places.get(layout);
    return place == null ? ties(layout, columns.size()) : List.of(new SortKey(place, false, false));
  }

  /**
   * A layout's ties, and then its masked columns before this one. A row that kept its value so
   * stays ahead of those that lost it, whatever other columns each window has.
   */
  private List<SortKey> ties(Layout layout, int before) {
    return Relations.concat(
        layout.ties(),
        firstOnly.headMap(before).keySet().stream()
            .filter(column -> layout.equals(firstOnly.get(column)))
            .map(column -> new SortKey(column, false, false))
            .toList());
  }

  private Plan withColumns(Plan input) {
    List<Expr> values = new ArrayList<>(columns);
    firstOnly
        .keySet()
        .forEach(column -> values.set(column, Exprs.children(values.get(column)).getFirst()));
    values.replaceAll(
        value ->
            value instanceof Expr.Call call && call.name().startsWith(PLACE)
                ? new Expr.Literal(null, Type.BIGINT)
                : value);
    Plan plan = Relations.project(input, values);
    for (Map.Entry<Integer, Layout> each : firstOnly.entrySet()) {
      Layout layout = each.getValue();
      List<Expr> row = new ArrayList<>(Relations.columns(plan));
      Expr isFirst =
          Scalars.apply("=", new Expr.Column(row.size(), Type.BIGINT), Exprs.literal(0L));
      Expr value = row.get(each.getKey());
      row.set(each.getKey(), new Expr.Case(isFirst, value, new Expr.Literal(null, value.type())));
      List<Integer> keys = Relations.concat(layout.keys(), List.of(each.getKey()));
      plan =
          Relations.project(
              new Plan.Window(
                  plan, keys, layout.order(), ties(layout, each.getKey()), List.of(ROWS_BEFORE)),
              row);
    }
    return plan;
  }

  /** Returns the placeholder of a call. */
  Expr add(Layout layout, WindowCall call) {
    return placeholder(place(calls, new Call(layout, call)));
  }

  private Expr placeholder(int call) {
    return new Expr.Call(PLACEHOLDER + call, List.of(), calls.get(call).call().type());
  }

  Expr aggregate(Layout layout, WindowCall.Frame frame, Aggregation aggregation) {
    return add(
        layout,
        new WindowCall.Aggregate(frame, aggregation.withArgument(column(aggregation.argument()))));
  }

  boolean isEmpty() {
    return calls.isEmpty();
  }

  /** Computes the expressions, with the windows that they need. */
  public Plan project(Plan input, List<Expr> exprs) {
    if (calls.isEmpty()) {
      return Relations.project(input, exprs);
    }
    List<Expr> moved = exprs.stream().map(this::overColumns).toList();
    Plan plan = withPlaces(withColumns(input));
    Map<Expr, Expr> results = new HashMap<>();
    for (Layout layout : layouts()) {
      List<WindowCall> here = new ArrayList<>();
      int width = plan.schema().size();
      for (int index = 0; index < calls.size(); index++) {
        WindowCall call = calls.get(index).call();
        if (calls.get(index).layout().equals(layout)) {
          results.put(placeholder(index), new Expr.Column(width + here.size(), call.type()));
          here.add(call);
        }
      }
      plan = new Plan.Window(plan, layout.keys(), layout.order(), finalTies(layout), here);
    }
    return Relations.project(plan, moved.stream().map(each -> replace(each, results)).toList());
  }

  /** Reads what the windows carry anyway, such as a key, in place of computing it again. */
  private Expr overColumns(Expr expr) {
    return expr instanceof Expr.Column
            || (columns.contains(expr) && !(expr instanceof Expr.Literal))
        ? column(expr)
        : Exprs.mapChildren(expr, this::overColumns);
  }

  /** Fewer keys come first, whose exchange may serve more. No keys, and so one task, come last. */
  private List<Layout> layouts() {
    return calls.stream()
        .map(Call::layout)
        .distinct()
        .sorted(
            Comparator.comparing((Layout layout) -> layout.keys().isEmpty())
                .thenComparingInt(layout -> layout.keys().size())
                .thenComparing(layout -> layout.keys().toString()))
        .toList();
  }

  private static Expr replace(Expr expr, Map<Expr, Expr> results) {
    return isPlaceholder(expr)
        ? Objects.requireNonNull(results.get(expr))
        : Exprs.mapChildren(expr, child -> replace(child, results));
  }
}
