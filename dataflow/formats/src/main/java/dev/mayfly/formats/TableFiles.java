package dev.mayfly.formats;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.Speeds;
import dev.mayfly.api.task.TaskGraph.Task;
import dev.mayfly.formats.TaskCutter.Cuts;
import dev.mayfly.formats.file.FileKind;
import dev.mayfly.formats.file.FileKind.Compression;
import dev.mayfly.formats.file.FileKind.Syntax;
import dev.mayfly.formats.file.Share;
import dev.mayfly.formats.text.TextFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * A table's data files, and their division into tasks. A task's positions count the bytes of its
 * files laid end to end. Any position is a valid place to cut.
 */
public final class TableFiles {
  /** The narrowest range that is worth a task of its own. */
  public static final long MIN_SPLIT = 64 << 10;

  /** What a request for one more file costs, in bytes that could have been read instead. */
  private static final long COST_OF_OPENING = 32 << 10;

  /** A piece that starts inside a row group fetches some bytes in vain, so it should be large. */
  private static final long NARROWEST_PARQUET_PIECE = 16 << 20;

  /** A small table may still have this many, or a join would wait while one worker reads it. */
  private static final int PIECES_OF_A_SMALL_TABLE = 8;

  /**
   * A piece of a row group without an index of pages fetches all that lies before it. So more
   * pieces than this save little time, and each costs half of the group's bytes.
   */
  private static final int PIECES_OF_A_PLAIN_GROUP = 4;

  /** With this many files in a task, what its cuts waste is not worth a wait for footers. */
  private static final int MANY_FILES = 8;

  private static final int COMPRESSED_TEXT_EXPANSION = 5;
  static final int PARQUET_EXPANSION = 3;

  private final List<InputFile> files;
  private final TableOptions options;
  private final int slots;
  private final long narrowestParquet;

  private TableFiles(List<InputFile> files, TableOptions options, int slots) {
    this.slots = slots;
    this.files = List.copyOf(files);
    this.options = options;
    long bytes = files.stream().mapToLong(TaskCutter::roundedSize).sum();
    this.narrowestParquet =
        Math.clamp(bytes / PIECES_OF_A_SMALL_TABLE, MIN_SPLIT, NARROWEST_PARQUET_PIECE);
  }

  /**
   * Takes the files at a table's location, less the empty ones.
   *
   * @throws BadInputException if a file's name gives no format, or a file is there twice
   */
  public static TableFiles of(List<InputFile> listed, TableOptions options) {

    List<InputFile> files = new ArrayList<>();
    for (InputFile file : listed) {
      FileKind kind = FileKind.of(file, options);
      if (file.size() > 0) {
        // A time that no column shows must not make the same files another input.
        files.add(options.ownBucket() == null ? file.modifiedAt(0) : file);
      } else if (kind.syntax() == Syntax.PARQUET) {
        throw new BadInputException(
            file.key() + ": has no bytes, which a complete Parquet file never does.");
      }
    }
    refuseCompressedCopies(files);
    return new TableFiles(files, options, 1);
  }

  /** Refuses a file that is there both plain and compressed. */
  public static void refuseCompressedCopies(List<InputFile> listed) {
    Map<String, String> byPlainName = new HashMap<>();
    for (InputFile file : listed) {
      String other = byPlainName.put(FileKind.plainName(file.key()), file.key());
      if (other != null && !other.equals(file.key())) {
        throw new BadInputException(
            "%s and %s seem to hold the same rows. Remove or rename one, or leave it out with a glob in the location."
                .formatted(other, file.key()));
      }
    }
  }

  /** The same files, for this many workers at once, whose tasks share the store's request rate. */
  public TableFiles readBy(int workers) {
    return new TableFiles(files, options, Math.max(1, workers));
  }

  /** The most workers that it keeps busy within the store's request rate. */
  public int widest(Speeds speeds) {
    return ScanWidth.of(files, options, speeds);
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
    return file.size() * expansion(FileKind.of(file, options));
  }

  private static int expansion(FileKind kind) {
    if (kind.syntax() == Syntax.PARQUET) {
      return PARQUET_EXPANSION;
    }
    return kind.compression() == Compression.NONE ? 1 : COMPRESSED_TEXT_EXPANSION;
  }

  /** One task that reads the whole table. */
  public Task whole() {
    return pack(files);
  }

