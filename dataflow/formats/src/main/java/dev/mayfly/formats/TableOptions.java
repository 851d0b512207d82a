package dev.mayfly.formats;

import dev.mayfly.api.task.Catalog.HiddenFiles;
import dev.mayfly.api.task.Finding.Allowance;
import dev.mayfly.formats.file.FileKind.Compression;
import dev.mayfly.formats.file.FileKind.Syntax;
import java.io.Serializable;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a table's files are written, where their names and contents don't say.
 * docs/reference/files.md describes each option.
 *
 * @param format null to take it from each file's extension, as for {@code compression}
 * @param separator null to take it from each file's extension
 * @param quote null if quotes are ordinary characters
 * @param trustsQuotes whether the user named the quote, so that no value is too odd to be quoted
 * @param comment what starts a line that is no record
 * @param nullText what an unquoted field says to mean null, besides nothing at all
 * @param encoding the canonical name of a charset
 * @param zones the offset or region that each name of a time zone means, by the name in upper case
 * @param maxQuotedSize the most bytes in a quoted value that holds a line break. It bounds how far
 *     a split must look to learn whether it starts inside one.
 * @param inferred whether some of the files gave the table its columns, so that nobody has asked
 *     for another file's text to be parsed
 * @param cutsTimes whether a Parquet time loses what is finer than a microsecond, as it does in any
 *     reader of an Iceberg table
 * @param loads whether a load reads the table, and so sees only its new files
 * @param hadItsColumns whether the files of an earlier load had every column that is read
 * @param ownBucket the name of the cluster's bucket, if the table has {@link FileColumns}
 * @param textUses the options by which the planner tells of each {@link TextUse}
 */
public record TableOptions(
    @Nullable Syntax format,
    @Nullable Compression compression,
    HiddenFiles hiddenFiles,
    boolean header,
    @Nullable Character separator,
    @Nullable Character quote,
    boolean trustsQuotes,
    @Nullable Character escape,
    @Nullable Character comment,
    int skipRows,
    @Nullable String nullText,
    String encoding,
    @Nullable String dateFormat,
    @Nullable String timestampFormat,
    Map<String, String> zones,
    char decimalSeparator,
    @Nullable Character thousandsSeparator,
    boolean roundExcessDigits,
    boolean clampInfiniteTimes,
    MissingColumns missingColumns,
    boolean skipBlankLines,
    Treatment emptyRows,
    Treatment repeatedHeaders,
    int maxQuotedSize,
    Allowance maxBadRecords,
    boolean inferred,
    boolean cutsTimes,
    boolean loads,
    boolean hadItsColumns,
    @Nullable String ownBucket,
    Map<String, String> textUses)
    implements Serializable {
  /** What to do with a line that may or may not be a row. */
  public enum Treatment {
    /** Decide where the file makes it clear, and refuse elsewhere. */
    AUTO,
    SKIP,
    DATA
  }

  /** Which declared columns a file may lack. */
  public enum MissingColumns {
    ERROR,
    /** Those that the job does not use. */
    UNUSED,
    /** Any, which then reads as null. */
    NULL
  }

  /** The most bytes in one line or record of a text file. */
  public static final int MAX_RECORD_SIZE = 16 << 20;

  /** The option that is set for a table with no column list. Users have no need of it. */
  public static final String INFERRED = "inferred columns";

  /** The option that sets {@link #cutsTimes}. Users have no need of it. */
  public static final String CUTS_TIMES = "cuts times";

  /** The option of a scan that may leave out partitions, but nothing by its rows' statistics. */
  public static final String HIDES_ROWS = "hides rows";

  /** The option that sets {@link #loads}. Users have no need of it. */
  public static final String LOADS = "is loaded";

  /** The same for {@link #hadItsColumns}. */
  public static final String HAD_ITS_COLUMNS = "had its columns";

  /** The option that sets {@link #ownBucket}. Users have no need of it. */
  public static final String OWN_BUCKET = "own bucket";

  public static final TableOptions DEFAULT = parse(Map.of());

  /** The options that apply to a value whose type is known, and so whose spelling is too. */
  public TableOptions forTypedValues() {
    return parse(Map.of("excess_digits", roundExcessDigits ? "round" : "error"));
  }

  public boolean missingColumnsAreNull() {
    return missingColumns == MissingColumns.NULL;
  }

  /**
   * Reads options as a user wrote them. Names are case-insensitive.
   *
   * @throws dev.mayfly.api.task.BadInputException for an unknown name or a bad value
   */
  public static TableOptions parse(Map<String, String> options) {
    return new OptionParser(options).parse();
  }

  /** Reads a list of time zones, such as {@code CST=-06:00,IST=Asia/Kolkata}. */
  public static Map<String, String> parseZones(String list) {
    return OptionParser.zones(list);
  }
}
