package dev.mayfly.sql.script;

import dev.mayfly.operators.scalar.Lambdas;
import dev.mayfly.sql.Dialect;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * A query, or a part of one, as Calcite is given it. Comments are blanked, or it would take some
 * for hints, and the few things that its grammar gets wrong or reserves are respelled.
 */
public final class QueryText {
  /** The one key of a GROUP BY ALL, which Calcite's grammar lacks. */
  public static final String ALL_KEYS = "GROUP BY ALL";

  /** The field that stands for the star in {@code (row).*}. */
  public static final String ALL_FIELDS = "all fields of a row";

  /** A text after one of these is cast to it. */
  private static final Pattern TYPE_OF_CONSTANT =
      Pattern.compile(
          "(?i)boolean|(tiny|small|big)?int|integer|real|double|varchar|varbinary|uuid");

  /**
   * A user's text within a query that is {@linkplain #compose composed}.
   *
   * @param isJoined whether it is the left side of a join. Otherwise it is one expression
   */
  public record Fragment(QueryText text, boolean isJoined) {}

  /** What takes the place of some characters in Trino's dialect. */
  private record Edit(int length, String spelling) {}

  /** Calcite wants the unit outside the quotes. */
  private static final String WHOLE_INTERVAL =
      "(?i)'-?[0-9]+ +(year|quarter|month|week|day|hour|minute|second)s?'";

  private final StringBuilder text = new StringBuilder();

  /** For the start of each token in {@link #text}, its place in the file. */
  private final TreeMap<Integer, Integer> origins = new TreeMap<>();

  /** By their places in {@link #text}. */
  private final Map<Integer, Edit> trinoEdits = new HashMap<>();

  private final Set<Fragment> fragments = new LinkedHashSet<>();
  private final Respellings respellings;
  private final Tokens tokens;
  private final String file;
  private final int start;
  private int copied;

  private QueryText(Tokens tokens, int start) {
    this.file = tokens.text();
    this.tokens = tokens;
    this.respellings = new Respellings(tokens);
    this.start = start;
    this.copied = start;
  }

  /** Takes the tokens up to a semicolon or the end. */
  static QueryText rest(Tokens tokens) {
    return before(tokens, Integer.MAX_VALUE, "a query");
  }

  /** Takes a part of a statement, up to the token that {@link Tokens#distanceTo} finds. */
  static QueryText until(Tokens tokens, String what, IntPredicate ends) {
    return before(tokens, tokens.peek(tokens.distanceTo(ends)).offset(), what);
  }

  private static QueryText before(Tokens tokens, int end, String what) {
    QueryText part = new QueryText(tokens, tokens.peek().offset());
    while (!tokens.atEnd() && !tokens.peek().is(";") && tokens.peek().offset() < end) {
      part.copyNext();
    }
    if (part.origins.isEmpty()) {
      throw tokens.expected(what);
    }
    return part;
  }

  /** A query that stands for a whole statement, and is in no file. */
  public static QueryText of(String sql) {
    return rest(new Tokens(sql, Map.of()));
  }

  /**
   * Makes a query from parts of this one's file, and from other objects, which are SQL as they
   * print. An error in the latter is shown at the part before it. Each of the former must be one
   * expression, unless it is given as a {@link Fragment}.
   */
  public QueryText compose(List<?> parts) {
    QueryText whole = new QueryText(tokens, start);
    for (Object part : parts) {
      int shift = whole.text.length();
      Object piece = part instanceof QueryText expression ? new Fragment(expression, false) : part;
      if (piece instanceof Fragment fragment) {
        QueryText written = fragment.text();
        whole.fragments.addAll(written.fragments.isEmpty() ? Set.of(fragment) : written.fragments);
        written.origins.forEach((at, origin) -> whole.origins.put(shift + at, origin));
        written.trinoEdits.forEach((at, edit) -> whole.trinoEdits.put(shift + at, edit));
        whole.text.append(written.text);
      } else {
        whole.text.append(part);
      }
      whole.text.append(' ');
    }
    return whole;
  }

