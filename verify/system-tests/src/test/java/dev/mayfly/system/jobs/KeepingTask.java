package dev.mayfly.system.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TaskContext;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/**
 * Keeps one object under half a million entries, and waits to be cut off. Its successor writes what
 * the last entry holds, and how many there are.
 */
public final class KeepingTask implements ResumableTask {
  public static final int ENTRIES = 500_000;
  private static final long serialVersionUID = 1;

  private transient TaskContext context;
  private transient StoredObject object;

  @Override
  public void restore(TaskContext given) throws IOException {
    context = given;
    ObjectWriter out = context.createState();
    out.write("kept".getBytes(UTF_8));
    object = out.finish(0);
  }

  @Override
  public boolean step() throws IOException, InterruptedException {
    if (context.savedState().isEmpty()) {
      Thread.sleep(20);
      return true;
    }
    List<StoredObject> kept = context.keptState();
    ObjectWriter out = context.createSegment("txt");
    try (InputStream in = context.read(kept.getLast(), 0, kept.getLast().size())) {
      in.transferTo(out);
    }
    out.write((" " + kept.size() + "\n").getBytes(UTF_8));
    out.finish(1);
    return false;
  }

  @Override
  public long position() {
    return 0;
  }

  @Override
  public void snapshot(Snapshot snapshot) {
    for (int entry = 0; entry < ENTRIES; entry++) {
      snapshot.keep(object);
    }
  }
}
