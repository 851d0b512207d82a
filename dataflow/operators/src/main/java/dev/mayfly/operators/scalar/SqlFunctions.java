package dev.mayfly.operators.scalar;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.FunctionLibrary;
import java.util.List;
import java.util.Locale;

/** Gives Java jobs the functions that SQL calls by name. */
public final class SqlFunctions implements FunctionLibrary {
  @Override
  public Expr call(String name, List<Expr> arguments) {
    String word = name.toLowerCase(Locale.ROOT);
    // The names with spaces and signs are internal, or operators that a term has as methods.
    if (!word.matches("\\w+") || !Scalars.exists(word)) {
      throw new IllegalArgumentException("There is no function '" + name + "'");
    }
    try {
      return Scalars.apply(word, arguments);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("In " + word + ": " + e.getMessage(), e);
    }
  }
}
