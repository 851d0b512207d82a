package dev.mayfly.worker;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;

/** Runs the worker in a process to which Linux refuses the adoption of orphans, as Lambda does. */
public final class WithoutSubreaper {
  private static final long PR_SET_SECCOMP = 22;
  private static final long PR_SET_CHILD_SUBREAPER = 36;
  private static final long PR_SET_NO_NEW_PRIVS = 38;
  private static final long SECCOMP_MODE_FILTER = 2;
  private static final long LOAD = 0x20;
  private static final long SKIP_UNLESS_EQUAL = 0x15;
  private static final long RETURN = 0x06;
  private static final long EPERM = 0x50001;
  private static final long ALLOW = 0x7fff0000;

  private WithoutSubreaper() {}

  public static void main(String[] arguments) throws Throwable {
    long prctlNumber = System.getProperty("os.arch").equals("amd64") ? 157 : 167;
    long[] filter = {
      step(LOAD, 0, 0),
      step(SKIP_UNLESS_EQUAL, 3, prctlNumber),
      step(LOAD, 0, 16),
      step(SKIP_UNLESS_EQUAL, 1, PR_SET_CHILD_SUBREAPER),
      step(RETURN, 0, EPERM),
      step(RETURN, 0, ALLOW)
    };
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0);
    prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, address(filter.length, address(filter)));
    WorkerMain.main(arguments);
  }

  private static long step(long code, long skipped, long value) {
    return code | (skipped << 24) | (value << 32);
  }

  private static long address(long... words) {
    return Arena.global().allocateFrom(JAVA_LONG, words).address();
  }

  @SuppressWarnings("restricted")
  private static void prctl(long option, long first, long second) throws Throwable {
    Linker linker = Linker.nativeLinker();
    var shape =
        FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);
    var call = linker.downcallHandle(linker.defaultLookup().findOrThrow("prctl"), shape);
    if ((int) call.invokeExact(option, first, second, 0L, 0L) != 0) {
      throw new IllegalStateException("prctl " + option + " failed");
    }
  }
}
