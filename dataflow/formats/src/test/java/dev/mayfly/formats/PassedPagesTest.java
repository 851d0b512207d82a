package dev.mayfly.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The work that a scan's tests spare it. */
class PassedPagesTest {
  private static final Schema SCHEMA = Schema.parse("kind VARCHAR, noise BIGINT");

  private final Random random = new Random(1);
  private final List<Row> rows =
      LongStream.range(0, 20_000)
          .mapToObj(i -> Row.of("kind " + i % 5, random.nextLong()))
          .toList();

  private byte[] file() throws IOException {
    return MemoryTable.write(OutputFormat.PARQUET, SCHEMA, rows);
  }

  @Test
  void aPageWithNoSurvivorIsNotOpened() throws IOException {
    byte[] file = file();
    file[file.length / 2]++;
    MemoryTable table = new MemoryTable(SCHEMA).with("a.parquet", file);

    assertThat(table.keeping(0, "other"::equals).rows()).isEmpty();
    assertThatThrownBy(table.keeping(0, "kind 1"::equals)::rows).hasMessageContaining("checksum");
  }

  @Test
  void aDictionaryWithNoSurvivorSparesItsRowsTheTest() throws IOException {
    AtomicInteger asked = new AtomicInteger();
    MemoryTable table = new MemoryTable(SCHEMA).with("a.parquet", file());

    assertThat(table.keeping(0, _ -> asked.incrementAndGet() < 0).rows()).isEmpty();
    assertThat(asked.get()).isBetween(1, rows.size() / 2);
  }
}
