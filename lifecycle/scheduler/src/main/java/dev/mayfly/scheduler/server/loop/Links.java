package dev.mayfly.scheduler.server.loop;

import dev.mayfly.proto.ToWorker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The connections that the core knows in one term, and the frames that a batch has for them. Owned
 * by the loop.
 */
final class Links {
  private final Map<Long, Link> known = new HashMap<>();
  private final List<Link> dirty = new ArrayList<>();

  private static final class Link {
    final WorkerLink connection;
    @Nullable List<ToWorker> frames;
    boolean closing;

    Link(WorkerLink connection) {
      this.connection = connection;
    }
  }

  void add(long connection, WorkerLink link) {
    known.put(connection, new Link(link));
  }

  /** Whether the core should still hear from a connection. */
  boolean isOpen(long connection) {
    Link link = known.get(connection);
    return link != null && !link.closing;
  }

  /** Returns whether the connection was known. */
  boolean remove(long connection) {
    return known.remove(connection) != null;
  }

  void send(long connection, ToWorker frame) {
    Link link = known.get(connection);
    if (link != null && !link.closing) {
      framesOf(link).add(frame);
    }
  }

  void close(long connection) {
    Link link = known.get(connection);
    if (link != null) {
      close(link);
    }
  }

  void closeAll() {
    known.values().forEach(this::close);
  }

  private void close(Link link) {
    framesOf(link);
    link.closing = true;
  }

  private List<ToWorker> framesOf(Link link) {
    if (link.frames == null) {
      link.frames = new ArrayList<>(2);
      dirty.add(link);
    }
    return link.frames;
  }

  /** Wakes each network thread once, and leaves encoding and system calls to it. */
  void flush() {
    if (dirty.isEmpty()) {
      return;
    }
    IdentityHashMap<Executor, List<Runnable>> writes = new IdentityHashMap<>();
    for (Link link : dirty) {
      List<ToWorker> frames = framesOf(link);
      boolean close = link.closing;
      link.frames = null;
      writes
          .computeIfAbsent(link.connection.thread(), _ -> new ArrayList<>())
          .add(() -> link.connection.send(frames, close));
    }
    dirty.clear();
    writes.forEach((thread, batch) -> thread.execute(() -> batch.forEach(Runnable::run)));
  }
}
