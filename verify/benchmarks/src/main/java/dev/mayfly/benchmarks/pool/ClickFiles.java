package dev.mayfly.benchmarks.pool;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.ObjLongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The start of the endless clickstream, cut into files of equally many rows. */
public record ClickFiles(Format format, Dimension billing, int blocksPerFile, int files)
    implements Table {
  /** The mean size of a block as CSV. */
  private static final double BLOCK_BYTES = 309_000;

  private static final Pattern FOLDER =
      Pattern.compile(PREFIX + "clicks-([a-z.]+)-([0-9]{1,9})-([0-9]{1,6})-([0-9]{1,9})/");

  /** About as many rows as make these sizes in CSV. */
  public static ClickFiles sized(Format format, Dimension billing, long bytes, long bytesPerFile) {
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
  public String extension() {
    return format.toString();
  }

  public long rows() {
    return firstBlock(files) * Clicks.BLOCK_ROWS;
  }

  @Override
  public long size(int file) {
    return text().size(firstBlock(file), firstBlock(file + 1));
  }

  @Override
  public void send(int file, long from, long to, ByteBuffer scratch, WritableByteChannel out)
      throws IOException {
    text().send(firstBlock(file), from, to, scratch, out);
  }

  /**
   * Hands over every row, with how often it occurs. That takes at most a thousand passes over the
   * pool however large the table is, and far less if the caller does not look at users.
   */
  public void forEach(boolean withUsers, ObjLongConsumer<Click> rows) {
    int[][] uses = new int[Clicks.BLOCKS][Click.SHIFTS];
    for (long block = 0; block < firstBlock(files); block++) {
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

  private long firstBlock(int file) {
    return (long) file * blocksPerFile;
  }

  private Clicks clicks() {
    return new Clicks(billing.rows());
  }

  private TextPool text() {
    return TextPool.of(clicks(), format.syntax);
  }
}
