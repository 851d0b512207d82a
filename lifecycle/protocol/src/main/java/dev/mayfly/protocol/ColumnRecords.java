package dev.mayfly.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.proto.ColumnRecord;
import dev.mayfly.proto.ColumnSource;
import java.util.Locale;
import java.util.Optional;

/**
 * How a {@link ColumnRecord} names things, and what it may hold. Clients call only what takes no
 * message, since protobuf prints warnings as it starts.
 */
public final class ColumnRecords {
  /** Enough to copy a table of about 1,400 columns. */
  public static final int MOST_BYTES = 16 << 10;

  public static final int MOST_PICKS = 16;

  /** Stands for a column that may be any. */
  public static final int ANY = 0;

  private ColumnRecords() {}

  /** Tables match columns in any letter case. */
  public static int name(String column) {
    return hash(column.toLowerCase(Locale.ROOT));
  }

  /** Never {@link #ANY}. */
  public static int hash(String text) {
    int hash = (int) Hashes.crc32c(text.getBytes(UTF_8));
    return hash == ANY ? 1 : hash;
  }

  /** A column with one of its values. */
  public static long constant(String column, String value) {
    return renamed(Integer.toUnsignedLong(hash(value)), name(column));
  }

  /** A constant's value in another column. */
  public static long renamed(long constant, int column) {
    return (long) column << Integer.SIZE | Integer.toUnsignedLong((int) constant);
  }

  /** The constant that a result has in a column. */
  public static Optional<Long> constantIn(ColumnRecord result, int column) {
    return result.getConstantsList().stream().filter(its -> columnOf(its) == column).findFirst();
  }

  public static int columnOf(long constant) {
    return (int) (constant >> Integer.SIZE);
  }

  /** How a plan reads the output at a path, if its record says. */
  public static Optional<ColumnSource> sourceAt(ColumnRecord plan, String path) {
    int hash = hash(path);
    return plan.getSourcesList().stream()
        .filter(source -> source.getPathsList().contains(hash))
        .findFirst()
        .or(() -> plan.getSourcesList().stream().filter(s -> s.getPathsCount() == 0).findFirst());
  }

  /** Whether it is within its limits, and each way is whole and leads to a column. */
  public static boolean isValid(ColumnRecord record) {
    return record.getSerializedSize() <= MOST_BYTES
        && record.getSourcesList().stream().allMatch(each -> isValid(each, record.getNamesCount()));
  }

  private static boolean isValid(ColumnSource source, int columns) {
    return source.getPicksCount() <= MOST_PICKS
        && source.getToCount() == source.getFromCount()
        && source.getPassageCount() == source.getFromCount()
        && source.getToList().stream().allMatch(to -> to >= 0 && to < columns)
        && source.getPassageList().stream().map(Passage::new).allMatch(Passage::isValid);
  }
}
