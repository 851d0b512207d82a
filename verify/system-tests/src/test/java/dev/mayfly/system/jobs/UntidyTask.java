package dev.mayfly.system.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.TaskContext;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.TimeZone;
import java.util.Timer;

/** Writes what it finds in its process, then changes it all and writes the ids of its processes. */
public final class UntidyTask implements ResumableTask {
  private static final long serialVersionUID = 1;
  private static final String LEFTOVER = "leftover";

  private static int runs;
  static FileChannel held;

  private final boolean startsChild;
  private transient TaskContext context;

  public UntidyTask(boolean startsChild) {
    this.startsChild = startsChild;
  }

  @Override
  public void restore(TaskContext restored) {
    context = restored;
  }

  @Override
  public boolean step() throws IOException {
    Path file = Path.of(System.getProperty("java.io.tmpdir"), LEFTOVER);
    boolean thread =
        Thread.getAllStackTraces().keySet().stream().anyMatch(t -> t.getName().equals(LEFTOVER));
    String found =
        "runs=%s zone=%s locale=%s file=%s thread=%s open=%s out=%s"
            .formatted(
                runs++,
                TimeZone.getDefault().getID(),
                Locale.getDefault(),
                Files.exists(file),
                thread,
                holdsOpen(),
                System.out.getClass().getName());

    TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo"));
    Locale.setDefault(Locale.GERMANY);
    Files.writeString(file, "");
    held = FileChannel.open(file);
    var _ = new Timer(LEFTOVER);
    System.setOut(new PrintStream(OutputStream.nullOutputStream()));
    long child = startsChild ? new ProcessBuilder("sleep", "60").start().pid() : 0;

    ObjectWriter out = context.createSegment("txt");
    out.write((found + "\n" + ProcessHandle.current().pid() + "\n" + child + "\n").getBytes(UTF_8));
    out.finish(3);
    return false;
  }

  private static boolean holdsOpen() throws IOException {
    for (File descriptor : new File("/proc/self/fd").listFiles()) {
      try {
        if (Files.readSymbolicLink(descriptor.toPath()).toString().contains(LEFTOVER)) {
          return true;
        }
      } catch (NoSuchFileException closed) {
        // As the listing's own is.
      }
    }
    return false;
  }

  @Override
  public long position() {
    return context.position();
  }

  @Override
  public void snapshot(Snapshot snapshot) {}
}
