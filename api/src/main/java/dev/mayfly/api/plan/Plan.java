package dev.mayfly.api.plan;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A relational plan. The planner turns it into stages, on the client and then on workers. */
public sealed interface Plan extends Serializable {
  Schema schema();

  /** The scan whose rows this is, if only filters and projections lie between. */
  default Optional<Scan> streamedScan() {
    return switch (this) {
      case Scan scan -> Optional.of(scan);
      case Filter filter -> filter.input().streamedScan();
      case Project project -> project.input().streamedScan();
      default -> Optional.empty();
    };
  }

  /** Whether its rows come in the order of a sort, with only steps that keep that after it. */
  default boolean isOrdered() {
    return switch (this) {
      case Sort _ -> true;
      case Filter filter -> filter.input().isOrdered();
      case Project project -> project.input().isOrdered();
      case FlatMap map -> map.input().isOrdered();
      case Shared shared -> shared.input().isOrdered();
      default -> false;
    };
  }

  /**
   * Equals only itself. A user's function may be random, so two steps that apply it are the same
   * only if one is a copy of the other.
   */
  final class Origin implements Serializable {
    private static final long serialVersionUID = 1;
  }

  /**
   * Reads a table's files.
   *
   * @param options the table's options, such as {@code header}
   * @param columns which columns of {@code table} it yields; the planner narrows them
   * @param conditions over the columns of {@code table}. Later steps drop every row that fails one,
   *     so the scan may too. The planner finds them.
   * @param jsonPaths by name, the columns that later steps read only at these paths. The planner
   *     finds them.
   * @param index what names the files of a table in the catalog. The location is then only its
   *     name.
   */
  record Scan(
      String location,
      Schema table,
      Map<String, String> options,
      List<Integer> columns,
      List<Expr> conditions,
      Map<String, List<String>> jsonPaths,
      @Nullable FileIndex index)
      implements Plan {
    public Scan {
      options = Map.copyOf(options);
      columns = List.copyOf(columns);
      conditions = List.copyOf(conditions);
      jsonPaths = Map.copyOf(jsonPaths);
    }

    public Scan(String location, Schema table, Map<String, String> options, List<Integer> columns) {
      this(location, table, options, columns, List.of(), Map.of(), null);
    }

    public Scan(String location, Schema table, Map<String, String> options) {
      this(location, table, options, IntStream.range(0, table.size()).boxed().toList());
    }

    public Scan withColumns(List<Integer> chosen) {
      return new Scan(location, table, options, chosen, conditions, jsonPaths, index);
    }

    public Scan withConditions(List<Expr> found) {
      return new Scan(location, table, options, columns, found, jsonPaths, index);
    }

    public Scan withJsonPaths(Map<String, List<String>> found) {
      return new Scan(location, table, options, columns, conditions, found, index);
    }

    public Scan withIndex(FileIndex files) {
      return new Scan(location, table, options, columns, conditions, jsonPaths, files);
    }

    @Override
    public Schema schema() {
      return table.select(columns);
    }
  }

  /** A few constant rows. */
  record Values(Schema schema, List<Row> rows) implements Plan {
    public Values {
      rows = List.copyOf(rows);
    }
  }

  /** Keeps the rows for which the condition is true. */
  record Filter(Plan input, Expr condition) implements Plan {
    public Filter {
      Checks.requireCondition(condition);
      Checks.requireColumns(condition, input.schema());
    }

    @Override
    public Schema schema() {
      return input.schema();
    }
  }

  /** Computes new columns from each row. */
  record Project(Plan input, List<Expr> exprs, List<String> names) implements Plan {
    public Project {
      exprs = List.copyOf(exprs);
      names = List.copyOf(names);
      Schema from = input.schema();
      exprs.forEach(expr -> Checks.requireColumns(expr, from));
      Checks.require(exprs.size() == names.size(), "%s columns named %s", exprs.size(), names);
    }

    @Override
    public Schema schema() {
      return named(names, exprs.stream().map(Expr::type).toList());
    }
  }

  /** Calls a user's function on each row. A map and a filter with a lambda are special cases. */
  record FlatMap(Plan input, RowFunction function, Schema schema, Origin origin) implements Plan {
    public FlatMap(Plan input, RowFunction function, Schema schema) {
      this(input, function, schema, new Origin());
    }
  }

  /** INNER and LEFT yield the left and then the right columns; SEMI and ANTI only the left. */
  enum JoinKind {
    INNER,
    LEFT,
    SEMI,
    ANTI;

