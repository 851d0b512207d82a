package dev.mayfly.worker.lambda;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The programs that a job's own code has started, none of which may meet another job. */
public final class JobPrograms {
  private static final int PR_SET_CHILD_SUBREAPER = 36;

  /** The processes from before any job's code ran. Null if orphans come to this process. */
  private static volatile @Nullable Set<ProcessHandle> earlier;

  private JobPrograms() {}

  /**
   * Keeps hold of the programs that a job's code may start. Those whose parent has ended become
   * this process's children, and a host that finds it dead can kill its process group. Lambda
   * refuses the first, so there every later process counts as the job's.
   */
  public static void track() {
    if (Libc.call("prctl", PR_SET_CHILD_SUBREAPER, 1, 0) != 0 && earlier == null) {
      earlier = ProcessHandle.allProcesses().collect(Collectors.toSet());
    }
    Libc.call("setpgid", 0, 0, 0);
  }

  /** Links the call that {@link #track} makes, so that the start-up cache holds its classes. */
  public static void rehearse() {
    Libc.call("getpid", 0, 0, 0);
  }

  /** False only if none of them runs. */
  static boolean mayRemain() {
    return descendants().findAny().isPresent() || newcomers().findAny().isPresent();
  }

  /** Kills those that are surely the job's. Any other ends with the sandbox. */
  static void kill() {
    descendants().forEach(ProcessHandle::destroyForcibly);
    newcomers().filter(JobPrograms::isInOwnGroup).forEach(ProcessHandle::destroyForcibly);
  }

  private static Stream<ProcessHandle> descendants() {
    return mayHaveChildren() ? ProcessHandle.current().descendants() : Stream.empty();
  }

  private static Stream<ProcessHandle> newcomers() {
    Set<ProcessHandle> known = earlier;
    return known == null
        ? Stream.empty()
        : ProcessHandle.allProcesses().filter(process -> !known.contains(process));
  }

  private static boolean isInOwnGroup(ProcessHandle process) {
    try {
      String status = Files.readString(Path.of("/proc/" + process.pid() + "/stat"), ISO_8859_1);
      // The state, the parent and the group follow the name, which may hold anything.
      String[] fields = status.substring(status.lastIndexOf(')') + 1).strip().split(" ", 4);
      return fields.length > 2 && fields[2].equals(Long.toString(ProcessHandle.current().pid()));
    } catch (IOException ended) {
      return false;
    }
  }

  /** The JDK finds descendants by reading about every process, which is dear on a full host. */
  private static boolean mayHaveChildren() {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        if (Files.readAllBytes(thread.resolve("children")).length > 0) {
          return true;
        }
      }
      return false;
    } catch (IOException unknown) {
      return true;
    }
  }
}
