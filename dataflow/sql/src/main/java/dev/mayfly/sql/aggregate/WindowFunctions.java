package dev.mayfly.sql.aggregate;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.WindowCall;
import dev.mayfly.api.plan.WindowCall.Edge;
import dev.mayfly.api.plan.WindowCall.Frame;
import dev.mayfly.api.plan.WindowCall.Peers;
import dev.mayfly.api.plan.WindowCall.Rows;
import dev.mayfly.operators.scalar.Coercion;
import dev.mayfly.operators.scalar.Scalars;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Builds the functions of one OVER clause from the few calls that the engine has. */
public final class WindowFunctions {
  private static final Map<String, List<Integer>> ARGUMENT_COUNTS =
      Map.ofEntries(
          Map.entry("row_number", List.of(0)),
          Map.entry("rank", List.of(0)),
          Map.entry("dense_rank", List.of(0)),
          Map.entry("percent_rank", List.of(0)),
          Map.entry("cume_dist", List.of(0)),
          Map.entry("ntile", List.of(1)),
          Map.entry("lag", List.of(1, 2, 3)),
          Map.entry("lead", List.of(1, 2, 3)),
          Map.entry("first_value", List.of(1)),
          Map.entry("last_value", List.of(1)),
          Map.entry("nth_value", List.of(2)));

  /** More rows than any partition has, and few enough that sums of them fit. */
  private static final long MOST_ROWS = Long.MAX_VALUE / 4;

  private static final Expr ZERO = Exprs.literal(0L);
  private static final Expr ONE = Exprs.literal(1L);

  /**
   * An OVER clause.
   *
   * @param ties the order that the input already has
   * @param rows whether the frame is of ROWS, and not a RANGE
   */
  public record Over(
      List<Expr> keys,
      List<Ordering> order,
      List<Ordering> ties,
      boolean rows,
      Bound start,
      Bound end) {}

  private final Windows windows;
  private final Windows.Layout layout;
  private final Frame frame;

  public WindowFunctions(Windows windows, Over over) {
    this.windows = windows;
    Optional<Expr> start = over.rows() ? Optional.empty() : over.start().value(over.order());
    Optional<Expr> end = over.rows() ? Optional.empty() : over.end().value(over.order());
    // Exact numbers compare as they are. A date may have to meet a timestamp.
    Optional<Type> common =
        Stream.concat(start.stream(), end.stream())
            .map(Expr::type)
            .reduce(Exprs::commonType)
            .filter(type -> !type.isExact());
    UnaryOperator<Expr> alike = value -> Exprs.cast(value, common.orElse(value.type()));
    this.layout =
        windows.layout(
            over.keys(),
            over.order().stream()
                .map(each -> new Ordering(alike.apply(each.key()), each.direction()))
                .toList(),
            over.ties());
    this.frame =
        new Frame(
            start
                .map(alike)
                .map(value -> at(value, false))
                .orElseGet(() -> over.start().edge(over.rows(), false)),
            end.map(alike)
                .map(value -> at(value, true))
                .orElseGet(() -> over.end().edge(over.rows(), true)));
  }

  private Edge at(Expr value, boolean after) {
    return new WindowCall.Value(windows.column(value).index(), after);
  }

  /** Whether this is a function that only a window has. */
  public static boolean exists(String name) {
    return ARGUMENT_COUNTS.containsKey(name);
  }

  /**
   * Builds a call of such a function or of an aggregate.
   *
   * @throws IllegalArgumentException if the arguments do not suit it
   */
  public Expr apply(String name, List<Expr> in, boolean distinct, boolean ignoreNulls) {
    if (ignoreNulls && !name.matches("lag|lead|first_value|last_value")) {
      throw new IllegalArgumentException("It takes no IGNORE NULLS");
    }
    List<Integer> counts = ARGUMENT_COUNTS.get(name);
    if (counts == null) {
      Aggregates.Call call = Aggregates.apply(name, in, List.of(), distinct);
      return call.result(this::measure);
    } else if (!counts.contains(in.size())) {
      throw new IllegalArgumentException("It cannot take " + in.size() + " arguments");
    }
    return switch (name) {
      case "row_number" -> rowsBefore(new Rows(1));
      case "rank" -> Scalars.apply("+", rowsBefore(new Peers(false)), ONE);
      case "dense_rank" -> windows.add(layout, new WindowCall.DenseRank());
      case "percent_rank" ->
          share(
              rowsBefore(new Peers(false)),
              Scalars.apply("greatest", Scalars.apply("-", rowsBefore(Edge.LAST), ONE), ONE));
      case "cume_dist" -> share(rowsBefore(new Peers(true)), rowsBefore(Edge.LAST));
      case "ntile" -> tile(Exprs.literal(count(in.getFirst(), 1)));
      case "lag", "lead" -> neighbour(in, name.equals("lag"), ignoreNulls);
      case "nth_value" -> pick(frame, in.getFirst(), count(in.getLast(), 1) - 1, false);
      default -> pick(frame, in.getFirst(), name.equals("last_value") ? -1 : 0, ignoreNulls);
    };
  }

