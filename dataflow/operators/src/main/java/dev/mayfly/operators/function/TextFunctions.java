package dev.mayfly.operators.function;

import static dev.mayfly.api.data.Type.BIGINT;
import static dev.mayfly.api.data.Type.BOOLEAN;
import static dev.mayfly.api.data.Type.VARCHAR;
import static dev.mayfly.operators.function.CodePoints.end;
import static dev.mayfly.operators.function.CodePoints.start;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.UnsupportedValueException;
import dev.mayfly.api.data.Vector;
import dev.mayfly.operators.expression.Evaluator;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Functions of text. Positions and lengths count code points, from 1. */
public final class TextFunctions {
  /** The most characters in a value that padding, repeating or replacing makes. */
  private static final int MAX_LENGTH = 16 << 20;

  private static final List<Type> TEXT = List.of(VARCHAR);
  private static final List<Type> TWO_TEXTS = List.of(VARCHAR, VARCHAR);
  private static final List<Type> THREE_TEXTS = List.of(VARCHAR, VARCHAR, VARCHAR);
  private static final List<Type> TEXT_AND_COUNT = List.of(VARCHAR, BIGINT);

  private TextFunctions() {}

  /** The function of that name, or null. */
  public static @Nullable Definition find(String name) {
    return switch (name) {
      case "lower" -> Definition.ofVectors(VARCHAR, TEXT, LetterCase.lower());
      case "upper" -> Definition.ofVectors(VARCHAR, TEXT, LetterCase.upper());
      case "trino lower" -> Definition.ofVectors(VARCHAR, TEXT, LetterCase.eachLower());
      case "trino upper" -> Definition.ofVectors(VARCHAR, TEXT, LetterCase.eachUpper());
      case "fold case" -> Definition.ofVectors(VARCHAR, TEXT, LetterCase.folded());
      case "reverse" -> Definition.of(VARCHAR, TEXT, TextFunctions::reverse);
      case "md5" -> digest("MD5");
      case "sha1" -> digest("SHA-1");
      case "sha256" -> digest("SHA-256");
      case "length" ->
          Definition.of(BIGINT, TEXT, (in, row, out) -> out.appendLong(length(in[0], row)));
      case "octet_length" ->
          Definition.of(
              BIGINT, TEXT, (in, row, out) -> out.appendLong(CodePoints.size(in[0], row)));
      case "||" -> Definition.of(VARCHAR, TWO_TEXTS, TextFunctions::concatenate);
      case "substring" ->
          Definition.of(VARCHAR, List.of(VARCHAR, BIGINT, BIGINT), TextFunctions::substring)
              .lastIsOptional()
              .failing();
      case "substr", "trino substr" ->
          Definition.of(
                  VARCHAR,
                  List.of(VARCHAR, BIGINT, BIGINT),
                  name.equals("substr") ? TextFunctions::substr : TextFunctions::substrWithin)
              .lastIsOptional()
              .failing();
      case "left" ->
          Definition.of(VARCHAR, TEXT_AND_COUNT, (in, row, out) -> side(in, row, out, true));
      case "right" ->
          Definition.of(VARCHAR, TEXT_AND_COUNT, (in, row, out) -> side(in, row, out, false));
      case "btrim" -> trimming(true, true);
      case "ltrim" -> trimming(true, false);
      case "rtrim" -> trimming(false, true);
      case "lpad" -> padding(true);
      case "rpad" -> padding(false);
      case "repeat" -> Definition.of(VARCHAR, TEXT_AND_COUNT, TextFunctions::repeat).failing();
      case "replace" -> Definition.of(VARCHAR, THREE_TEXTS, TextFunctions::replace).failing();
      case "split_part" -> splitting(false);
      case "split_part or null" -> splitting(true);
      case "strpos" ->
          Definition.of(BIGINT, TWO_TEXTS, (in, row, out) -> out.appendLong(position(in, row)));
      case "contains" ->
          Definition.of(
              BOOLEAN, TWO_TEXTS, (in, row, out) -> out.appendLong(position(in, row) > 0 ? 1 : 0));
      case "starts_with" ->
          Definition.of(
              BOOLEAN, TWO_TEXTS, (in, row, out) -> occursAt(in, row, out, start(in[0], row)));
      case "ends_with" ->
          Definition.of(
              BOOLEAN,
              TWO_TEXTS,
              (in, row, out) ->
                  occursAt(in, row, out, end(in[0], row) - CodePoints.size(in[1], row)));
      case "like" -> Definition.ofVectors(BOOLEAN, TWO_TEXTS, Like::applyToAll);
      case "like escape" -> Definition.of(BOOLEAN, THREE_TEXTS, Like::apply).failing();
      case "regexp_matches" -> Definition.of(BOOLEAN, TWO_TEXTS, new Regex()::matches).failing();
      case "regexp_extract" ->
          Definition.of(VARCHAR, List.of(VARCHAR, VARCHAR, BIGINT), new Regex()::extract)
              .lastIsOptional()
              .failing();
      case "regexp_replace" ->
          Definition.of(VARCHAR, List.of(VARCHAR, VARCHAR, VARCHAR, VARCHAR), new Regex()::replace)
              .lastIsOptional()
              .failing();
      default -> null;
    };
  }

