package dev.mayfly.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.file.ForwardingReader;
import dev.mayfly.formats.file.RowReader;
import dev.mayfly.formats.value.BadValueException;
import dev.mayfly.formats.value.ValueParser;
import java.io.IOException;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The declared columns whose values one file takes from the {@code key=value} folders above it, and
 * its {@link FileColumns}.
 */
public final class FolderColumns {
  private static final String HIVE_NULL = "__HIVE_DEFAULT_PARTITION__";
  private static final String DUCKDB_NULL = "NULL";

  private final InputFile file;
  private final TableFormat format;

  /** By the index of the declared column. */
  private final Map<Integer, String> texts = new HashMap<>();

  private FolderColumns(InputFile file, TableFormat format) {
    this.file = file;
    this.format = format;
  }

  public static FolderColumns of(InputFile file, TableFormat format) {
    FolderColumns columns = ofFolders(file, format);
    columns.texts.putAll(FileColumns.of(file, format));
    return columns;
  }

  /**
   * Only those that all files of its folder share.
   *
   * <p>A folder that the location spells before any wildcard gives way to an inner one for the same
   * column. Other folders must agree, since a filter may skip the outer one without a look inside.
   */
  public static FolderColumns ofFolders(InputFile file, TableFormat format) {
    FolderColumns folders = new FolderColumns(file, format);
    Map<Integer, Integer> places = new HashMap<>();
    List<Map.Entry<String, String>> pairs = pairs(file.folder());
    for (int place = 0; place < pairs.size(); place++) {
      Map.Entry<String, String> pair = pairs.get(place);
      int column = format.declared().find(pair.getKey());
      if (column >= 0) {
        Integer outer = places.put(column, place);
        boolean differs = !pair.getValue().equals(folders.texts.put(column, pair.getValue()));
        if (outer != null && differs && outer >= spelledPairs(format.location())) {
          throw new BadInputException(
              "the folder %s gives the column %s two values; write the outer folder in the table's location, before any wildcard, and the inner one counts"
                  .formatted(file.folder(), pair.getKey()));
        }
      }
    }
    return folders;
  }

  private static int spelledPairs(String location) {
    return pairs(location.replaceFirst("(?s)[^/*?\\[{]*[*?\\[{].*", "")).size();
  }

  /** The keys and values of the folders in a path, outermost first. */
  public static List<Map.Entry<String, String>> pairs(String path) {
    List<Map.Entry<String, String>> pairs = new ArrayList<>();
    for (String name : path.split("/", -1)) {
      int sign = name.indexOf('=');
      if (sign > 0) {
        pairs.add(Map.entry(unescape(name.substring(0, sign)), unescape(name.substring(sign + 1))));
      }
    }
    return pairs;
  }

  /** Whether a folder's value is null, unless its column is text. */
  public static boolean isBlank(String text) {
    return text.isEmpty() || text.equals(HIVE_NULL) || text.equals(DUCKDB_NULL);
  }

  /**
   * Hive and Spark write {@code %3A} for a colon, but leave a plus sign as it is. Text that no
   * encoder could have written, such as {@code 5%back}, was not encoded.
   */
  private static String unescape(String text) {
    if (text.indexOf('%') < 0 || text.matches("(?s).*%(?!\\p{XDigit}{2}).*")) {
      return text;
    }
    String decoded = URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
    // A replacement character that the name does not spell stands for bytes that are no UTF-8.
    String others = text.replaceAll("(?i)%EF%BF%BD|\ufffd", "?");
    return URLDecoder.decode(others, UTF_8).contains("\ufffd") ? text : decoded;
  }

  /** Whether a folder gives this declared column. */
  public boolean has(int column) {
    return texts.containsKey(column);
  }

  /** Appends the value that a folder gives a column, or null if none does. */
  public void append(int column, Vector out) {
    String text = texts.getOrDefault(column, HIVE_NULL);
    Schema.Column declared = format.declared().columns().get(column);
    if (isNull(text, out.isText())) {
      out.appendNull();
      return;
    }
    byte[] bytes = text.getBytes(UTF_8);
    try {
      ValueParser.of(declared, TableOptions.DEFAULT, true).append(bytes, 0, bytes.length, out);
    } catch (BadValueException notIso) {
      try {
        ValueParser.of(declared, format.options(), false).append(bytes, 0, bytes.length, out);
      } catch (BadValueException e) {
        throw new BadInputException("the folder " + file.folder() + ": " + e.getMessage(), e);
      }
    }
  }

  private boolean isNull(String text, boolean isText) {
    String nullText = format.options().nullText();
    if (text.isEmpty()) {
      return !isText;
    }
    if (text.equals(DUCKDB_NULL) && isText && nullText == null) {
      throw new BadInputException(
          "the folder %s: NULL is how older versions of DuckDB write a null, but may be text. Set the table option null_text = 'NULL' to read it as null, or null_text = '' to read it as text."
              .formatted(file.folder()));
    }
    return text.equals(nullText) || (isText ? text.equals(HIVE_NULL) : isBlank(text));
  }

  /** What is left for the file itself to give. */
  TableFormat rest() {
    if (texts.isEmpty()) {
      return format;
    }
    List<Integer> stored =
        IntStream.range(0, format.declared().size()).filter(each -> !has(each)).boxed().toList();
    int[] needed =
        Arrays.stream(format.needed()).filter(each -> !has(each)).map(stored::indexOf).toArray();
    return format.withColumns(format.declared().select(stored), needed);
  }

  /** Completes the rows from a reader of {@link #rest}. */
  RowReader addTo(RowReader reader) {
    return texts.isEmpty() ? reader : new Completed(reader);
  }

  private final class Completed extends ForwardingReader {
    private final int[] needed = format.needed();
    private final int[] fromFile =
        IntStream.range(0, needed.length).filter(index -> !has(needed[index])).toArray();

    /** One row, with the values that the folders give. */
    private final Batch values = format.newBatch();

    private int[] firstRow = {};

    Completed(RowReader stored) {
      super(stored);
      for (int index = 0; index < needed.length; index++) {
        append(needed[index], values.column(index));
      }
    }

    @Override
    public boolean read(Batch batch, int maxRows) throws IOException {
      Batch part = batch.select(fromFile);
      boolean more = stored.read(part, maxRows);
      if (firstRow.length < part.size()) {
        firstRow = new int[part.size()];
      }
      for (int index = 0; index < needed.length; index++) {
        if (has(needed[index])) {
          batch.column(index).appendRows(values.column(index), firstRow, 0, part.size());
        }
      }
      batch.setSize(part.size());
      return more;
    }
  }
}
