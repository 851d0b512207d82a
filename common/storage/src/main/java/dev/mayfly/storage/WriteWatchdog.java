package dev.mayfly.storage;

import java.util.HashSet;
import java.util.Set;

/**
 * Gives socket writes the deadline that the JDK gives only to reads. Its thread starts with the
 * first large write and ends when none is left, so an idle worker does not carry it.
 */
final class WriteWatchdog implements Runnable {
  private static final long PERIOD_MILLIS = 100;

  // Guarded by this.
  private final Set<HttpConnection> writing = new HashSet<>();
  private boolean running;

  synchronized void watch(HttpConnection connection) {
    writing.add(connection);
    if (!running) {
      Thread thread = new Thread(this, "storage-write-watchdog");
      thread.setDaemon(true);
      thread.setContextClassLoader(null);
      thread.start();
      running = true;
    }
  }

  synchronized void forget(HttpConnection connection) {
    writing.remove(connection);
  }

  @Override
  public synchronized void run() {
    try {
      while (!writing.isEmpty()) {
        wait(PERIOD_MILLIS);
        for (HttpConnection connection : writing) {
          connection.closeIfWriteStalled();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      running = false;
    }
  }
}
