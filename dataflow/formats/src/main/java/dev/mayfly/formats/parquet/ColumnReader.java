package dev.mayfly.formats.parquet;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema.Column;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.RowFilter.Bounds;
import dev.mayfly.formats.ahead.ReadAhead.Range;
import dev.mayfly.formats.file.Chosen;
import dev.mayfly.formats.parquet.Footer.Field;
import dev.mayfly.formats.parquet.ValueDecoders.Decoder;
import dev.mayfly.formats.value.BadValueException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/**
 * Reads one stored column of one row group after another, holding a page and a dictionary. In a
 * leaf of a nested field, what this calls a row is an entry, and a row may have many.
 *
 * <p>A page stays in the stream, with only its header read, until one of its values is wanted.
 */
final class ColumnReader implements FieldReader {
  static final int LARGEST_PAGE = 256 << 20;

  /** Bounds the text that a batch can take from a dictionary, which may be repeated without end. */
  private static final int MOST_TEXT_IN_A_BATCH = 4 << 20;

  static final int SKIP_STEP_BYTES = 1 << 20;

  /** A dictionary's page as it is stored. */
  private record Packed(PageHeader header, ByteBuffer stored) {}

  private final Field field;
  private final Conversion conversion;
  private final PageBuffers buffers;
  private final ChunkStream chunk;
  private final ValueDecoders decoders;
  private final Nulls nulls;
  private StoredDictionary dictionary;
  private CompressionCodec codec = CompressionCodec.UNCOMPRESSED;
  private byte[] page = {};
  private long row;

  /** How many rows have an entry before the next, if the column repeats. */
  private long rowsBegun;

  /** The page that is being read, and those after it. */
  private Pages left = Pages.all(new Range(0, 0), 0);

  private int leftInPage;
  private PageHeader header = new PageHeader();

  /** The page once it is decompressed. */
  private ByteBuffer expanded = ByteBuffer.allocate(0);

  private boolean pageIsInStream;

  /** How many rows of the page were skipped that its decoders have yet to pass. */
  private int behind;

  /** The dictionary, if no row has needed it yet. */
  private @Nullable Packed packed;

  private @Nullable RunLengthDecoder definitions;
  private @Nullable RunLengthDecoder repetitions;
  private Decoder values = (_, _) -> {};

  ColumnReader(Field field, Column column, Conversion conversion, PageBuffers buffers) {
    this.buffers = buffers;
    this.chunk = new ChunkStream(buffers);
    this.field = field;
    this.conversion = conversion;
    this.decoders = new ValueDecoders(field.element(), conversion);
    this.nulls = new Nulls(field.definition());
    this.dictionary = StoredDictionary.empty(column.type());
  }

  /** Where this column of a group lies in the file. */
  Pages locate(RowGroup group) throws IOException {
    ColumnChunk stored = group.getColumns().get(field.chunk());
    ColumnMetaData metadata = stored.getMeta_data();
    if (metadata == null || stored.isSetCrypto_metadata()) {
      throw new IOException("encrypted columns are not supported");
    }
    if (field.repetition() == 0 && metadata.getNum_values() != group.getNum_rows()) {
      throw new IOException("a column has another number of rows than its row group");
    }
    long data = metadata.getData_page_offset();
    long entries = metadata.getDictionary_page_offset();
    long start = entries > 0 && entries < data ? entries : data;
    return Pages.all(
        new Range(start, start + metadata.getTotal_compressed_size()), metadata.getNum_values());
  }

  @Override
  public Bounds bounds(RowGroup group, Footer footer) {
    ColumnMetaData metadata = group.getColumns().get(field.chunk()).getMeta_data();
    return metadata == null ? Bounds.UNKNOWN : StoredBounds.of(field, metadata, conversion, footer);
  }

  /** Starts on the bytes of all or some of the pages that {@link #locate} named. */
  void start(RowGroup group, Pages pages, InputStream bytes) throws IOException {
    ColumnMetaData metadata = group.getColumns().get(field.chunk()).getMeta_data();
    chunk.start(bytes, pages.bytes());
    codec = metadata.getCodec();
    dictionary = StoredDictionary.empty(type());
    row = pages.first();
    rowsBegun = pages.rowsBefore();
    left = pages;
    leftInPage = 0;
    pageIsInStream = false;
    packed = null;
  }

  void close() throws IOException {
    buffers.give(page);
    page = new byte[0];
    chunk.close();
  }

  Type type() {
    return conversion.type();
  }

  Field field() {
    return field;
  }

  @Override
  public List<ColumnReader> leaves() {
    return List.of(this);
  }

  @Override
  public boolean skipTo(long target) throws IOException {
    long work = 0;
    while (row < target && work < SKIP_STEP_BYTES) {
      if (leftInPage == 0) {
        work += nextPage(false);
      } else {
        work += skip((int) Math.min(target - row, leftInPage));
      }
    }
    return row == target;
  }

