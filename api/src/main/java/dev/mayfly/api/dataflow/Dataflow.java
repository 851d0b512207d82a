package dev.mayfly.api.dataflow;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Ordered;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.RowFunction;
import dev.mayfly.api.plan.Tuning;
import java.io.Serializable;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * An immutable description of rows. Nothing runs until the job is submitted, but a wrong name or
 * type throws {@link IllegalArgumentException} at once.
 */
public final class Dataflow {
  /** A test of one row. */
  @FunctionalInterface
  public interface RowPredicate extends Serializable {
    boolean test(Row row) throws Exception;
  }

  /** Turns one row into another. */
  @FunctionalInterface
  public interface RowMapper extends Serializable {
    Row apply(Row row) throws Exception;
  }

  private final Plan plan;

  private Dataflow(Plan plan) {
    this.plan = plan;
  }

  /** Reads the files at a key, a key prefix or a glob. Each file's name gives its format. */
  public static Dataflow read(String location, Schema schema) {
    return read(location, schema, Map.of());
  }

  /** Reads files with table options, such as {@code header=false}. */
  public static Dataflow read(String location, Schema schema, Map<String, String> options) {
    return new Dataflow(new Plan.Scan(location, schema, options));
  }

  /** A few constant rows. */
  public static Dataflow of(Schema schema, List<Row> rows) {
    return new Dataflow(new Plan.Values(schema, rows));
  }

  /** Continues from a plan that was built by other means. */
  public static Dataflow of(Plan plan) {
    return new Dataflow(plan);
  }

  public Plan plan() {
    return plan;
  }

  public Schema schema() {
    return plan.schema();
  }

  /** Keeps the rows for which a term is true. */
  public Dataflow filter(Term condition) {
    return of(new Plan.Filter(plan, condition.bind(schema())));
  }

  /** Keeps the rows for which a function is true. */
  public Dataflow filter(RowPredicate predicate) {
    return flatMap(
        schema(),
        (row, output) -> {
          if (predicate.test(row)) {
            output.accept(row);
          }
        });
  }

  /** Keeps these columns, in this order. */
  public Dataflow select(String... columns) {
    return select(terms(columns));
  }

  /** Computes new columns from each row. */
  public Dataflow select(Term... terms) {
    return of(new Plan.Project(plan, bind(terms), Arrays.stream(terms).map(Term::name).toList()));
  }

  /** Replaces each row with one of the given schema. */
  public Dataflow map(Schema result, RowMapper mapper) {
    return flatMap(result, (row, output) -> output.accept(mapper.apply(row)));
  }

  /** Replaces each row with any number of rows of the given schema. */
  public Dataflow flatMap(Schema result, RowFunction function) {
    return of(new Plan.FlatMap(plan, function, result));
  }

  /** Yields each pair of rows with equal keys. A null key matches nothing. */
  public Dataflow join(Dataflow right, On on) {
    return of(on.join(plan, right.plan, Plan.JoinKind.INNER));
  }

  /** Like {@link #join}, but a row with no match is kept, with nulls for the right columns. */
  public Dataflow leftJoin(Dataflow right, On on) {
    return of(on.join(plan, right.plan, Plan.JoinKind.LEFT));
  }

  /** Keeps the rows that have a match. */
  public Dataflow semiJoin(Dataflow right, On on) {
    return of(on.join(plan, right.plan, Plan.JoinKind.SEMI));
  }

  /** Keeps the rows that have no match. */
  public Dataflow antiJoin(Dataflow right, On on) {
    return of(on.join(plan, right.plan, Plan.JoinKind.ANTI));
  }

  public Groups groupBy(String... columns) {
    return groupBy(terms(columns));
  }

  public Groups groupBy(Term... keys) {
    return new Groups(plan, bind(keys), Arrays.stream(keys).map(Term::name).toList());
  }

  /** Aggregates all rows into exactly one. */
  public Dataflow aggregate(Measure... measures) {
    return groupBy(new Term[0]).aggregate(measures);
  }

  /**
   * These rows and those of a dataflow with the same types. Columns go by their places, so a name
   * that both have must be in the same one.
   */
  public Dataflow union(Dataflow other) {
    for (int at = 0; at < Math.min(schema().size(), other.schema().size()); at++) {
      String name = other.schema().name(at);
      if (!name.equalsIgnoreCase(schema().name(at)) && schema().find(name) >= 0) {
        throw new IllegalArgumentException(
            "A union's sides have the column %s in different places. Select them in one order, or rename it"
                .formatted(name));
      }
    }
    return of(new Plan.UnionAll(List.of(plan, other.plan)));
  }

  /** Orders the output. One task sorts all the rows. */
  public Dataflow orderBy(Order... order) {
    return of(new Plan.Sort(plan, Order.bind(List.of(order), schema()), 0, Plan.Sort.NO_LIMIT));
  }

  /**
   * Keeps the first rows of an ordering, in order. With no ordering, it keeps that of an earlier
   * {@link #orderBy} or {@code first}, if only projections, filters and maps came between. A table
   * that has only been filtered and projected by terms gives the first rows of its files, and is
   * read no further. Every use of the result has the same rows.
   */
  public Dataflow first(long count, Order... order) {
    Schema schema = schema();
    Ordered all =
        order.length == 0 ? Ordered.of(plan) : Ordered.by(plan, Order.bind(List.of(order), schema));
    Ordered kept = all.limit(0, count);
    List<String> names = schema.columns().stream().map(Schema.Column::name).toList();
    Plan rows = kept.rows();
    boolean asItIs = rows.schema().equals(schema) && kept.equals(Ordered.by(rows, kept.keys()));
    return of(asItIs ? rows : new Plan.Project(rows, kept.outputs(), names));
  }

  /** Ends the job with files of {@code csv}, {@code jsonl} or {@code parquet}. */
  public Output write(String format) {
    return write(format, Map.of());
  }

  /** Ends the job, with options for the writer, such as {@code header=false}. */
  public Output write(String format, Map<String, String> options) {
    return new Output(plan, format, options, Tuning.AUTOMATIC);
  }

  /**
   * Ends a {@link TableJob} by adding the rows to a table. Columns go by name, and others are null.
   */
  public Output appendTo(String table) {
    return write(Output.TABLE, Map.of(Output.TABLE, table));
  }

  private static Term[] terms(String... columns) {
    return Arrays.stream(columns).map(Term::column).toArray(Term[]::new);
  }

  private List<Expr> bind(Term... terms) {
    Schema schema = schema();
    return Arrays.stream(terms).map(term -> term.bind(schema)).toList();
  }
}
