package dev.mayfly.formats.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;

/** A file's top-level fields and its row groups. */
record Footer(List<Field> fields, List<RowGroup> rowGroups) {
  static final String MAGIC = "PAR1";

  private static final int TRAILER = 8;
  private static final int LARGEST = 64 << 20;

  /** A top-level field, and the index of its first column chunk in each row group. */
  record Field(SchemaElement element, int chunk) {}

  static Footer read(InputFile file, Chunks chunks) throws IOException {
    long size = file.size();
    byte[] tail = chunks.tail(TRAILER);
    if (tail.length < TRAILER || !new String(tail, tail.length - 4, 4, US_ASCII).equals(MAGIC)) {
      throw new BadInputException(
          file.key()
              + ": does not end as a Parquet file does. It is cut off, encrypted or not Parquet.");
    }
    int length = ByteBuffer.wrap(tail).order(ByteOrder.LITTLE_ENDIAN).getInt(tail.length - TRAILER);
    if (length < 0 || length > Math.min(LARGEST, size - TRAILER)) {
      throw new IOException("a footer of " + length + " bytes is over 64 MiB or the file's size");
    }
    tail = chunks.tail(length + TRAILER);
    FileMetaData metadata =
        Util.readFileMetaData(
            new ByteArrayInputStream(tail, tail.length - TRAILER - length, length));
    return new Footer(fields(metadata.getSchema().iterator()), metadata.getRow_groups());
  }

  // The schema is a tree in depth-first order, and only its leaves have column chunks.
  private static List<Field> fields(Iterator<SchemaElement> schema) {
    List<Field> fields = new ArrayList<>();
    int leaves = 0;
    long descendants = 0;
    schema.next();
    while (schema.hasNext()) {
      SchemaElement element = schema.next();
      if (descendants == 0) {
        fields.add(new Field(element, leaves));
      } else {
        descendants--;
      }
      descendants += element.getNum_children();
      leaves += element.getNum_children() == 0 && element.isSetType() ? 1 : 0;
    }
    return fields;
  }
}
