package dev.mayfly.benchmarks.pool;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.time.LocalDate;
import java.util.Optional;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Clicks as CSV, in a folder for each day. Each day goes on in the endless clickstream where the
 * last one ended, so no two have the same rows.
 *
 * @param stored how many days the folder has
 * @param first the first of those that it stands for
 * @param days how many it stands for
 */
public record DailyClicks(int blocksPerFile, int filesPerDay, int stored, int first, int days)
    implements ClickTable {
  private static final Pattern FOLDER =
      Pattern.compile(PREFIX + "daily-([0-9]{1,6})-([0-9]{1,7})-([0-9]{1,2})/");

  /** This many days, of which any seven are about as large as a week of mixed ones. */
  public static DailyClicks like(ClickFiles week, int days) {
    int files = Math.ceilDiv(week.files(), Click.DAYS);
    long blocks = Math.ceilDiv(week.firstBlock(week.files()), Click.DAYS * files);
    return new DailyClicks((int) blocks, files, days, 0, days);
  }

  static Optional<Table> at(String folder) {
    Matcher name = FOLDER.matcher(folder);
    if (!name.matches()) {
      return Optional.empty();
    }
    int days = Integer.parseInt(name.group(3));
    return Optional.of(
        new DailyClicks(
            Integer.parseInt(name.group(1)), Integer.parseInt(name.group(2)), days, 0, days));
  }

  /** Some of the folder's days. */
  public DailyClicks window(int from, int count) {
    return new DailyClicks(blocksPerFile, filesPerDay, stored, from, count);
  }

  /** Of one of its own days, from 0. */
  public LocalDate date(int day) {
    return LocalDate.ofEpochDay(Click.FIRST_DAY + first + day);
  }

  @Override
  public String folder() {
    return PREFIX + "daily-" + blocksPerFile + "-" + filesPerDay + "-" + stored + "/";
  }

  @Override
  public String key(int file) {
    return folder()
        + "dt="
        + date(file / filesPerDay)
        + "/"
        + ClickTable.super.key(file % filesPerDay).substring(folder().length());
  }

  @Override
  public int files() {
    return days * filesPerDay;
  }

  @Override
  public long size(int file) {
    return stream().size(first * filesPerDay + file);
  }

  @Override
  public void send(int file, long from, long to, ByteBuffer scratch, WritableByteChannel out)
      throws IOException {
    long[] ticks = TextPool.ticksOf(first + file / filesPerDay);
    stream()
        .text()
        .send(stream().firstBlock(first * filesPerDay + file), ticks, from, to, scratch, out);
  }

  /** Its first day counts as the clickstream's first, so a result's days must be moved to match. */
  @Override
  public void forEach(boolean withUsers, ObjLongConsumer<Click> rows) {
    for (int day = 0; day < days; day++) {
      int own = day;
      int from = (first + day) * filesPerDay;
      stream()
          .forEach(
              from, from + filesPerDay, withUsers, (row, times) -> rows.accept(row.on(own), times));
    }
  }

  private ClickFiles stream() {
    return new ClickFiles(format(), billing(), blocksPerFile, stored * filesPerDay);
  }

  @Override
  public Format format() {
    return Format.CSV;
  }

  @Override
  public Dimension billing() {
    return Dimension.BILLING;
  }

  @Override
  public String columns() {
    return Click.COLUMNS + ", dt DATE";
  }

  @Override
  public long rows() {
    return stream().rows() / stored * days;
  }

  @Override
  public long bytesOf(Set<String> columns) {
    return bytes();
  }

  @Override
  public double referenceRowsPerSecond() {
    return stream().referenceRowsPerSecond();
  }

  @Override
  public boolean usersRepeat() {
    return true;
  }

  @Override
  public String origin() {
    return stream().origin() + ", in a folder for each day";
  }
}
