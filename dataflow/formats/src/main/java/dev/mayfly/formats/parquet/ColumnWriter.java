package dev.mayfly.formats.parquet;

import dev.mayfly.api.data.Vector;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.formats.value.Words;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;

/** Collects one column of a row group as compressed pages with checksums and statistics. */
final class ColumnWriter {
  private static final int PAGE_BYTES = 256 << 10;
  private static final int PAGE_ENTRIES = 32_768;
  static final int WIDE_DECIMAL_BYTES = 16;

  private final SchemaElement element;
  private final PageCodec codec;
  private final PageCodec.Compressor compressor;
  private final FieldWriter.Place place;
  private final Levels definitions;
  private final Levels repetitions;
  private ByteArrayOutputStream pages = new ByteArrayOutputStream();
  private ByteBuffer values = littleEndian(64);
  private DictionaryEncoder dictionary;
  private final Extremes ofFile;
  private Extremes extremes;
  private long storedBytes;
  private long chunkEntries;
  private int pageEntries;
  private int pageValues;
  private int flagsInLastByte;
  private long uncompressedSize;

  ColumnWriter(
      SchemaElement element,
      FieldWriter.Place place,
      PageCodec codec,
      PageCodec.Compressor compressor) {
    this.element = element;
    this.place = place;
    this.definitions = new Levels(place.definition());
    this.repetitions = new Levels(place.repetition());
    this.codec = codec;
    this.compressor = compressor;
    this.dictionary = newDictionary(element);
    this.extremes = new Extremes(element);
    this.ofFile = new Extremes(element);
  }

  private static DictionaryEncoder newDictionary(SchemaElement element) {
    return new DictionaryEncoder(
        switch (element.getType()) {
          case INT32, FLOAT -> Integer.BYTES;
          case INT64, DOUBLE -> Long.BYTES;
          case FIXED_LEN_BYTE_ARRAY -> element.getType_length();
          default -> 0;
        });
  }

  boolean isInNestedColumn() {
    return place.path().size() > 1;
  }

  long bufferedBytes() {
    return (long) pages.size() + values.position() + dictionary.entries().remaining();
  }

  /** Those of its bytes that are not yet encoded. */
  int rawBytes() {
    return values.position();
  }

  /** Takes the rows of a column that is not nested. */
  void write(Vector vector, int rows) throws IOException {
    for (int done = 0; done < rows; ) {
      int most = Math.min(rows, done + PAGE_ENTRIES - pageEntries);
      done =
          switch (element.getType()) {
            case INT32, INT64, DOUBLE -> addEntries(vector, done, putNumbers(vector, done, most));
            case BYTE_ARRAY -> addEntries(vector, done, putTexts(vector, done, most));
            default -> addRow(vector, done);
          };
      endRow();
    }
  }

  private int addRow(Vector vector, int row) {
    if (vector.isNull(row)) {
      addGap(0, 0);
    } else {
      addValue(vector, row, 0);
    }
    return row + 1;
  }

  /** Counts the rows whose values have been put, and returns their end. */
  private int addEntries(Vector vector, int from, int to) {
    int nulls = definitions.add(place.definition(), vector.nulls(), from, to);
    extremes.addNulls(nulls);
    pageValues += to - from - nulls;
    pageEntries += to - from;
    return to;
  }

  /** Puts the values of all these rows, which a page has room for, and returns their end. */
  private int putNumbers(Vector vector, int from, int to) {
    int width = element.getType() == Type.INT32 ? Integer.BYTES : Long.BYTES;
    reserve((to - from) * width);
    long[] longs = vector.longs();
    boolean[] nulls = vector.nulls();
    byte[] page = Bits.array(values);
    int at = values.position();
    for (int row = from; row < to; row++) {
      Words.put(page, at, width == Long.BYTES ? longs[row] : Math.toIntExact(longs[row]));
      at += nulls != null && nulls[row] ? 0 : width;
    }
    values.position(at);
    extremes.addNumbers(vector, from, to);
    return to;
  }

