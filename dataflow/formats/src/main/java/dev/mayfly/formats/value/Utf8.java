package dev.mayfly.formats.value;

/**
 * Checks text that is kept as bytes, with a state machine that has no branches. A state is a shift:
 * the six bits at that place in a byte's entry of {@link #STEPS} are the next state.
 */
public final class Utf8 {
  private static final int BROKEN = 0;
  private static final int WHOLE = 6;
  private static final int LACKS_ONE = 12;
  private static final int LACKS_TWO = 18;
  private static final int LACKS_THREE = 24;
  private static final int AFTER_E0 = 30;
  private static final int AFTER_ED = 36;
  private static final int AFTER_F0 = 42;
  private static final int AFTER_F4 = 48;
  private static final int STATE_BITS = 63;
  private static final int BLOCK = 4 * Long.BYTES;
  private static final long[] STEPS = new long[256];

  static {
    allow(WHOLE, 0x00, 0x7f, WHOLE);
    allow(WHOLE, 0xc2, 0xdf, LACKS_ONE);
    allow(WHOLE, 0xe1, 0xec, LACKS_TWO);
    allow(WHOLE, 0xee, 0xef, LACKS_TWO);
    allow(WHOLE, 0xf1, 0xf3, LACKS_THREE);
    allow(LACKS_ONE, 0x80, 0xbf, WHOLE);
    allow(LACKS_TWO, 0x80, 0xbf, LACKS_ONE);
    allow(LACKS_THREE, 0x80, 0xbf, LACKS_TWO);
    // These rule out overlong forms, surrogates and what lies past U+10FFFF.
    allow(WHOLE, 0xe0, 0xe0, AFTER_E0);
    allow(AFTER_E0, 0xa0, 0xbf, LACKS_ONE);
    allow(WHOLE, 0xed, 0xed, AFTER_ED);
    allow(AFTER_ED, 0x80, 0x9f, LACKS_ONE);
    allow(WHOLE, 0xf0, 0xf0, AFTER_F0);
    allow(AFTER_F0, 0x90, 0xbf, LACKS_TWO);
    allow(WHOLE, 0xf4, 0xf4, AFTER_F4);
    allow(AFTER_F4, 0x80, 0x8f, LACKS_TWO);
  }

  private Utf8() {}

  private static void allow(int state, int first, int last, int next) {
    for (int b = first; b <= last; b++) {
      STEPS[b] |= (long) next << state;
    }
  }

  /** Whether {@code [from, to)} is all ASCII. */
  public static boolean isAscii(byte[] bytes, int from, int to) {
    int at = from;
    for (; at + BLOCK <= to; at += BLOCK) {
      if (hasHighBit(bytes, at)) {
        return false;
      }
    }
    int bits = 0;
    for (; at < to; at++) {
      bits |= bytes[at];
    }
    return bits >= 0;
  }

  private static boolean hasHighBit(byte[] bytes, int block) {
    long bits = Words.at(bytes, block) | Words.at(bytes, block + 8);
    bits |= Words.at(bytes, block + 16) | Words.at(bytes, block + 24);
    return (bits & Words.HIGH_BITS) != 0;
  }

  /** Whether {@code [from, to)} is well-formed UTF-8. */
  public static boolean isValid(byte[] bytes, int from, int to) {
    long state = WHOLE;
    int at = from;
    for (; at + BLOCK <= to; at += BLOCK) {
      if (hasHighBit(bytes, at) || (state & STATE_BITS) != WHOLE) {
        state = run(state, bytes, at, at + BLOCK);
      }
    }
    return (run(state, bytes, at, to) & STATE_BITS) == WHOLE;
  }

  private static long run(long start, byte[] bytes, int from, int to) {
    long state = start;
    for (int at = from; at < to; at++) {
      state = STEPS[bytes[at] & 0xff] >>> state;
    }
    return state;
  }

  /**
   * Returns the index after the character of several bytes at an index, or -1 if it is none. Some
   * ASCII character must come later in the array.
   */
  public static int pastSequence(byte[] bytes, int from) {
    long state = bytes[from] < 0 ? WHOLE : BROKEN;
    int at = from;
    do {
      state = (STEPS[bytes[at++] & 0xff] >>> state) & STATE_BITS;
    } while (state > WHOLE);
    return state == WHOLE ? at : -1;
  }
}