    public boolean yieldsRight() {
      return this == INNER || this == LEFT;
    }
  }

  /** How matching rows meet. BROADCAST sends the right side to every task of the left. */
  enum JoinStrategy {
    AUTO,
    BROADCAST,
    PARTITIONED
  }

  /**
   * An equality of an expression over the left row and one of the same type over the right row.
   *
   * @param nullSafe whether null matches null
   */
  record JoinKey(Expr left, Expr right, boolean nullSafe) implements Serializable {
    public JoinKey {
      Checks.require(
          left.type().equals(right.type()), "Cannot join %s with %s", left.type(), right.type());
    }
  }

  /**
   * Rows match if all keys do (there may be none) and the condition is true.
   *
   * @param condition over the left and then the right columns; {@link Exprs#TRUE} for none
   */
  record Join(
      Plan left,
      Plan right,
      JoinKind kind,
      List<JoinKey> keys,
      Expr condition,
      JoinStrategy strategy)
      implements Plan {
    public Join {
      keys = List.copyOf(keys);
      Schema first = left.schema();
      Schema second = right.schema();
      for (JoinKey key : keys) {
        Checks.requireColumns(key.left(), first);
        Checks.requireColumns(key.right(), second);
      }
      Checks.requireCondition(condition);
      Checks.requireColumns(condition, first.concat(second));
    }

    @Override
    public Schema schema() {
      return kind.yieldsRight() ? left.schema().concat(right.schema()) : left.schema();
    }
  }

  /**
   * Yields the keys and then the aggregates of each group. Nulls form one group. With no keys there
   * is exactly one row, and with no aggregates this is DISTINCT.
   */
  record Aggregate(Plan input, List<Expr> keys, List<Aggregation> aggregations, List<String> names)
      implements Plan {
    public Aggregate {
      keys = List.copyOf(keys);
      aggregations = List.copyOf(aggregations);
      names = List.copyOf(names);
      Schema from = input.schema();
      keys.forEach(key -> Checks.requireColumns(key, from));
      aggregations.forEach(aggregation -> Checks.requireColumns(aggregation.argument(), from));
      int width = keys.size() + aggregations.size();
      Checks.require(width == names.size(), "%s columns named %s", width, names);
    }

    @Override
    public Schema schema() {
      List<Type> types = new ArrayList<>();
      keys.forEach(key -> types.add(key.type()));
      aggregations.forEach(aggregation -> types.add(aggregation.type()));
      return named(names, types);
    }
  }

  /** All rows of inputs with the same types, under the first one's names. */
  record UnionAll(List<Plan> inputs) implements Plan {
    public UnionAll {
      inputs = List.copyOf(inputs);
      Schema first = inputs.getFirst().schema();
      for (Plan input : inputs) {
        Schema other = input.schema();
        Checks.require(
            other.types().equals(first.types()), "Cannot unite (%s) with (%s)", first, other);
      }
    }

    @Override
    public Schema schema() {
      return inputs.getFirst().schema();
    }
  }

  /**
   * Orders rows, skips {@code offset} and keeps {@code limit}. With no keys it keeps the order of
   * {@linkplain #keepsTableOrder a table} or of {@linkplain #keepsInputOrder its input}. Otherwise
   * ties are broken by the other columns that are read, so {@link Ordered#limit} makes them keys.
   * The order reaches the output if only projections, filters and maps follow.
   */
  record Sort(Plan input, List<SortKey> keys, long offset, long limit) implements Plan {
    public static final long NO_LIMIT = Long.MAX_VALUE;

    public Sort {
      keys = List.copyOf(keys);
      Checks.require(offset >= 0 && limit >= 0, "An offset or a limit cannot be negative");
    }

    /** Whether it has no limit and no offset. */
    public boolean keepsAll() {
      return offset == 0 && limit == NO_LIMIT;
    }

    /** The number of rows that it skips or keeps. */
    public long end() {
      return offset + Math.min(limit, NO_LIMIT - offset);
    }

    /**
     * Whether the order is that of a table's files and their rows, so that reading can stop early.
     */
    public boolean keepsTableOrder() {
      return keys.isEmpty() && input.streamedScan().isPresent();
    }

    /** Whether the order is that of an earlier sort. */
    public boolean keepsInputOrder() {
      return keys.isEmpty() && input.isOrdered();
    }

    @Override
    public Schema schema() {
      return input.schema();
    }
  }

