package dev.mayfly.formats;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A use of a VARCHAR column that would mean something else for a list or a struct. The planner
 * notes it among the table's options, and a reader refuses to give it such a value as JSON text.
 */
public enum TextUse {
  /** As by MAX or ORDER BY. The text of 10 comes before that of 9. */
  ORDER,
  /** As by LENGTH or CONTAINS, which take a list's elements, but a text's characters. */
  PARTS;

  static final String PREFIX = "text use ";

  /** The name of the option, whose value says what makes this use of a column. */
  public String option(String column) {
    return (PREFIX + name() + " " + column + ".").toLowerCase(Locale.ROOT);
  }

  /** Why a VARCHAR column cannot take a list, or else any other nested value. Null if it can. */
  public static @Nullable String problem(
      Schema.Column declared, boolean isList, TableOptions options) {
    if (options.textUses().isEmpty() || !declared.type().equals(Type.VARCHAR)) {
      return null;
    }
    String column = declared.name();
    String user =
        options
            .textUses()
            .getOrDefault(
                ORDER.option(column), isList ? options.textUses().get(PARTS.option(column)) : null);
    return user == null
        ? null
        : "column %s is nested, but is read as VARCHAR, so %s would work on its JSON text. Declare it as an ARRAY, a MAP or a ROW, or write CAST(%1$s AS VARCHAR) if the text is meant."
            .formatted(column, user);
  }
}
