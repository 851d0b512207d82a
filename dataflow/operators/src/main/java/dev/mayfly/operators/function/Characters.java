package dev.mayfly.operators.function;

import static dev.mayfly.api.data.Type.BIGINT;
import static dev.mayfly.api.data.Type.BOOLEAN;
import static dev.mayfly.api.data.Type.INTEGER;
import static dev.mayfly.api.data.Type.VARCHAR;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The functions that look at a text one character after another. */
final class Characters {
  private static final List<Type> TEXT = List.of(VARCHAR);
  private static final List<Type> TWO_TEXTS = List.of(VARCHAR, VARCHAR);

  /** As in Trino, since the time grows with the product of the lengths. */
  private static final long MOST_EDIT_STEPS = 1_000_000;

  /** The Soundex digit of each letter from A. */
  private static final String SOUNDS = "01230120022455012623010202";

  private Characters() {}

  static @Nullable Definition find(String name) {
    return switch (name) {
      case "chr" -> Definition.of(VARCHAR, List.of(BIGINT), Characters::character).failing();
      case "codepoint" -> Definition.of(INTEGER, TEXT, Characters::codePoint).failing();
      case "hamming_distance" -> Definition.of(BIGINT, TWO_TEXTS, Characters::hamming).failing();
      case "levenshtein_distance" ->
          Definition.of(BIGINT, TWO_TEXTS, Characters::levenshtein).failing();
      case "luhn_check" -> Definition.of(BOOLEAN, TEXT, Characters::luhn).failing();
      case "soundex" -> Definition.of(VARCHAR, TEXT, Characters::soundex).failing();
      case "normalize" ->
          Definition.of(VARCHAR, TWO_TEXTS, Characters::normalize).lastIsOptional().failing();
      case "translate" ->
          Definition.of(VARCHAR, List.of(VARCHAR, VARCHAR, VARCHAR), Characters::translate);
      case "strpos of instance" ->
          Definition.of(BIGINT, List.of(VARCHAR, VARCHAR, BIGINT), Characters::position).failing();
      case "replace nothing" -> Definition.of(VARCHAR, TWO_TEXTS, Characters::interleave).failing();
      case "character at" ->
          Definition.of(
              VARCHAR,
              List.of(VARCHAR, BIGINT),
              (in, row, out) ->
                  out.append(
                      IntStream.of(of(in[0], row))
                          .skip(in[1].getLong(row) - 1)
                          .mapToObj(Character::toString)
                          .findFirst()
                          .orElse(null)));
      default -> null;
    };
  }

  private static void interleave(Vector[] in, int row, Vector out) {
    String filler = in[1].getString(row);
    int[] text = of(in[0], row);
    TextFunctions.requireRoom(out, (text.length + 1.0) * filler.length());
    out.appendString(
        filler
            + IntStream.of(text)
                .mapToObj(character -> Character.toString(character) + filler)
                .collect(Collectors.joining()));
  }

  private static int[] of(Vector texts, int row) {
    String text = texts.getString(row);
    int[] characters = new int[text.codePointCount(0, text.length())];
    for (int index = 0, at = 0; index < characters.length; index++) {
      characters[index] = text.codePointAt(at);
      at += Character.charCount(characters[index]);
    }
    return characters;
  }

  private static void character(Vector[] in, int row, Vector out) {
    long code = in[0].getLong(row);
    if (code < 0
        || code > Character.MAX_CODE_POINT
        || Character.getType((int) code) == Character.SURROGATE) {
      throw new ArithmeticException("No character has the code " + code);
    }
    out.appendString(Character.toString((int) code));
  }

  private static void codePoint(Vector[] in, int row, Vector out) {
    int[] text = of(in[0], row);
    if (text.length != 1) {
      throw new ArithmeticException("CODEPOINT takes one character, not " + text.length);
    }
    out.appendLong(text[0]);
  }

  private static void hamming(Vector[] in, int row, Vector out) {
    int[] left = of(in[0], row);
    int[] right = of(in[1], row);
    if (left.length != right.length) {
      throw new ArithmeticException("HAMMING_DISTANCE takes texts of one length");
    }
    out.appendLong(IntStream.range(0, left.length).filter(at -> left[at] != right[at]).count());
  }