  /** The parts that must each be whole by themselves, or they could change the rest. */
  public List<Fragment> fragments() {
    return List.copyOf(fragments);
  }

  /** The text that Calcite is given in a dialect. */
  public QueryText in(Dialect dialect) {
    if (dialect != Dialect.TRINO) {
      return this;
    }
    QueryText edited = new QueryText(tokens, start);
    int done = 0;
    for (Map.Entry<Integer, Integer> token : origins.entrySet()) {
      Edit edit = trinoEdits.getOrDefault(token.getKey(), new Edit(0, ""));
      edited.text.append(text, done, token.getKey());
      edited.origins.put(edited.text.length(), token.getValue());
      edited.text.append(edit.spelling());
      done = token.getKey() + edit.length();
    }
    edited.text.append(text, done, text.length());
    return edited;
  }

  /** Where it starts in the file. */
  public Place place() {
    return (code, problem) -> tokens.error(code, start, problem);
  }

  /** Copies a token, and those that are respelled with it. */
  private Tokens.Token copyNext() {
    String previous = tokens.peek(-1).text();
    Tokens.Token token = tokens.take();
    if (token.is("::")) {
      cast(token);
    } else if (tokens.peek().isString() && TYPE_OF_CONSTANT.matcher(token.text()).matches()) {
      String type = spelling(token, previous);
      write(token, "CAST(" + tokens.take().text() + " AS " + type + ")");
    } else if (token.is("JSON") && tokens.peek().isString()) {
      write(token, "json_parse(" + tokens.take().text() + ")");
    } else if (previous.equals(",")
        && token.text().matches("(?i)NFK?[CD]")
        && openCall().equals("normalize")) {
      write(token, Tokens.quoteText(token.text().toUpperCase(Locale.ROOT)));
    } else if (token.is("translate") && tokens.peek().is("(")) {
      write(token, Tokens.quoteName(token.text()));
    } else if (token.is("*") && previous.equals(".") && !tokens.peek(-3).isName()) {
      write(token, Tokens.quoteName(ALL_FIELDS));
    } else if (token.is("ON") && tokens.skip("OVERFLOW", "ERROR")) {
      write(token, "");
    } else if (token.is("(") && previous.equalsIgnoreCase("count") && tokens.peek().is(")")) {
      write(token, "(*");
    } else if (UnicodeEscapes.startAt(tokens)) {
      write(token, UnicodeEscapes.read(tokens));
    } else if (token.is("->") || token.is("->>")) {
      arrow(token);
    } else if (token.is("[") && !(previous.equalsIgnoreCase("ARRAY") && !tokens.peek(-3).is("."))) {
      subscript(token);
    } else if (token.is(",") && startsLambda()) {
      lambda(token);
    } else if (token.is("AS")
        && ColumnTypes.isNested(tokens)
        && openCall().matches("(try_)?cast")) {
      write(token, "AS ");
      copyNestedType();
    } else if (token.is("AT") && tokens.skip("TIME", "ZONE")) {
      // Calcite lacks this operator, so the zone becomes a subscript.
      write(token, "[");
      copyValue("a time zone in single quotes, or a column");
      text.append(']');
    } else if (token.text().matches("(?i)json_(query|value)")
        && tokens.peek().is("(")
        && !previous.equals(".")) {
      jsonPathCall(token);
    } else if (token.is("json_each") && tokens.peek().is("(")) {
      // Without TABLE, Calcite takes only the simplest arguments.
      write(token, "TABLE(" + token.text());
      copyParentheses();
      text.append(')');
    } else if (token.is("FOR")
        && tokens.peek().text().matches("(?i)version|timestamp")
        && tokens.peek(1).is("AS")) {
      write(token, "." + Tokens.quoteName(AsOf.read(tokens)));
    } else if (token.is("GROUP") && tokens.skip("BY", "ALL")) {
      write(token, "GROUP BY \"" + ALL_KEYS + '"');
    } else if (token.text().matches("(?i)ignore|respect") && tokens.skip("NULLS", ")")) {
      write(token, ") " + token.text() + " NULLS");
      return tokens.peek(-1);
    } else {
      String usual = respellings.inDefault(spelling(token, previous));
      String inTrino = respellings.inTrino(usual);
      write(token, usual);
      if (!inTrino.equals(usual)) {
        trinoEdits.put(text.length() - usual.length(), new Edit(usual.length(), inTrino));
      }
    }
    return token;
  }