  /** Gives a folder the rows of each key in order. Ties are broken by the other columns. */
  record Fold(
      Plan input,
      List<Integer> keys,
      List<SortKey> order,
      Folder<?> folder,
      Schema schema,
      Origin origin)
      implements Plan {
    public Fold {
      keys = List.copyOf(keys);
      order = List.copyOf(order);
    }

    public Fold(
        Plan input, List<Integer> keys, List<SortKey> order, Folder<?> folder, Schema schema) {
      this(input, keys, order, folder, schema, new Origin());
    }
  }

  /**
   * Yields each row with one more column for each call. Rows with equal keys form a partition.
   *
   * @param order the order within a partition. Rows that are equal in it are peers.
   * @param ties the order among peers. The other columns break the ties that are left.
   * @param origin marks the copies of one window, which must break ties alike although their inputs
   *     may be computed in different ways. With none, equal steps do.
   */
  record Window(
      Plan input,
      List<Integer> keys,
      List<SortKey> order,
      List<SortKey> ties,
      List<WindowCall> calls,
      @Nullable Origin origin)
      implements Plan {
    public Window {
      keys = List.copyOf(keys);
      order = List.copyOf(order);
      ties = List.copyOf(ties);
      calls = List.copyOf(calls);
    }

    public Window(
        Plan input,
        List<Integer> keys,
        List<SortKey> order,
        List<SortKey> ties,
        List<WindowCall> calls) {
      this(input, keys, order, ties, calls, null);
    }

    @Override
    public Schema schema() {
      return input
          .schema()
          .concat(
              new Schema(
                  calls.stream().map(call -> new Schema.Column("window", call.type())).toList()));
    }
  }

  /**
   * Yields a row for each member of the ARRAY, or of the JSON array or object, in the first column.
   * The member takes that column's place. A last column has its number from 1, or for JSON its
   * index or key as text.
   *
   * @param keepsEmpty whether a row with no members is kept, with nulls in those two columns
   */
  record Unnest(Plan input, boolean keepsEmpty) implements Plan {
    public Unnest {
      Type first = input.schema().type(0);
      Checks.require(
          first.equals(Type.VARCHAR) || first.kind() == Type.Kind.ARRAY,
          "Expected JSON text or an ARRAY but got %s",
          first);
    }

    /** The types that it yields, given those of its input. */
    public static List<Type> typesAfter(List<Type> input) {
      Type first = input.getFirst();
      List<Type> types = new ArrayList<>(input);
      types.set(0, first.isNested() ? first.field(0) : first);
      types.add(first.isNested() ? Type.BIGINT : Type.VARCHAR);
      return types;
    }

    @Override
    public Schema schema() {
      Schema given = input.schema();
      return named(
          Stream.concat(given.columns().stream().map(Schema.Column::name), Stream.of("key"))
              .toList(),
          typesAfter(given.types()));
    }
  }

  /**
   * Its input's rows, in their order if they have one, computed once for all equal steps. The
   * planner adds it. Very many paths can lead to it, so it remembers its hash, its schema and what
   * it equals. One thread uses it.
   */
  final class Shared implements Plan {
    private static final long serialVersionUID = 1;

    private final Plan input;
    private final Schema schema;
    private transient int hash;

    /** One that it was found to equal. Following these ends at the same step for both. */
    private transient @Nullable Shared twin;

    public Shared(Plan input) {
      this.input = input;
      this.schema = input.schema();
    }

    public Plan input() {
      return input;
    }

    @Override
    public Schema schema() {
      return schema;
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Twins stand for comparisons that were already made.
    public boolean equals(@Nullable Object other) {
      if (!(other instanceof Shared shared) || hashCode() != shared.hashCode()) {
        return false;
      }
      Shared own = lastTwin();
      Shared theirs = shared.lastTwin();
      if (own != theirs) {
        if (!input.equals(shared.input)) {
          return false;
        }
        own.twin = theirs;
      }
      return true;
    }

    private Shared lastTwin() {
      Shared last = this;
      while (last.twin != null) {
        last = last.twin;
      }
      return last;
    }

    @Override
    public int hashCode() {
      hash = hash == 0 ? 1 + input.hashCode() : hash;
      return hash;
    }

    @Override
    public String toString() {
      return "Shared[input=" + input + "]";
    }
  }

  /** A step that the planner adds after its other rewrites, and that only it can compile. */
  record Internal(Plan input, Schema schema, Serializable step) implements Plan {}

  private static Schema named(List<String> names, List<Type> types) {
    return new Schema(
        IntStream.range(0, names.size())
            .mapToObj(index -> new Schema.Column(names.get(index), types.get(index)))
            .toList());
  }
}