  /** Skips rows of the page, and returns how many bytes that took from the stream. */
  private int skip(int count) throws IOException {
    leftInPage -= count;
    row += count;
    behind += count;
    return leftInPage == 0 && pageIsInStream ? takePage().remaining() : 0;
  }

  /** As {@link #available}, but decodes no dictionary, and so does not bound the rows' text. */
  int leftInPage() throws IOException {
    while (leftInPage == 0) {
      nextPage(false);
    }
    return leftInPage;
  }

  @Override
  public int available() throws IOException {
    while (leftInPage == 0) {
      nextPage(true);
    }
    if (packed != null) {
      readDictionary(packed);
    }
    return Math.clamp(MOST_TEXT_IN_A_BATCH / dictionary.longestEntry(), 1, leftInPage);
  }

  @Override
  public void read(int count, Vector out) throws IOException {
    readSome(row, Chosen.all(count), out);
  }

  @Override
  public void readSome(long first, Chosen rows, Vector out) throws IOException {
    if (rows.count() > 0) {
      load();
      leftInPage -= rows.among();
      row += rows.among();
      decode(rows, out);
    }
  }

  private void decode(Chosen rows, Vector out) {
    if (definitions == null || definitions.skipIfAll(field.definition(), rows.among())) {
      values.fill(rows, out);
      return;
    }
    nulls.read(definitions, rows.among());
    appendDefined(rows, out);
  }

  /** Brings the decoders to the next row. */
  void load() throws IOException {
    var _ = available();
    if (pageIsInStream) {
      expandPage();
      startPage();
    }
    if (behind > 0) {
      Vector nothing = new Vector(type());
      for (; behind > 0; behind -= Math.min(behind, Batch.ROWS)) {
        nothing.clear();
        decode(Chosen.none(Math.min(behind, Batch.ROWS)), nothing);
      }
    }
  }

  /** How many of the next rows are known to be null or to pick from the {@link #dictionary}. */
  int rowsFromDictionary() {
    Encoding encoding =
        header.isSetData_page_header()
            ? header.getData_page_header().getEncoding()
            : header.getData_page_header_v2().getEncoding();
    return encoding == Encoding.RLE_DICTIONARY || encoding == Encoding.PLAIN_DICTIONARY
        ? leftInPage
        : 0;
  }

  /** That of the last read. */
  StoredDictionary dictionary() {
    return dictionary;
  }

  /** Undoes the last read, which covered this many rows. */
  void goBack(int count) throws IOException {
    leftInPage += count;
    row -= count;
    behind = rowsInPage() - leftInPage;
    startPage();
  }

  /** How many rows of its group have an entry before the next. */
  long rowsBegun() {
    return field.repetition() == 0 ? row : rowsBegun;
  }

  /** What a reader would fetch to go on from here. */
  Pages left() {
    return left;
  }

  long retainedBytes() {
    return page.length
        + dictionary.retainedBytes()
        + (packed == null ? 0 : packed.stored().capacity());
  }

  boolean hasEntries() {
    return row < left.end();
  }

  /** As {@link #read}, with each entry's levels. An entry without a value is null. */
  void readEntries(int count, Vector out, int[] definitionLevels, int[] repetitionLevels)
      throws IOException {
    load();
    leftInPage -= count;
    row += count;
    if (definitions != null) {
      definitions.read(definitionLevels, count);
    }
    if (repetitions != null) {
      repetitions.read(repetitionLevels, count);
      if (rowsBegun == 0 && repetitionLevels[0] != 0) {
        throw new IllegalArgumentException("a column's first value is inside a list");
      }
      for (int entry = 0; entry < count; entry++) {
        rowsBegun += repetitionLevels[entry] == 0 ? 1 : 0;
      }
    }
    nulls.take(definitionLevels, count);
    appendDefined(Chosen.all(count), out);
  }

  /** Decodes the values in one go, and then spreads them among the nulls. */
  private void appendDefined(Chosen rows, Vector out) {
    Chosen present = nulls.narrow(rows);
    try {
      if (present.among() > 0) {
        values.fill(present, out);
      }
    } catch (BadValueException e) {
      // The size of the output tells which row is at fault.
      int good = nulls.entryOf(out.size());
      while (out.size() < good) {
        out.appendNull();
      }
      throw e;
    }
    if (present.count() < rows.count()) {
      nulls.spread(out);
    }
  }

