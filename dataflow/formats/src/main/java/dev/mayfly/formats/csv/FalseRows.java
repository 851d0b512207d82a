package dev.mayfly.formats.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.formats.text.ByteOrderMark;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Spots well-formed records that are probably not rows: a header, as in files that were joined, or
 * nothing but separators, as spreadsheets save. Nearly every field is cleared by its first byte and
 * its length. Records are given as {@link CsvTokenizer#read} cut them.
 */
final class FalseRows {
  enum Kind {
    ROW,
    EMPTY,
    SAME_HEADER,
    OTHER_HEADER,
    /** It starts with UTF-8's byte order mark, as the table's other encoding garbles that. */
    OTHER_ENCODING
  }

  private static final int MAY_BE_A_NAME = 1;
  private static final int MAY_BE_A_WORD = 2;
  private static final int MAY_BE_A_COMMENT = 4;

  private static final long ANY_LENGTH = -1;
  private static final Pattern NUMBER = Pattern.compile(" *[-+.]*\\d");

  /**
   * What a new name may look like: like {@code qty}, also like {@code p99}, or also like {@code rev
   * 2026}. The first that fits the known names counts, since {@code USD 5} is more often a value.
   */
  private static final List<Pattern> WORDS =
      Stream.of("\\D*", "(?!.* [-+.]*\\d).*", ".*")
          .map(rest -> Pattern.compile(" *_*\\p{L}" + rest, Pattern.DOTALL))
          .toList();

  /** These stand for a missing value far more often than they name a column. */
  private static final Pattern NO_VALUE =
      Pattern.compile(
          "n[./]?a\\.?|nan|nat|null|none|nil|unknown|missing|undefined|tbd|pending|invalid"
              + "|no (data|value)|not (available|applicable|set|known)"
              + "|unavailable|withheld|redacted|sold out|out of stock|timed out");

  /** These may name a column, but hardly all typed columns at once. */
  private static final Pattern WITHHELD =
      Pattern.compile(
          "secret|hidden|private|confidential|classified|restricted|masked|suppressed|censored"
              + "|undisclosed|err|error");

  private final List<String> names = new ArrayList<>();
  private final Set<String> nameSet;
  private final TypedFields typed;
  private final int[] typedFields;
  private final Pattern word;
  private final boolean wordsHaveDigits;
  private final CsvDialect dialect;
  private final int quote;
  private final byte[] garbledMark;

  /**
   * By a value's first byte, bit {@code n} is set if it may be a name at that length, modulo 64.
   */
  private final long[] lengths = new long[256];

  /** The fields whose first bytes clear nearly every row: the first, and over half of all. */
  private final int[] telling;

  /** By a field's first byte, the bits {@link #MAY_BE_A_NAME} and so on. */
  private final byte[] beginnings = new byte[256];

  FalseRows(List<String> header, TypedFields typed, CsvDialect dialect, byte[] garbledMark) {
    this.typed = typed;
    this.typedFields = typed.fields().toArray();
    int shape = typed.fields().map(field -> shapeOf(header.get(field))).max().orElse(0);
    this.word = WORDS.get(shape);
    this.wordsHaveDigits = shape > 0;
    this.dialect = dialect;
    this.quote = dialect.quote();
    this.garbledMark = garbledMark;
    for (String name : header) {
      names.add(fold(name));
      for (String spelling :
          List.of(name, name.strip(), fold(name), name.strip().toUpperCase(Locale.ROOT))) {
        expect(spelling);
      }
    }
    this.nameSet = new HashSet<>(names);
    // These start a value that is empty, or that needs a closer look.
    for (int b :
        new int[] {
          ' ', '\r', '\n', quote, dialect.escape(), dialect.separator(), ByteOrderMark.FIRST
        }) {
      if (b != CsvDialect.NO_QUOTE) {
        lengths[b & 0xff] = ANY_LENGTH;
      }
    }
    if (garbledMark.length > 0) {
      lengths[garbledMark[0] & 0xff] = ANY_LENGTH;
    }
    this.telling = tellingFields();
    for (int b = 0; b < beginnings.length; b++) {
      boolean nameless =
          b > ' ' && b < 0x7f && (lengths[b] | lengths[Character.toLowerCase(b)]) == 0;
      beginnings[b] =
          (byte)
              ((nameless ? 0 : MAY_BE_A_NAME)
                  | (isDigit((byte) b) || b == '-' ? 0 : MAY_BE_A_WORD)
                  | ((byte) b == dialect.comment() ? MAY_BE_A_COMMENT : 0));
    }
  }

  /** Typed fields are preferred, since few names start with a digit. */
  private int[] tellingFields() {
    Set<Integer> fields = new LinkedHashSet<>(List.of(0));
    for (int field : typedFields) {
      fields.add(field);
    }
    for (int field = 0; field < names.size(); field++) {
      fields.add(field);
    }
    return fields.stream().limit(names.size() / 2 + 1).mapToInt(Integer::intValue).toArray();
  }

  private static int shapeOf(String name) {
    return IntStream.range(0, WORDS.size())
        .filter(shape -> WORDS.get(shape).matcher(name).matches())
        .findFirst()
        .orElse(0);
  }

  private void expect(String name) {
    byte[] bytes = name.getBytes(UTF_8);
    if (bytes.length > 0) {
      // Escapes, and letters in another case, can change the length of any other name.
      boolean plain = name.chars().allMatch(c -> c < 0x7f && isNeverEscaped(c));
      lengths[bytes[0] & 0xff] |= plain ? 1L << bytes.length : ANY_LENGTH;
    }
  }

  private boolean isNeverEscaped(int c) {
    return c >= ' ' && c != quote && c != dialect.escape() && c != dialect.separator();
  }

  /** Equal for names that are equal but for their letter case and the spaces around them. */
  private static String fold(String name) {
    int[] folded =
        name.strip()
            .codePoints()
            .map(c -> Character.toLowerCase(Character.toUpperCase(c)))
            .toArray();
    return new String(folded, 0, folded.length);
  }

  /**
   * Whether a record that has no quotes is anything but a row, or starts with a byte order mark.
   */
  boolean doubts(byte[] bytes, int[] cuts, int at, int count) {
    return suspects(bytes, cuts, at, count)
        && (bytes[cuts[at] + 1] == ByteOrderMark.FIRST
            || judge(bytes, cuts, at, count) != Kind.ROW);
  }

  /** Whether it {@link #doubts} any of a batch's records, or one is a comment. */
  boolean doubtsAny(byte[] bytes, int[] cuts, int stride, int rows) {
    boolean clear = true;
    for (int index = 0; clear && index < telling.length; index++) {
      int field = telling[index];
      int telltale =
          MAY_BE_A_NAME
              | (field == 0 ? MAY_BE_A_COMMENT : 0)
              | (typedFields.length > 0 && field == typedFields[0] ? MAY_BE_A_WORD : 0);
      clear = (beginningsOf(bytes, cuts, field, stride, rows) & telltale) == 0;
    }
    for (int at = 0; !clear && at < rows * stride; at += stride) {
      if (bytes[cuts[at] + 1] == dialect.comment() || doubts(bytes, cuts, at, names.size())) {
        return true;
      }
    }
    return false;
  }

  private int beginningsOf(byte[] bytes, int[] cuts, int field, int stride, int rows) {
    byte[] table = beginnings;
    int seen = 0;
    for (int row = 0; row < rows; row++) {
      seen |= table[bytes[cuts[row * stride + field] + 1] & 0xff];
    }
    return seen;
  }

  /**
   * Whether a record needs to be judged at all. Half of a header's fields are names, or none is a
   * value.
   */
  boolean suspects(byte[] bytes, int[] cuts, int at, int count) {
    long any = 0;
    for (int cut = at; cut <= at + count / 2; cut++) {
      int quotes = bytes[cuts[cut] + 1] == quote ? 1 : 0;
      int from = cuts[cut] + 1 + quotes;
      int to = cuts[cut + 1] - quotes;
      any |= lengths[bytes[from] & 0xff] >>> (to - from);
      any |= bytes[Math.max(from, to - 1)] == ' ' ? 1 : 0;
    }
    return (any & 1) != 0 || mayLackValues(bytes, cuts, at, count);
  }

  /** Nearly every row is cleared by the first byte of its first typed field. */
  private boolean mayLackValues(byte[] bytes, int[] cuts, int at, int count) {
    if (typedFields.length == 0 || count < names.size()) {
      return false;
    }
    boolean anyWord = wordsHaveDigits;
    for (int field : typedFields) {
      int from = cuts[at + field] + 1;
      int to = cuts[at + field + 1];
      int first = from < to && bytes[from] == quote ? from + 1 : from;
      if (from == to || isDigit(bytes[first]) || bytes[first] == '-') {
        return false;
      }
      while (!anyWord && from < to && !isDigit(bytes[from])) {
        from++;
      }
      anyWord |= from == to;
    }
    return anyWord;
  }

  private static boolean isDigit(byte b) {
    return b >= '0' && b <= '9';
  }

  Kind judge(byte[] bytes, int[] cuts, int at, int count) {
    int start = cuts[at] + 1;
    if (garbledMark.length > 0
        && Arrays.equals(
            bytes, start, start + garbledMark.length, garbledMark, 0, garbledMark.length)) {
      return Kind.OTHER_ENCODING;
    }
    Kind kind = judgeByNames(bytes, cuts, at, count);
    return kind == Kind.ROW && hasWordsForValues(bytes, cuts, at, count) ? Kind.OTHER_HEADER : kind;
  }

  /**
   * Whether it is a header with new names: its fields all differ, none is a number or fits its
   * type, and two typed ones hold words. One such word could stand for a missing value, as in
   * {@code bob,unknown}, so it counts only beside a name.
   */
  private boolean hasWordsForValues(byte[] bytes, int[] cuts, int at, int count) {
    if (!mayLackValues(bytes, cuts, at, count) || !mayBeNames(bytes, cuts, at, count)) {
      return false;
    }
    List<String> values = texts(bytes, cuts, at, count);
    List<String> words = typed.fields().mapToObj(values::get).filter(this::mayBeAName).toList();
    if (IntStream.range(at, at + count).anyMatch(cut -> isName(bytes, cuts, cut))) {
      return !words.isEmpty();
    }
    return words.size() > 1
        && !words.stream().map(FalseRows::fold).allMatch(WITHHELD.asMatchPredicate());
  }

  /** Whether a whole record's fields all differ, and none is blank, a number or fits its type. */
  boolean mayBeNames(byte[] bytes, int[] cuts, int at, int count) {
    if (typed.anyHolds(field -> text(bytes, cuts, at + field))
        || hasANumber(bytes, cuts, at, count)) {
      return false;
    }
    List<String> values = texts(bytes, cuts, at, count);
    // Pandas gives its first column no name.
    return values.stream().skip(1).noneMatch(String::isBlank)
        && values.stream().map(FalseRows::fold).distinct().count() == count;
  }

  private boolean mayBeAName(String value) {
    return word.matcher(value).matches() && !NO_VALUE.matcher(fold(value)).matches();
  }

  private List<String> texts(byte[] bytes, int[] cuts, int at, int count) {
    return IntStream.range(at, at + count).mapToObj(cut -> text(bytes, cuts, cut)).toList();
  }

  private String text(byte[] bytes, int[] cuts, int cut) {
    return dialect.text(bytes, dialect.valueStart(bytes, cuts[cut] + 1), cuts[cut + 1]);
  }

  private Kind judgeByNames(byte[] bytes, int[] cuts, int at, int count) {
    int empty = 0;
    int others = 0;
    int inPlace = 0;
    Set<String> seen = Set.of();
    for (int field = 0; field < count; field++) {
      String name = nameIn(bytes, cuts, at + field);
      if (name == null) {
        if (2 * ++others > count) {
          return Kind.ROW;
        }
        continue;
      }
      inPlace += name.equals(names.get(field)) ? 1 : 0;
      if (!name.isEmpty()) {
        seen = seen.isEmpty() ? new HashSet<>() : seen;
        seen.add(name);
      } else if (isEmpty(bytes, cuts[at + field] + 1, cuts[at + field + 1])) {
        empty++;
      }
    }
    if (seen.isEmpty()) {
      // In a file of one column, two quotes are an empty string.
      return empty == count && (count > 1 || bytes[cuts[at] + 1] != quote) ? Kind.EMPTY : Kind.ROW;
    }
    if (inPlace == names.size()) {
      return Kind.SAME_HEADER;
    }
    // Where only half are names, they must have moved, and nothing else may look like a value.
    boolean doubtful =
        2 * seen.size() > count
            || (2 * seen.size() == count
                && inPlace < seen.size()
                && !hasANumber(bytes, cuts, at, count));
    return seen.size() > 1 && doubtful ? Kind.OTHER_HEADER : Kind.ROW;
  }

  /** Whether some field that is no name starts as a number or a date does. */
  private boolean hasANumber(byte[] bytes, int[] cuts, int at, int count) {
    for (int cut = at; cut < at + count; cut++) {
      if (NUMBER.matcher(text(bytes, cuts, cut)).lookingAt() && !isName(bytes, cuts, cut)) {
        return true;
      }
    }
    return false;
  }

  /** Whether the first fields of a record hold two of the names. */
  boolean hasTwoNames(byte[] bytes, int[] cuts, int at, int count) {
    Set<String> seen = new HashSet<>();
    for (int cut = at; cut < at + count; cut++) {
      if (isName(bytes, cuts, cut)) {
        seen.add(nameIn(bytes, cuts, cut));
      }
    }
    return seen.size() > 1;
  }

  /** Whether the field after a cut is one of the names. */
  boolean isName(byte[] bytes, int[] cuts, int cut) {
    String name = nameIn(bytes, cuts, cut);
    return name != null && !name.isEmpty();
  }

  /** The name that the field after a cut holds, or an empty string if it holds only spaces. */
  private @Nullable String nameIn(byte[] bytes, int[] cuts, int cut) {
    int from = cuts[cut] + 1;
    int to = cuts[cut + 1];
    while (from < to && bytes[from] == ' ') {
      from++;
    }
    while (from < to && bytes[to - 1] == ' ') {
      to--;
    }
    int quotes = to - from > 1 && bytes[from] == quote && bytes[to - 1] == quote ? 1 : 0;
    int length = to - from - 2 * quotes;
    if (length == 0) {
      return "";
    }
    boolean padded = bytes[to - 1 - quotes] == ' ';
    if (!padded && (lengths[bytes[from + quotes] & 0xff] >>> length & 1) == 0) {
      return null;
    }
    String text =
        fold(quotes == 0 ? new String(bytes, from, length, UTF_8) : dialect.text(bytes, from, to));
    return nameSet.contains(text) || text.isEmpty() ? text : null;
  }

  private boolean isEmpty(byte[] bytes, int from, int to) {
    int index = from;
    while (index < to && bytes[index] == ' ') {
      index++;
    }
    return index == to || (to - index == 2 && bytes[index] == quote);
  }
}