  private String spelling(Tokens.Token token, String previous) {
    if (previous.equalsIgnoreCase("INTERVAL") && token.text().matches(WHOLE_INTERVAL)) {
      String[] words = token.value().split(" +", 2);
      return " '" + words[0] + "' " + words[1];
    } else if (token.parameter()) {
      boolean isCount = previous.matches("(?i)limit|offset") && token.value().matches("[0-9]+");
      // A letter right before the quote would make it another kind of constant.
      return " " + (isCount ? token.value() : token.text()) + " ";
    } else if (token.is("substring") && new Keywords(tokens).isCalledWithCommas()) {
      // Calcite takes this for the standard form with FROM, which does not count from the end.
      return "substr";
    }
    return new Keywords(tokens).needsQuotes() ? '"' + token.text() + '"' : token.text();
  }

  /** Whether a word is an operator in other dialects. After AS it is a name, and is quoted. */
  public static boolean isNullTest(String word) {
    return word.equalsIgnoreCase("isnull") || word.equalsIgnoreCase("notnull");
  }

  /** Calcite lacks some of their clauses, so all that follows the path becomes a last argument. */
  private void jsonPathCall(Tokens.Token name) {
    write(name, Tokens.quoteName(name.text()));
    copy();
    copyArgument();
    if (!tokens.peek().is(",") || !tokens.peek(1).isString()) {
      throw tokens.expected("a comma and a path in single quotes");
    }
    copy();
    copy();
    StringBuilder clauses = new StringBuilder();
    for (int left = tokens.distanceTo(_ -> false); left > 0; left--) {
      clauses.append(tokens.take().text().toUpperCase(Locale.ROOT)).append(' ');
    }
    text.append(", ").append(Tokens.quoteText(clauses.toString()));
  }

  /** Calcite lacks these operators, so {@code x->>k} becomes {@code x["->>"(k)]}. */
  private void arrow(Tokens.Token arrow) {
    write(arrow, "[\"" + arrow.text() + "\"(");
    if (tokens.peek().is("(")) {
      copyParentheses();
    } else {
      copyValue("a key, an index or a path");
    }
    text.append(")]");
  }

  /** Other operators become subscripts, so a real one is marked: {@code x["[]"(i)]}. */
  private void subscript(Tokens.Token bracket) {
    write(bracket, "[\"[]\"(");
    copyArgument();
    text.append(')');
  }

  /** Whether {@code x ->} or {@code (x, y) ->} follows, in a call that takes a lambda. */
  private boolean startsLambda() {
    int arrow = 1;
    if (tokens.peek().is("(")) {
      while (tokens.peek(arrow).isName() && tokens.peek(arrow + 1).text().matches("[,)]")) {
        arrow += 2;
      }
    }
    if (!tokens.peek(arrow).is("->")) {
      return false;
    }
    // A pattern or a replacement may also be a part of some JSON, as in props -> 'key'.
    boolean mayBeJson =
        !tokens.peek(arrow + 1).is("CASE")
            && !tokens.peek(arrow + 2).is("(")
            && !mentions(tokens.peek(), arrow);
    return Lambdas.areTakenBy(openCall()) && !(mayBeJson && openCall().equals("regexp_replace"));
  }

  /** Whether a name has a subscript in the rest of this argument, from a distance on. */
  private boolean mentions(Tokens.Token name, int from) {
    return IntStream.range(from, tokens.distanceTo(distance -> tokens.peek(distance).is(",")))
        .anyMatch(at -> tokens.peek(at).is(name.text()) && tokens.peek(at + 1).is("["));
  }

