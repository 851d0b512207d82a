package dev.mayfly.api.plan;

import java.io.Serializable;
import java.util.Map;
import java.util.Optional;

/**
 * A whole job before planning: what to compute and how to write it.
 *
 * @param format {@code csv}, {@code jsonl} or {@code parquet}
 * @param options the writer's options, such as {@code header}
 */
public record Output(Plan plan, String format, Map<String, String> options, Tuning tuning)
    implements Serializable {
  /** The format of rows that go to a stored table, and the option that names it. */
  public static final String TABLE = "table";

  public Output {
    options = Map.copyOf(options);
  }

  public Output(Plan plan, String format) {
    this(plan, format, Map.of(), Tuning.AUTOMATIC);
  }

  /** The stored table that the rows are added to, if they are not written as files. */
  public Optional<String> table() {
    return Optional.ofNullable(format.equals(TABLE) ? options.get(TABLE) : null);
  }

  /** The same job with tasks sized differently. */
  public Output tuned(Tuning other) {
    return new Output(plan, format, options, other);
  }
}