  /** One task for each file. There is always at least one. */
  public List<Task> taskPerFile() {
    return files.isEmpty()
        ? List.of(whole())
        : files.stream().map(file -> cut(List.of(file), 1, files.size(), 0).getFirst()).toList();
  }

  /** The work of reading it all: its {@link #estimatedBytes}, and a little for each file. */
  public long weight() {
    return files.stream().mapToLong(this::weight).sum();
  }

  /** Divides the table into tasks of about {@code targetBytes} of {@link #estimatedBytes}. */
  public List<Task> tasks(long targetBytes) {
    double target = (double) Math.max(1, targetBytes);
    // Small files are packed by what it costs to open them, but that is no reason to cut one.
    long packs = Math.min(InputFile.count(files), Math.round((double) weight() / target));
    return evenTasks(Math.max(1, Math.max(packs, Math.round((double) estimatedBytes() / target))));
  }

  /**
   * Divides the table, in the order of its rows, into this many tasks of even weight, or as near as
   * its files allow. There is always at least one.
   */
  public List<Task> evenTasks(long count) {
    return cut(files, count, count, 0);
  }

  /**
   * The same, or fewer where cuts inside large row groups would not repay the bytes that they
   * waste. See journal/sharing-a-row-group.md.
   *
   * @param plainGroupBytes gives the size of the row groups if they have no index of their pages,
   *     and otherwise zero. It is asked only if that may matter.
   */
  public List<Task> evenTasks(long count, LongSupplier plainGroupBytes) {
    // Mayfly's own row groups are small.
    long largest =
        files.stream()
            .filter(file -> !file.isPublished())
            .filter(file -> FileKind.of(file, options).syntax() == Syntax.PARQUET)
            .mapToLong(TaskCutter::roundedSize)
            .max()
            .orElse(0);
    long taskBytes = Math.max(narrowestParquet, weight() / PARQUET_EXPANSION / Math.max(1, count));
    boolean matters =
        count > 1 && largest > NARROWEST_PARQUET_PIECE && taskBytes < MANY_FILES * largest;
    return cut(files, count, count, matters ? step(taskBytes, plainGroupBytes.getAsLong()) : 0);
  }

  /** The bytes between the places where a Parquet file is worth cutting, or zero for anywhere. */
  private static long step(long taskBytes, long groupBytes) {
    long group = TaskCutter.rounded(groupBytes);
    if (group <= NARROWEST_PARQUET_PIECE) {
      return 0;
    } else if (taskBytes <= group) {
      return group / Math.min(PIECES_OF_A_PLAIN_GROUP, group / taskBytes);
    }
    // A cut inside a group costs about as much time as half a group more does.
    return Math.floorMod(-taskBytes, group) <= group / 2 ? group : 0;
  }

  private List<Task> cut(List<InputFile> files, long count, long allTasks, long step) {
    List<TaskCutter.Weighed> weighed = files.stream().map(this::weighed).toList();
    return new TaskCutter(weighed, count, Math.clamp(allTasks, 1, slots), narrowestParquet, step)
        .cut();
  }

  private TaskCutter.Weighed weighed(InputFile file) {
    FileKind kind = FileKind.of(file, options);
    long weight =
        Math.max(COST_OF_OPENING * file.count(), TaskCutter.roundedSize(file) * expansion(kind));
    if (kind.syntax() == Syntax.PARQUET) {
      return new TaskCutter.Weighed(file, weight, narrowestParquet, Cuts.AT_ROW_GROUPS);
    }
    if (file.run() != null) {
      return new TaskCutter.Weighed(file, weight, file.size() / file.count(), Cuts.ANYWHERE);
    }
    return TextFile.isSeekable(kind, options)
        ? new TaskCutter.Weighed(file, weight, 1, Cuts.ANYWHERE)
        : new TaskCutter.Weighed(file, weight, file.size(), Cuts.NOWHERE);
  }

  private long weight(InputFile file) {
    return Math.max(COST_OF_OPENING * file.count(), estimatedBytes(file));
  }

  private Task pack(List<InputFile> files) {
    long size = files.stream().mapToLong(InputFile::size).sum();
    long weight = files.stream().mapToLong(this::weight).sum();
    return new Task(0, Math.max(1, size), weight, new FileList(files, Share.ALL, 1).encode());
  }
}
