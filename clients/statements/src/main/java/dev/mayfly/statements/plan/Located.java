package dev.mayfly.statements.plan;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.client.Parallel;
import dev.mayfly.sql.script.Place;
import dev.mayfly.sql.script.SqlException;
import java.io.IOException;

/** Gives a place in the SQL to the refusals of code that knows of none. */
public final class Located {
  private Located() {}

  public static <T> T at(Place place, Parallel.Call<T> step) throws IOException {
    try {
      return step.run();
    } catch (BadInputException e) {
      throw error(place, e);
    }
  }

  static SqlException error(Place place, BadInputException refusal) {
    SqlException located =
        place.error(SqlException.Code.GENERIC_USER_ERROR, String.valueOf(refusal.getMessage()));
    located.addSuppressed(refusal);
    return located;
  }
}
