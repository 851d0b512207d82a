package dev.mayfly.formats.deletes;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.task.Amendments;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.FileSource;
import dev.mayfly.formats.TableFormat;
import dev.mayfly.formats.file.Chosen;
import dev.mayfly.formats.file.FileRange;
import dev.mayfly.formats.file.ForwardingReader;
import dev.mayfly.formats.file.RowReader;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.LongIterator;

/**
 * Leaves the deleted rows out of one scan. Cursors and positions still count every stored row, and
 * whether one is deleted depends on it alone, so a split or a checkpoint needs nothing from here.
 */
public final class LiveRows {
  private final TableFormat format;
  private final DeletedPositions positions;
  private final DeletedKeys keys;

  public LiveRows(TableFormat format, FileSource source, List<FileRange> ranges) {
    var files = new DeleteFiles(source);
    this.format = format;
    this.keys = new DeletedKeys(files, DeletedKeys.MOST_BYTES);
    this.positions =
        new DeletedPositions(
            files,
            ranges.stream().flatMap(each -> Stream.ofNullable(each.file().amendments())).toList());
  }

  /** What to read from a file: the scan's columns, and the keys that its deletes compare. */
  public TableFormat formatOf(Amendments file) {
    return columnsOf(file).format();
  }

  private KeyColumns columnsOf(Amendments file) {
    return new KeyColumns(
        format, keyFiles(file).stream().flatMap(each -> each.key().stream()).toList());
  }

  private static List<Amendments.Keys> keyFiles(Amendments file) {
    return file.deletes().stream()
        .filter(Amendments.Keys.class::isInstance)
        .map(Amendments.Keys.class::cast)
        .toList();
  }

  /** Filters a reader of {@link #formatOf}, whose cursor is the number of its next row. */
  public RowReader of(InputFile data, RowReader stored) {
    Amendments file = Objects.requireNonNull(data.amendments());
    return file.deletes().isEmpty() ? stored : new Filtered(data, file, stored);
  }

  private final class Filtered extends ForwardingReader {
    private final InputFile data;
    private final Amendments file;
    private final KeyColumns columns;
    private final Batch all;

    /** The deleted positions after {@link #nextDeleted}, in order. */
    private @Nullable LongIterator deleted;

    private long nextDeleted = -1;
    private List<DeletedKeys.Test> tests = List.of();
    private int[] kept = {};

    Filtered(InputFile data, Amendments file, RowReader stored) {
      super(stored);
      this.data = data;
      this.file = file;
      this.columns = columnsOf(file);
      this.all = columns.format().newBatch();
    }

    @Override
    public void catchUp() throws IOException {
      stored.catchUp();
      loadDeletes();
    }

    private void loadDeletes() throws IOException {
      if (deleted == null) {
        tests = keys.testsFor(data, keyFiles(file), columns);
        deleted = positions.take(file).getLongIterator();
      }
    }

    @Override
    public boolean read(Batch batch, int maxRows) throws IOException {
      all.clear();
      boolean more = stored.read(all, maxRows);
      if (all.size() == 0) {
        return more;
      }
      loadDeletes();
      if (kept.length < all.size()) {
        kept = new int[all.size()];
      }
      Chosen read = stored.chosen(all);
      long first = stored.cursor() - read.among();
      int count = 0;
      for (int row = 0; row < all.size(); row++) {
        if (!isDeleted(row, first + read.place(row))) {
          kept[count++] = row;
        }
      }
      for (int column = 0; column < batch.width(); column++) {
        batch.column(column).pickRows(all.column(column), kept, count);
      }
      batch.setSize(count);
      return more;
    }

    private boolean isDeleted(int row, long position) {
      for (int index = 0; index < tests.size(); index++) {
        if (tests.get(index).isDeleted(all, row, position)) {
          return true;
        }
      }
      LongIterator later = Objects.requireNonNull(deleted);
      while (nextDeleted < position) {
        nextDeleted = later.hasNext() ? later.next() : Long.MAX_VALUE;
      }
      return nextDeleted == position;
    }

    @Override
    public String place(int row) {
      return stored.place(kept[row]);
    }
  }
}
