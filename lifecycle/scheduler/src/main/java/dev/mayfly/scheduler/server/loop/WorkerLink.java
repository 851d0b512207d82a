package dev.mayfly.scheduler.server.loop;

import dev.mayfly.proto.ToWorker;
import java.util.List;
import java.util.concurrent.Executor;

/** A worker's connection, as the loop sees it. */
public interface WorkerLink {
  /** The network thread that owns the connection. Links share a few of them. */
  Executor thread();

  /** Writes frames with one flush, then closes if told to. Call it on {@link #thread}. */
  void send(List<ToWorker> frames, boolean close);

  /** Tells the worker to dial another member, and closes. Thread-safe. */
  void redirect();
}
