package dev.mayfly.formats;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.file.FileKind;
import dev.mayfly.formats.file.FileRange;
import dev.mayfly.formats.file.RowReader;
import dev.mayfly.formats.file.Sieve;

/** Tells which files a scan's tests rule out by the {@code key=value} folders above them. */
final class FolderSieve {
  /** Stands in for the reader of such a file. */
  static final class Skipped implements RowReader {
    @Override
    public boolean read(Batch batch, int maxRows) {
      return false;
    }

    @Override
    public long cursor() {
      return FileRange.UNKNOWN;
    }

    @Override
    public long progress() {
      return 0;
    }

    @Override
    public String place(int row) {
      throw new IllegalStateException("A skipped file has no rows");
    }

    @Override
    public void close() {}
  }

  private final TableFormat format;
  private final Sieve sieve;
  private String folder = "";
  private boolean dropsFolder;

  FolderSieve(TableFormat format, Sieve sieve) {
    this.format = format;
    this.sieve = sieve;
  }

  /**
   * Whether a task has its tests yet is a matter of timing. So a file is always read if it could
   * change what the job reports: a count of bad records, or which keys JSON lines have.
   */
  boolean drops(FileRange range) {
    if (sieve.entries().isEmpty()
        || format.fieldIds() != null
        || range.file().amendments() != null
        || format.options().maxBadRecords().isShare()
        || format.options().maxBadRecords().records() > 0
        || Readers.syntax(range, format) == FileKind.Syntax.JSONL) {
      return false;
    }
    if (!range.file().folder().equals(folder)) {
      folder = range.file().folder();
      dropsFolder = drops(FolderColumns.ofFolders(range.file(), format));
    }
    return dropsFolder;
  }

  private boolean drops(FolderColumns folders) {
    for (Sieve.Entry entry : sieve.entries()) {
      int column =
          entry.columns().size() == 1
              ? format.needed()[format.neededNames().indexOf(entry.columns().getFirst())]
              : -1;
      if (folders.has(column)) {
        Vector range = new Vector(format.declared().type(column));
        folders.append(column, range);
        folders.append(column, range);
        if (!entry.test().mayKeep(range)) {
          return true;
        }
      }
    }
    return false;
  }
}
