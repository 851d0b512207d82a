package dev.mayfly.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.Speeds;
import dev.mayfly.api.task.TaskGraph.Task;
import dev.mayfly.formats.ahead.ReadAhead;
import dev.mayfly.formats.ahead.ReadAhead.Range;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Phaser;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ReadAheadTest {
  private static final int MB = 1 << 20;

  private final byte[] bytes = new byte[24 * MB];
  private final InputFile file = new InputFile("f", bytes.length, "etag");
  private final List<Range> requests = new CopyOnWriteArrayList<>();
  private final AtomicLong fetched = new AtomicLong();
  private final Semaphore arrivals = new Semaphore(0);

  private InputStream read(InputFile unused, long offset, long length) {
    requests.add(new Range(offset, offset + length));
    return new ByteArrayInputStream(bytes, (int) offset, (int) length) {
      @Override
      public synchronized int read(byte[] into, int at, int wanted) {
        int count = super.read(into, at, Math.min(wanted, 100_000));
        fetched.addAndGet(count);
        arrivals.release(Math.max(0, count));
        return count;
      }
    };
  }

  @Test
  void anyRangesReadOrDroppedInAnyOrderGiveTheirBytes() throws IOException {
    new Random(1).nextBytes(bytes);
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed);
      List<Range> ranges = new ArrayList<>();
      for (int start = 0, count = 0; count < 50; count++) {
        start = random.nextInt(5) == 0 || start > 20 * MB ? random.nextInt(20 * MB) : start;
        start += random.nextInt(1 << random.nextInt(19));
        ranges.add(new Range(start, start + random.nextInt(1 << random.nextInt(21))));
        start = (int) ranges.getLast().end();
      }
      List<Integer> order = new ArrayList<>(IntStream.range(0, ranges.size()).boxed().toList());
      Collections.shuffle(order.subList(0, seed % 50), random);
      try (ReadAhead queue =
          new ReadAhead(
              this::read, Speeds.CLOUD.bytesPerRead(1 << seed % 13), 1 + random.nextInt(4 * MB))) {
        List<InputStream> streams = queue.ranges(file, ranges);
        for (int index : order) {
          int start = (int) ranges.get(index).start();
          int length = (int) ranges.get(index).end() - start;
          length = random.nextInt(4) == 0 ? random.nextInt(length + 1) : length;
          try (InputStream in = streams.get(index)) {
            assertThat(
                    Arrays.equals(in.readNBytes(length), 0, length, bytes, start, start + length))
                .as("seed %d, range %d", seed, index)
                .isTrue();
          }
        }
      }
    }
  }

  @Test
  void columnsReadSideBySideTakeOneRequestEachWithinTheWindow() throws IOException {
    List<Range> pieces = new ArrayList<>();
    for (long round = 0; round < 8; round++) {
      for (long column = 0; column < 3; column++) {
        pieces.add(new Range((column * 8 + round) * MB, (column * 8 + round + 1) * MB));
      }
    }
    try (ReadAhead queue = new ReadAhead(this::read, Speeds.CLOUD.bytesPerRead(3000), 4 * MB)) {
      long taken = 0;
      for (InputStream piece : queue.ranges(file, pieces)) {
        taken += piece.readAllBytes().length;
        assertThat(fetched.get()).isLessThanOrEqualTo(taken + 4 * MB);
      }
    }
    assertThat(requests).hasSize(3);
  }

  @Test
  void nearRangesShareARequestAndFarOnesDoNot() throws IOException {
    List<Range> ranges =
        List.of(new Range(0, 10), new Range(50_000, 60_000), new Range(MB, MB + 5));
    try (ReadAhead queue = new ReadAhead(this::read, Speeds.CLOUD.bytesPerRead(1))) {
      for (InputStream in : queue.ranges(file, ranges)) {
        in.readAllBytes();
      }
    }
    assertThat(requests).containsExactlyInAnyOrder(new Range(0, 60_000), new Range(MB, MB + 5));
  }

  @Test
  void rangesInNeighbouringBlocksShareARequest() throws IOException {
    FileSource inBlocks =
        new FileSource() {
          @Override
          public InputStream read(InputFile wanted, long offset, long length) throws IOException {
            return ReadAheadTest.this.read(wanted, offset, length);
          }

          @Override
          public int blockBytes(InputFile wanted) {
            return MB;
          }
        };
    Range far = new Range(3 * MB, 3 * MB + 5);
    try (ReadAhead queue = new ReadAhead(inBlocks, Speeds.CLOUD.bytesPerRead(1))) {
      for (InputStream in :
          queue.ranges(file, List.of(new Range(0, 10), new Range(MB + 9, MB + 20), far))) {
        in.readAllBytes();
      }
    }
    assertThat(requests).containsExactlyInAnyOrder(new Range(0, MB + 20), far);
  }

  /** The ranges are a narrow column of 24 row groups. */
  @ParameterizedTest
  @CsvSource({"1, 24", "16, 20", "100, 8", "3000, 1"})
  void theMoreWorkersShareTheRequestRateTheMoreGapsAreRead(int workers, int expected)
      throws IOException {
    List<Range> ranges =
        LongStream.range(0, 24).mapToObj(n -> new Range(n * MB, n * MB + 50_000)).toList();
    try (ReadAhead queue = new ReadAhead(this::read, Speeds.CLOUD.bytesPerRead(workers))) {
      for (InputStream in : queue.ranges(file, ranges)) {
        assertThat(in.readAllBytes()).hasSize(50_000);
      }
    }
    assertThat(requests).hasSize(expected);
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "3000, 1"})
  void thePlanTellsItsTasksHowManyWorkersReadTheTable(int slots, int expected) throws IOException {
    MemoryTable table = new MemoryTable("a BIGINT");
    List<Row> rows = new Random(1).longs(200_000).mapToObj(Row::of).toList();
    byte[] content = MemoryTable.write(OutputFormat.PARQUET, table.format().declared(), rows);
    IntStream.range(0, 3000).forEach(name -> table.with(name + ".parquet", content));
    Task task = table.files().readBy(slots).evenTasks(3000).getFirst();
    FileSource source =
        (each, offset, length) -> {
          requests.add(new Range(offset, offset + length));
          return table.read(each, offset, length);
        };
    Scan scan = table.format().open(source, task.payload(), 0, task.end(), null);
    assertThat(MemoryTable.drain(scan).equals(rows)).isTrue();
    assertThat(requests).hasSize(expected);
  }

  /** No row is asked for, so a scan that waited for its first step would hang. */
  @ParameterizedTest
  @CsvSource({"CSV, 0, 1", "CSV, 1000000, 2", "PARQUET, 0, 2"})
  void aScanThatStartsEarlyAsksForAllItNeedsAndNothingTwice(String kind, long start, int expected)
      throws Exception {
    MemoryTable table = new MemoryTable("a BIGINT, b BIGINT");
    List<Row> rows = new Random(1).longs(150_000).mapToObj(n -> Row.of(n, ~n)).toList();
    table.with(
        "1." + kind,
        MemoryTable.write(OutputFormat.valueOf(kind), table.format().declared(), rows));
    Semaphore asked = new Semaphore(0);
    FileSource source =
        (each, offset, length) -> {
          asked.release();
          return table.read(each, offset, length);
        };
    byte[] payload = table.files().whole().payload();
    Scan scan = table.format().open(source, payload, start, table.size(), null);
    assertThat(scan.isNearlyFetched()).isFalse();
    scan.expectPause();
    asked.acquire(expected);
    assertThat(MemoryTable.drain(scan).equals(table.rows(start, table.size()))).isTrue();
    assertThat(scan.isNearlyFetched()).isTrue();
    assertThat(asked.availablePermits()).isZero();
  }

  @Test
  void aPausedReaderGetsFiveWindowsAndThenItsUsualOne() throws Exception {
    try (ReadAhead queue = new ReadAhead(this::read, Speeds.CLOUD.bytesPerRead(1), MB)) {
      queue.expectPause();
      InputStream in = queue.stream(file, new Range(0, bytes.length), false);
      arrivals.acquire(5 * MB);
      assertThat(queue.isNearlyFetched()).isFalse();
      assertThat(fetched.get()).isEqualTo(5 * MB);

      assertThat(in.readNBytes(17 * MB)).hasSize(17 * MB);
      arrivals.acquire(13 * MB);
      assertThat(fetched.get()).isEqualTo(18 * MB);
    }
  }

  @Test
  void aFailureReachesOnlyTheReaderOfItsRange() throws IOException {
    FileSource failing =
        (_, offset, length) -> {
          if (offset > 0) {
            throw new IOException("storage is down");
          }
          return read(file, offset, length);
        };
    try (ReadAhead queue = new ReadAhead(failing, Speeds.CLOUD.bytesPerRead(1))) {
      var streams = queue.ranges(file, List.of(new Range(0, 10), new Range(9 * MB, 20 * MB)));
      assertThat(streams.getFirst().readAllBytes()).hasSize(10);
      assertThatThrownBy(streams.getLast()::read).hasMessage("storage is down");
    }
  }

  /** No request is answered until eight are open, so a scan that sent them in turn would hang. */
  @ParameterizedTest
  @ValueSource(strings = {"csv", "csv.gz", "parquet"})
  void smallFilesAreFetchedAtOnceWithOneRequestEach(String extension) throws IOException {
    MemoryTable table = new MemoryTable("a VARCHAR");
    for (int i = 0; i < 8; i++) {
      byte[] content =
          switch (extension) {
            case "csv" -> new byte[] {'a', '\n', 'x'};
            case "csv.gz" -> MemoryTable.compress("gz", "a\nx");
            default ->
                MemoryTable.write(
                    OutputFormat.PARQUET, table.format().declared(), List.of(Row.of("x")));
          };
      table.with(i + "." + extension, content);
    }
    Phaser together = new Phaser(8);
    FileSource source =
        (each, offset, length) -> {
          together.arriveAndAwaitAdvance();
          return table.read(each, offset, length);
        };
    Scan scan = table.format().open(source, table.files().whole().payload(), 0, table.size(), null);
    assertThat(MemoryTable.drain(scan)).hasSize(8);
  }

  @ParameterizedTest
  @ValueSource(strings = {"CSV", "PARQUET"})
  void largeFilesTakeOneRequestForTheirRows(String kind) throws IOException {
    MemoryTable table = new MemoryTable("a BIGINT, b BIGINT");
    List<Row> rows = new Random(1).longs(150_000).mapToObj(n -> Row.of(n, ~n)).toList();
    OutputFormat format = OutputFormat.valueOf(kind);
    byte[] content = MemoryTable.write(format, table.format().declared(), rows);
    assertThat(content.length).isGreaterThan(MB);
    table.with("1." + kind, content).with("2." + kind, content);
    FileSource source =
        (each, offset, length) -> {
          requests.add(new Range(offset, offset + length));
          return table.read(each, offset, length);
        };
    Scan scan = table.format().open(source, table.files().whole().payload(), 0, table.size(), null);
    List<Row> read = MemoryTable.drain(scan);
    assertThat(read.subList(rows.size(), read.size()).equals(rows)).isTrue();
    assertThat(requests).hasSize(format == OutputFormat.PARQUET ? 4 : 2);
    assertThat(table.rowsUnderChurn(0, table.size(), 20_000, new Random(2)).equals(read)).isTrue();
  }
}
