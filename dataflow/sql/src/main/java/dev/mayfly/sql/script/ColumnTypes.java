package dev.mayfly.sql.script;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.sql.Dialect;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Reads types, nested ones as Trino, Hive and DuckDB spell them. */
final class ColumnTypes {
  private static final Set<String> TEXT_TYPES = Set.of("VARCHAR", "CHAR", "CHARACTER", "JSON");

  private final Tokens tokens;
  private final Dialect dialect;

  /**
   * A declared length only describes the files: text is never cut or padded, and times keep their
   * microseconds. A cast's would cut.
   */
  private final boolean ignoresLengths;

  /** Whether a field's name with no quotes is put in lower case, as Trino does. */
  private final boolean lowersNames;

  private ColumnTypes(Tokens tokens, Dialect dialect, boolean ignoresLengths, boolean lowersNames) {
    this.lowersNames = lowersNames;
    this.dialect = dialect;
    this.tokens = tokens;
    this.ignoresLengths = ignoresLengths;
  }

  /** Reads the type of an external table's column. */
  static Type ofFiles(Tokens tokens, Dialect dialect) {
    return new ColumnTypes(tokens, dialect, true, false).type(0);
  }

  /** Reads the type of a stored table's column, whose flat types are the same in both dialects. */
  static Type ofTable(Tokens tokens, Dialect dialect) {
    return new ColumnTypes(tokens, Dialect.TRINO, true, dialect == Dialect.TRINO).type(0);
  }

  /** Reads the type of a cast. */
  static Type ofCast(Tokens tokens, Dialect dialect, boolean lowersNames) {
    return new ColumnTypes(tokens, dialect, false, lowersNames).type(0);
  }

  /** Takes the type of a cast as text, since its meaning depends on the dialect. */
  static String readInCast(Tokens tokens) {
    int start = tokens.peek().offset();
    var _ = ofCast(tokens, Dialect.MAYFLY, false);
    List<String> words = new ArrayList<>();
    for (int back = -1; !tokens.peek(back).is("") && tokens.peek(back).offset() >= start; back--) {
      words.add(tokens.peek(back).text());
    }
    return String.join(" ", words.reversed());
  }

  /**
   * Whether the next tokens, which are a type, are a nested one, or another that Calcite cannot
   * read.
   */
  static boolean isNested(Tokens tokens) {
    int after = tokens.peek(1).is("(") ? (tokens.peek(3).is(")") ? 4 : 6) : 1;
    return opensFields(tokens)
        || (tokens.peek(after + 1).is("TIME") && tokens.peek(after + 2).is("ZONE"))
        || (tokens.peek(after).is("[") && tokens.peek(after + 1).is("]"));
  }

  private static boolean opensFields(Tokens tokens) {
    return tokens.peek().text().matches("(?i)array|map|row|struct")
        && tokens.peek(1).text().matches("[(<]");
  }

  private Type type(int depth) {
    int offset = tokens.peek().offset();
    try {
      Type.checkDepth(depth);
      Type type = opensFields(tokens) ? nested(depth + 1) : flat();
      while (tokens.skip("[", "]")) {
        type = Type.array(type);
      }
      return type;
    } catch (SqlException e) {
      throw e;
    } catch (IllegalArgumentException e) {
      throw tokens.error(offset, String.valueOf(e.getMessage()));
    }
  }

  private Type nested(int depth) {
    Tokens.Token kind = tokens.take();
    String closing = tokens.take().is("(") ? ")" : ">";
    Type type;
    if (kind.is("ARRAY")) {
      type = Type.array(type(depth));
    } else if (kind.is("MAP")) {
      Type key = type(depth);
      tokens.expect(",");
      type = Type.map(key, type(depth));
    } else {
      type = Type.row(tokens.list(() -> field(depth)));
    }
    tokens.expect(closing);
    return type;
  }

  private Schema.Column field(int depth) {
    boolean named =
        tokens.peek(1).is(":")
            || (tokens.peek(1).isName()
                && !tokens.peek(1).text().matches("(?i)precision|varying|with|without"));
    boolean lowered = lowersNames && !tokens.peek().text().startsWith("\"");
    String name = named ? tokens.name("a field's name") : "";
    tokens.skip(":");
    return new Schema.Column(lowered ? name.toLowerCase(Locale.ROOT) : name, type(depth));
  }

  private Type flat() {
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
    boolean isTime = name.matches("TIME|TIMESTAMP(TZ)?|DATETIME");
    if (isTime && !tokens.skip("WITHOUT", "TIME", "ZONE") && tokens.skip("WITH", "TIME", "ZONE")) {
      if (name.equals("TIME")) {
        throw new IllegalArgumentException("TIME WITH TIME ZONE is not supported");
      }
      name = "TIMESTAMPTZ";
    }
    return ignoresLengths && TEXT_TYPES.contains(name)
        ? Type.VARCHAR
        : TypeNames.resolve(
            name, isTime && ignoresLengths ? List.of(Type.MAX_TIME_PRECISION) : sizes, dialect);
  }
}
