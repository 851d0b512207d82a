package dev.mayfly.protocol;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.FromWorker;
import java.util.Map;

/** Which attempt the account in a worker's message belongs to. */
public final class Accounts {
  private static final int MOST_OPERATORS = 64;
  private static final int LONGEST_OPERATOR = 60;

  private Accounts() {}

  /** Whether an attempt or a stage that has counted these operators may count this one too. */
  public static boolean hasRoomFor(String operator, Map<String, ?> counted) {
    return counted.containsKey(operator)
        || (counted.size() < MOST_OPERATORS && operator.length() <= LONGEST_OPERATOR);
  }

  /** Zero for a message that can carry no account. */
  public static long tokenOf(FromWorker message) {
    if (message.hasCommit()) {
      return message.getCommit().getLease().getToken();
    }
    return message.hasFailure()
        ? message.getFailure().getLease().getToken()
        : message.getHeartbeat().getToken();
  }

  /** Whether the message is its attempt's last word. */
  public static boolean endsAttempt(FromWorker message) {
    return message.hasFailure() || message.getCommit().getKind() != Commit.Kind.PERIODIC;
  }
}