  /** Puts the texts of these rows until the page is full, and returns the end of those. */
  private int putTexts(Vector vector, int from, int most) {
    boolean[] nulls = vector.nulls();
    int[] offsets = vector.offsets();
    byte[] text = vector.bytes();
    int to = from;
    int length = 0;
    for (int room = PAGE_BYTES - values.position(); to < most && length < room; to++) {
      length += offsets[to + 1] - offsets[to] + (nulls != null && nulls[to] ? 0 : Integer.BYTES);
    }
    reserve(length + Vector.PADDING);
    byte[] page = Bits.array(values);
    int at = values.position();
    for (int row = from; row < to; row++) {
      int size = offsets[row + 1] - offsets[row];
      Words.put(page, at, size);
      if (size <= Vector.PADDING) {
        Words.copy(text, offsets[row], page, at + Integer.BYTES, size);
      } else {
        System.arraycopy(text, offsets[row], page, at + Integer.BYTES, size);
      }
      at += size + (nulls != null && nulls[row] ? 0 : Integer.BYTES);
    }
    values.position(at);
    return to;
  }

  private void reserve(int length) {
    if (values.remaining() < length + WIDE_DECIMAL_BYTES + Bits.PADDING) {
      values = littleEndian(2 * values.capacity() + length).put(values.flip());
    }
  }

  /** Adds a value that is not null. The extremes of texts are found as their page ends. */
  void addValue(Vector vector, int row, int repetition) {
    if (element.getType() != Type.BYTE_ARRAY) {
      extremes.add(vector, row);
    }
    put(vector, row);
    pageValues++;
    addLevels(place.definition(), repetition);
  }

  /** Adds the entry of a null or of an empty list, at or above the leaf. */
  void addGap(int definition, int repetition) {
    extremes.addNulls(1);
    addLevels(definition, repetition);
  }

  private void addLevels(int definition, int repetition) {
    definitions.add(definition);
    repetitions.add(repetition);
    pageEntries++;
  }

  /** A page may end only here. */
  void endRow() throws IOException {
    if (pageEntries >= PAGE_ENTRIES || values.position() >= PAGE_BYTES) {
      endPage();
    }
  }

  private void put(Vector vector, int row) {
    int length = vector.isText() ? vector.offsets()[row + 1] - vector.offsets()[row] : 0;
    reserve(length);
    switch (element.getType()) {
      case BOOLEAN -> {
        if (flagsInLastByte == 0) {
          values.put((byte) 0);
        }
        Bits.array(values)[values.position() - 1] |=
            (byte) (vector.getLong(row) << flagsInLastByte);
        flagsInLastByte = (flagsInLastByte + 1) % Byte.SIZE;
      }
      case INT32 -> values.putInt(Math.toIntExact(vector.getLong(row)));
      case BYTE_ARRAY -> values.putInt(length).put(vector.bytes(), vector.offsets()[row], length);
      case FIXED_LEN_BYTE_ARRAY -> {
        if (vector.isText()) {
          values.put(vector.bytes(), vector.offsets()[row], length);
        } else {
          putWide(values, vector.getHigh(row), vector.getLong(row), element.getType_length());
        }
      }
      case FLOAT -> values.putFloat((float) vector.getDouble(row));
      default -> values.putLong(vector.getLong(row));
    }
  }

