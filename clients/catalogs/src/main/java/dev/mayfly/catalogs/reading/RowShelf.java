package dev.mayfly.catalogs.reading;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Plan;
import java.io.IOException;
import java.util.stream.Stream;

/** Keeps rows about the catalog that are too large for a plan, until a job has read them. */
@FunctionalInterface
public interface RowShelf {
  /**
   * Returns a plan that reads them. It must not hold them all at once.
   *
   * @param question tells these from the other rows of the same statement
   */
  Plan store(String question, Schema columns, Stream<Row> rows) throws IOException;

  /** They are too large, and there is no shelf. */
  final class Needed extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    Needed(String message) {
      super(message);
    }
  }
}
