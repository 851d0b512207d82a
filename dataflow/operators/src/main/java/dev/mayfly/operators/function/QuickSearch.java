package dev.mayfly.operators.function;

import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a plain pattern over ASCII text on Java's engine, which captures groups many times faster
 * than RE2/J. That engine backs up, so it may read only as many characters as RE2/J could, and
 * gives up after that. RE2/J says what each single character of the pattern matches, so both agree.
 */
final class QuickSearch implements Search {
  /** The search has used up its reads. */
  static final class TooSlow extends RuntimeException {
    private static final long serialVersionUID = 1;

    TooSlow() {
      super(null, null, false, false);
    }
  }

  /** Backing up over empty matches reads nothing, so these limits bound that, and the stack. */
  private static final int MAX_TOKENS = 256;

  private static final int MAX_GROUPS = 8;

  private static final String NUMBER = "(?:0|[1-9]\\d{0,3})";

  /** The engines differ on what a repeated group captures, so a group may only be optional. */
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?<structure>\\((?:\\?:)?+(?!\\?)|\\)\\??+\\??+|[|^$]|\\\\[bB])"
              + "|(?<character>\\[\\^?+\\]?+(?:\\[:\\^?\\w++:\\]|\\\\.|[^\\]\\[])*+\\]"
              + "|\\\\[dDsSwWtnrf\\p{Punct}]|[ -~&&[^\\\\\\[(){*+?]])"
              + "(?<repeat>(?:[*+?]|\\{"
              + NUMBER
              + "(?:,"
              + NUMBER
              + "?)?\\})\\??)?");

  private static final Pattern FLAGS = Pattern.compile("\\(\\?[is]+\\)");

  private final Matcher matcher;
  private final int tokens;
  private long readsLeft;

  private QuickSearch(String pattern, int tokens) {
    this.matcher = Pattern.compile(pattern).matcher("");
    this.tokens = tokens;
  }

  /** Takes a valid pattern in RE2's syntax. Returns null unless it is plain enough. */
  static @Nullable QuickSearch of(String pattern) {
    Matcher leading = FLAGS.matcher(pattern);
    String flags = leading.lookingAt() ? leading.group() : "";
    StringBuilder spelled = new StringBuilder();
    Matcher token = TOKEN.matcher(pattern);
    int tokens = 0;
    int groups = 0;
    for (int at = flags.length(); at < pattern.length(); at = token.end()) {
      if (!token.region(at, pattern.length()).lookingAt() || ++tokens > MAX_TOKENS) {
        return null;
      }
      String structure = token.group("structure");
      if (structure == null) {
        spelled.append(characters(flags + token.group("character")));
        spelled.append(Objects.requireNonNullElse(token.group("repeat"), ""));
      } else {
        groups += structure.startsWith("(") ? 1 : 0;
        spelled.append(structure.equals("$") ? "\\z" : structure);
      }
    }
    return groups > MAX_GROUPS ? null : new QuickSearch(spelled.toString(), tokens);
  }

  /** Spells out the ASCII characters that one character of a pattern matches. */
  private static String characters(String pattern) {
    com.google.re2j.Pattern single = com.google.re2j.Pattern.compile(pattern);
    List<String> matched =
        IntStream.range(0, 128)
            .filter(each -> single.matches(Character.toString(each)))
            .mapToObj(each -> "\\x" + HexFormat.of().toHexDigits((byte) each))
            .toList();
    // No text here holds the character 128, and a class cannot be empty.
    return matched.size() == 1 ? matched.getFirst() : "[\\x80" + String.join("", matched) + "]";
  }

  /** Starts on a text that is all ASCII. */
  Search in(String text) {
    readsLeft = (text.length() + 1L) * (tokens + 1);
    matcher.reset(new Metered(text));
    return this;
  }

  @Override
  public boolean find(int from) {
    return matcher.find(from);
  }

  @Override
  public int start(int group) {
    return matcher.start(group);
  }

  @Override
  public int end(int group) {
    return matcher.end(group);
  }

  private final class Metered implements CharSequence {
    private final String text;

    Metered(String text) {
      this.text = text;
    }

    @Override
    public char charAt(int index) {
      if (--readsLeft < 0) {
        throw new TooSlow();
      }
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.substring(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }
}
