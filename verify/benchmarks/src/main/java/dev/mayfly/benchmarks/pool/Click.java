package dev.mayfly.benchmarks.pool;

/** One row of the clickstream. */
public record Click(
    long ts, int account, int user, int category, int item, int bytes, int durationMs) {
  /** As {@code CREATE EXTERNAL TABLE} lists them. */
  public static final String COLUMNS =
      "ts BIGINT, account_id BIGINT, user_id BIGINT, url VARCHAR, bytes BIGINT, duration_ms BIGINT";

  public static final int DAYS = 7;
  public static final long DAY_MS = 86_400_000;
  public static final long FIRST_DAY = 20_454;
  public static final int USERS = 50_000_000;
  static final int MOST_BYTES = 200_000;
  static final int LONGEST_MS = 5_000;

  /** How many forms each row of the pool takes. They differ in the last three digits of ids. */
  static final int SHIFTS = 1_000;

  /** Accounts below this are so busy that the pool has them on nearly every day. */
  private static final int FIRST_SHIFTED_ACCOUNT = 10_000;

  /** From 0. */
  public int day() {
    return (int) (ts / DAY_MS - FIRST_DAY);
  }

  String url() {
    return "https://shop.example/c/" + category + "/item/" + item;
  }

  boolean shiftsAccount() {
    return account >= FIRST_SHIFTED_ACCOUNT;
  }

  /** The same click by a neighbouring user and account, which is about as likely. */
  Click shifted(int shift) {
    int other = shiftsAccount() ? rotate(account, shift) : account;
    return by(other, rotate(user, shift));
  }

  /** The same click at the same time of another day. */
  Click on(int day) {
    return new Click(
        (FIRST_DAY + day) * DAY_MS + ts % DAY_MS, account, user, category, item, bytes, durationMs);
  }

  Click by(int otherAccount, int otherUser) {
    return new Click(ts, otherAccount, otherUser, category, item, bytes, durationMs);
  }

  private static int rotate(int id, int shift) {
    return id - id % SHIFTS + (id + shift) % SHIFTS;
  }
}
