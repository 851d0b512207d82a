package dev.mayfly.platform.host;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Linux signals, sent with kill(2). Every warm invocation needs two, which rules out forking. */
enum Signal {
  KILL(9),
  CONTINUE(18),
  STOP(19);

  private static final MethodHandle SEND =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("kill"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));

  private final int number;

  Signal(int number) {
    this.number = number;
  }

  /** Does nothing once the process has been reaped, since its id may then be another's. */
  void sendTo(Process process) {
    if (process.isAlive()) {
      try {
        int _ = (int) SEND.invokeExact((int) process.pid(), number);
      } catch (Throwable e) {
        throw new IllegalStateException("kill(2) can't be called", e);
      }
    }
  }
}
