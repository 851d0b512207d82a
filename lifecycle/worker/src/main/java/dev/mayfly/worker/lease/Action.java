package dev.mayfly.worker.lease;

import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.NextTask;
import java.util.List;

/** What a {@link LeaseKeeper} asks of its driver, which must not call back while it is asked. */
public sealed interface Action {
  /** Open a connection, and report {@code connected} or {@code closed}. Numbers never repeat. */
  record Dial(int connection, String address) implements Action {}

  record Send(int connection, FromWorker message) implements Action {}

  /** Drop a connection. Whatever is still reported about it is ignored. */
  record Close(int connection) implements Action {}

  /**
   * Run an attempt. Report {@code restored}, then each {@code saved} in order or {@code failed},
   * and always {@code stopped} last. No other attempt starts before that.
   */
  record Start(Grant grant) implements Action {}

  /**
   * Take a checkpoint after the current step.
   *
   * @param last whether the attempt then takes no more steps
   * @param cuts where the leader wants the task split, ascending
   */
  record Save(long token, boolean last, List<Long> cuts) implements Action {}

  /** Let the attempt's first queued write begin, and report {@code writeEnded} after it. */
  record Write(long token) implements Action {}

  /** Open the input of the task that will probably follow the running attempt. It is no lease. */
  record OpenAhead(NextTask task) implements Action {}

  /** The attempt is over: stop it if it still runs. Comes once for each {@link Start}. */
  record Stop(long token, How how) implements Action {}

  /** Flush what was sent, close every connection and end the invocation. Nothing follows. */
  record End(Reason reason, String detail) implements Action {}

  /** How an attempt ended. */
  enum How {
    FINISHED,
    HANDED_OFF,
    YIELDED,
    FAILED,
    LOST
  }

  /** Why an invocation ended. */
  enum Reason {
    /** The scheduler no longer needs the worker. */
    DISMISSED,
    /** The scheduler did not let the worker in. */
    REFUSED,
    /** No scheduler answered. */
    UNREACHABLE,
    /** Too little of the lifetime is left to work in. */
    LIFETIME,
    /** The scheduler granted it a token that it had passed, so their histories differ. */
    OUT_OF_STEP,
    /** The heap ran out, so the process must exit. */
    OUT_OF_MEMORY,
    /** A job's own code was stopped in mid-attempt, so the process must exit. */
    INTERRUPTED,
    /** Job code would not stop, so the process must exit. */
    RUNAWAY
  }
}
