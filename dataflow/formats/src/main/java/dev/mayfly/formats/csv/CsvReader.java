package dev.mayfly.formats.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.TableFormat;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.formats.TableOptions.Treatment;
import dev.mayfly.formats.file.Bookmark;
import dev.mayfly.formats.file.ColumnNames;
import dev.mayfly.formats.file.FileRange;
import dev.mayfly.formats.file.Findings;
import dev.mayfly.formats.file.RowReader;
import dev.mayfly.formats.text.ByteOrderMark;
import dev.mayfly.formats.text.TextFile;
import dev.mayfly.formats.text.TextReader;
import dev.mayfly.formats.value.BadValueException;
import dev.mayfly.formats.value.ValueParser;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Reads CSV and TSV in two passes over each batch: cut it into fields, then fill each column. */
public final class CsvReader extends TextReader {
  private static final int MOST_CUTS = 1 << 16;

  /** Once this many records of a batch, and most of them, were not plain, it stops trying. */
  private static final int MOST_MISSES = 16;

  private final TableOptions options;

  /** Mayfly wrote the file, so every record is a row, however odd it looks. */
  private final boolean published;

  private final @Nullable PublishedHead publishedHead;

  /** Whether the file's first record is this task's to read. */
  private final boolean atStart;

  /** How far an earlier attempt came in its search for the range's first record. */
  private final long searched;

  private final BitSet badRows = new BitSet();
  private ValueParser[] parsers;

  /** What an unquoted field says to mean null. The parsers know it too, for all types but text. */
  private byte[] nullText;

  /** Whether it has the layout of Mayfly's own writer, to which no option for rows applies. */
  private boolean asWritten;

  /** Whether its header follows a byte order mark, as that of a file joined to it then would. */
  private boolean marksHeaders;

  private CsvHeader header;
  private CsvDialect dialect;
  private CsvTokenizer tokenizer;
  private FalseRows falseRows;
  private EvenRecords even;
  private PlainRecords plain;
  private StrayQuotes strayQuotes;
  private @Nullable RecordFinder finder;

  /** The number of fields in every record. */
  private int width;

  /** For each row of the batch, {@code width + 1} indexes as {@link CsvTokenizer#read} sets. */
  private int[] cuts = {};

  /** How far apart two rows' cuts begin. */
  private int stride;

  /** Holds the cuts of a batch that is not even. */
  private int[] unevenCuts = {};

  private boolean batchHasEscapes;
  private byte[] unquoted = {};

  private CsvReader(FileRange range, TableFormat format, Findings findings) {
    super(range, format, findings);
    this.options = format.options();
    this.parsers = ValueParser.forNeeded(format, findings, false, _ -> null);
    this.nullText = options.nullText() == null ? new byte[0] : options.nullText().getBytes(UTF_8);
    this.published = range.file().isPublished();
    this.atStart = range.isAtStart();
    this.searched = range.bookmark().mark().text();
    use(CsvHeader.declared(CsvDialect.of(range.file(), options), format.declared()));
    InputFile.Contents written = range.file().written();
    this.publishedHead =
        written == null ? null : new PublishedHead(file, written, range.bookmark());
  }

  public static RowReader open(FileRange range, TableFormat format, Findings findings) {
    return new CsvReader(range, format, findings);
  }

  private void use(CsvHeader found) {
    header = found;
    dialect = found.dialect();
    width = found.names().size();
    tokenizer = new CsvTokenizer(dialect);
    TypedFields typed = new TypedFields(format, found.fields());
    falseRows = new FalseRows(found.names(), typed, dialect, file.garbledMark());
    strayQuotes = new StrayQuotes(dialect, typed);
    even = new EvenRecords(dialect, width, falseRows);
    plain = new PlainRecords(dialect, width, falseRows);
  }

  @Override
  protected void readHead() {
    if (publishedHead != null && readPublishedHead(publishedHead)) {
      return;
    }
    marksHeaders = options.header() && window.offset() > 0;
    int skipped = 0;
    while (skipped < options.skipRows() && window.skipLine()) {
      skipped++;
    }
    if (options.header()) {
      use(CsvHeader.read(file, window, dialect, format));
    }
    requireAField();
  }

