package dev.mayfly.operators.function;

import dev.mayfly.api.data.Members;
import dev.mayfly.api.data.NestedBuilder;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.UnsupportedValueException;
import dev.mayfly.api.data.Vector;
import dev.mayfly.operators.expression.ScalarFunction;
import io.airlift.jcodings.specific.NonStrictUTF8Encoding;
import io.airlift.joni.Matcher;
import io.airlift.joni.Option;
import io.airlift.joni.Region;
import io.airlift.joni.Syntax;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Regular expressions on the library that Trino uses, since RE2 differs from it in classes, anchors
 * and empty matches. It keeps the last pattern, so one thread uses it.
 */
final class JoniRegex {
  private static final int MOST_MATCHES = 1_000_000;

  private io.airlift.joni.@Nullable Regex last;
  private byte[] lastWritten = {};

  private final NestedBuilder built = new NestedBuilder();
  private final Members members = new Members();
  private final Vector piece = new Vector(Type.VARCHAR);

  static @Nullable Definition find(String name) {
    if (!name.startsWith("regexp")) {
      return null;
    }
    JoniRegex regex = new JoniRegex();
    Type texts = Type.array(Type.VARCHAR);
    return switch (name) {
      case "regexp_like" -> define(Type.BOOLEAN, regex::matches);
      case "regexp_extract" -> define(Type.VARCHAR, regex::extract, Type.BIGINT);
      case "regexp_replace" -> define(Type.VARCHAR, regex::replace, Type.VARCHAR);
      case "regexp_count" ->
          define(
              Type.BIGINT,
              (in, row, out) ->
                  out.appendLong(all(regex.pattern(in, row), bytes(in[0], row), 0).size()));
      case "regexp_position" -> define(Type.INTEGER, regex::position, Type.BIGINT, Type.BIGINT);
      case "regexp_extract_all" -> define(texts, regex::extractAll, Type.BIGINT);
      case "regexp_split" -> define(texts, regex::split);
      case "regexp groups" -> define(Type.array(texts), regex::groups);
      case "regexp splice" -> define(Type.VARCHAR, regex::splice, texts);
      default -> null;
    };
  }

  /** A function of a text, a pattern and perhaps more. */
  private static Definition define(Type result, ScalarFunction.OfRow code, Type... optional) {
    return new Definition(
        Stream.concat(Stream.of(Type.VARCHAR, Type.VARCHAR), Stream.of(optional)).toList(),
        2,
        result,
        true,
        ScalarFunction.strict(code));
  }

  /** The groups of each match from a place on. */
  private static List<Region> all(io.airlift.joni.Regex pattern, byte[] text, int start) {
    List<Region> matches = new ArrayList<>();
    Matcher matcher = pattern.matcher(text);
    for (int from = start; search(matcher, from, text); from = after(matcher, text)) {
      if (matches.size() == MOST_MATCHES) {
        throw new UnsupportedValueException("A pattern has over a million matches in one text");
      }
      matches.add(matcher.getEagerRegion().clone());
    }
    return matches;
  }

  /** Where the search goes on. An empty match must not be found again. */
  private static int after(Matcher matcher, byte[] text) {
    int end = matcher.getEnd();
    return end > matcher.getBegin()
        ? end
        : end < text.length ? CodePoints.next(text, end) : end + 1;
  }

  private void position(Vector[] in, int row, Vector out) {
    long start = in.length > 2 ? in[2].getLong(row) : 1;
    long instance = in.length > 3 ? in[3].getLong(row) : 1;
    if (start < 1 || instance < 1) {
      throw new ArithmeticException("A start and an instance must be at least 1");
    }
    byte[] text = bytes(in[0], row);
    int at = 0;
    long place = 1;
    for (; place < start && at < text.length; place++) {
      at = CodePoints.next(text, at);
    }
    List<Region> matches = at == text.length ? List.of() : all(pattern(in, row), text, at);
    for (; instance <= matches.size() && at < matches.get((int) instance - 1).beg[0]; place++) {
      at = CodePoints.next(text, at);
    }
    out.appendLong(instance <= matches.size() ? place : -1);
  }

  private void extractAll(Vector[] in, int row, Vector out) {
    var pattern = pattern(in, row);
    int group = existing(pattern, in.length == 3 ? in[2].getLong(row) : 0);
    byte[] text = bytes(in[0], row);
    built.clear();
    for (Region match : all(pattern, text, 0)) {
      add(text, match.beg[group], match.end[group]);
    }
    built.appendTo(out);
  }

  private void split(Vector[] in, int row, Vector out) {
    byte[] text = bytes(in[0], row);
    int from = 0;
    built.clear();
    for (Region match : all(pattern(in, row), text, 0)) {
      add(text, from, match.beg[0]);
      from = match.end[0];
    }
    add(text, from, text.length);
    built.appendTo(out);
  }

  /** An array of its groups for each match. */
  private void groups(Vector[] in, int row, Vector out) {
    byte[] text = bytes(in[0], row);
    built.clear();
    for (Region match : all(pattern(in, row), text, 0)) {
      built.begin();
      for (int group = 1; group < match.numRegs; group++) {
        add(text, match.beg[group], match.end[group]);
      }
      built.end();
    }
    built.appendTo(out);
  }