  void endPage() throws IOException {
    if (pageEntries == 0) {
      return;
    }
    int known = dictionary.entries().limit();
    ByteBuffer indexes =
        element.getType() == Type.BOOLEAN
            ? null
            : dictionary.encode(Bits.array(values), values.position(), pageValues);
    ByteBuffer body = indexes == null ? values.flip() : indexes;
    if (element.getType() == Type.BYTE_ARRAY) {
      // A page of indexes has no new extreme but among the entries that it has added.
      extremes.addTexts(indexes == null ? body.duplicate() : dictionary.entries().position(known));
    }
    Encoding encoding = indexes == null ? Encoding.PLAIN : Encoding.RLE_DICTIONARY;
    ByteBuffer page =
        littleEndian(repetitions.mostBytes() + definitions.mostBytes() + body.remaining());
    repetitions.moveTo(page);
    definitions.moveTo(page);
    writePage(
        new PageHeader(PageType.DATA_PAGE, 0, 0)
            .setData_page_header(
                new DataPageHeader(pageEntries, encoding, Encoding.RLE, Encoding.RLE)),
        page.put(body).flip(),
        pages);
    values = values.capacity() > 4 * PAGE_BYTES ? littleEndian(PAGE_BYTES) : values.clear();
    chunkEntries += pageEntries;
    pageEntries = 0;
    pageValues = 0;
    flagsInLastByte = 0;
  }

  private void writePage(PageHeader header, ByteBuffer page, ByteArrayOutputStream out)
      throws IOException {
    int size = page.remaining();
    ByteBuffer packed = compressor.compress(Bits.array(page), size);
    byte[] compressed = Bits.array(packed);
    int length = packed.remaining();

    if (Math.max(size, length) > ColumnReader.LARGEST_PAGE) {
      throw new BadInputException(
          "A value of the output's column %s needs a Parquet page of over 256 MiB, which no job could read."
              .formatted(element.getName()));
    }
    CRC32 crc = new CRC32();
    crc.update(compressed, 0, length);
    int before = out.size();
    header.setUncompressed_page_size(size).setCompressed_page_size(length);
    Util.writePageHeader(header.setCrc((int) crc.getValue()), out);
    uncompressedSize += out.size() - before + size;
    out.write(compressed, 0, length);
  }

  /** Writes the collected rows as a column chunk that starts at an offset of the file. */
  ColumnChunk endChunk(OutputStream out, long offset) throws IOException {
    endPage();
    boolean indexed = dictionary.size() > 0;
    ByteArrayOutputStream first = new ByteArrayOutputStream();
    if (indexed) {
      writePage(
          new PageHeader(PageType.DICTIONARY_PAGE, 0, 0)
              .setDictionary_page_header(
                  new DictionaryPageHeader(dictionary.size(), Encoding.PLAIN)),
          dictionary.entries(),
          first);
    }
    first.writeTo(out);
    pages.writeTo(out);
    ColumnMetaData metadata =
        new ColumnMetaData(
                element.getType(),
                indexed
                    ? List.of(Encoding.PLAIN, Encoding.RLE, Encoding.RLE_DICTIONARY)
                    : List.of(Encoding.PLAIN, Encoding.RLE),
                place.path(),
                codec.stored(),
                chunkEntries,
                uncompressedSize,
                (long) first.size() + pages.size(),
                offset + first.size())
            .setStatistics(extremes.statistics());
    if (indexed) {
      metadata.setDictionary_page_offset(offset);
    }
    pages = new ByteArrayOutputStream();
    dictionary = newDictionary(element);
    storedBytes += metadata.getTotal_compressed_size();
    ofFile.add(extremes);
    extremes = new Extremes(element);
    uncompressedSize = 0;
    chunkEntries = 0;
    return new ColumnChunk(0).setMeta_data(metadata);
  }

  /** Of the chunks that have ended. */
  ColumnMetrics metrics() {
    return ofFile.metrics(element.getField_id(), storedBytes);
  }

  /** Puts the last bytes of a 128-bit integer, the most significant first. */
  static ByteBuffer putWide(ByteBuffer out, long high, long low, int length) {
    for (int place = length - 1; place >= 0; place--) {
      out.put((byte) ((place < Long.BYTES ? low : high) >> (place % Long.BYTES * Byte.SIZE)));
    }
    return out;
  }

  static ByteBuffer littleEndian(int capacity) {
    return ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
  }
}
