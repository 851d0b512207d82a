package dev.mayfly.tables.outside;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericFixed;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.Encoder;
import org.apache.iceberg.ManifestFile;

/**
 * Iceberg's library puts a length before a partition's {@code fixed} value, which Avro does not,
 * and can read only that form. This gives it to the manifests of writers that follow Avro.
 */
final class FixedPartitions {
  private FixedPartitions() {}

  static byte[] forTheLibrary(byte[] manifest, ManifestFile listed) throws IOException {
    var bytes = new ByteArrayInputStream(manifest);
    try (var in = new DataFileStream<>(bytes, new GenericDatumReader<GenericRecord>())) {
      Schema partition =
          in.getSchema().getField("data_file").schema().getField("partition").schema();
      List<Schema.Field> fixed =
          partition.getFields().stream().filter(field -> isFixed(field.schema())).toList();
      List<GenericRecord> entries = fixed.isEmpty() ? List.of() : entriesIfAvro(in);
      // The library's form can happen to be valid Avro, but then has other values than its list.
      return !entries.isEmpty()
              && fixed.stream().allMatch(field -> hasBounds(entries, field.pos(), listed))
          ? withLengths(in, entries)
          : manifest;
    }
  }

  private static boolean isFixed(Schema type) {
    return type.isUnion()
        ? type.getTypes().stream().anyMatch(FixedPartitions::isFixed)
        : type.getType() == Schema.Type.FIXED && type.getProp("logicalType") == null;
  }

  private static List<GenericRecord> entriesIfAvro(DataFileStream<GenericRecord> in) {
    List<GenericRecord> entries = new ArrayList<>();
    try {
      in.forEach(entries::add);
      return entries;
    } catch (RuntimeException inTheLibrarysForm) {
      return List.of();
    }
  }

  private static boolean hasBounds(List<GenericRecord> entries, int field, ManifestFile listed) {
    if (listed.partitions() == null || listed.partitions().get(field).lowerBound() == null) {
      return true;
    }
    Set<ByteBuffer> values = new HashSet<>();
    for (GenericRecord entry : entries) {
      var partition = (GenericRecord) ((GenericRecord) entry.get("data_file")).get("partition");
      if (partition.get(field) instanceof GenericFixed value) {
        values.add(ByteBuffer.wrap(value.bytes()));
      }
    }
    var bounds = listed.partitions().get(field);
    return values.contains(bounds.lowerBound()) && values.contains(bounds.upperBound());
  }

  private static byte[] withLengths(DataFileStream<GenericRecord> head, List<GenericRecord> entries)
      throws IOException {
    var encoding =
        new GenericDatumWriter<GenericRecord>() {
          @Override
          protected void writeFixed(Schema type, Object value, Encoder out) throws IOException {
            if (isFixed(type)) {
              out.writeInt(type.getFixedSize());
            }
            super.writeFixed(type, value, out);
          }
        };
    return AvroCopy.of(head, head.getSchema(), entries, encoding);
  }
}