  /** Replaces each match with an element of an array. It is null if one of those is. */
  private void splice(Vector[] in, int row, Vector out) {
    byte[] text = bytes(in[0], row);
    int from = 0;
    int member = 0;
    members.open(in[2], row);
    piece.clear();
    for (Region match : all(pattern(in, row), text, 0)) {
      piece.appendUtf8(text, from, match.beg[0] - from);
      members.appendTo(member++, piece);
      from = match.end[0];
    }
    piece.appendUtf8(text, from, text.length - from);
    if (piece.nulls() == null) {
      out.appendUtf8(piece.bytes(), 0, piece.offsets()[piece.size()]);
    } else {
      out.appendNull();
    }
  }

  /** Adds a part of a text, or null for a group that took no part in its match. */
  private void add(byte[] text, int from, int to) {
    if (from < 0) {
      built.addNull();
    } else {
      piece.clear();
      piece.appendUtf8(text, from, to - from);
      built.add(piece, 0);
    }
  }

  private void matches(Vector[] in, int row, Vector out) {
    byte[] text = bytes(in[0], row);
    out.appendLong(search(pattern(in, row).matcher(text), 0, text) ? 1 : 0);
  }

  /** Yields the whole match or a group of it, and null if there is none. */
  private void extract(Vector[] in, int row, Vector out) {
    var pattern = pattern(in, row);
    int group = existing(pattern, in.length == 3 ? in[2].getLong(row) : 0);
    byte[] text = bytes(in[0], row);
    Matcher matcher = pattern.matcher(text);
    Region groups = search(matcher, 0, text) ? matcher.getEagerRegion() : null;
    if (groups == null || groups.beg[group] < 0) {
      out.appendNull();
    } else {
      out.appendUtf8(text, groups.beg[group], groups.end[group] - groups.beg[group]);
    }
  }

  /** Replaces every match, by default with nothing. */
  private void replace(Vector[] in, int row, Vector out) {
    var pattern = pattern(in, row);
    byte[] text = bytes(in[0], row);
    byte[] template = in.length == 3 ? bytes(in[2], row) : new byte[0];
    Matcher matcher = pattern.matcher(text);
    var result = new ByteArrayOutputStream();
    int copied = 0;
    for (int from = 0; search(matcher, from, text); from = after(matcher, text)) {
      result.write(text, copied, matcher.getBegin() - copied);
      substitute(pattern, template, matcher.getEagerRegion(), text, result);
      TextFunctions.requireRoom(out, result.size());
      copied = matcher.getEnd();
    }
    result.write(text, copied, text.length - copied);
    out.appendUtf8(result.toByteArray(), 0, result.size());
  }

  /** In the template, {@code $1} is a group, and a backslash makes the next character plain. */
  private static void substitute(
      io.airlift.joni.Regex pattern,
      byte[] template,
      Region groups,
      byte[] text,
      ByteArrayOutputStream result) {
    for (int at = 0; at < template.length; ) {
      byte next = template[at++];
      if (next != '$' && next != '\\') {
        result.write(next);
      } else if (next == '\\' && at < template.length) {
        result.write(template[at++]);
      } else if (isDigit(template, at)) {
        int group = existing(pattern, template[at++] - '0');
        while (isDigit(template, at)
            && 10 * group + template[at] - '0' <= pattern.numberOfCaptures()) {
          group = 10 * group + template[at++] - '0';
        }
        if (groups.beg[group] >= 0) {
          result.write(text, groups.beg[group], groups.end[group] - groups.beg[group]);
        }
      } else if (at < template.length && template[at] == '{') {
        throw new UnsupportedValueException(
            "A group's name in a replacement is not supported; use its number");
      } else {
        throw new ArithmeticException(
            "In a replacement, $ must go before a group's number, and \\ before a character");
      }
    }
  }

  private static boolean isDigit(byte[] text, int at) {
    return at < text.length && text[at] >= '0' && text[at] <= '9';
  }

  private static int existing(io.airlift.joni.Regex pattern, long group) {
    if (group < 0 || group > pattern.numberOfCaptures()) {
      throw new ArithmeticException("The pattern has no group " + group);
    }
    return (int) group;
  }

  /** The library backs up, so a search can be long, and must stop when its attempt does. */
  private static boolean search(Matcher matcher, int from, byte[] text) {
    try {
      return from <= text.length
          && matcher.searchInterruptible(from, text.length, Option.DEFAULT) >= 0;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("A search was interrupted", e);
    }
  }

  private io.airlift.joni.Regex pattern(Vector[] in, int row) {
    byte[] written = bytes(in[1], row);
    if (last == null || !Arrays.equals(written, lastWritten)) {
      try {
        last =
            new io.airlift.joni.Regex(
                written,
                0,
                written.length,
                Option.DEFAULT,
                NonStrictUTF8Encoding.INSTANCE,
                Syntax.Java,
                _ -> {});
      } catch (RuntimeException | StackOverflowError e) {
        throw new ArithmeticException(
            "Bad pattern '" + in[1].getString(row) + "': " + e.getMessage());
      }
      lastWritten = written;
    }
    return last;
  }

  private static byte[] bytes(Vector texts, int row) {
    return Arrays.copyOfRange(
        texts.bytes(), CodePoints.start(texts, row), CodePoints.end(texts, row));
  }
}
