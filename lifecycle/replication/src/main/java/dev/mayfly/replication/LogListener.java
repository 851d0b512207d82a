package dev.mayfly.replication;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/**
 * The state that the log replicates. Calls come from the log's threads, one at a time and in the
 * log's order, and may start before {@link ReplicatedLog#open} returns. A listener may hand them to
 * a thread of its own if it keeps their order, but must not wait for the log inside a call. A
 * snapshot is streamed, since it may be too large to hold beside the state.
 */
public interface LogListener {
  /** A committed entry, on every member. Indexes rise, with gaps for the log's own entries. */
  void apply(long index, byte[] entry);

  /** Writes the state after every {@link #apply} so far. */
  void takeSnapshot(OutputStream out) throws IOException;

  /** Replaces the whole state: at start-up, or when this member has fallen far behind. */
  void restore(InputStream snapshot) throws IOException;

  /** Drops the whole state, since the log is about to be opened again. */
  void reset() throws IOException;

  /**
   * Whether this member leads, and has seen outside the log that its history is the current one.
   * Only then does a member with another history give that up. Any thread may ask, at any time.
   */
  boolean isVouchedFor();

  /** This member leads, and has applied every entry of earlier terms. */
  void becameLeader(long term);

  /**
   * Follows each {@link #becameLeader}, unless the log closes first. Appends that were open may
   * still be applied afterwards.
   */
  void lostLeadership();

  /**
   * This member has stopped for good, for example on a disk error. Nothing acknowledged is lost.
   * The process should say why and exit, so that it can be started again.
   */
  void failed(String cause);
}