  private void lambda(Tokens.Token comma) {
    write(comma, ", \"" + Lambdas.AS_CALL + "\"(");
    for (Tokens.Token next = tokens.take(); !next.is("->"); next = tokens.take()) {
      write(next, next.isName() ? Tokens.quoteName(next.value()) + "," : "");
    }
    copyArgument();
    text.append(')');
  }

  /** The word before the innermost open bracket, in lower case. */
  private String openCall() {
    int at = -1;
    for (int closed = 0; closed >= 0 && !tokens.peek(at).is(""); at--) {
      Tokens.Token token = tokens.peek(at);
      closed += token.is("]") ? 1 : token.is("[") ? -1 : -Respellings.depthChange(token);
    }
    return tokens.peek(at).text().toLowerCase(Locale.ROOT);
  }

  /** Copies up to a comma or a closing bracket. */
  private void copyArgument() {
    int end = tokens.peek(tokens.distanceTo(distance -> tokens.peek(distance).is(","))).offset();
    while (tokens.peek().offset() < end) {
      copyNext();
    }
  }

  /** Calcite takes it for the name of a type. */
  private void copyNestedType() {
    write(tokens.peek(), Tokens.quoteName(ColumnTypes.readInCast(tokens).toString()));
  }

  private void copyParentheses() {
    for (int depth = Respellings.depthChange(copyNext()); depth > 0 && !tokens.atEnd(); ) {
      depth += Respellings.depthChange(copyNext());
    }
  }

  /** Copies a constant or a column. */
  private void copyValue(String what) {
    for (boolean more = true; more; ) {
      if (!tokens.peek().isName() && !tokens.peek().text().matches("(?s)['0-9].*")) {
        throw tokens.expected(what);
      }
      copyNext();
      more = tokens.peek().is(".") && copy().is(".");
    }
  }

  /** Calcite reads {@code 1 + x::T} as {@code (1 + x)::T}. A subscript binds as a cast should. */
  private void cast(Tokens.Token colons) {
    write(colons, "[CAST(NULL AS ");
    if (!tokens.peek().isName()) {
      throw tokens.expected("a type");
    } else if (ColumnTypes.isNested(tokens)) {
      copyNestedType();
      text.append(")]");
      return;
    }
    copy();
    if (tokens.peek().is("PRECISION")) {
      copy();
    }
    for (boolean open = tokens.peek().is("("); open && !tokens.atEnd(); ) {
      open = !copy().is(")");
    }
    text.append(")]");
  }

  private Tokens.Token copy() {
    Tokens.Token token = tokens.take();
    write(token, token.text());
    return token;
  }

  private void write(Tokens.Token token, String spelling) {
    for (; copied < token.offset(); copied++) {
      char skipped = file.charAt(copied);
      text.append(skipped == '\n' || skipped == '\r' ? skipped : ' ');
    }
    origins.put(text.length(), token.offset());
    text.append(spelling);
    copied = token.end();
  }

  public String text() {
    return text.toString();
  }

  /** Whether the file has a word with no quotes, which this text has at a line and a column. */
  public boolean isBare(String word, int line, int column) {
    Integer origin = origins.get(offsetOf(line, column));
    return origin != null && file.regionMatches(true, origin, word, 0, word.length());
  }

  private int offsetOf(int line, int column) {
    List<Integer> starts = Tokens.lineStarts(text());
    return starts.get(Math.clamp(line, 1, starts.size()) - 1) + column - 1;
  }

  /** Moves an error from its place in this text to that in the file, or to the query's start. */
  public SqlException inFile(SqlException error) {
    Map.Entry<Integer, Integer> token = origins.floorEntry(offsetOf(error.line(), error.column()));
    SqlException moved =
        tokens.error(error.code(), token == null ? start : token.getValue(), error.problem());
    moved.initCause(error.getCause());
    return moved;
  }
}
