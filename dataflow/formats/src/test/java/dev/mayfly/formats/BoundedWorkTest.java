package dev.mayfly.formats;

import static dev.mayfly.formats.MemoryTable.collect;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.task.Speeds;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** However a sound file is laid out, a task needs only part of it in one life and in memory. */
class BoundedWorkTest {
  private static final int MB = 1 << 20;
  private static final String CSV = "id BIGINT, body VARCHAR, price INTEGER";

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"\nText", "\nText\n", "Text\n", "\n", ",a,\nb,"})
  void aTaskFindsItsFirstRecordNearItsStart(String value) throws IOException {
    String row = "1,\"" + value + "\",2\n";
    int rows = 8 * MB / row.length();
    MemoryTable table =
        new MemoryTable(CSV, "quote", "\"").with("a.csv", "id,body,price\n" + row.repeat(rows));
    for (int shift = 0; shift < row.length(); shift++) {
      table.requestedBytes.set(0);
      long from = 7L * MB + shift;
      assertThat(table.rows(from, from + 100L * row.length()))
          .hasSize(100)
          .containsOnly(Row.of(1L, value, 2));
      assertThat(table.requestedBytes).hasValueLessThan(MB);
    }
  }

  /** This file is sound from either side of its quotes, so only its start can tell. */
  @Test
  void aSearchFromTheFilesStartGoesOnWhereItWasSaved() throws IOException {
    String row = "\",\n\",\",\n\"\n";
    MemoryTable table =
        new MemoryTable(
                "a VARCHAR, b VARCHAR",
                "quote",
                "\"",
                "max_quoted_size",
                "100",
                "max_bad_records",
                "1%")
            .with("a.csv", "a,b\n" + row.repeat(3 * MB));
    long from = table.size() - 10L * row.length();
    List<Row> rows = new ArrayList<>();
    byte[] state = null;
    for (int life = 0; life < 6 && rows.isEmpty(); life++) {
      try (Scan scan = table.open(from, table.size(), state)) {
        for (int step = 0; step < 25 && rows.isEmpty(); step++) {
          collect(scan.next(Batch.ROWS), rows);
        }
        state = MemoryTable.save(scan);
      }
    }
    assertThat(rows).isNotEmpty().containsOnly(Row.of(",\n", ",\n"));
  }

  @Test
  void countingLinesTakesASmallPartOfALife() throws IOException {
    MemoryTable table =
        new MemoryTable(CSV).with("a.csv", "id,body,price\n" + "1,x,2\n".repeat(MB) + "1,x,oops\n");
    FileSource slow =
        (file, offset, length) -> {
          InputStream in = table.dripping(16 << 10).read(file, offset, length);
          return new InputStream() {
            @Override
            public int read() throws IOException {
              return in.read();
            }

            @Override
            public int read(byte[] into, int at, int wanted) throws IOException {
              LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
              return in.read(into, at, wanted);
            }
          };
        };
    FileList files = FileList.decode(table.files().whole().payload());
    long end = table.size();
    Scan scan =
        new Scan(
            table.format(),
            slow,
            Duration.ofSeconds(9),
            Long.MAX_VALUE,
            Speeds.CLOUD,
            files,
            end - 20,
            end,
            null);
    assertThatThrownBy(() -> MemoryTable.drain(scan))
        .hasMessageContainingAll("a.csv byte ", "'oops'");
  }

  @Test
  void aSuccessorFetchesOnlyTheRestOfARowGroup() throws IOException {
    String columns = "n BIGINT, kind VARCHAR";
    Random random = new Random(1);
    List<Row> rows =
        IntStream.range(0, 500_000).mapToObj(i -> Row.of(random.nextLong(), "k" + i % 7)).toList();
    MemoryTable table =
        new MemoryTable(columns)
            .with(
                "a.parquet", MemoryTable.write(OutputFormat.PARQUET, Schema.parse(columns), rows));
    List<Row> read = new ArrayList<>();
    byte[] state;
    long position;
    try (Scan first = table.open(0, table.size(), null)) {
      while (read.size() < 450_000) {
        collect(first.next(Batch.ROWS), read);
      }
      state = MemoryTable.save(first);
      position = first.position();
    }
    table.requestedBytes.set(0);
    read.addAll(MemoryTable.drain(table.open(position, table.size(), state)));
    assertThat(read.equals(rows)).isTrue();
    assertThat(table.requestedBytes).hasValueLessThan(table.size() / 2);
  }

  /** Two columns of 4 MB in one row group. */
  private static MemoryTable longGroup() throws IOException {
    String columns = "a BIGINT, b BIGINT";
    Random random = new Random(1);
    List<Row> rows =
        Stream.generate(() -> Row.of(random.nextLong(), random.nextLong())).limit(500_000).toList();
    return new MemoryTable(columns)
        .with("a.parquet", MemoryTable.write(OutputFormat.PARQUET, Schema.parse(columns), rows));
  }

  /** Opens a scan whose life carries 6 MB, on a link that fails once it has no bytes left. */
  private static Scan openOnASlowLink(MemoryTable table, AtomicLong left, long from, byte[] state)
      throws IOException {
    FileSource link =
        (file, offset, length) ->
            new FilterInputStream(table.read(file, offset, length)) {
              @Override
              public int read(byte[] into, int at, int wanted) throws IOException {
                int count = in.read(into, at, wanted);
                if (left.addAndGet(-count) < 0) {
                  throw new IOException("the life is over");
                }
                return count;
              }
            };
    return new Scan(
        table.format(),
        link,
        Duration.ofSeconds(6),
        6 * MB,
        Speeds.CLOUD,
        FileList.decode(table.files().whole().payload()),
        from,
        table.size(),
        state == null ? null : new DataInputStream(new ByteArrayInputStream(state)));
  }

  @Test
  void onASlowLinkNoColumnWaitsForTheWholeOfAnother() throws IOException {
    try (Scan scan = openOnASlowLink(longGroup(), new AtomicLong(3 * MB), 0, null)) {
      assertThat(scan.next(Batch.ROWS).size()).isPositive();
    }
  }

  @Test
  void aSuccessorHasItsPagesBeforeItsFirstStep() throws IOException {
    MemoryTable table = longGroup();
    AtomicLong left = new AtomicLong(Long.MAX_VALUE);
    byte[] state;
    long position;
    try (Scan first = table.open(0, table.size(), null)) {
      assertThat(first.next(10).size()).isEqualTo(10);
      state = MemoryTable.save(first);
      position = first.position();
    }
    List<Row> rows = new ArrayList<>();
    try (Scan second = openOnASlowLink(table, left, position, state)) {
      left.set(0);
      collect(second.next(10), rows);
    }
    assertThat(rows).isEqualTo(table.rows().subList(10, 20));
  }

  private byte[] parquet(String query, String how) throws SQLException, IOException {
    Path file = folder.resolve("a.parquet");
    try (Connection duck = DuckDb.connect();
        Statement sql = duck.createStatement()) {
      sql.execute("COPY (%s) TO '%s' (%s)".formatted(query, file, how));
    }
    return Files.readAllBytes(file);
  }

  @Test
  void aColumnHoldsItsDictionaryOnlyOnce() throws Exception {
    int width = 20;
    int distinct = 50_000;
    String values = each(width, "(hash(i + %1$d) >> 1)::BIGINT AS c%1$d");
    byte[] file =
        parquet(
            "SELECT %s FROM range(%d) r(i)".formatted(values, distinct),
            "DICTIONARY_SIZE_LIMIT 100000");
    MemoryTable table = new MemoryTable(each(width, "c%d BIGINT")).with("a.parquet", file);
    assertThat(table.needing(0).rows()).as("loads the classes").hasSize(distinct);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    try (Scan scan =
        table.needing(IntStream.range(0, width).toArray()).open(0, table.size(), null)) {
      long before = threads.getCurrentThreadAllocatedBytes();
      assertThat(scan.next(Batch.ROWS).size()).isPositive();
      assertThat(threads.getCurrentThreadAllocatedBytes() - before)
          .isLessThan(2L * width * distinct * Long.BYTES);
    }
  }

  @Test
  void aHeapThatFillsInAScanNamesTheFile() throws IOException {
    Schema schema = Schema.parse("n BIGINT");
    MemoryTable table =
        new MemoryTable("n BIGINT")
            .with(
                "a.parquet", MemoryTable.write(OutputFormat.PARQUET, schema, List.of(Row.of(1L))));
    RowFilter greedy =
        _ -> {
          throw new OutOfMemoryError("Java heap space");
        };
    TableFormat format =
        new TableFormat(
            "t",
            schema,
            new int[] {0},
            TableOptions.DEFAULT,
            Map.of(),
            Map.of(),
            greedy,
            OtherScans.NONE);
    Scan scan = format.open(table, table.files().whole().payload(), 0, table.size(), null);
    assertThatThrownBy(() -> MemoryTable.drain(scan))
        .isInstanceOf(OutOfMemoryError.class)
        .hasMessage("Java heap space, while it read a.parquet");
  }

  private static String each(int columns, String pattern) {
    return IntStream.range(0, columns)
        .mapToObj(pattern::formatted)
        .collect(Collectors.joining(", "));
  }

  @Test
  void largeListsAfterNullsComeInSmallBatches() throws Exception {
    String query =
        "SELECT CASE WHEN i >= 2100 THEN list_transform(range(500), lambda n: repeat('x', 100)) END"
            + " AS c FROM range(2600) r(i)";
    MemoryTable table =
        new MemoryTable("c VARCHAR").with("a.parquet", parquet(query, "FORMAT parquet"));
    int rows = 0;
    try (Scan scan = table.open(0, table.size(), null)) {
      for (Batch batch; (batch = scan.next(Batch.ROWS)) != null; rows += batch.size()) {
        assertThat(batch.usedBytes()).isLessThan(4L * MB);
      }
    }
    assertThat(rows).isEqualTo(2600);
  }
}
