package dev.mayfly.sql.script;

import java.util.Locale;
import java.util.Set;

/**
 * Tells where a word that Calcite's grammar claims is only a name. Unless it is quoted there,
 * Calcite refuses it, or worse, takes it for a constant or an operator.
 */
final class Keywords {
  /** These have no meaning in Mayfly's SQL, or have the wrong grammar as Calcite's functions. */
  private static final Set<String> ALWAYS_NAMES =
      Set.of(
          """
          CALL CURRENT_CATALOG CURRENT_DATE CURRENT_DEFAULT_TRANSFORM_GROUP
          CURRENT_PATH CURRENT_ROLE CURRENT_SCHEMA CURRENT_TIME
          CURRENT_TIMESTAMP CURRENT_USER CURSOR DATE_ADD DATE_DIFF DATE_PART DATE_TRUNC DATEADD DATEDIFF
          DATEPART DEFAULT DEFINE DELETE DESCRIBE DROP EXPLAIN FINAL FRIDAY GRANT INSERT JSON_SCOPE
          LOCALTIME LOCALTIMESTAMP MAP MATCH_CONDITION MATCH_RECOGNIZE MEASURE MERGE MINUS MONDAY NEW ORDINAL
          PATTERN RUNNING SAFE_CAST SAFE_OFFSET SAFE_ORDINAL SATURDAY SESSION_USER SET SKIP SNAPSHOT STREAM
          SUNDAY SYSTEM_USER THURSDAY TUESDAY UNIQUE UNSIGNED UPDATE USER UUID VARIANT VOLATILE WEDNESDAY\
          """
              .split("\\s+"));

  private static final String UNIT =
      "(?:YEAR|QUARTER|MONTH|WEEK|DAY|HOUR|MINUTE|(?:MILLI|MICRO)?SECOND)S?";

  private final Tokens tokens;

  /** Looks at the token that was taken last, and at those around it. */
  Keywords(Tokens tokens) {
    this.tokens = tokens;
  }

  boolean needsQuotes() {
    String word = word(0);
    if (!word.matches("[A-Z_]+")) {
      return false;
    } else if (is(-1, "\\.") || ALWAYS_NAMES.contains(word)) {
      return true;
    }
    return switch (word) {
      case "DATE", "TIME", "TIMESTAMP", "DATETIME" ->
          !is(1, "'.*|\\(|WITH|WITHOUT|ZONE") || isAliasWithColumns();
      case "EXISTS", "ROLLUP", "UNNEST", "TRY_CAST" -> !is(1, "\\(");
      case "GROUPING" -> !is(1, "\\(|SETS");
      case "VALUES" -> !is(1, "\\(|['0-9].*");
      case "RECURSIVE" -> !is(-1, "WITH") || is(1, "AS|\\(");
      case "UNKNOWN" -> !is(-1, "IS") && !(is(-2, "IS") && is(-1, "NOT"));
      case "INTERVAL" -> !is(1, "\\(|['0-9].*") && !isCountAndUnit();
      case "OVER" -> !is(-1, "\\)|NULLS");
      case "PARTITION" -> !is(1, "BY");
      case "CURRENT" -> !is(1, "ROW");
      case "NEXT" -> !is(-1, "FETCH");
      case "FILTER" -> !is(-1, "\\)|NULLS");
      case "ROW" -> !is(-1, "CURRENT") && !countsRows();
      case "ROWS", "RANGE" -> !countsRows() && !startsAFrame();
      case "ISNULL", "NOTNULL" -> is(-1, "AS");
      // Calcite knows only the grammar with FROM.
      case "TRIM" -> isCalledWithCommas();
      default -> false;
    };
  }

  /** Whether it is as in {@code AS time (a, b)}. A type has a number there. */
  private boolean isAliasWithColumns() {
    return is(-1, "AS|\\)") && is(1, "\\(") && tokens.peek(1).isName();
  }

  boolean isCalledWithCommas() {
    return is(1, "\\(") && is(seek(2, ","), ",");
  }

  /** Whether something like {@code -t.n DAY} follows. */
  private boolean isCountAndUnit() {
    int count = is(1, "[-+]") ? 2 : 1;
    return !is(count, "AS|[^\\p{L}\\d'\"_(]*") && is(count + (is(count + 1, "\\.") ? 3 : 1), UNIT);
  }

  private boolean countsRows() {
    return is(1, "ONLY") || is(-2, "OFFSET");
  }

  private boolean startsAFrame() {
    return is(
        seek(1, ",|AND|ROWS|RANGE|PRECEDING|FOLLOWING|CURRENT"), "PRECEDING|FOLLOWING|CURRENT");
  }

  /** Finds one of the words outside parentheses, or else the end of those that are open. */
  private int seek(int from, String words) {
    int at = from;
    for (int depth = 0; !word(at).isEmpty() && (depth > 0 || !is(at, "\\)|" + words)); at++) {
      depth += word(at).equals("(") ? 1 : word(at).equals(")") ? -1 : 0;
    }
    return at;
  }

  private boolean is(int distance, String words) {
    return word(distance).matches("(?s)" + words);
  }

  private String word(int distance) {
    return tokens.peek(distance - 1).text().toUpperCase(Locale.ROOT);
  }
}
