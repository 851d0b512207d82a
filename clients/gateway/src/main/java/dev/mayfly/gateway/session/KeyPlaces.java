package dev.mayfly.gateway.session;

import dev.mayfly.sql.script.Tokens;
import dev.mayfly.sql.script.Tokens.Token;
import java.util.BitSet;
import java.util.Map;
import java.util.regex.Pattern;

/** Finds the question marks at which a bare number would be read as the number of a column. */
final class KeyPlaces {
  private static final Pattern BEFORE_KEY =
      Pattern.compile("(?i)[(+-]|ALL|DISTINCT|ROLLUP|CUBE|GROUPING|SETS");
  private static final Pattern AFTER_KEY =
      Pattern.compile(
          "(?i)[,;)]?|ASC|DESC|NULLS|LIMIT|OFFSET|FETCH|HAVING|WINDOW|QUALIFY|ORDER|UNION|INTERSECT"
              + "|EXCEPT|WITH");

  private KeyPlaces() {}

  /** The offsets of those that are a whole key of an ORDER BY or a GROUP BY. */
  static BitSet in(String statement) {
    var places = new BitSet();
    var depthsThatListKeys = new BitSet();
    var depthsInsideAKey = new BitSet();
    int depth = 0;
    boolean startsKey = false;
    for (var tokens = new Tokens(statement, Map.of()); !tokens.atEnd(); tokens.take()) {
      Token token = tokens.peek();
      if (token.is("?") && startsKey && endsKey(tokens, depthsInsideAKey, depth)) {
        places.set(token.offset());
      } else if (token.is("(") || token.is("[")) {
        depthsThatListKeys.set(++depth, startsKey);
        depthsInsideAKey.set(depth, startsKey);
      } else if (token.is(")") || token.is("]")) {
        depth = Math.max(0, depth - 1);
      } else if (token.is("BY") || token.is("SELECT") || token.is("VALUES")) {
        depthsInsideAKey.clear(depth);
        depthsThatListKeys.set(depth, tokens.peek(-1).is("ORDER") || tokens.peek(-1).is("GROUP"));
      }
      startsKey =
          (token.is("BY") || token.is(","))
              ? depthsThatListKeys.get(depth)
              : startsKey && BEFORE_KEY.matcher(token.text()).matches();
    }
    return places;
  }

  /** Brackets around the start of a key, as in {@code (?) / x}, do not end it. */
  private static boolean endsKey(Tokens tokens, BitSet depthsInsideAKey, int depth) {
    int closed = 0;
    while (tokens.peek(closed + 1).is(")") && depthsInsideAKey.get(depth - closed)) {
      closed++;
    }
    return AFTER_KEY.matcher(tokens.peek(closed + 1).text()).matches();
  }
}
