package dev.mayfly.operators.function;

import dev.mayfly.api.data.Vector;
import io.airlift.jcodings.specific.NonStrictUTF8Encoding;
import io.airlift.joni.Matcher;
import io.airlift.joni.Option;
import io.airlift.joni.Region;
import io.airlift.joni.Syntax;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Regular expressions on the library that Trino uses, since RE2 differs from it in classes, anchors
 * and empty matches. It keeps the last pattern, so one thread uses it.
 */
final class JoniRegex {
  private io.airlift.joni.@Nullable Regex last;
  private byte[] lastWritten = {};

  void matches(Vector[] in, int row, Vector out) {
    byte[] text = bytes(in[0], row);
    out.appendLong(find(pattern(in, row).matcher(text), 0, text) ? 1 : 0);
  }

  /** Yields the whole match or a group of it, and null if there is none. */
  void extract(Vector[] in, int row, Vector out) {
    var pattern = pattern(in, row);
    int group = existing(pattern, in.length == 3 ? in[2].getLong(row) : 0);
    byte[] text = bytes(in[0], row);
    Matcher matcher = pattern.matcher(text);
    Region groups = find(matcher, 0, text) ? matcher.getEagerRegion() : null;
    if (groups == null || groups.beg[group] < 0) {
      out.appendNull();
    } else {
      out.appendUtf8(text, groups.beg[group], groups.end[group] - groups.beg[group]);
    }
  }

  /** Replaces every match, by default with nothing. */
  void replace(Vector[] in, int row, Vector out) {
    var pattern = pattern(in, row);
    byte[] text = bytes(in[0], row);
    byte[] template = in.length == 3 ? bytes(in[2], row) : new byte[0];
    Matcher matcher = pattern.matcher(text);
    var result = new ByteArrayOutputStream();
    int copied = 0;
    for (int from = 0; find(matcher, from, text); ) {
      result.write(text, copied, matcher.getBegin() - copied);
      substitute(pattern, template, matcher.getEagerRegion(), text, result);
      TextFunctions.requireRoom(out, result.size());
      copied = matcher.getEnd();
      from =
          copied > matcher.getBegin()
              ? copied
              : copied < text.length ? CodePoints.next(text, copied) : copied + 1;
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
  private static boolean find(Matcher matcher, int from, byte[] text) {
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
