package dev.mayfly.worker.lambda;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Calls the C library. Linking is the dear part, so all calls share one shape. */
final class Libc {
  private static final MethodHandle CALL =
      Linker.nativeLinker()
          .downcallHandle(FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG));

  private Libc() {}

  /** Calls a function of up to three arguments. Most return -1 if they fail. */
  static int call(String name, long first, long second, long third) {
    try {
      return (int)
          CALL.invokeExact(
              Linker.nativeLinker().defaultLookup().findOrThrow(name), first, second, third);
    } catch (Throwable e) {
      throw new IllegalStateException(name + "(2) can't be called", e);
    }
  }
}
