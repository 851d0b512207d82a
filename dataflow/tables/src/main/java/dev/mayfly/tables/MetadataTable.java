package dev.mayfly.tables;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Plan;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * A table that describes a table.
 *
 * @param filler makes its rows, given which columns are read. The others are null
 */
public record MetadataTable(Schema schema, Function<IntPredicate, Plan.Values> filler) {
  public Plan.Values whole() {
    return filler.apply(_ -> true);
  }
}
