package dev.mayfly.api.plan;

import java.io.Serializable;
import java.util.Map;

/**
 * A whole job before planning: what to compute and how to write it.
 *
 * @param format {@code csv}, {@code jsonl} or {@code parquet}
 * @param options the writer's options, such as {@code header}
 */
public record Output(Plan plan, String format, Map<String, String> options, Tuning tuning)
    implements Serializable {
  public Output {
    options = Map.copyOf(options);
  }

  public Output(Plan plan, String format) {
    this(plan, format, Map.of(), Tuning.AUTOMATIC);
  }

  /** The same job with tasks sized differently. */
  public Output tuned(Tuning other) {
    return new Output(plan, format, options, other);
  }
}
