package dev.mayfly.storage.http;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Looks in on connections whose threads may be blocked. It gives writes the deadline that the JDK
 * gives only to reads, and notices silence. Its thread ends when no connection is left to watch, so
 * an idle worker does not carry it.
 */
public final class Watchdog implements Runnable {
  private static final long PERIOD_MILLIS = 100;

  private final Set<HttpConnection> watched = ConcurrentHashMap.newKeySet();

  // Guarded by this.
  private boolean running;

  /** Starts a thread that keeps neither the process nor a job's classes alive. */
  public static void start(String name, Runnable work) {
    Thread thread = new Thread(work, name);
    thread.setDaemon(true);
    thread.setContextClassLoader(null);
    thread.start();
  }

  synchronized void watch(HttpConnection connection) {
    watched.add(connection);
    if (!running) {
      start("storage-watchdog", this);
      running = true;
    }
  }

  void forget(HttpConnection connection) {
    watched.remove(connection);
  }

  @Override
  public synchronized void run() {
    try {
      while (!watched.isEmpty()) {
        wait(PERIOD_MILLIS);
        watched.forEach(HttpConnection::checkProgress);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      running = false;
    }
  }
}
