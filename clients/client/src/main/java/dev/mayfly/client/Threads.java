package dev.mayfly.client;

import java.util.concurrent.ThreadFactory;

/**
 * Makes the threads that wait on the network. They are virtual, since interrupting one closes the
 * socket that it is blocked on, so a call that was given up holds nothing.
 *
 * <p>A process that runs one command is better off with platform threads. The first virtual thread
 * to wait on a socket starts a poller, and the JVM's exit then waits 300 ms for that to leave
 * native code.
 */
public final class Threads {
  private static volatile ThreadFactory factory = Thread.ofVirtual().factory();

  private Threads() {}

  /** Uses platform threads from now on. A call that was given up then lasts until its timeout. */
  public static void forOneCommand() {
    factory = Thread.ofPlatform().daemon().factory();
  }

  /** Runs a task on a new thread, which does not keep the process alive. */
  public static void start(Runnable task) {
    factory.newThread(task).start();
  }

  static ThreadFactory factory() {
    return factory;
  }
}
