package dev.mayfly.worker.account;

import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.Heartbeat;
import dev.mayfly.protocol.Accounts;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Adds the account of a worker's latest attempt to each message about that attempt, as the message
 * leaves. So a repeated message has the newest account. Not thread-safe.
 */
public final class Bookkeeper {
  private final Processor processor;
  private @Nullable Ledger ledger;
  private long token;
  private Duration starved = Duration.ZERO;

  public Bookkeeper(Processor processor) {
    this.processor = processor;
  }

  /** Turns to an attempt that was granted at this value of {@link System#nanoTime}. */
  public void open(long newToken, Ledger newLedger, long grantedAt) {
    token = newToken;
    ledger = newLedger;
    starved = Duration.ZERO;
    newLedger.open(grantedAt, processor.read());
  }

  /** Takes all the time for which the host has kept the attempt from a core. */
  public void starved(Duration soFar) {
    starved = soFar;
  }

  /** Books the time so far, so that none of its processor time is taken from a later state. */
  public void settle() {
    if (ledger != null) {
      ledger.settle(processor.read(), starved.toNanos());
    }
  }

  public FromWorker withAccount(FromWorker message) {
    if (ledger == null || Accounts.tokenOf(message) != token) {
      return message;
    }
    settle();
    FromWorker.Builder full = message.toBuilder();
    if (message.hasHeartbeat()) {
      Heartbeat.Builder heartbeat = message.getHeartbeat().toBuilder();
      ledger.describeWaits(heartbeat);
      full.setHeartbeat(heartbeat);
    }
    return full.setAccount(ledger.account(Accounts.endsAttempt(message))).build();
  }
}
