package dev.mayfly.sql.script;

import dev.mayfly.api.data.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Reads the type of a column that is being declared. */
final class ColumnTypes {
  private static final Set<String> TEXT_TYPES = Set.of("VARCHAR", "CHAR", "CHARACTER");

  private ColumnTypes() {}

  static Type read(Tokens tokens) {
    int offset = tokens.peek().offset();
    String name = tokens.name("a type").toUpperCase(Locale.ROOT);
    if (tokens.peek().is(name.equals("DOUBLE") ? "PRECISION" : "VARYING")) {
      tokens.take();
    }
    List<Integer> sizes = new ArrayList<>();
    if (tokens.skip("(")) {
      do {
        if (!tokens.peek().text().matches("[0-9]{1,9}")) {
          throw tokens.expected("a number");
        }
        sizes.add(Integer.parseInt(tokens.take().text()));
      } while (tokens.skip(","));
      tokens.expect(")");
    }
    try {
      // A declared length only describes the files: text is never cut or padded.
      return TEXT_TYPES.contains(name) ? Type.VARCHAR : TypeNames.resolve(name, sizes);
    } catch (IllegalArgumentException e) {
      throw tokens.error(offset, String.valueOf(e.getMessage()));
    }
  }
}
