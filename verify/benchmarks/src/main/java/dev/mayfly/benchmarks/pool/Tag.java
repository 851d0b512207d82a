package dev.mayfly.benchmarks.pool;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Locale;
import java.util.SplittableRandom;

/**
 * The text by which one wide file's keys differ from another's. The pool holds {@link #BLANKS} in
 * its place, each of which stands for one of its characters and occurs nowhere else.
 */
record Tag(int file) {
  static final String BLANKS = "!#$^*~|<>[];`@";

  /** The file's number and its {@link #shift}. The rest of a tag is constant. */
  static final int DIGITS = 11;

  /** The part of a tag that is in a quiet account's key. */
  static final String ACCOUNT_BLANKS = BLANKS.substring(9);

  static final String END = "-k-";
  static final int SHIFTS = 100;

  /** The last two digits of the file's quiet accounts. */
  int shift() {
    return new SplittableRandom(file).nextInt(SHIFTS);
  }

  byte[] text() {
    return String.format(Locale.ROOT, "%09d%02d%s", file, shift(), END).getBytes(US_ASCII);
  }

  /** Which character of a tag a byte stands for, or -1. */
  static int blank(byte character) {
    return BLANKS.indexOf(character);
  }
}
