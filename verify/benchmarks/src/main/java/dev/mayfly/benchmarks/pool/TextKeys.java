package dev.mayfly.benchmarks.pool;

import java.util.HexFormat;

/** Accounts as text, such as {@code acct42-k-9e3779b9}. The digits are the id's last two. */
final class TextKeys {
  private static final String START = "acct";
  private static final int SCRAMBLE = 0x9E3779B9;

  /** Its product with {@link #SCRAMBLE} is 1. */
  private static final int UNSCRAMBLE = 0x144CBC89;

  private TextKeys() {}

  static String of(int account) {
    int last = account % Tag.SHIFTS;
    return withMiddle(account, (last < 10 ? "0" : "") + last + Tag.END);
  }

  static String withMiddle(int account, String middle) {
    return START + middle + HexFormat.of().toHexDigits(account / Tag.SHIFTS * SCRAMBLE);
  }

  static int account(String key) {
    int last = Integer.parseInt(key, START.length(), START.length() + 2, 10);
    return HexFormat.fromHexDigits(key, key.length() - 8, key.length()) * UNSCRAMBLE * Tag.SHIFTS
        + last;
  }
}
