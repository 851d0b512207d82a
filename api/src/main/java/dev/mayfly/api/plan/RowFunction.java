package dev.mayfly.api.plan;

import dev.mayfly.api.data.Row;
import java.io.Serializable;
import java.util.function.Consumer;

/** Turns one row into any number. It may run more than once for a row; only one run counts. */
@FunctionalInterface
public interface RowFunction extends Serializable {
  void apply(Row row, Consumer<Row> output) throws Exception;
}
