package dev.mayfly.worker.runner;

import dev.mayfly.proto.Failure;
import dev.mayfly.worker.lease.Saved;
import java.time.Duration;

/** Hears how attempts fare, from the task thread and from upload threads. */
public interface AttemptListener {
  void restored(long token);

  /** A step took longer than those before it. The next begins only once this has returned. */
  void steppedFor(long token, Duration time);

  /** The attempt has nearly all its input, and could open that of another task. */
  void wantsNext(long token);

  /** A large write waits for {@link AttemptRunner#allowWrite}. */
  void writeQueued(long token, long bytes);

  void writeEnded(long token, long bytes);

  /** Its open segments may hold so many bytes that have yet to be queued. */
  void writesBuffered(long token, long bytes);

  void saved(long token, Saved saved);

  void failed(long token, Failure failure);

  /** The task thread is free again. */
  void stopped(long token);
}
