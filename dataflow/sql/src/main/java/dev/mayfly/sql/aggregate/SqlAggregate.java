package dev.mayfly.sql.aggregate;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Fraction;
import java.util.List;

/** An aggregate of SQL, which may take more than one of the engine's. Each skips null values. */
public sealed interface SqlAggregate {
  Expr value();

  Type type();

  /** The same measure of another value. */
  SqlAggregate of(Expr other);

  /** One that the engine has. */
  record Plain(Aggregation aggregation) implements SqlAggregate {
    @Override
    public Expr value() {
      return aggregation.argument();
    }

    @Override
    public Type type() {
      return aggregation.type();
    }

    @Override
    public SqlAggregate of(Expr other) {
      return new Plain(aggregation.withArgument(other));
    }
  }

  /** Texts or arrays in an order, and in their own where that ties. */
  record Concatenation(Expr value, Type type, String separator, List<Ordering> order)
      implements SqlAggregate {

    @Override
    public SqlAggregate of(Expr other) {
      return new Concatenation(
          other,
          type,
          separator,
          order.stream()
              .map(each -> each.key().equals(value) ? new Ordering(other, each.direction()) : each)
              .toList());
    }
  }

  /**
   * The value at a fraction of the sorted values. A continuous one lies between the two nearest.
   */
  record Percentile(Expr value, double fraction, boolean descending, boolean continuous)
      implements SqlAggregate {
    @Override
    public Type type() {
      return continuous ? Type.DOUBLE : value.type();
    }

    @Override
    public SqlAggregate of(Expr other) {
      return new Percentile(other, fraction, descending, continuous);
    }
  }

  /** Rows of the limit, a count and a value, for the most frequent values. */
  record Frequencies(Expr value, int limit) implements SqlAggregate {
    /** The same, once each value is a row with its count. */
    SqlAggregate counted(Expr count) {
      return Gatherings.few(count, value, value, true, limit);
    }

    @Override
    public Type type() {
      return counted(Exprs.literal(1L)).type();
    }

    @Override
    public SqlAggregate of(Expr other) {
      return new Frequencies(other, limit);
    }
  }

  /** Another measure, of the distinct values. */
  record Distinct(SqlAggregate measure) implements SqlAggregate {
    @Override
    public Expr value() {
      return measure.value();
    }

    @Override
    public Type type() {
      return measure.type();
    }

    @Override
    public SqlAggregate of(Expr other) {
      return new Distinct(measure.of(other));
    }
  }

  /** The same measure as one of the engine's, if it is a percentile that the engine has. */
  default SqlAggregate plainIfPossible() {
    return this
                instanceof
                Percentile(Expr value, double share, boolean descending, boolean continuous)
            && Aggregation.hasPercentiles(value.type())
        ? new Plain(
            new Aggregation(
                Aggregation.Function.PERCENTILE,
                value,
                type(),
                new Fraction(share, descending, continuous)))
        : this;
  }

  /** Whether the result of no values is 0, and not null. */
  default boolean counts() {
    return this instanceof Distinct(SqlAggregate measure)
        ? measure.counts()
        : this instanceof Plain(Aggregation aggregation) && aggregation.function().counts();
  }
}
