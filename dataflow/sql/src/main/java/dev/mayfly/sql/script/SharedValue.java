package dev.mayfly.sql.script;

import java.util.List;
import java.util.UUID;

/**
 * Lets the items of a composed SELECT read one of them, which is then compiled and computed once. A
 * query around the SELECT could not do that, since it would hide the names of the tables.
 */
public final class SharedValue {
  /** No user can spell this function. */
  public static final String FUNCTION = "shared value " + UUID.randomUUID();

  /** Reads the value in another item, outside its subqueries. */
  public static final String USE = Tokens.quoteName(FUNCTION) + "()";

  private SharedValue() {}

  /** The whole item that gives the value. */
  public static QueryText item(QueryText value) {
    return value.compose(List.of(Tokens.quoteName(FUNCTION) + "(", value, ")"));
  }
}