  private boolean readPublishedHead(PublishedHead head) {
    CsvHeader found = head.read(window, format);
    if (found == null) {
      return false;
    }
    use(found);
    requireAField();
    parsers =
        ValueParser.forNeeded(
            format, findings, false, column -> head.typeOf(found.fields()[column]));
    nullText = new byte[0];
    asWritten = true;
    return true;
  }

  private void requireAField() {
    if (width == 0 && !options.header()) {
      throw file.error(0, "folders give every column of the table. Declare the file's own too.");
    }
  }

  @Override
  protected boolean isHeadInDoubt() {
    return atStart && publishedHead != null && publishedHead.isInDoubt();
  }

  @Override
  protected boolean findRecord(long firstRecord) throws IOException {
    if (publishedHead != null && isHeadInDoubt()) {
      return publishedHead.settle(window);
    }
    if (finder == null) {
      if (!window.skipLine() || window.offset() >= end) {
        return true;
      }
      IntPredicate isWidth = count -> count == width || mayLackLastFields(count);
      finder =
          new RecordFinder(
              file,
              dialect,
              isWidth,
              options.maxBadRecords(),
              window,
              Math.max(firstRecord, searched),
              end);
      if (searched > firstRecord) {
        finder.goToSureRecord();
      }
    }
    try {
      return finder.step();
    } finally {
      window = finder.window();
    }
  }

  @Override
  protected Bookmark searched() {
    return publishedHead != null && isHeadInDoubt()
        ? publishedHead.progress()
        : new Bookmark(0, TextFile.plain(finder == null ? searched : finder.sure()));
  }

  @Override
  protected void readRows(Batch batch, int maxRows) {
    int rows = window.position() == window.limit() ? 0 : cut(maxRows);
    batchHasEscapes = tokenizer.takeSawEscape();
    int[] needed = format.needed();
    for (int column = 0; column < needed.length; column++) {
      fill(batch.column(column), parsers[column], header.fields()[needed[column]], rows);
    }
    batch.setSize(rows);
    if (!badRows.isEmpty()) {
      drop(batch, badRows);
      badRows.clear();
    }
  }

  private int cut(int maxRows) {
    int mostRows = Math.min(maxRows, MOST_CUTS / (width + 1));
    int stop = (int) Math.min(window.limit(), end - window.offsetOf(0));
    int rows = width > 1 && !dialect.spaced() ? even.cut(window, stop, mostRows) : 0;
    if (rows == 0) {
      return cutOneByOne(stop, mostRows);
    }
    cuts = even.cuts();
    stride = even.stride();
    noteRows(cuts, stride, rows);
    return rows;
  }

  private int cutOneByOne(int stop, int mostRows) {
    stride = width + 1;
    int room = stride * Math.min(mostRows, 1 + window.limit() - window.position());
    if (unevenCuts.length < room) {
      unevenCuts = new int[room];
    }
    cuts = unevenCuts;
    int rows = 0;
    plain.reset();
    for (int misses = 0; ; misses++) {
      if (width > 1 && !dialect.spaced() && (misses < MOST_MISSES || misses < rows / 2)) {
        for (int after = plain.cut(window, stop, cuts, rows, mostRows); rows < after; rows++) {
          noteRow(rows, cuts[rows * stride] + 1);
        }
      }
      if (rows == mostRows || window.offset() >= end) {
        break;
      }
      int start = window.position();
      int at = rows * stride;
      int count = tokenizer.read(window, cuts, at, width);
      boolean unmarked = cuts[at] == start - 1;
      if (count == width
          && unmarked
          && !tokenizer.spansLines()
          && !falseRows.suspects(window.bytes(), cuts, at, count)) {
        noteRow(rows++, start);
      } else if (count == 0
          || (width == 1 && window.position() == window.limit() && !window.ended())) {
        // In a file of one column, it matters whether this is the last line.
        window.moveTo(start);
        break;
      } else if (isRow(start, at, count)) {
        noteRow(rows++, start);
      }
    }
    return rows;
  }

