package dev.mayfly.formats;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.TableReader;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.api.task.TaskGraph;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gives the readers to jobs that compile against the API alone. */
public final class TaskJobReaders implements TableReader.Factory {
  @Override
  public TableReader create(String location, Schema columns, Map<String, String> options) {
    int[] all = IntStream.range(0, columns.size()).toArray();
    TableFormat format = new TableFormat(location, columns, all, TableOptions.parse(options));
    return new Reader(
        format,
        Map.copyOf(options),
        List.of(location, columns.columns(), new TreeMap<>(options)).toString());
  }

  /** A stage's code may hold several readers, and {@code name} tells their scans apart. */
  private record Reader(TableFormat format, Map<String, String> given, String name)
      implements TableReader {
    @Override
    public List<TaskGraph.Task> tasks(Catalog catalog, long bytesPerTask) throws IOException {
      TableOptions options = format.options();
      List<InputFile> files = catalog.resolve(format.location(), options.hiddenFiles());
      IdleOptions.refuse(given, files);
      return TableFiles.of(files, options).readBy(catalog.slots()).tasks(bytesPerTask);
    }

    @Override
    public Rows open(TaskContext context) throws IOException {
      Scan early = context.openedAhead(name, Scan.class).orElse(null);
      DataInput saved = context.savedState().orElse(null);
      return new ScannedRows(this, early != null ? early : format.open(context, saved), context);
    }

    void openAhead(TaskContext context) {
      context.openAhead(
          name,
          next -> {
            Scan scan = format.open(next, null);
            scan.expectPause();
            return scan;
          });
    }
  }

  private record ScannedRows(Reader reader, Scan scan, TaskContext context)
      implements TableReader.Rows {
    @Override
    public @Nullable Batch next() throws IOException {
      Batch batch = scan.next(Batch.ROWS);
      scan.takeFindings().forEach(context::report);
      context.resumeWouldTake(scan.sinceResumable());
      if (scan.isNearlyFetched()) {
        reader.openAhead(context);
      }
      return batch;
    }

    @Override
    public long position() {
      return scan.position();
    }

    @Override
    public void save(DataOutput state) throws IOException {
      scan.save(state);
    }

    @Override
    public void narrow(long end) {
      scan.narrow(end);
    }

    @Override
    public void close() throws IOException {
      scan.close();
    }
  }
}
