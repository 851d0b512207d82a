package dev.mayfly.formats.parquet;

import dev.mayfly.api.data.Decimals;
import dev.mayfly.api.data.Schema.Column;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.StoredField;
import dev.mayfly.api.task.BadInputException;
import io.airlift.compress.snappy.SnappyCompressor;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DateType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Collects one column of a row group as snappy-compressed pages with checksums and statistics. */
final class ColumnWriter {
  private static final int PAGE_BYTES = 256 << 10;
  private static final int PAGE_ROWS = 32_768;
  private static final int WIDE_DECIMAL_BYTES = 16;
  private static final int LEVELS_OVERHEAD = 8;

  private final SchemaElement element;
  private final SnappyCompressor snappy;
  private final BitSet nulls = new BitSet();
  private ByteArrayOutputStream pages = new ByteArrayOutputStream();
  private ByteBuffer values = littleEndian(64);
  private DictionaryEncoder dictionary;
  private final Extremes ofFile;
  private Extremes extremes;
  private long storedBytes;
  private int pageRows;
  private int flagsInLastByte;
  private long uncompressedSize;

  /** A table's column has a field. */
  ColumnWriter(Column column, @Nullable StoredField field, SnappyCompressor snappy) {
    this.element =
        describe(column)
            .setRepetition_type(
                field != null && field.required()
                    ? FieldRepetitionType.REQUIRED
                    : FieldRepetitionType.OPTIONAL);
    if (field != null) {
      element.setField_id(field.id());
      if (element.isSetType_length()) {
        // Iceberg wants the fewest bytes that hold the precision and a sign.
        element.setType_length(
            BigInteger.TEN.pow(element.getPrecision()).bitLength() / Byte.SIZE + 1);
      }
    }
    this.snappy = snappy;
    this.dictionary = newDictionary(element);
    this.extremes = new Extremes(element);
    this.ofFile = new Extremes(element);
  }

  private static DictionaryEncoder newDictionary(SchemaElement element) {
    return new DictionaryEncoder(
        switch (element.getType()) {
          case INT32 -> Integer.BYTES;
          case INT64, DOUBLE -> Long.BYTES;
          case FIXED_LEN_BYTE_ARRAY -> element.getType_length();
          default -> 0;
        });
  }

  private static SchemaElement describe(Column column) {
    SchemaElement element = new SchemaElement(column.name());
    int precision = column.type().precision();
    int scale = column.type().scale();
    return switch (column.type().kind()) {
      case ARRAY, MAP, ROW ->
          throw new BadInputException("Parquet output of " + column.type() + " is not supported");
      case BOOLEAN -> element.setType(Type.BOOLEAN);
      case INTEGER -> element.setType(Type.INT32);
      case BIGINT -> element.setType(Type.INT64);
      case DOUBLE -> element.setType(Type.DOUBLE);
      case DECIMAL ->
          (precision <= Decimals.LONG_DIGITS
                  ? element.setType(precision <= 9 ? Type.INT32 : Type.INT64)
                  : element.setType(Type.FIXED_LEN_BYTE_ARRAY).setType_length(WIDE_DECIMAL_BYTES))
              .setConverted_type(ConvertedType.DECIMAL)
              .setPrecision(precision)
              .setScale(scale)
              .setLogicalType(LogicalType.DECIMAL(new DecimalType(scale, precision)));
      case VARCHAR ->
          element
              .setType(Type.BYTE_ARRAY)
              .setConverted_type(ConvertedType.UTF8)
              .setLogicalType(LogicalType.STRING(new StringType()));
      case DATE ->
          element
              .setType(Type.INT32)
              .setConverted_type(ConvertedType.DATE)
              .setLogicalType(LogicalType.DATE(new DateType()));
      case TIMESTAMP ->
          element
              .setType(Type.INT64)
              .setLogicalType(
                  LogicalType.TIMESTAMP(
                      new TimestampType(false, TimeUnit.MICROS(new MicroSeconds()))));
    };
  }

  SchemaElement element() {
    return element;
  }

  long bufferedBytes() {
    return (long) pages.size() + values.position() + dictionary.entries().remaining();
  }

  /** Those of its bytes that are not yet encoded. */
  int rawBytes() {
    return values.position();
  }

  void write(Vector vector, int rows) throws IOException {
    for (int row = 0; row < rows; row++) {
      extremes.add(vector, row);
      if (vector.isNull(row)) {
        nulls.set(pageRows);
      } else {
        put(vector, row);
      }
      if (++pageRows == PAGE_ROWS || values.position() >= PAGE_BYTES) {
        endPage();
      }
    }
  }

  private void put(Vector vector, int row) {
    int length = vector.isText() ? vector.offsets()[row + 1] - vector.offsets()[row] : 0;
    if (values.remaining() < length + WIDE_DECIMAL_BYTES + Bits.PADDING) {
      values = littleEndian(2 * values.capacity() + length).put(values.flip());
    }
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
      case FIXED_LEN_BYTE_ARRAY ->
          putWide(values, vector.getHigh(row), vector.getLong(row), element.getType_length());
      default -> values.putLong(vector.getLong(row));
    }
  }

  void endPage() throws IOException {
    if (pageRows == 0) {
      return;
    }
    ByteBuffer indexes =
        element.getType() == Type.BOOLEAN
            ? null
            : dictionary.encode(
                Bits.array(values), values.position(), pageRows - nulls.cardinality());
    ByteBuffer body = indexes == null ? values.flip() : indexes;
    Encoding encoding = indexes == null ? Encoding.PLAIN : Encoding.RLE_DICTIONARY;
    ByteBuffer page = littleEndian(LEVELS_OVERHEAD + pageRows / 8 + 1 + body.remaining());
    if (element.getRepetition_type() != FieldRepetitionType.REQUIRED) {
      putDefinitionLevels(page);
    }
    writePage(
        new PageHeader(PageType.DATA_PAGE, 0, 0)
            .setData_page_header(
                new DataPageHeader(pageRows, encoding, Encoding.RLE, Encoding.RLE)),
        page.put(body).flip(),
        pages);
    values = values.capacity() > 4 * PAGE_BYTES ? littleEndian(PAGE_BYTES) : values.clear();
    nulls.clear();
    pageRows = 0;
    flagsInLastByte = 0;
  }

  private void writePage(PageHeader header, ByteBuffer page, ByteArrayOutputStream out)
      throws IOException {
    int size = page.remaining();
    byte[] compressed = new byte[snappy.maxCompressedLength(size)];
    int length = snappy.compress(Bits.array(page), 0, size, compressed, 0, compressed.length);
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

  /** Writes their length and one run: of ones if nothing is null, and otherwise a bit a row. */
  private void putDefinitionLevels(ByteBuffer page) {
    int groups = Math.ceilDiv(pageRows, 8);
    boolean anyNull = !nulls.isEmpty();
    page.putInt(0);
    Bits.putVarint(page, anyNull ? groups << 1 | 1 : pageRows << 1);
    nulls.flip(0, pageRows);
    page.put(anyNull ? Arrays.copyOf(nulls.toByteArray(), groups) : new byte[] {1});
    page.putInt(0, page.position() - Integer.BYTES);
  }

  /** Writes the collected rows as a column chunk that starts at an offset of the file. */
  ColumnChunk endChunk(OutputStream out, long offset, long rows) throws IOException {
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
                List.of(element.getName()),
                CompressionCodec.SNAPPY,
                rows,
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
