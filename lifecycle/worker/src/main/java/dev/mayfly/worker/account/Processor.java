package dev.mayfly.worker.account;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads from Linux how long this process has run on a core. It keeps its few files open, so that a
 * reading takes microseconds. The JVM's own beans would cost a cold worker far more to load.
 * Thread-safe.
 */
public final class Processor implements AutoCloseable {
  /** The kernel gives a whole process's two times in steps of this length. */
  static final long TICK_NANOS = 10_000_000;

  /** Where the time in user mode stands among the fields after the name. The system's follows. */
  private static final int USER_TICKS = 11;

  /**
   * Nanoseconds since the process began.
   *
   * @param all includes the other two, and the threads that have ended
   */
  public record Reading(long all, long compiling, long collecting) {}

  private final byte[] buffer = new byte[1024];
  private final List<RandomAccessFile> process = new ArrayList<>();
  private final List<RandomAccessFile> compilers = new ArrayList<>();
  private final List<RandomAccessFile> collectors = new ArrayList<>();
  private Reading last = new Reading(0, 0, 0);

  /** Finds the JVM's own threads, which a worker's options fix at its start. */
  public Processor() {
    open(new File("/proc/self/stat"), process);
    File[] threads = new File("/proc/self/task").listFiles();
    for (File thread : threads == null ? new File[0] : threads) {
      try (RandomAccessFile comm = new RandomAccessFile(new File(thread, "comm"), "r")) {
        String name = textOf(comm);
        if (name.startsWith("C1 Compiler") || name.startsWith("C2 Compiler")) {
          open(new File(thread, "schedstat"), compilers);
        } else if (name.startsWith("VM Thread")) {
          open(new File(thread, "schedstat"), collectors);
        }
      } catch (IOException ended) {
        // The thread has gone since the listing.
      }
    }
  }

  private static void open(File file, List<RandomAccessFile> into) {
    try {
      into.add(new RandomAccessFile(file, "r"));
    } catch (IOException absent) {
      // Not every kernel has it. Its time then counts as that of the job's own code.
    }
  }

  /** No figure is ever below that of an earlier reading. */
  public synchronized Reading read() {
    long ticks = sum(process, USER_TICKS, 2);
    last =
        new Reading(
            Math.max(last.all(), ticks * TICK_NANOS),
            Math.max(last.compiling(), sum(compilers, 0, 1)),
            Math.max(last.collecting(), sum(collectors, 0, 1)));
    return last;
  }

  private long sum(List<RandomAccessFile> files, int first, int count) {
    long sum = 0;
    for (RandomAccessFile file : files) {
      try {
        String text = textOf(file);
        String[] fields =
            text.substring(text.lastIndexOf(')') + 1).strip().split(" ", first + count + 1);
        for (int field = first; field < Math.min(fields.length, first + count); field++) {
          sum += Long.parseLong(fields[field]);
        }
      } catch (IOException ended) {
        // With other options than a worker's, the JVM ends compilers that are idle.
      }
    }
    return sum;
  }

  private String textOf(RandomAccessFile file) throws IOException {
    file.seek(0);
    int length = file.read(buffer);
    if (length <= 0) {
      throw new IOException("the thread has ended");
    }
    return new String(buffer, 0, length, ISO_8859_1);
  }

  @Override
  public synchronized void close() {
    for (List<RandomAccessFile> files : List.of(process, compilers, collectors)) {
      for (RandomAccessFile file : files) {
        try {
          file.close();
        } catch (IOException e) {
          // It was only read.
        }
      }
    }
  }
}
