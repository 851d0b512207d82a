package dev.mayfly.tables.outside;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.zip.Deflater;
import org.apache.avro.Schema;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.DatumWriter;

/** Writes an Avro file again, in a form that Iceberg's library can read. */
final class AvroCopy {
  private AvroCopy() {}

  /** A file of these rows that has another's properties. */
  static byte[] of(
      DataFileStream<?> head,
      Schema schema,
      Iterable<GenericRecord> rows,
      DatumWriter<GenericRecord> encoding)
      throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var out = new DataFileWriter<>(encoding)) {
      head.getMetaKeys().stream()
          .filter(key -> !DataFileWriter.isReservedMeta(key))
          .forEach(key -> out.setMeta(key, head.getMeta(key)));
      out.setCodec(CodecFactory.deflateCodec(Deflater.BEST_SPEED)).create(schema, bytes);
      for (GenericRecord row : rows) {
        out.append(row);
      }
    }
    return bytes.toByteArray();
  }
}
