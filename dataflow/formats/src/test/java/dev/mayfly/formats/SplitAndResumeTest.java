package dev.mayfly.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.task.BadInputException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Wherever a range is cut or resumed, the rows are the same. */
@Execution(ExecutionMode.CONCURRENT)
class SplitAndResumeTest {
  private static final String COLUMNS = "a VARCHAR, b VARCHAR";
  private static final String[] LINE_BREAKS = {"\n", "\r\n", "\r"};

  /** Pieces that make the inside of a quoted value look like records. */
  private static final String[] PIECES = {",", "\n", "\r\n", "\"", "\n", "x", "é", "😀", "x,y\n"};

  private record Sample(String text, List<Row> rows) {}

  private static Sample randomCsv(Random random, int count) {
    String lineBreak = LINE_BREAKS[random.nextInt(LINE_BREAKS.length)];
    String separator = random.nextInt(4) == 0 ? ", " : ",";
    StringBuilder text = new StringBuilder(random.nextBoolean() ? "\ufeff" : "");
    text.append("\"A\"").append(separator).append("b");
    int quotedOneIn = 1 + random.nextInt(3) * random.nextInt(20);
    List<Row> rows = new ArrayList<>();
    for (int row = 0; row < count; row++) {
      text.append(lineBreak.repeat(random.nextInt(10) == 0 ? 3 : 1));
      String first = appendField(text, random, quotedOneIn);
      rows.add(Row.of(first, appendField(text.append(separator), random, quotedOneIn)));
    }
    return new Sample(text.append(lineBreak.repeat(random.nextInt(3))).toString(), rows);
  }

  private static String appendField(StringBuilder text, Random random, int quotedOneIn) {
    if (random.nextInt(quotedOneIn) > 0) {
      String plain = List.of("", "x", "日本", "5\"", "a\"b").get(random.nextInt(5));
      text.append(plain);
      return plain.isEmpty() ? null : plain;
    }
    StringBuilder value = new StringBuilder();
    for (int pieces = random.nextInt(6); pieces > 0; pieces--) {
      value.append(PIECES[random.nextInt(PIECES.length)]);
    }
    text.append('"').append(value.toString().replace("\"", "\"\"")).append('"');
    return value.toString();
  }

  private static MemoryTable tableOf(String text, int seed) {
    return new MemoryTable(
            COLUMNS,
            "max_quoted_size",
            seed % 2 == 0 ? "22" : "65536",
            "quote",
            "\"",
            "empty_rows",
            "data")
        .with("a.csv", text)
        .dripping(seed % 3 == 0 ? 1 : 700);
  }

  @Test
  void everyCutOfACsvFile() throws IOException {
    for (int seed = 0; seed < 150; seed++) {
      Sample sample = randomCsv(new Random(seed), seed % 25);
      MemoryTable table = tableOf(sample.text(), seed);
      for (long cut = 0; cut <= table.size(); cut++) {
        assertThat(table.rowsCutAt(cut)).as("seed %d, cut %d", seed, cut).isEqualTo(sample.rows());
      }
    }
  }

  /** With no options, some of these files are refused as unclear. */
  @Test
  void anUnclearFileIsReadExactlyOrRefusedWhereverItIsCut() throws IOException {
    int refused = 0;
    for (int seed = 0; seed < 150; seed++) {
      Sample sample = randomCsv(new Random(seed), seed % 25);
      MemoryTable table = new MemoryTable(COLUMNS).with("a.csv", sample.text());
      List<Row> whole = attempt(table, table.size());
      refused += whole == null ? 1 : 0;
      assertThat(whole).as("seed %d", seed).isIn(null, sample.rows());
      for (long size = 1; size < table.size(); size += 1 + size / 4) {
        assertThat(attempt(table, size)).as("seed %d, size %d", seed, size).isEqualTo(whole);
      }
    }
    assertThat(refused).isBetween(10, 140);
  }

