package dev.mayfly.tables.load;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.formats.FileList;
import dev.mayfly.formats.file.Share;
import dev.mayfly.formats.listing.FileRuns;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Names the files of some runs, as a scan does, and stores them as one {@link Part}. */
final class RecordTask implements ResumableTask {
  private static final long serialVersionUID = 1;

  private final String table;
  private transient @Nullable TaskContext context;

  RecordTask(String table) {
    this.table = table;
  }

  static TaskGraph.Task taskFor(List<InputFile> files, Load.How how) {
    byte[] list = new FileList(files, Share.ALL, 1).encode();
    byte[] payload =
        ByteBuffer.allocate(1 + list.length).put((byte) how.ordinal()).put(list).array();
    return new TaskGraph.Task(0, 1, 0, payload);
  }

  @Override
  public void restore(TaskContext task) {
    context = task;
  }

  @Override
  public boolean step() throws IOException {
    TaskContext task = Objects.requireNonNull(context);
    byte[] payload = task.payload();
    Load.How how = Load.How.values()[payload[0]];
    List<InputFile> listed =
        FileList.decode(Arrays.copyOfRange(payload, 1, payload.length)).files();
    PartWriter.Written written =
        PartWriter.write(
            FileRuns.spellOut(listed, _ -> true, task.lister()).stream()
                .map(file -> LoadedFile.of(file, how))
                .toList(),
            task);
    task.annotate(written.index(), written.part().noteFor(table));
    return false;
  }

  @Override
  public long position() {
    return 0;
  }

  @Override
  public void snapshot(Snapshot snapshot) {
    // It finishes in its first step.
  }
}
