package dev.mayfly.replication;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One member of a replicated log. Every method is thread-safe and, but for {@link #close}, returns
 * without waiting for the disk or the network. Futures complete on the log's threads.
 */
public interface ReplicatedLog extends AutoCloseable {
  /** The largest entry. */
  int MAX_ENTRY_BYTES = 32 << 20;

  /**
   * Starts this member, and returns once it listens. It does not wait for the other members.
   *
   * @throws IOException with a one-line cause, such as a busy port or a folder in use
   */
  static ReplicatedLog open(LogSettings settings, LogListener listener) throws IOException {
    return ReopeningLog.open(settings, listener);
  }

  /**
   * Appends an entry that was decided as the leader of {@code term}, without waiting for earlier
   * ones. What is applied of a term's appends is always a prefix of them, in call order and before
   * any entry of a later term. So any outcome but {@code DONE} comes with {@link
   * LogListener#lostLeadership}. The caller must not change the array afterwards.
   *
   * @param term as given to {@link LogListener#becameLeader}
   * @throws IllegalArgumentException if the entry is over {@link #MAX_ENTRY_BYTES}
   */
  CompletableFuture<AppendOutcome> append(long term, byte[] entry);

  /**
   * Completes with true once a majority has confirmed, after this call, that this member leads, and
   * the listener has been given everything committed before this call. Otherwise with false, within
   * a few seconds.
   */
  CompletableFuture<Boolean> readBarrier();

  /** Returns what this member believes now. */
  LogStatus status();

  /**
   * Says why new work should be refused, if this member's disk is nearly full. Appends still
   * succeed, so that accepted work can finish. It is cheap enough to ask on each request.
   */
  Optional<String> diskShortage();

  /**
   * An operator's word that this member should stop waiting for members that are down. If its disk
   * is not current, acknowledged entries can be lost. It takes effect now or never, and then fails
   * with an {@link IOException} that says why.
   */
  CompletableFuture<Void> overrideWait();

  /**
   * Gives one of the other members a new address. Call it on any member that stays, then start that
   * member there, with its disk or an empty one. It fails with an {@link IOException} that says
   * why.
   */
  CompletableFuture<Void> replaceMember(Member replacement);

  @Override
  void close();
}
