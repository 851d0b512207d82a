package dev.mayfly.formats;

import static dev.mayfly.formats.TextFilesTest.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.task.Finding.BadRecord;
import java.io.IOException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Logs as the services that deliver them name, write and damage them. */
class DeliveredLogsTest {
  private static final String COLUMNS = "id INTEGER, name VARCHAR";

  @Test
  void optionsSayWhatANameDoesNot() throws IOException {
    byte[] bytes = MemoryTable.compress("gz", "{\"id\":1}");
    assertRefused(new MemoryTable(COLUMNS).with("a", bytes), "option format");
    assertRefused(new MemoryTable(COLUMNS, "format", "json").with("a", bytes), "compression");
    for (MemoryTable table :
        List.of(
            new MemoryTable(COLUMNS, "format", "jsonl", "compression", "gzip").with("a", bytes),
            new MemoryTable(COLUMNS, "format", "jsonl").with("a.log.gz", bytes))) {
      assertThat(table.rowsCutAt(5)).containsExactly(Row.of(1, null));
    }
  }

  @Test
  void escapedQuotesAtEveryCut() throws IOException {
    String text = "id,name\n1,\"bot \\\"x\\\" \\x22\"\n2,\"a\\\",\nb\\\\\"\n3,\"\"\"\"\n4,c\\\n";
    assertRefused(new MemoryTable(COLUMNS).with("a.csv", text), "line 2", "escape");
    MemoryTable table = new MemoryTable(COLUMNS, "escape", "\\").with("a.csv", text).dripping(1);
    for (int cut = 0; cut < text.length(); cut++) {
      assertThat(table.rowsCutAt(cut))
          .containsExactly(
              Row.of(1, "bot \"x\" \\x22"),
              Row.of(2, "a\",\nb\\"),
              Row.of(3, "\""),
              Row.of(4, "c\\"));
    }
  }

  @Test
  void joinedObjectsAtEveryCut() throws IOException {
    String text =
        """
        {"id":1,"name":"}{"}{"name":"} {" ,"id":2} { "id":3,"name":"}{\\"a"}{}{"id":4,"x":[{"a":1},{}]}
        {"id":5}\
        """;
    for (int drip : new int[] {1, 1000}) {
      MemoryTable table = new MemoryTable(COLUMNS).with("a.json", text).dripping(drip);
      for (int cut = 0; cut < text.length(); cut++) {
        assertThat(table.rowsCutAt(cut))
            .containsExactly(
                Row.of(1, "}{"),
                Row.of(2, "} {"),
                Row.of(3, "}{\"a"),
                Row.of(null, null),
                Row.of(4, null),
                Row.of(5, null));
      }
    }
  }

  @Test
  void aLineOfJoinedObjectsMayBeLongerThanARecord() throws IOException {
    String object = "{\"id\":1,\"other\":\"" + "x".repeat(1000) + "\"}";
    MemoryTable table = new MemoryTable(COLUMNS).with("a.json", object.repeat(20_000));
    assertThat(table.rows(0, table.size() / 4)).hasSize(5000);
    assertThat(table.rows()).hasSize(20_000);
  }

  @Test
  void aHeaderlessLogGainsALastField() throws IOException {
    String columns = COLUMNS + ", trace VARCHAR";
    String text = "1,a\n2,b,t\n3,c";
    assertRefused(
        new MemoryTable(columns, "header", "false").with("a.csv", text), "missing_columns");
    MemoryTable table = new MemoryTable(columns, "header", "false", "missing_columns", "null");
    assertThat(table.with("a.csv", text).rows())
        .containsExactly(Row.of(1, "a", null), Row.of(2, "b", "t"), Row.of(3, "c", null));
    assertRefused(table.with("a.csv", "1;a;t\n"), "separator");
  }

  @Test
  void foldersGiveColumns() throws IOException {
    MemoryTable table =
        new MemoryTable("dt DATE, id INTEGER, at TIMESTAMP, tag VARCHAR")
            .with("t/DT=2027-01-04/at=2027-01-04 09%3A30/tag=a+b%/a.csv", "id\n1\n")
            .with("t/dt=__HIVE_DEFAULT_PARTITION__/other=1/b.jsonl", "{\"id\":2,\"dt\":\"x\"}");
    assertThat(table.rows())
        .containsExactly(
            Row.of(LocalDate.of(2027, 1, 4), 1, LocalDateTime.of(2027, 1, 4, 9, 30), "a+b%"),
            Row.of(null, 2, null, null));
    assertThat(table.needing(3).rows()).containsExactly(Row.of("a+b%"), Row.of((Object) null));
    assertRefused(
        new MemoryTable("dt DATE, id INTEGER").with("dt=soon/a.csv", "id\n1\n"), "folder dt=soon");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.csv", "a.csv.gz", "a.jsonl"})
  void theSameRecordsAreSetAsideHoweverAScanIsCutAndResumed(String key) throws IOException {
    boolean csv = key.contains("csv");
    List<String> damage =
        csv
            ? List.of("x,\"a\"", "1", "1,2,3", "1,\"a\"b", ",", "1,\"cut off")
            : List.of("{\"id\":\"x\"}", "{\"id\":1,\"name\":\"a", "[]", "{\"name\":\"a\",\"id\":}");
    for (int seed = 0; seed < 30; seed++) {
      Random random = new Random(seed);
      String lineBreak = seed % 2 == 0 ? "\n" : "\r\n";
      StringBuilder text = new StringBuilder(csv ? "id,name" : "").append(lineBreak);
      List<Row> rows = new ArrayList<>();
      List<Long> badLines = new ArrayList<>();
      for (int id = 0, line = 2; id < 600; id++, line++) {
        if (random.nextInt(20) == 0) {
          text.append(damage.get(random.nextInt(damage.size()))).append(lineBreak);
          badLines.add((long) line++);
        }
        String name = csv && random.nextInt(3) == 0 ? "x\n" : "x";
        line += name.length() - 1;
        text.append(csv ? id + ",\"" + name + "\"" : "{\"id\":" + id + ",\"name\":\"x\"}");
        text.append(lineBreak);
        rows.add(Row.of(id, name));
      }
      MemoryTable table = new MemoryTable(COLUMNS, "max_bad_records", "100").dripping(300);
      if (key.endsWith("gz")) {
        table.with(key, MemoryTable.compress("gz", text.toString()));
      } else {
        table.with(key, text.toString());
      }
      assertThat(table.rowsUnderChurn(0, table.size(), 9, random))
          .as("seed %d", seed)
          .isEqualTo(rows);
      assertThat(table.findings.stream().filter(BadRecord.class::isInstance))
          .as("seed %d", seed)
          .map(finding -> ((BadRecord) finding).line())
          .containsExactlyInAnyOrderElementsOf(badLines);
    }
  }

  @Test
  void oneBadRecordTooManyFails() throws IOException {
    String text = "a,b\nx,x\n1,1000\n2,3\n3,\"";
    String columns = "a INTEGER, b DECIMAL(2,0)";
    assertThat(new MemoryTable(columns, "max_bad_records", "3").with("a.csv", text).rows())
        .hasSize(1);
    assertRefused(
        new MemoryTable(columns, "max_bad_records", "2").with("a.csv", text),
        "max_bad_records = 2");
  }
}
