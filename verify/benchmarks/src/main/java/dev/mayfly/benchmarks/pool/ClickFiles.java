package dev.mayfly.benchmarks.pool;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The start of the endless clickstream, cut into files of equally many rows. Compressed files can't
 * be varied as they are served, so the first few repeat.
 */
public record ClickFiles(Format format, Dimension billing, int blocksPerFile, int files)
    implements ClickTable {
  /** The mean size of a block as CSV. */
  private static final double BLOCK_BYTES = 309_000;

  /** The most blocks that the different files of a compressed table hold, unless one holds more. */
  private static final int PACKED_BLOCKS = 8 * 809;

  /** A compressed file is held in one array. */
  private static final long LARGEST_PACKED = 4_000_000_000L;

  private static final Pattern FOLDER =
      Pattern.compile(PREFIX + "clicks-([a-z.]+)-([0-9]{1,9})-([0-9]{1,6})-([0-9]{1,9})/");

  /** About as many rows as make these sizes in CSV. */
  public static ClickFiles sized(Format format, Dimension billing, long bytes, long bytesPerFile) {
    if (!format.isPlainText() && bytesPerFile > LARGEST_PACKED) {
      throw new IllegalArgumentException("a " + format + " file can hold at most 4GB of CSV");
    }
    int blocks =
        Math.clamp(Math.round((double) Math.min(bytes, bytesPerFile) / BLOCK_BYTES), 1, 999_999);
    int files = Math.clamp(Math.round((double) bytes / BLOCK_BYTES / blocks), 1, 999_999_999);
    return new ClickFiles(format, billing, blocks, files);
  }

  static Optional<Table> at(String folder) {
    Matcher name = FOLDER.matcher(folder);
    if (!name.matches()) {
      return Optional.empty();
    }
    int blocks = Integer.parseInt(name.group(3));
    int files = Integer.parseInt(name.group(4));
    return Stream.of(Format.values())
        .flatMap(
            format ->
                Stream.of(Dimension.BILLING, Dimension.LARGE_BILLING)
                    .<Table>map(billing -> new ClickFiles(format, billing, blocks, files)))
        .filter(table -> table.folder().equals(folder))
        .findFirst();
  }

  @Override
  public String folder() {
    return PREFIX
        + "clicks-"
        + format
        + "-"
        + billing.rows()
        + "-"
        + blocksPerFile
        + "-"
        + files
        + "/";
  }

  @Override
  public String columns() {
    return Click.COLUMNS;
  }

  /** By DuckDB 1.5.1. Only for gzip is that slower than a worker's link. */
  @Override
  public double referenceRowsPerSecond() {
    return switch (format) {
      case CSV -> 5.7e6;
      case JSONL -> 4.7e6;
      case CSV_GZ -> 2.2e6;
      case JSONL_GZ -> 1.7e6;
      case PARQUET -> 35e6;
    };
  }

  @Override
  public boolean usersRepeat() {
    return true;
  }

  @Override
  public String origin() {
    return format.isPlainText()
        ? "repeating a pool of 3.3 million rows with the keys varied"
        : "repeating " + withoutRepeats().files() + " different ones, keys and all";
  }

  @Override
  public long rows() {
    return firstBlock(files) * Clicks.BLOCK_ROWS;
  }

  @Override
  public long size(int file) {
    return format.isPlainText()
        ? text().size(firstBlock(file), firstBlock(file + 1))
        : PackedPool.file(this, file).length;
  }

  @Override
  public void send(int file, long from, long to, ByteBuffer scratch, WritableByteChannel out)
      throws IOException {
    if (format.isPlainText()) {
      text().send(firstBlock(file), from, to, scratch, out);
    } else {
      Table.writeRange(PackedPool.file(this, file), from, to, scratch, out);
    }
  }

  @Override
  public long bytesOf(Set<String> columns) {
    return format == Format.PARQUET
        ? PackedPool.columnBytes(
            files, withoutRepeats().files, file -> PackedPool.file(this, file), columns)
        : bytes();
  }

  /** The first files, of which any later ones are copies. */
  public ClickFiles withoutRepeats() {
    int different =
        format.isPlainText() ? files : Math.clamp(PACKED_BLOCKS / blocksPerFile, 1, files);
    return new ClickFiles(format, billing, blocksPerFile, different);
  }

  /**
   * Takes at most a thousand passes over the pool however large the table is, and far less if the
   * caller does not look at users.
   */
  @Override
  public void forEach(boolean withUsers, ObjLongConsumer<Click> rows) {
    forEach(0, files, withUsers, rows);
  }

  /** The same for the files from one up to another. */
  void forEach(int from, int to, boolean withUsers, ObjLongConsumer<Click> rows) {
    int[][] uses = new int[Clicks.BLOCKS][Click.SHIFTS];
    long period = firstBlock(withoutRepeats().files);
    for (long place = firstBlock(from); place < firstBlock(to); place++) {
      long block = place % period;
      uses[Clicks.inPool(block)][Clicks.shiftOf(block)]++;
    }
    for (int block = 0; block < Clicks.BLOCKS; block++) {
      int[] times = uses[block];
      int[] shifts = IntStream.range(0, Click.SHIFTS).filter(shift -> times[shift] > 0).toArray();
      long total = Arrays.stream(times).sum();
      if (total > 0) {
        for (Click row : clicks().pooled(block)) {
          if (withUsers || row.shiftsAccount()) {
            eachForm(row, shifts, times, rows);
          } else {
            rows.accept(row, total);
          }
        }
      }
    }
  }

  private static void eachForm(Click row, int[] shifts, int[] times, ObjLongConsumer<Click> rows) {
    for (int shift : shifts) {
      rows.accept(row.shifted(shift), times[shift]);
    }
  }

  long firstBlock(int file) {
    return (long) file * blocksPerFile;
  }

  Clicks clicks() {
    return new Clicks(billing.rows());
  }

  TextPool text() {
    return TextPool.of(clicks(), format.syntax());
  }
}
