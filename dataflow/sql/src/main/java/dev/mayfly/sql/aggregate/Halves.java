package dev.mayfly.sql.aggregate;

import static dev.mayfly.api.plan.Aggregation.Function.SUM;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import java.util.List;
import java.util.Optional;

/** A measure as two aggregates: one of small groups, and one that joins their results exactly. */
record Halves(Aggregation first, Aggregation.Function second, Type type) {
  /** A sum with this many digits to spare has room for ten billion of the largest values. */
  private static final int SPARE_DIGITS = 10;

  static Optional<Halves> of(SqlAggregate measure) {
    if (!(measure instanceof SqlAggregate.Plain(Aggregation whole))) {
      return Optional.empty();
    }
    Type value = whole.argument().type();
    return switch (whole.function()) {
      case COUNT -> Optional.of(new Halves(whole, SUM, whole.type()));
      case MIN, MAX -> Optional.of(new Halves(whole, whole.function(), whole.type()));
      case SUM -> {
        boolean exact =
            value.isExact()
                && value.wholeDigits() + value.scale() + SPARE_DIGITS <= Type.MAX_PRECISION;
        Type wide = Type.decimal(Type.MAX_PRECISION, value.scale());
        yield exact
            ? Optional.of(
                new Halves(new Aggregation(SUM, whole.argument(), wide), SUM, whole.type()))
            : Optional.empty();
      }
      default -> Optional.empty();
    };
  }

  static boolean existFor(List<SqlAggregate> measures) {
    return measures.stream().allMatch(measure -> of(measure).isPresent());
  }

  /** The second aggregate, of the first one's results. Its count of no groups is null. */
  Aggregation second(Expr results) {
    return new Aggregation(second, results, type);
  }
}