  private static void levenshtein(Vector[] in, int row, Vector out) {
    int[] left = of(in[0], row);
    int[] right = of(in[1], row);
    if ((long) left.length * right.length - Math.max(left.length, right.length) > MOST_EDIT_STEPS) {
      throw new ArithmeticException("The texts are too long for LEVENSHTEIN_DISTANCE");
    }
    int[] edits = new int[right.length + 1];
    Arrays.setAll(edits, length -> length);
    for (int character : left) {
      int diagonal = edits[0]++;
      for (int at = 1; at < edits.length; at++) {
        int replaced = diagonal + (character == right[at - 1] ? 0 : 1);
        diagonal = edits[at];
        edits[at] = Math.min(replaced, 1 + Math.min(edits[at], edits[at - 1]));
      }
    }
    out.appendLong(edits[right.length]);
  }

  private static void luhn(Vector[] in, int row, Vector out) {
    int[] text = of(in[0], row);
    int sum = 0;
    for (int at = 0; at < text.length; at++) {
      int digit = text[text.length - 1 - at] - '0';
      if (digit < 0 || digit > 9) {
        throw new ArithmeticException("LUHN_CHECK takes only digits");
      }
      sum += at % 2 == 0 ? digit : 2 * digit - (digit > 4 ? 9 : 0);
    }
    out.appendLong(text.length > 0 && sum % 10 == 0 ? 1 : 0);
  }

  private static void soundex(Vector[] in, int row, Vector out) {
    StringBuilder code = new StringBuilder();
    char last = 0;
    for (int letter :
        in[0]
            .getString(row)
            .toUpperCase(Locale.ROOT)
            .chars()
            .filter(Character::isLetter)
            .toArray()) {
      if (code.length() == 4) {
        break;
      } else if (letter > 'Z') {
        throw new ArithmeticException("SOUNDEX has no sound for " + Character.toString(letter));
      }
      char sound = SOUNDS.charAt(letter - 'A');
      if (code.isEmpty() || (sound != '0' && sound != last)) {
        code.append(code.isEmpty() ? (char) letter : sound);
      }
      last = letter == 'H' || letter == 'W' ? last : sound;
    }
    out.appendString(code.isEmpty() ? "" : code + "0".repeat(4 - code.length()));
  }

  private static void normalize(Vector[] in, int row, Vector out) {
    String form = in.length == 1 ? "NFC" : in[1].getString(row);
    if (!List.of("NFC", "NFD", "NFKC", "NFKD").contains(form)) {
      throw new ArithmeticException("A normal form is NFC, NFD, NFKC or NFKD");
    }
    out.appendString(Normalizer.normalize(in[0].getString(row), Normalizer.Form.valueOf(form)));
  }

  /** A character that has no counterpart is dropped. */
  private static void translate(Vector[] in, int row, Vector out) {
    String from = in[1].getString(row);
    int[] to = of(in[2], row);
    StringBuilder result = new StringBuilder();
    for (int character : of(in[0], row)) {
      int found = from.indexOf(character);
      if (found < 0) {
        result.appendCodePoint(character);
      } else if (from.codePointCount(0, found) < to.length) {
        result.appendCodePoint(to[from.codePointCount(0, found)]);
      }
    }
    out.appendString(result.toString());
  }

  /** Instances may overlap, and a negative one counts from the end. */
  private static void position(Vector[] in, int row, Vector out) {
    String text = in[0].getString(row);
    String part = in[1].getString(row);
    long instance = in[2].getLong(row);
    if (instance == 0) {
      throw new ArithmeticException("The first instance has the number 1, not 0");
    }
    int at = instance > 0 ? text.indexOf(part) : text.lastIndexOf(part);
    for (long seen = Long.signum(instance);
        seen != instance && at >= 0 && !part.isEmpty();
        seen += Long.signum(instance)) {
      at = instance > 0 ? text.indexOf(part, at + 1) : text.lastIndexOf(part, at - 1);
    }
    out.appendLong(part.isEmpty() ? 1 : at < 0 ? 0 : text.codePointCount(0, at) + 1);
  }
}
