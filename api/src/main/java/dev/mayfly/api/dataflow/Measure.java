package dev.mayfly.api.dataflow;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Aggregation;
import java.util.Locale;

/** An aggregate of each group, such as {@code sum(column("bytes"))}. Nulls are skipped. */
public final class Measure {
  private final Aggregation.Function function;
  private final Term argument;
  private final String name;

  private Measure(Aggregation.Function function, Term argument, String name) {
    this.function = function;
    this.argument = argument;
    this.name = name;
  }

  /** The number of rows. */
  public static Measure count() {
    return count(Term.constant(true)).as("count");
  }

  public static Measure count(Term argument) {
    return of(Aggregation.Function.COUNT, argument);
  }

  public static Measure sum(Term argument) {
    return of(Aggregation.Function.SUM, argument);
  }

  public static Measure min(Term argument) {
    return of(Aggregation.Function.MIN, argument);
  }

  public static Measure max(Term argument) {
    return of(Aggregation.Function.MAX, argument);
  }

  public static Measure average(Term argument) {
    return of(Aggregation.Function.AVG, argument);
  }

  /** Names the column that this measure yields. */
  public Measure as(String newName) {
    return new Measure(function, argument, newName);
  }

  private static Measure of(Aggregation.Function function, Term argument) {
    return new Measure(
        function, argument, function.name().toLowerCase(Locale.ROOT) + "(" + argument.name() + ")");
  }

  String name() {
    return name;
  }

  Aggregation bind(Schema schema) {
    return Aggregation.of(function, argument.bind(schema));
  }
}
