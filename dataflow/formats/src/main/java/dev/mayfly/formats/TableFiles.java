package dev.mayfly.formats;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.TaskGraph.Task;
import dev.mayfly.formats.file.FileKind;
import dev.mayfly.formats.file.FileKind.Compression;
import dev.mayfly.formats.file.FileKind.Syntax;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * A table's data files, and their division into tasks. A task's positions count the bytes of its
 * files laid end to end. Any position is a valid place to cut.
 */
public final class TableFiles {
  /** The narrowest range that is worth a task of its own. */
  public static final long MIN_SPLIT = 64 << 10;

  /** What a request for one more file costs, in bytes that could have been read instead. */
  private static final long COST_OF_OPENING = 32 << 10;

  private static final int MOST_FILES_IN_A_TASK = 2000;

  /** Planning reads no footers, and narrower pieces would mostly hold no row group's start. */
  private static final long NARROWEST_PARQUET_PIECE = 16 << 20;

  private static final int COMPRESSED_TEXT_EXPANSION = 5;
  private static final int PARQUET_EXPANSION = 3;

  private static final Pattern COMPRESSED = Pattern.compile("\\.(gz|gzip|zst|zstd)$");

  private final List<InputFile> files;
  private final TableOptions options;

  private TableFiles(List<InputFile> files, TableOptions options) {
    this.files = List.copyOf(files);
    this.options = options;
  }

  /**
   * Takes the files at a table's location, less the empty ones.
   *
   * @throws BadInputException if a file's name gives no format, or a file is there twice
   */
  public static TableFiles of(List<InputFile> listed, TableOptions options) {
    refuseCompressedCopies(listed);
    List<InputFile> files = new ArrayList<>();
    for (InputFile file : listed) {
      FileKind kind = FileKind.of(file.key(), options);
      if (file.size() > 0) {
        files.add(file);
      } else if (kind.syntax() == Syntax.PARQUET || kind.compression() != Compression.NONE) {
        throw new BadInputException(
            file.key() + ": has no bytes, which a complete file of its format never does.");
      }
    }
    return new TableFiles(files, options);
  }

  private static void refuseCompressedCopies(List<InputFile> listed) {
    Map<String, String> byPlainName = new HashMap<>();
    for (InputFile file : listed) {
      String other = byPlainName.put(COMPRESSED.matcher(file.key()).replaceFirst(""), file.key());
      if (other != null && !other.equals(file.key())) {
        throw new BadInputException(
            "%s and %s seem to hold the same rows. Remove or rename one, or leave it out with a glob in the location."
                .formatted(other, file.key()));
      }
    }
  }

  /** The files that hold data, in order. */
  public List<InputFile> files() {
    return files;
  }

  /** A rough size of the table as plain text. */
  public long estimatedBytes() {
    return files.stream().mapToLong(this::estimatedBytes).sum();
  }

  private long estimatedBytes(InputFile file) {
    FileKind kind = FileKind.of(file.key(), options);
    if (kind.syntax() == Syntax.PARQUET) {
      return file.size() * PARQUET_EXPANSION;
    }
    return file.size() * (kind.compression() == Compression.NONE ? 1 : COMPRESSED_TEXT_EXPANSION);
  }

  /** One task that reads the whole table. */
  public Task whole() {
    return pack(files);
  }

  /** One task for each file. There is always at least one. */
  public List<Task> taskPerFile() {
    return files.isEmpty()
        ? List.of(whole())
        : files.stream().map(file -> pack(List.of(file))).toList();
  }

  /**
   * Divides the table into tasks of about {@code targetBytes} of {@link #estimatedBytes}, in the
   * order of its rows. There is always at least one.
   */
  public List<Task> tasks(long targetBytes) {
    List<Task> tasks = new ArrayList<>();
    List<InputFile> packed = new ArrayList<>();
    long packedWeight = 0;
    for (InputFile file : files) {
      long pieces = pieces(file, Math.max(1, targetBytes));
      boolean full =
          packedWeight + weight(file) / 2 > targetBytes || packed.size() == MOST_FILES_IN_A_TASK;
      if (!packed.isEmpty() && (full || pieces > 1)) {
        tasks.add(pack(packed));
        packed.clear();
        packedWeight = 0;
      }
      if (pieces > 1) {
        split(file, pieces, tasks);
      } else {
        packed.add(file);
        packedWeight += weight(file);
      }
    }
    if (!packed.isEmpty() || tasks.isEmpty()) {
      tasks.add(pack(packed));
    }
    return tasks;
  }

  private long weight(InputFile file) {
    return Math.max(COST_OF_OPENING, estimatedBytes(file));
  }

  private long pieces(InputFile file, long targetBytes) {
    FileKind kind = FileKind.of(file.key(), options);
    long wanted = Math.round((double) estimatedBytes(file) / targetBytes);
    if (kind.syntax() == Syntax.PARQUET) {
      return Math.min(wanted, file.size() / NARROWEST_PARQUET_PIECE);
    }
    return kind.compression() == Compression.NONE ? wanted : 1;
  }

  private void split(InputFile file, long pieces, List<Task> tasks) {
    byte[] payload = FileList.encode(List.of(file));
    long width = Math.ceilDiv(file.size(), pieces);
    long weight = Math.ceilDiv(estimatedBytes(file), pieces);
    for (long start = 0; start < file.size(); start += width) {
      tasks.add(new Task(start, Math.min(file.size(), start + width), weight, payload));
    }
  }

  private Task pack(List<InputFile> files) {
    long size = files.stream().mapToLong(InputFile::size).sum();
    long weight = files.stream().mapToLong(this::weight).sum();
    return new Task(0, Math.max(1, size), weight, FileList.encode(files));
  }
}