  /** Decides about any record that is out of the ordinary. */
  private boolean isRow(int start, int at, int count) {
    if (count == CsvTokenizer.COMMENT) {
      return false;
    }
    if (count == CsvTokenizer.MALFORMED) {
      return reject(start, tokenizer.problem());
    }
    if (count == 1 && window.isBlank(cuts[at] + 1, cuts[at + 1])) {
      // In a file of one column, a blank line is how a null is written.
      boolean usual = cuts[at + 1] == cuts[at] + 1 && window.position() < window.limit();
      return width == 1
          && (asWritten || !options.skipBlankLines())
          && (usual || isEmptyRowData(start));
    }
    if (count != width && !mayLackLastFields(count)) {
      if (falseRows.hasTwoNames(window.bytes(), cuts, at, Math.min(count, width))) {
        refuseOtherHeader(start);
      }
      return rejectEachLine(start, window.position(), wrongWidth(start, count));
    }
    for (int field = count; field < width; field++) {
      cuts[at + field + 1] = cuts[at + field] + 1;
    }
    if (tokenizer.spansLines() && !published && !options.trustsQuotes()) {
      refuseStrayQuotes(start, at, count);
    }
    return switch (falseRows.judge(window.bytes(), cuts, at, count)) {
      case ROW -> cuts[at] < start || isMarkedRow(start, at);
      case EMPTY -> isEmptyRowData(start);
      case SAME_HEADER -> isHeaderData(start, true);
      case OTHER_HEADER -> isHeaderData(start, false);
      case OTHER_ENCODING ->
          throw file.error(
              window.offsetOf(start),
              "the byte order mark of UTF-8 starts this line, but the file is read as %s. Store its parts as files of their own."
                  .formatted(options.encoding()));
    };
  }

  /**
   * A byte order mark starts a file that was joined on, or rows that were appended, as pandas does
   * to a compressed file. But where the header has none, it is a part of the value.
   */
  private boolean isMarkedRow(int start, int at) {
    if (!marksHeaders) {
      if (options.header() && window.bytes()[cuts[at] + 1] != dialect.quote()) {
        cuts[at] = start - 1;
      }
    } else if (falseRows.mayBeNames(window.bytes(), cuts, at, width)) {
      refuseOtherHeader(start);
    }
    return true;
  }

  private boolean mayLackLastFields(int count) {
    // One field of several is far more likely a wrong separator or a title.
    return !options.header()
        && options.missingColumnsAreNull()
        && count < width
        && (count > 1 || width == 2);
  }

  private boolean isEmptyRowData(int start) {
    if (options.emptyRows() != Treatment.AUTO || published) {
      return asWritten || options.emptyRows() != Treatment.SKIP;
    }
    return reject(
        start,
        "the row is empty. Set the table option empty_rows = 'skip' to leave such rows out, or"
            + " 'data' to read them as nulls.");
  }

  /** A record that is bad or marked takes less to be a header. The rows after it look sound. */
  private void refuseOtherHeader(int start) {
    var _ = isHeaderData(start, false);
  }

  private boolean isHeaderData(int start, boolean same) {
    if (published || options.repeatedHeaders() == Treatment.DATA) {
      return true;
    }
    boolean certain = options.header() && width > 1;
    if (same && (certain || options.repeatedHeaders() == Treatment.SKIP)) {
      return false;
    }
    // This is never set aside, since the rows after another header would be misread.
    throw file.error(
        window.offsetOf(start),
        ColumnNames.quote(window.line(start))
            + (same
                ? " seems to be a header. Set the table option repeated_headers = 'skip' to leave"
                    + " such lines out, or 'data' to read them."
                : " seems to be a header with other columns, or in another order. Store its rows as"
                    + " a file of their own, or if it is a row, set the table option"
                    + " repeated_headers = 'data'"
                    + (ByteOrderMark.past(window.bytes(), start) > start
                        ? ". It starts with a byte order mark, as a file does."
                        : ", or null_text to its word for a missing value.")));
  }

