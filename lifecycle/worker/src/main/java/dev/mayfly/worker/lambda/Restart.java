package dev.mayfly.worker.lambda;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Replaces this JVM with a new one by execve(2). That ends every thread and frees all memory, as an
 * exit does, but the platform keeps the sandbox and so spares the next invocation a cold start.
 */
public final class Restart {
  private static final int PR_SET_PDEATHSIG = 1;
  private static final int SIGKILL = 9;
  private static final int F_SETFD = 2;
  private static final int FD_CLOEXEC = 1;
  private static final int STANDARD_STREAMS = 3;

  /** A host that gives each sandbox its own /tmp names the folder that holds what was changed. */
  private static final String TMP_CHANGES = "MAYFLY_TMP_CHANGES";

  // Read before any job's code can change them.
  private final String folder = System.getProperty("user.dir");
  private final boolean ownsScratch = Scratch.isOwn();
  private final String inheritance = inheritance();

  /**
   * Returns only if something of this JVM would outlive it: files, a child, or a working folder or
   * setting of the process that a job has changed.
   */
  public void attempt() throws IOException {
    if (!ownsScratch
        || hasChangedTmp()
        || JobPrograms.mayRemain()
        || inheritance.isEmpty()
        || !inheritance.equals(inheritance())
        || !Files.isSameFile(Path.of(folder), Path.of("/proc/self/cwd"))) {
      return;
    }
    long program =
        Arena.global().allocateFrom(Path.of("/proc/self/exe").toRealPath().toString()).address();
    long arguments = strings("/proc/self/cmdline");
    long environment = strings("/proc/self/environ");
    try (DirectoryStream<Path> open = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path entry : open) {
        long descriptor = Long.parseLong(String.valueOf(entry.getFileName()));
        if (descriptor >= STANDARD_STREAMS) {
          Libc.call("fcntl", descriptor, F_SETFD, FD_CLOEXEC);
        }
      }
    }
    // A host has the worker die with it, but only the first thread has that setting.
    Libc.call("prctl", PR_SET_PDEATHSIG, SIGKILL, 0);
    Libc.call("execve", program, arguments, environment);
  }

  /** Only the end of the sandbox undoes that. */
  private static boolean hasChangedTmp() {
    String folder = System.getenv(TMP_CHANGES);
    String[] changes = folder == null ? null : new File(folder).list();
    return changes != null && changes.length > 0;
  }

  /** The settings that execve(2) hands on from this thread. Empty if the system does not tell. */
  private static String inheritance() {
    try (InputStream limits = new FileInputStream("/proc/self/limits");
        InputStream status = new FileInputStream("/proc/thread-self/status")) {
      StringBuilder kept = new StringBuilder(new String(limits.readAllBytes(), ISO_8859_1));
      for (String line : new String(status.readAllBytes(), ISO_8859_1).split("\n", -1)) {
        if (line.startsWith("Umask:")
            || line.startsWith("SigIgn:")
            || line.startsWith("Cpus_allowed:")) {
          kept.append(line);
        }
      }
      return kept.toString();
    } catch (IOException unknown) {
      return "";
    }
  }

  /** The address of a C array of a file's strings, which each end in a zero. */
  private static long strings(String file) throws IOException {
    byte[] bytes = Files.readAllBytes(Path.of(file));
    long text = Arena.global().allocateFrom(JAVA_BYTE, bytes).address();
    long[] starts = new long[bytes.length + 1];
    int count = 0;
    for (int at = 0; at < bytes.length; at++) {
      if (at == 0 || bytes[at - 1] == 0) {
        starts[count++] = text + at;
      }
    }
    return Arena.global().allocateFrom(JAVA_LONG, starts).address();
  }
}
