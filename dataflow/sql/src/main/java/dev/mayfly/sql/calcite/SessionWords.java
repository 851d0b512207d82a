package dev.mayfly.sql.calcite;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.sql.script.SqlSettings;
import java.util.Locale;
import java.util.Set;
import org.apache.calcite.sql.SqlIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * Tells a word for the session, such as {@code current_schema}, from a column of that name.
 *
 * @param user null if the query's rows must not depend on who asks
 */
record SessionWords(ReservedWords words, SqlSettings settings, @Nullable String user) {
  private static final Set<String> WORDS =
      Set.of("current_catalog", "current_schema", "current_user", "current_role", "current_path");

  boolean has(SqlIdentifier name) {
    return name.isSimple()
        && WORDS.contains(ExpressionMask.lower(name.getSimple()))
        && !words.isColumn(name);
  }

  Expr value(SqlIdentifier name) {
    String word = name.getSimple().toUpperCase(Locale.ROOT);
    return switch (word) {
      case "CURRENT_CATALOG" -> Exprs.literal(settings.catalog());
      case "CURRENT_SCHEMA" -> new Expr.Literal(settings.schema(), Type.VARCHAR);
      case "CURRENT_USER" -> {
        Refusals.refuseIf(
            user == null, name, word + " in a materialized view, or wherever else no user asks,");
        yield new Expr.Literal(user, Type.VARCHAR);
      }
      default -> throw Refusals.unsupported(name, word);
    };
  }
}
