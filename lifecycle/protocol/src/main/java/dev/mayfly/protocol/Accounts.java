package dev.mayfly.protocol;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.FromWorker;

/** Which attempt the account in a worker's message belongs to. */
public final class Accounts {
  private Accounts() {}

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
