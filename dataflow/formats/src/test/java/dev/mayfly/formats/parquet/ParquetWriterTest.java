package dev.mayfly.formats.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.formats.BatchWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ParquetWriterTest {
  /** Each small row group would cost a reader one more request for every column. */
  @Test
  void manyColumnsStillMakeLargeRowGroups() throws IOException {
    Schema schema =
        Schema.parse(
            IntStream.range(0, 100)
                .mapToObj(column -> "c" + column + " BIGINT")
                .collect(Collectors.joining(", ")));
    Batch batch = new Batch(schema.types());
    SplittableRandom random = new SplittableRandom(1);
    for (int column = 0; column < schema.size(); column++) {
      random.longs(Batch.ROWS, 0, 256).forEach(batch.column(column)::appendLong);
    }
    batch.setSize(Batch.ROWS);

    ByteArrayOutputStream out = new ByteArrayOutputStream();
    BatchWriter writer = ParquetWriter.open(schema, out);
    while (out.size() == Footer.MAGIC.length()) {
      writer.write(batch);
    }
    assertThat(out.size()).isBetween(8 << 20, 20 << 20);
  }
}