  /** The value of a constant number of rows. */
  static long count(Expr given, long least) {
    if (Coercion.numeric(given) instanceof Expr.Literal literal
        && literal.type().isIntegral()
        && literal.value() instanceof Number number
        && number.longValue() >= least) {
      return Math.min(MOST_ROWS, number.longValue());
    }
    throw new IllegalArgumentException("Expected a constant whole number of at least " + least);
  }

  private Expr measure(SqlAggregate measure) {
    return switch (measure) {
      case SqlAggregate.Plain(Aggregation aggregation) ->
          windows.aggregate(layout, frame, aggregation);
      case SqlAggregate.Concatenation(Expr value, Type type, String separator, var _) ->
          windows.add(
              layout,
              new WindowCall.Concatenation(
                  frame, windows.column(Exprs.cast(value, type)).index(), type, separator, false));
      case SqlAggregate.Distinct(SqlAggregate ofAll) -> distinct(ofAll);
      case SqlAggregate.Percentile _, SqlAggregate.Frequencies _ ->
          throw new IllegalArgumentException(
              "It is not supported with OVER; use GROUP BY, and join the result");
    };
  }

  private Expr distinct(SqlAggregate ofAll) {
    if (frame.start().equals(Edge.FIRST)) {
      // Such a frame holds a value if it holds the first row that has it.
      return measure(ofAll.of(windows.firstOnly(layout, ofAll.value())));
    }
    if (!(ofAll instanceof SqlAggregate.Plain(Aggregation aggregation))) {
      throw new IllegalArgumentException(
          "With DISTINCT, its frame must start at UNBOUNDED PRECEDING");
    }
    return switch (aggregation.function()) {
      case MIN, MAX -> measure(ofAll);
      default -> windows.distinct(layout, frame, aggregation);
    };
  }

  private Expr rowsBefore(Edge edge) {
    return windows.add(layout, new WindowCall.Size(new Frame(Edge.FIRST, edge)));
  }

  private static Expr share(Expr part, Expr whole) {
    return Scalars.apply("/", Exprs.cast(part, Type.DOUBLE), whole);
  }

  /** The rows that do not divide evenly go to the first tiles, one to each. */
  private Expr tile(Expr tiles) {
    Expr row = rowsBefore(new Rows(0));
    Expr small = Scalars.apply("/", rowsBefore(Edge.LAST), tiles);
    Expr large = Scalars.apply("+", small, ONE);
    Expr spare = Scalars.apply("%", rowsBefore(Edge.LAST), tiles);
    Expr tile =
        Scalars.apply(
            "if",
            Scalars.apply("<", row, Scalars.apply("*", spare, large)),
            Scalars.apply("/", row, large),
            Scalars.apply("/", Scalars.apply("-", row, spare), small));
    return Scalars.apply("+", tile, ONE);
  }

  private Expr neighbour(List<Expr> in, boolean back, boolean ignoreNulls) {
    long distance = in.size() > 1 ? count(in.get(1), 0) : 1;
    if (ignoreNulls && distance != 1) {
      throw new IllegalArgumentException("With IGNORE NULLS, the offset must be 1");
    }
    Frame side =
        back
            ? new Frame(Edge.FIRST, new Rows(1 - distance))
            : new Frame(new Rows(distance), Edge.LAST);
    Expr value = pick(side, in.getFirst(), back ? -1 : 0, ignoreNulls);
    if (in.size() < 3) {
      return value;
    }
    long offset = back ? -distance : distance;
    Frame only = new Frame(new Rows(offset), new Rows(offset + 1));
    Expr missing =
        ignoreNulls
            ? new Expr.IsNull(value)
            : Scalars.apply("=", windows.add(layout, new WindowCall.Size(only)), ZERO);
    return Scalars.apply("if", missing, in.getLast(), value);
  }

  private Expr pick(Frame rows, Expr value, long position, boolean ignoreNulls) {
    int column = windows.column(value).index();
    return windows.add(
        layout,
        ignoreNulls
            ? new WindowCall.PickNotNull(rows, column, value.type(), position < 0)
            : new WindowCall.Pick(rows, column, value.type(), position));
  }
}