  private static void reverse(Vector[] in, int row, Vector out) {
    out.appendString(new StringBuilder(in[0].getString(row)).reverse().toString());
  }

  private static Definition digest(String algorithm) {
    try {
      MessageDigest digest = MessageDigest.getInstance(algorithm);
      return Definition.of(
          VARCHAR,
          TEXT,
          (in, row, out) -> {
            digest.update(in[0].bytes(), start(in[0], row), CodePoints.size(in[0], row));
            out.appendString(HexFormat.of().formatHex(digest.digest()));
          });
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private static int length(Vector text, int row) {
    return CodePoints.count(text.bytes(), start(text, row), end(text, row));
  }

  /** Adds bytes to the end of the last value. */
  private static void extend(Vector out, byte[] bytes, int from, int to) {
    int end = out.offsets()[out.size()];
    out.reserveBytes(Math.addExact(end, to - from));
    System.arraycopy(bytes, from, out.bytes(), end, to - from);
    out.offsets()[out.size()] = end + to - from;
  }

  private static void extend(Vector out, Vector text, int row) {
    extend(out, text.bytes(), start(text, row), end(text, row));
  }

  static void requireRoom(Vector out, double length) {
    if (length > MAX_LENGTH || out.usedBytes() > Evaluator.MOST_BYTES) {
      throw new UnsupportedValueException("A function makes more text than fits in a worker");
    }
  }

  private static void concatenate(Vector[] in, int row, Vector out) {
    out.appendFrom(in[0], row);
    extend(out, in[1], row);
  }

  /** Joins the texts that are not null, with the first argument between them. */
  static void joinTexts(Vector[] in, int rows, Vector out) {
    for (int row = 0; row < rows; row++) {
      if (in[0].isNull(row)) {
        out.appendNull();
        continue;
      }
      out.appendEmpty(1);
      for (int part = 1, joined = 0; part < in.length; part++) {
        if (!in[part].isNull(row)) {
          if (joined++ > 0) {
            extend(out, in[0], row);
          }
          extend(out, in[part], row);
        }
      }
    }
  }

  /** Appends the code points {@code [from, to)}, counted from 0, as far as the text has them. */
  private static void slice(Vector text, int row, long from, long to, Vector out) {
    int first = CodePoints.skip(text.bytes(), start(text, row), end(text, row), from);
    int last =
        CodePoints.skip(text.bytes(), first, end(text, row), Math.max(0, to) - Math.max(0, from));
    out.appendUtf8(text.bytes(), first, last - first);
  }

  /** No text is longer than an int, so this changes no result, and sums cannot overflow. */
  private static long count(Vector counts, int row) {
    return Math.clamp(counts.getLong(row), Long.MIN_VALUE / 2, Long.MAX_VALUE / 2);
  }

  private static void substring(Vector[] in, int row, Vector out) {
    takeFrom(in, row, count(in[1], row) - 1, out);
  }

  private static void substr(Vector[] in, int row, Vector out) {
    takeFrom(in, row, fromEitherEnd(in, row), out);
  }

  /** The result is empty if the start is outside the text, or the length is negative. */
  private static void substrWithin(Vector[] in, int row, Vector out) {
    long from = fromEitherEnd(in, row);
    if (from < 0 || (in.length == 3 && in[2].getLong(row) < 0)) {
      out.appendEmpty(1);
    } else {
      takeFrom(in, row, from, out);
    }
  }

  /** A negative start counts from the end. */
  private static long fromEitherEnd(Vector[] in, int row) {
    long start = count(in[1], row);
    return start < 0 ? length(in[0], row) + start : start - 1;
  }

  private static void takeFrom(Vector[] in, int row, long from, Vector out) {
    if (in.length == 3 && in[2].getLong(row) < 0) {
      throw new ArithmeticException("The length of a SUBSTRING is " + in[2].getLong(row));
    }
    slice(in[0], row, from, in.length == 3 ? from + count(in[2], row) : Long.MAX_VALUE, out);
  }

  /** A negative count says how much to drop from the other side. */
  private static void side(Vector[] in, int row, Vector out, boolean left) {
    long length = length(in[0], row);
    long count = count(in[1], row);
    long kept = count < 0 ? length + count : count;
    slice(in[0], row, left ? 0 : length - kept, left ? kept : length, out);
  }

  private static Definition trimming(boolean leading, boolean trailing) {
    return Definition.of(
            VARCHAR,
            TWO_TEXTS,
            (in, row, out) -> {
              byte[] bytes = in[0].bytes();
              int from = start(in[0], row);
              int to = end(in[0], row);
              while (leading && from < to && isTrimmed(in, row, from)) {
                from = CodePoints.next(bytes, from);
              }
              while (trailing && from < to && isTrimmed(in, row, CodePoints.previous(bytes, to))) {
                to = CodePoints.previous(bytes, to);
              }
              out.appendUtf8(bytes, from, to - from);
            })
        .lastIsOptional();
  }

  private static boolean isTrimmed(Vector[] in, int row, int at) {
    byte[] bytes = in[0].bytes();
    if (in.length == 1) {
      return bytes[at] == ' ';
    }
    byte[] set = in[1].bytes();
    for (int each = start(in[1], row); each < end(in[1], row); each = CodePoints.next(set, each)) {
      if (Arrays.equals(
          bytes, at, CodePoints.next(bytes, at), set, each, CodePoints.next(set, each))) {
        return true;
      }
    }
    return false;
  }

  private static Definition padding(boolean before) {
    return Definition.of(
            VARCHAR,
            List.of(VARCHAR, BIGINT, VARCHAR),
            (in, row, out) -> {
              long wanted = count(in[1], row);
              long missing = wanted - length(in[0], row);
              int fill = length(in[2], row);
              if (missing <= 0 || fill == 0) {
                slice(in[0], row, 0, wanted, out);
                return;
              }
              requireRoom(out, (double) wanted);
              slice(in[0], row, 0, before ? 0 : wanted, out);
              for (int from = start(in[2], row); missing > 0; missing -= fill) {
                extend(
                    out,
                    in[2].bytes(),
                    from,
                    CodePoints.skip(in[2].bytes(), from, end(in[2], row), missing));
              }
              if (before) {
                extend(out, in[0], row);
              }
            })
        .failing();
  }

  private static void repeat(Vector[] in, int row, Vector out) {
    long times = CodePoints.size(in[0], row) == 0 ? 0 : in[1].getLong(row);
    requireRoom(out, (double) times * length(in[0], row));
    out.appendEmpty(1);
    for (long time = 0; time < times; time++) {
      extend(out, in[0], row);
    }
  }

  /** Where the second argument next occurs in the first, or -1. Empty text occurs nowhere. */
  private static int occurrence(Vector[] in, int row, int from) {
    return CodePoints.size(in[1], row) == 0
        ? -1
        : CodePoints.find(in[0].bytes(), from, end(in[0], row), in[1], row);
  }

  private static void replace(Vector[] in, int row, Vector out) {
    out.appendEmpty(1);
    int from = start(in[0], row);
    for (int at = occurrence(in, row, from); at >= 0; at = occurrence(in, row, from)) {
      requireRoom(out, 0);
      extend(out, in[0].bytes(), from, at);
      extend(out, in[2], row);
      from = at + CodePoints.size(in[1], row);
    }
    extend(out, in[0].bytes(), from, end(in[0], row));
  }

  private static Definition splitting(boolean orNull) {
    return Definition.of(
        VARCHAR,
        List.of(VARCHAR, VARCHAR, BIGINT),
        (in, row, out) -> splitPart(in, row, orNull, out));
  }

  /** A negative number counts from the end. */
  private static void splitPart(Vector[] in, int row, boolean orNull, Vector out) {
    int step = CodePoints.size(in[1], row);
    int from = start(in[0], row);
    long wanted = in[2].getLong(row);
    if (wanted < 0) {
      wanted += 2;
      for (int at = occurrence(in, row, from); at >= 0; at = occurrence(in, row, at + step)) {
        wanted++;
      }
    }
    byte[] bytes = in[0].bytes();
    byte[] separator = in[1].bytes();
    int start = start(in[1], row);
    int end = end(in[0], row);
    int to = step == 0 ? -1 : CodePoints.find(bytes, from, end, separator, start, step);
    for (; wanted > 1 && to >= 0; wanted--) {
      from = to + step;
      to = CodePoints.find(bytes, from, end, separator, start, step);
    }
    if (wanted != 1 && orNull) {
      out.appendNull();
    } else {
      out.appendUtf8(bytes, from, wanted != 1 ? 0 : (to < 0 ? end : to) - from);
    }
  }

  private static int position(Vector[] in, int row) {
    int at = CodePoints.find(in[0].bytes(), start(in[0], row), end(in[0], row), in[1], row);
    return at < 0 ? 0 : 1 + CodePoints.count(in[0].bytes(), start(in[0], row), at);
  }

  private static void occursAt(Vector[] in, int row, Vector out, int at) {
    boolean occurs =
        at >= start(in[0], row)
            && CodePoints.startsWith(in[0].bytes(), at, end(in[0], row), in[1], row);
    out.appendLong(occurs ? 1 : 0);
  }
}
