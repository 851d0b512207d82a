package dev.mayfly.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.TaskContext;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.InputStream;
import java.io.Serializable;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Job code for real workers. It may use nothing but the JDK and the API. */
final class Tasks {
  private static final List<long[]> HOARD = new ArrayList<>();

  static volatile long[] garbage = {};
  private static Object[] chain = {};

  private Tasks() {}

  static Scripted printsAndWrites(String text) {
    return Scripted.once(
        task -> {
          System.out.println(text);
          ObjectWriter out = task.createSegment("bin");
          out.write(7);
          out.finish(1);
        });
  }

  /** Writes the payload that was opened ahead for it, if any. */
  static Scripted opensAhead() {
    return Scripted.once(
        task -> {
          ObjectWriter out = task.createSegment("bin");
          task.openedAhead("payload", InputStream.class)
              .orElse(InputStream.nullInputStream())
              .transferTo(out);
          out.finish(1);
          task.openAhead("payload", next -> new ByteArrayInputStream(next.payload()));
        });
  }

  private static final class SlowToRead implements Serializable {
    private static final long serialVersionUID = 1;

    long millis;
    int steps;

    private Object readResolve() throws InterruptedException {
      Thread.sleep(millis);
      return this;
    }
  }

  /** Its second step takes a minute. */
  static Scripted restoresAndStepsSlowly(long restoreMillis, long stepMillis) {
    SlowToRead state = new SlowToRead();
    state.millis = restoreMillis;
    return new Scripted(
        _ -> {
          Thread.sleep(state.steps++ == 0 ? stepMillis : 60_000);
          return true;
        },
        _ -> {});
  }

  static Scripted needs(String className) {
    return Scripted.once(_ -> Class.forName(className));
  }

  static Scripted printsAndThrows() {
    return Scripted.once(
        _ -> {
          System.err.print("x".repeat(3 << 20));
          throw new IllegalStateException("no such customer");
        });
  }

  /** Writes the value of one of the JVM's options, and the names of the temporary files. */
  static Scripted describesItsJvm(String option) {
    return Scripted.once(
        context -> {
          var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
          String[] files = new File(System.getProperty("java.io.tmpdir")).list();
          ObjectWriter out = context.createSegment("txt");
          out.write((jvm.getVMOption(option).getValue() + " " + List.of(files)).getBytes(UTF_8));
          out.finish(1);
        });
  }

  /** Fills so much of the heap in one step, and then writes whether that may have huge pages. */
  static Scripted looksForHugePages(int megabytes) {
    int[] steps = {0};
    return new Scripted(
        task -> {
          if (steps[0]++ == 0) {
            garbage = new long[megabytes << 17];
            return true;
          }
          ObjectWriter out = task.createSegment("bin");
          out.write(Files.readString(Path.of("/proc/self/smaps")).contains(" hg") ? 1 : 0);
          out.finish(1);
          return false;
        },
        _ -> {});
  }

  /** Writes the id of a program whose parent has ended, and which has a session of its own. */
  static Scripted startsADaemon() {
    return Scripted.once(
        task -> {
          String script = "setsid sleep 120 >/dev/null 2>&1 & echo $!";
          Process shell = new ProcessBuilder("/bin/sh", "-c", script).start();
          ObjectWriter out = task.createSegment("txt");
          shell.getInputStream().transferTo(out);
          shell.waitFor();
          out.finish(1);
        });
  }

  /** Each step writes a segment with the longest note. */
  static Scripted annotatesForEver() {
    return new Scripted(
        task -> {
          task.annotate(task.createSegment("bin").finish(0), new byte[TaskContext.NOTE_BYTES]);
          return true;
        },
        _ -> {});
  }

  /** Leaves a thread that prints once a file has appeared, and then deletes the file. */
  static Scripted printsLater(String text, String signal) {
    return Scripted.once(
        _ ->
            Thread.ofPlatform()
                .start(
                    () -> {
                      File file = new File(signal);
                      while (!file.exists()) {
                        LockSupport.parkNanos(1_000_000);
                      }
                      System.out.println(text);
                      boolean _ = file.delete();
                    }));
  }

  static Scripted endless() {
    return new Scripted(
        _ -> {
          Thread.sleep(5);
          return true;
        },
        snapshot -> snapshot.state().writeUTF("state"));
  }

  static Scripted spins() {
    return Scripted.once(
        _ -> {
          for (long start = System.nanoTime(); System.nanoTime() - start < Long.MAX_VALUE; ) {
            Thread.onSpinWait();
          }
        });
  }

  /** Nearly fills the heap with small objects, and then makes only garbage in an endless step. */
  static Scripted thrashes() {
    return new Scripted(
        _ -> {
          MemoryUsage eden =
              ManagementFactory.getMemoryPoolMXBeans().stream()
                  .filter(pool -> pool.getName().equals("Eden Space"))
                  .findAny()
                  .orElseThrow()
                  .getCollectionUsage();
          if (eden.getUsed() > eden.getMax() / 100 * 93) {
            while (true) {
              garbage = new long[1000];
            }
          }
          for (int i = 0; i < 1000; i++) {
            chain = new Object[] {chain, new long[3]};
            garbage = new long[6];
          }
          return true;
        },
        _ -> {});
  }

  /** Its memory stays full after it has failed. */
  static Scripted hoards() {
    return new Scripted(_ -> HOARD.add(new long[1000]), _ -> {});
  }
}
