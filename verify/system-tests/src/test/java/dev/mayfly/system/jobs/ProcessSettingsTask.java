package dev.mayfly.system.jobs;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.TaskContext;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes its process's umask and limits, before and after native code changes one of them. */
public final class ProcessSettingsTask implements ResumableTask {
  private static final long serialVersionUID = 1;
  private static final long RLIMIT_FSIZE = 1;

  private final boolean changesUmask;
  private transient TaskContext context;

  public ProcessSettingsTask(boolean changesUmask) {
    this.changesUmask = changesUmask;
  }

  @Override
  public void restore(TaskContext restored) {
    context = restored;
  }

  @Override
  public boolean step() throws IOException {
    String before = settings();
    if (changesUmask) {
      call("umask", 0b111_111, 0);
    } else {
      long limits = Arena.global().allocateFrom(JAVA_LONG, 1L << 30, 1L << 30).address();
      call("setrlimit", RLIMIT_FSIZE, limits);
    }
    ObjectWriter out = context.createSegment("txt");
    out.write((before + settings()).getBytes(UTF_8));
    out.finish(2);
    return false;
  }

  private static String settings() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/limits"))
        + ""
        + Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(line -> line.startsWith("Umask"))
            .toList()
        + "\n";
  }

  private static void call(String function, long first, long second) throws IOException {
    Linker linker = Linker.nativeLinker();
    try {
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow(function),
              FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG))
          .invokeExact(first, second);
    } catch (Throwable e) {
      throw new IOException(e);
    }
  }

  @Override
  public long position() {
    return context.position();
  }

  @Override
  public void snapshot(Snapshot snapshot) {}
}
