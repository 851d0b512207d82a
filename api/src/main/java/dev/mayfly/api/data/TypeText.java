package dev.mayfly.api.data;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;

/** Writes and reads the one spelling of types that manifests hold. */
final class TypeText {
  static final String ZONED = " WITH TIME ZONE";

  private TypeText() {}

  /** Spells a nested type. A field's name is in double quotes unless it is a plain word. */
  static String spell(Type.Kind kind, List<Schema.Column> fields) {
    StringJoiner text = new StringJoiner(", ", kind + "(", ")");
    for (Schema.Column field : fields) {
      boolean named = kind == Type.Kind.ROW && !field.name().isEmpty();
      text.add((named ? quoted(field.name()) + " " : "") + field.type());
    }
    return text.toString();
  }

  private static String quoted(String name) {
    boolean plain =
        name.charAt(0) > '9'
            && name.chars()
                .allMatch(each -> each == '_' || (each <= 'z' && Character.isLetterOrDigit(each)));
    return plain ? name : '"' + name.replace("\"", "\"\"") + '"';
  }

  /** Reads a type that lies inside this many others. */
  static Type parse(String given, int depth) {
    Type.checkDepth(depth);
    String text = given.strip();
    int zoned = text.length() - ZONED.length();
    if (text.regionMatches(true, zoned, ZONED, 0, ZONED.length())) {
      Type plain = parse(text.substring(0, zoned), depth);
      if (plain.kind() == Type.Kind.TIMESTAMP) {
        return Type.TIMESTAMP_WITH_TIME_ZONE.withPrecision(plain.precision());
      }
    }
    int open = text.endsWith(")") ? text.indexOf('(') : -1;
    String name = (open < 0 ? text : text.substring(0, open).strip()).toUpperCase(Locale.ROOT);
    List<String> parts = open < 0 ? List.of() : split(text.substring(open + 1, text.length() - 1));
    if (name.equals("ARRAY") && parts.size() == 1) {
      return Type.array(parse(parts.getFirst(), depth + 1));
    } else if (name.equals("MAP") && parts.size() == 2) {
      return Type.map(parse(parts.getFirst(), depth + 1), parse(parts.getLast(), depth + 1));
    } else if (name.equals("ROW") && open >= 0) {
      return Type.row(parts.stream().map(part -> field(part, depth + 1)).toList());
    } else if (name.equals("DECIMAL") && String.join(",", parts).matches("\\d{1,3},\\d{1,3}")) {
      return Type.decimal(Integer.parseInt(parts.getFirst()), Integer.parseInt(parts.getLast()));
    } else if (parts.size() == 1
        && (name + " " + parts.getFirst()).matches("TIME(STAMP)? \\d{1,3}")) {
      return parse(name, depth).withPrecision(Integer.parseInt(parts.getFirst()));
    }
    for (Type plain :
        List.of(
            Type.BOOLEAN,
            Type.INTEGER,
            Type.BIGINT,
            Type.DOUBLE,
            Type.VARCHAR,
            Type.DATE,
            Type.TIMESTAMP,
            Type.TINYINT,
            Type.SMALLINT,
            Type.REAL,
            Type.VARBINARY,
            Type.UUID,
            Type.TIME,
            Type.JSON,
            Type.INTERVAL)) {
      if (open < 0 && plain.toString().equals(name)) {
        return plain;
      }
    }
    throw new IllegalArgumentException(
        "Unknown type '"
            + text
            + "': use BOOLEAN, TINYINT, SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, DECIMAL(p,s),"
            + " VARCHAR, VARBINARY, UUID, DATE, TIME or TIMESTAMP [WITH TIME ZONE], or an ARRAY, a"
            + " MAP or a ROW of those");
  }

  /** Reads names and types, with commas between them. */
  static List<Schema.Column> columns(String text) {
    List<Schema.Column> columns = new ArrayList<>();
    for (String column : split(text)) {
      if (nameEnd(column) == 0) {
        throw new IllegalArgumentException("Expected a name and a type, not '" + column + "'");
      }
      columns.add(named(column, nameEnd(column), 0));
    }
    return columns;
  }

  /** A field may have no name, as in {@code ROW(MAP(VARCHAR, DATE))}. */
  private static Schema.Column field(String text, int depth) {
    int end = nameEnd(text);
    boolean isType =
        !text.startsWith("\"")
            && (text.substring(0, end).contains("(")
                || text.substring(end).equalsIgnoreCase(ZONED)
                || text.substring(end).strip().startsWith("("));
    return named(text, isType ? 0 : end, depth);
  }

  private static Schema.Column named(String text, int end, int depth) {
    String name = text.substring(0, end);
    boolean quoted = name.length() > 1 && name.startsWith("\"") && name.endsWith("\"");
    return new Schema.Column(
        quoted ? name.substring(1, end - 1).replace("\"\"", "\"") : name,
        parse(text.substring(end), depth));
  }

  /** The place of the first space outside quotes, or 0 if there is none. */
  private static int nameEnd(String text) {
    boolean quoted = false;
    for (int at = 0; at < text.length(); at++) {
      quoted ^= text.charAt(at) == '"';
      if (!quoted && Character.isWhitespace(text.charAt(at))) {
        return at;
      }
    }
    return 0;
  }

  /** Cuts at the commas outside quotes and parentheses. */
  private static List<String> split(String text) {
    List<String> parts = new ArrayList<>();
    boolean quoted = false;
    int open = 0;
    int from = 0;
    for (int at = 0; at < text.length(); at++) {
      char next = text.charAt(at);
      quoted ^= next == '"';
      open += quoted ? 0 : next == '(' ? 1 : next == ')' ? -1 : 0;
      if (next == ',' && !quoted && open == 0) {
        parts.add(text.substring(from, at).strip());
        from = at + 1;
      }
    }
    parts.add(text.substring(from).strip());
    return parts;
  }
}
