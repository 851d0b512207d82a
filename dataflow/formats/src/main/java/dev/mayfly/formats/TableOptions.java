package dev.mayfly.formats;

import java.io.Serializable;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a table's files are written, where their names and contents don't say. docs/files.md
 * describes each option.
 *
 * @param separator null to take it from each file's extension
 * @param quote null if quotes are ordinary characters
 * @param nullText what an unquoted field says to mean null, besides nothing at all
 * @param encoding the canonical name of a charset
 * @param maxQuotedSize the most bytes in a quoted value that holds a line break. It bounds how far
 *     a split must look to learn whether it starts inside one.
 */
public record TableOptions(
    boolean header,
    @Nullable Character separator,
    @Nullable Character quote,
    int skipRows,
    @Nullable String nullText,
    String encoding,
    @Nullable String dateFormat,
    @Nullable String timestampFormat,
    char decimalSeparator,
    @Nullable Character thousandsSeparator,
    boolean roundExcessDigits,
    boolean missingColumnsAreNull,
    boolean skipBlankLines,
    int maxQuotedSize)
    implements Serializable {
  /** The most bytes in one line or record of a text file. */
  public static final int MAX_RECORD_SIZE = 16 << 20;

  public static final TableOptions DEFAULT = parse(Map.of());

  /**
   * Reads options as a user wrote them. Names are case-insensitive.
   *
   * @throws dev.mayfly.api.task.BadInputException for an unknown name or a bad value
   */
  public static TableOptions parse(Map<String, String> options) {
    return new OptionParser(options).parse();
  }
}