  @Test
  void rangesFarFromTheStartOfACsvFile() throws IOException {
    for (int seed = 0; seed < 30; seed++) {
      Sample sample = randomCsv(new Random(seed), 2500);
      MemoryTable table = tableOf(sample.text(), seed).dripping(700);
      assertThat(table.rows(table.files().tasks(17 + seed)))
          .as("seed %d", seed)
          .isEqualTo(sample.rows());
    }
  }

  @Test
  void aFileThatReadsValidlyFromInsideItsQuotes() throws IOException {
    MemoryTable table =
        new MemoryTable(COLUMNS)
            .published()
            .with("a.csv", "a,b\n" + "\",\n\",\",\n\"\n".repeat(3000));
    assertThat(table.rows(table.files().tasks(101)))
        .hasSize(3000)
        .containsOnly(Row.of(",\n", ",\n"));
  }

  @Test
  void aDamagedFileFailsOrNotWhereverItIsCut() throws IOException {
    int refused = 0;
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      StringBuilder text = new StringBuilder(randomCsv(random, 800).text());
      int damaged = text.indexOf("\n", text.length() * 2 / 3) + 1;
      MemoryTable table = tableOf(text.insert(damaged, "\"").toString(), seed).dripping(700);
      List<Row> whole = attempt(table, table.size());
      refused += whole == null ? 1 : 0;
      assertThat(attempt(table, 50 + random.nextInt(200))).as("seed %d", seed).isEqualTo(whole);
    }
    assertThat(refused).isGreaterThan(100);
  }

  private static List<Row> attempt(MemoryTable table, long taskBytes) throws IOException {
    try {
      return table.rows(table.files().tasks(taskBytes));
    } catch (BadInputException e) {
      return null;
    }
  }

  private static MemoryTable mixed() throws IOException {
    MemoryTable table = new MemoryTable(COLUMNS, "quote", "\"", "empty_rows", "data");
    return table
        .with("t/1.csv", "\ufeffb,A\r\n1,\"x\r\ny\"\r\n\r\n2,é\r\n3,\"\"")
        .with("t/2.csv", "")
        .with("t/3.csv", "a,b\n")
        .with("t/4.csv.gz", MemoryTable.compress("gz", "a,b\n4,\"p\n", "", "q\"\n5,r\n6,s"))
        .with("t/5.jsonl", "\ufeff{\"a\":\"7\"}\r\n\n{\"B\":\"😀\\n\",\"a\":\"8\"}\n{}")
        .with("t/6.tsv.zst", MemoryTable.compress("zst", "a\tb\n9\tu,v\n", "10\t\n"))
        .with(
            "t/7.parquet",
            MemoryTable.write(
                OutputFormat.PARQUET,
                table.format().declared(),
                List.of(Row.of("11", null), Row.of("12", ""))));
  }

  private static final List<Row> MIXED_ROWS =
      List.of(
          Row.of("x\r\ny", "1"),
          Row.of("é", "2"),
          Row.of("", "3"),
          Row.of("4", "p\nq"),
          Row.of("5", "r"),
          Row.of("6", "s"),
          Row.of("7", null),
          Row.of("8", "😀\n"),
          Row.of(null, null),
          Row.of("9", "u,v"),
          Row.of("10", null),
          Row.of("11", null),
          Row.of("12", ""));

  @Test
  void everyResumePointAndEveryLaterCutOfAMixedTable() throws IOException {
    MemoryTable table = mixed().dripping(3);
    long size = table.size();
    List<Row> before = new ArrayList<>();
    try (Scan scan = table.open(0, size, null)) {
      for (Batch batch = scan.next(1); batch != null; batch = scan.next(1)) {
        MemoryTable.collect(batch, before);
        byte[] state = MemoryTable.save(scan);
        for (long cut = scan.position() + 1; cut <= size; cut++) {
          List<Row> rows = new ArrayList<>(before);
          rows.addAll(MemoryTable.drain(table.open(scan.position(), cut, state)));
          rows.addAll(table.rows(cut, size));
          assertThat(rows).as("from %d, cut %d", scan.position(), cut).isEqualTo(MIXED_ROWS);
        }
      }
    }
    assertThat(before).isEqualTo(MIXED_ROWS);
  }

  @Test
  void aScanThatIsNarrowedUnderWayLeavesExactlyTheRestToOthers() throws IOException {
    for (int seed = 0; seed < 600; seed++) {
      Random random = new Random(seed);
      Sample sample = randomCsv(random, seed % 40);
      MemoryTable table = mixed().with("t/8.csv", sample.text());
      List<Row> expected = new ArrayList<>(MIXED_ROWS);
      expected.addAll(sample.rows());
      List<Row> rows = new ArrayList<>();
      List<Row> cutOff = new ArrayList<>();
      long end = table.size();
      try (Scan scan = table.open(0, end, null)) {
        while (scan.position() < end) {
          if (end - scan.position() > 1 && random.nextInt(1 + seed % 20) == 0) {
            long cut = end - 1 - random.nextLong(end - scan.position() - 1) / (1 + seed % 7);
            cutOff.addAll(0, table.rows(cut, end));
            end = cut;
            scan.narrow(end);
          }
          MemoryTable.collect(scan.next(1 + random.nextInt(3)), rows);
        }
      }
      rows.addAll(cutOff);
      assertThat(rows).as("seed %d", seed).isEqualTo(expected);
    }
  }

  @Test
  void repeatedCutsAndResumes() throws IOException {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      Sample sample = randomCsv(random, 400);
      MemoryTable table = mixed().with("t/8.csv", sample.text());
      List<Row> expected = new ArrayList<>(MIXED_ROWS);
      expected.addAll(sample.rows());
      assertThat(table.rowsUnderChurn(0, table.size(), 3, random))
          .as("seed %d", seed)
          .isEqualTo(expected);
    }
  }

  @Test
  void resumingDeepInOneZstdFrameTakesBoundedSteps() throws IOException {
    String extension = "zst";
    String line = "x".repeat(998) + ",\n";
    MemoryTable table =
        new MemoryTable(COLUMNS)
            .with(
                "a.csv." + extension,
                MemoryTable.compress(extension, "a,b\n" + line.repeat(30_000)));
    int rows = 0;
    try (Scan first = table.open(0, table.size(), null)) {
      while (rows < 29_000) {
        rows += first.next(100).size();
      }
      Scan second = table.open(first.position(), table.size(), MemoryTable.save(first));
      assertThat(second.next(100).size()).isZero();
      assertThat(MemoryTable.save(second)).isEqualTo(MemoryTable.save(first));
      assertThat(MemoryTable.drain(second)).hasSize(30_000 - rows);
    }
  }

  /**
   * It must be longer than a quoted value may be, to prove by itself that it starts outside one.
   */
  @ParameterizedTest
  @CsvSource({"65536, 1000000", "1048576, 2000000"})
  void aSplitOfAFileWithoutQuotesReadsLittleElse(String maxQuotedSize, int length)
      throws IOException {
    MemoryTable table =
        new MemoryTable(COLUMNS, "max_quoted_size", maxQuotedSize)
            .with("a.csv", "a,b\n" + "1234,6789\n".repeat(200_000 + length / 10));
    assertThat(table.rows(1_000_000, 1_000_000 + length)).hasSize(length / 10);
    assertThat(table.requestedBytes.get()).isLessThan(length + 3000);
  }

  @Test
  void anErrorInASplitNamesItsLine() throws IOException {
    String text = "a,b\r\n" + "\"x\r\ny\",1\r\n".repeat(50_000) + "z,oops\r\n";
    MemoryTable table = new MemoryTable("a VARCHAR, b INTEGER").with("a.csv", text);
    assertThatThrownBy(() -> table.rows(400_000, table.size()))
        .isInstanceOf(BadInputException.class)
        .hasMessageStartingWith("a.csv line 100002: column b (INTEGER): 'oops'");
    try (Scan scan = table.open(1005, 2000, null)) {
      Batch batch = scan.next(10);
      while (batch.size() == 0) {
        batch = scan.next(10);
      }
      assertThat(scan.place(1)).isEqualTo("a.csv line 204");
    }
  }
}