  /** Reads a page's header, and returns how many bytes it took after that. */
  private int nextPage(boolean needsDictionary) throws IOException {
    long offset = left.body().end() - chunk.left();
    header = Util.readPageHeader(chunk);
    if (Math.max(header.getUncompressed_page_size(), header.getCompressed_page_size())
        > LARGEST_PAGE) {
      throw new IOException("a page is over the limit of 256 MiB");
    }
    int rows = header.isSetDictionary_page_header() ? 0 : rowsInPage();
    if (rows < 0) {
      throw new IOException("a page has a negative number of rows");
    } else if (field.repetition() == 0 && rows > left.end() - row) {
      // Nothing else checks the count of a page that is passed over.
      throw new IOException("a column's pages have more rows than its row group");
    } else if (rows > 0) {
      left = left.from(offset, row, rowsBegun());
      leftInPage = rows;
      behind = 0;
      pageIsInStream = true;
      return 0;
    }
    ByteBuffer stored = takePage();
    if (header.isSetDictionary_page_header() && needsDictionary) {
      readDictionary(new Packed(header, stored));
    } else if (header.isSetDictionary_page_header()) {
      int room = stored.remaining() + PageCodecs.SPARE_BYTES;
      packed = new Packed(header, ByteBuffer.allocate(room).put(stored).flip());
    }
    return header.getCompressed_page_size();
  }

  private int rowsInPage() {
    DataPageHeader first = header.getData_page_header();
    DataPageHeaderV2 second = header.getData_page_header_v2();
    return first != null ? first.getNum_values() : second != null ? second.getNum_values() : 0;
  }

  private ByteBuffer takePage() throws IOException {
    pageIsInStream = false;
    return chunk.take(header.getCompressed_page_size());
  }

  private void readDictionary(Packed from) throws IOException {
    packed = null;
    verify(from.header(), from.stored());
    int size = from.header().getUncompressed_page_size();
    byte[] room = buffers.forDictionary(size + PageCodecs.SPARE_BYTES);
    int entries = from.header().getDictionary_page_header().getNum_values();
    dictionary =
        StoredDictionary.read(
            expand(codec, from.stored(), 0, size, room), entries, decoders, type());
  }

  private void expandPage() throws IOException {
    ByteBuffer stored = takePage();
    verify(header, stored);
    int size = header.getUncompressed_page_size();
    if (header.isSetData_page_header()) {
      expanded = expand(codec, stored, 0, size, page(size));
    } else {
      DataPageHeaderV2 second = header.getData_page_header_v2();
      int levels =
          second.getRepetition_levels_byte_length() + second.getDefinition_levels_byte_length();
      CompressionCodec used = second.isIs_compressed() ? codec : CompressionCodec.UNCOMPRESSED;
      expanded = expand(used, stored, levels, size, page(size));
    }
  }

  private static void verify(PageHeader header, ByteBuffer stored) throws IOException {
    if (header.isSetCrc()) {
      CRC32 crc = new CRC32();
      crc.update(stored.duplicate());
      if ((int) crc.getValue() != header.getCrc()) {
        throw new IOException("a page does not match its checksum");
      }
    }
  }

  private byte[] page(int size) {
    if (page.length < size + PageCodecs.SPARE_BYTES) {
      buffers.give(page);
      page = buffers.take(size + PageCodecs.SPARE_BYTES);
    }
    return page;
  }

  /** Decompresses a page whose first {@code plain} bytes are stored as they are. */
  private ByteBuffer expand(
      CompressionCodec used, ByteBuffer stored, int plain, int size, byte[] into)
      throws IOException {
    stored.get(into, 0, plain);
    PageCodecs.decompress(used, stored, into, plain, size - plain, decoders.hasFixedWidth());
    return ByteBuffer.wrap(into, 0, size).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Puts the decoders at the page's first row. */
  private void startPage() throws IOException {
    ByteBuffer in = expanded.rewind();
    DataPageHeader first = header.getData_page_header();
    if (first != null) {
      if ((field.definition() > 0 && first.getDefinition_level_encoding() != Encoding.RLE)
          || (field.repetition() > 0 && first.getRepetition_level_encoding() != Encoding.RLE)) {
        throw new IOException("only RLE is supported for levels");
      }
      repetitions = levels(in, field.repetition() > 0 ? in.getInt() : 0, field.repetition());
      definitions = levels(in, field.definition() > 0 ? in.getInt() : 0, field.definition());
      values = decoders.open(first.getEncoding(), in, dictionary);
    } else {
      DataPageHeaderV2 second = header.getData_page_header_v2();
      repetitions = levels(in, second.getRepetition_levels_byte_length(), field.repetition());
      definitions = levels(in, second.getDefinition_levels_byte_length(), field.definition());
      values = decoders.open(second.getEncoding(), in, dictionary);
    }
  }

  private static @Nullable RunLengthDecoder levels(ByteBuffer in, int length, int highest) {
    ByteBuffer section = Bits.section(in, length);
    int width = Integer.SIZE - Integer.numberOfLeadingZeros(highest);
    return highest == 0 ? null : new RunLengthDecoder(section, width);
  }
}
