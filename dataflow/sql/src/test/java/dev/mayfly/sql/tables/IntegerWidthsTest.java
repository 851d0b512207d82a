package dev.mayfly.sql.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Spark's tables, as a writer would store them that takes a long for every int. */
class IntegerWidthsTest {
  private final SparkTables lake = new SparkTables();

  static List<String> tables() {
    return List.of("equality", "evolved", "positions", "adopted", "typed");
  }

  @ParameterizedTest
  @MethodSource("tables")
  void intsMayBeStoredAsLongs(String table) throws IOException {
    List<String> expected = lake.rows(lake.table(table).scan());
    widen(table, _ -> {});
    assertThat(lake.rows(lake.table(table).scan())).isNotEmpty().isEqualTo(expected);

    // Without totals, the manifests have a second reader.
    String head = SparkTables.headOf(table);
    lake.store.put(
        head, lake.metadata(table).replace("total-", "no-").getBytes(StandardCharsets.UTF_8));
    assertThat(lake.rows(lake.table(table).scan())).isEqualTo(expected);
  }

  @Test
  void oneThatNoIntHoldsIsRefused() throws IOException {
    String table = tables().getFirst();
    widen(
        table,
        row -> {
          if (row.hasField("status")) {
            row.put("status", (1L << 32) + 2);
          }
        });
    assertThatThrownBy(() -> lake.rows(lake.table(table).scan()))
        .hasMessageContainingAll(".avro", "too large");
  }

  private void widen(String table, Consumer<GenericRecord> change) throws IOException {
    for (String key : lake.keys("spark/db/" + table + "/", ".avro")) {
      byte[] stored = lake.store.get(key);
      var reader = new GenericDatumReader<GenericRecord>();
      var bytes = new ByteArrayOutputStream();
      try (var in = new DataFileStream<>(new ByteArrayInputStream(stored), reader);
          var out = new DataFileWriter<>(new GenericDatumWriter<GenericRecord>())) {
        String text =
            in.getSchema()
                .toString()
                .replace("{\"type\":\"int\",\"logicalType\":\"date\"}", "\"int\"")
                .replace("\"int\"", "\"long\"");
        Schema wide = new Schema.Parser().parse(text);
        reader.setExpected(wide);
        in.getMetaKeys().stream()
            .filter(name -> !DataFileWriter.isReservedMeta(name))
            .forEach(name -> out.setMeta(name, in.getMeta(name)));
        // A manifest must be as long as its list says.
        out.setMeta("padding", new byte[stored.length]).create(wide, bytes);
        for (GenericRecord row : in) {
          change.accept(row);
          out.append(row);
        }
      }
      lake.store.put(key, bytes.toByteArray());
    }
  }
}