  private void refuseStrayQuotes(int start, int at, int count) {
    if (strayQuotes.swallowRows(window.bytes(), cuts, at, count)) {
      throw file.error(
          window.offsetOf(start),
          "a quoted value runs over lines that each look like a row.%s If it is one value, set quote = '%c'."
              .formatted(CsvTokenizer.QUOTING_ADVICE, (char) dialect.quote()));
    }
  }

  /** Any of a bad record's lines may have been meant as a row, so each one counts. */
  private boolean rejectEachLine(int start, int end, String problem) {
    reject(start, problem);
    int line = window.afterLineBreak(window.lineEnd(start));
    for (; line < end; line = window.afterLineBreak(window.lineEnd(line))) {
      reject(line, "the line is inside the quotes of a bad record.");
    }
    return false;
  }

  private String wrongWidth(int start, int count) {
    String advice = "";
    if (count > width) {
      advice = " A value that holds the separator must be in quotes.";
      advice += options.header() ? "" : " Declare a column for every field.";
    } else if (!options.header()) {
      advice =
          CsvHeader.separatorAdvice(window, start, dialect)
              + " For a title, set the table option skip_rows. If older lines lack the last"
              + " fields, set missing_columns = 'null'.";
    }
    return "%s has %d field%s, but the %s has %d.%s"
        .formatted(
            ColumnNames.quote(window.line(start)),
            count,
            count == 1 ? "" : "s",
            options.header() ? "header" : "table",
            width,
            advice);
  }

  private void fill(Vector vector, ValueParser parser, int field, int rows) {
    vector.reserve(rows);
    while (vector.size() < rows) {
      if (field == ColumnNames.MISSING) {
        vector.appendNull();
      } else {
        fillUntilBadValue(vector, parser, field, rows);
      }
    }
  }

  private void fillUntilBadValue(Vector vector, ValueParser parser, int field, int rows) {
    byte[] bytes = window.bytes();
    int[] bounds = cuts;
    int quote = dialect.quote();
    boolean simple = !dialect.spaced() && options.nullText() == null && !Character.isDigit(quote);
    int row = vector.size();
    try {
      for (; row < rows; row++) {
        row = simple ? parser.appendRun(bytes, bounds, field, stride, rows, vector) : row;
        if (row == rows) {
          return;
        }
        int from = bounds[row * stride + field] + 1;
        int to = bounds[row * stride + field + 1];
        if (simple && from < to && bytes[from] != quote) {
          parser.append(bytes, from, to, vector);
        } else {
          append(bytes, dialect.valueStart(bytes, from), to, parser, vector);
        }
      }
    } catch (BadValueException e) {
      if (!badRows.get(row)) {
        rejectValue(row * stride, field, e.getMessage());
        badRows.set(row);
      }
      vector.resize(row);
      vector.appendNull();
    }
  }

  private void rejectValue(int at, int field, String problem) {
    byte[] bytes = window.bytes();
    int start = cuts[at] + 1;
    if (falseRows.isName(bytes, cuts, at + field)
        || falseRows.hasTwoNames(bytes, cuts, at, width)) {
      refuseOtherHeader(start);
    }
    // In a file of one column, no count of separators could show that the quotes are stray.
    rejectEachLine(start, width == 1 ? cuts[at + 1] : start, problem);
  }

  @Override
  public void close() throws IOException {
    try (var _ = publishedHead) {
      super.close();
    }
  }

  private void append(byte[] bytes, int from, int to, ValueParser parser, Vector vector) {
    if (from == to || isNullText(bytes, from, to)) {
      vector.appendNull();
    } else if (bytes[from] != dialect.quote()) {
      parser.append(bytes, from, to, vector);
    } else if (!batchHasEscapes) {
      parser.append(bytes, from + 1, to - 1, vector);
    } else {
      if (unquoted.length < to - from) {
        unquoted = new byte[2 * (to - from)];
      }
      parser.append(unquoted, 0, dialect.unquote(bytes, from, to, unquoted), vector);
    }
  }

  private boolean isNullText(byte[] bytes, int from, int to) {
    return to - from == nullText.length
        && Arrays.equals(bytes, from, to, nullText, 0, nullText.length);
  }
}
