package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Output;
import dev.mayfly.sql.reference.DuckDb;
import dev.mayfly.testkit.JobTester;
import dev.mayfly.testports.KnownBug;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Parquet files of one table that store one column or field in different ways. */
final class DriftingFilesTest {
  private static final String TABLE = "CREATE EXTERNAL TABLE t (c VARCHAR) LOCATION 't'; ";
  private static final String BY_DAY =
      "CREATE EXTERNAL TABLE t (c VARCHAR, day INTEGER) LOCATION 't'; ";

  @TempDir static Path folder;
  private static DuckDb duck;

  private final JobTester tester = new JobTester();

  @BeforeAll
  static void connect() throws SQLException, IOException {
    duck = new DuckDb(List.of());
  }

  @AfterAll
  static void close() throws SQLException {
    duck.close();
  }

  /** Stores files of one row. Of 40, the second is not in a sample of the table. */
  private void put(int files, String usual, String second) throws SQLException, IOException {
    byte[] bytes = file(usual);
    for (int file = 0; file < files; file++) {
      tester.put("t/%02d.parquet".formatted(file), file == 1 ? file(second) : bytes);
    }
  }

  private static byte[] file(String value) throws SQLException, IOException {
    return fileOf(value + " AS c");
  }

  private static byte[] fileOf(String select) throws SQLException, IOException {
    Path file = folder.resolve("a.parquet");
    duck.execute("COPY (SELECT %s) TO '%s' (ROW_GROUP_SIZE 4096)".formatted(select, file));
    return Files.readAllBytes(file);
  }

  private List<String> run(String script) throws IOException {
    var plan = Sql.compile(script, Map.of(), (_, _) -> Optional.of(Schema.parse("c BIGINT")));
    return tester.run(new Output(plan, "csv")).sortedLines();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          2  | 5                 | 5::DOUBLE              | 5
          2  | 5::DOUBLE         | 5                      | 5
          40 | 5                 | 5.00                   | 5
          40 | 5::DOUBLE         | 5                      | 5
          2  | DATE '2027-01-04' | TIMESTAMP '2027-01-04' | 2027-01-04 00:00:00
          40 | DATE '2027-01-04' | TIMESTAMP '2027-01-04' | 2027-01-04 00:00:00
          """)
  void aValueHasOneSpellingInAllFiles(int files, String usual, String second, String spelled)
      throws Exception {
    String row = "{'store': %1$s, 'items': [{'n': %1$s}]}";
    put(files, row.formatted(usual), row.formatted(second));
    assertThat(run(TABLE + "SELECT DISTINCT c->>'store' FROM t")).containsExactly(spelled);
    assertThat(run(TABLE + "SELECT DISTINCT c->>'$.items[0].n' FROM t")).containsExactly(spelled);
    assertThat(run(TABLE + "SELECT DISTINCT e.value->>'n' FROM t, json_each(c, '$.items') AS e"))
        .containsExactly(spelled);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'id': 1}          | {'id': 1, 's': %s}          | c->>'s' FROM t
          {'id': 1}          | {'id': 1, 's': %s}          | coalesce(c, '{}')->>'s' FROM t
          {'l': [{'id': 1}]} | {'l': [{'id': 1, 's': %s}]} | c->>'$.l[0].s' FROM t
          {'l': [{'id': 1}]} | {'l': [{'id': 1, 's': %s}]} | e.value->>'s' FROM t, json_each(c, '$.l') e
          NULL               | {'s': %s}                   | c->>'s' FROM t
          NULL::VARCHAR      | {'s': %s}                   | c->>'s' FROM t
          {'s': NULL::TEXT}  | {'s': %s}                   | c->>'s' FROM t
          {'s': NULL::BOOL}  | {'s': %s}                   | c->>'s' FROM t
          """)
  void aFieldThatNoSampledFileHasIsSpelledAlikeToo(String usual, String odd, String value)
      throws Exception {
    put(200, usual, odd.formatted("5"));
    tester.put("t/97.parquet", file(odd.formatted("5::DOUBLE")));
    assertThat(run(TABLE + "SELECT DISTINCT " + value)).containsExactly("", "5");

    tester.put("t/97.parquet", file(odd.replace("'s'", "'S'").formatted("5")));
    assertThatThrownBy(() -> run(TABLE + "SELECT " + value))
        .hasMessageContainingAll("t/97.parquet", "'S'", "'s'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'n': 5::DOUBLE}         | {'n': NULL::INTEGER}     | 5.0
          {'n': DATE '2027-01-05'} | {'n': NULL::TIMESTAMP}   | 2027-01-05
          {'n': [5::DOUBLE]}       | {'n': NULL::INTEGER[]}   | [5.0]
          """)
  void aFieldOfOnlyNullsDoesNotChangeOtherFiles(String usual, String nulls, String value)
      throws Exception {
    tester.put("t/0.parquet", file(nulls)).put("t/1.parquet", file(usual));
    assertThat(run(TABLE + "SELECT c->>'n' FROM t")).containsExactly("", value);

    tester.put("t/0.parquet", withoutStatistics(file(nulls)));
    assertThat(run(TABLE + "SELECT c->>'n' FROM t")).containsExactly("", value);
    tester.put("t/1.parquet", withoutStatistics(file(usual)));
    assertThat(run(TABLE + "SELECT c->>'n' FROM t")).containsExactly("", value);
  }

  /** The one value is in the last row group of a late file. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          5::DOUBLE         | if(i = 9999, 5, NULL)                      | 5
          [5::DOUBLE]       | if(i = 9999, [5], NULL)                    | [5]
          DATE '2027-01-05' | if(i = 9999, TIMESTAMP '2027-01-05', NULL) | 2027-01-05 00:00:00
          """)
  void oneValueInFilesWithNoStatisticsMakesTheirTypeCount(String usual, String sparse, String value)
      throws Exception {
    String rows = "{'n': %s} AS c FROM range(%d) r (i)";
    byte[] nulls = withoutStatistics(fileOf(rows.formatted(sparse, 1)));
    for (int file = 10; file < 50; file++) {
      tester.put("t/%d.parquet".formatted(file), nulls);
    }
    tester.put("t/48.parquet", withoutStatistics(fileOf(rows.formatted(sparse, 10_000))));
    tester.put("t/99.parquet", file("{'n': " + usual + "}"));
    assertThat(run(TABLE + "SELECT DISTINCT c->>'n' FROM t")).containsExactly("", value);
  }

  /** Pyarrow gives an empty table one row group, with no statistics. */
  @Test
  void aRowGroupOfNoRowsDoesNotChangeOtherFiles() throws Exception {
    byte[] empty =
        withGroups(
            withoutStatistics(file("{'n': 1}")),
            group -> group.setNum_rows(0).getColumns().getFirst().getMeta_data().setNum_values(0));
    tester.put("t/0.parquet", empty).put("t/1.parquet", file("{'n': 5::DOUBLE}"));
    assertThat(run(TABLE + "SELECT c->>'n' FROM t")).containsExactly("5.0");

    tester.put("t/1.parquet", file("5"));
    assertThat(run("CREATE EXTERNAL TABLE t (c BIGINT) LOCATION 't'; SELECT c FROM t"))
        .containsExactly("5");
  }

  static byte[] withoutStatistics(byte[] file) throws IOException {
    return withGroups(
        file, group -> group.getColumns().forEach(chunk -> chunk.getMeta_data().unsetStatistics()));
  }

  private static byte[] withGroups(byte[] file, Consumer<RowGroup> change) throws IOException {
    int length = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).getInt(file.length - 8);
    int start = file.length - 8 - length;
    FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(file, start, length));
    footer.getRow_groups().forEach(change);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.write(file, 0, start);
    Util.writeFileMetaData(footer, out);
    out.write(
        ByteBuffer.allocate(4).order(ByteOrder.LITTLE_ENDIAN).putInt(out.size() - start).array());
    out.write(file, file.length - 4, 4);
    return out.toByteArray();
  }

  @Test
  void aFieldThatIsTextInTheFirstFileIsSpelledAlikeInTheOthers() throws Exception {
    put(2, "{'n': '5'}", "{'n': 5::DOUBLE}");
    tester.put("t/02.parquet", file("{'n': 5}"));
    assertThat(run(TABLE + "SELECT DISTINCT c->>'n' FROM t")).containsExactly("5");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'n': 'x'}   | {'n': 5::DOUBLE}         | {'n': 5}                      | 5
          '{"n": "x"}' | {'n': 5::DOUBLE}         | {'n': 5}                      | 5
          {'n': 'x'}   | {'n': DATE '2027-01-05'} | {'n': TIMESTAMP '2027-01-05'} | 2027-01-05 00:00:00
          """)
  void twoOddFilesSpellAValueAlikeWhateverTheUsualOnesHold(
      String usual, String one, String other, String value) throws Exception {
    put(200, usual, one);
    tester.put("t/97.parquet", file(other));
    assertThat(run(TABLE + "SELECT DISTINCT c->>'n' FROM t")).containsExactly(value, "x");
  }

  @ParameterizedTest
  @ValueSource(strings = {"t/0.parquet", "t/9.parquet"})
  void fieldsThatOneStructHasSideBySideAreNoSpellingsOfEachOther(String both) throws Exception {
    // DuckDB writes no such struct.
    String stored = new String(file("{'fieldA': 1, 'fieldB': 2}"), StandardCharsets.ISO_8859_1);
    tester.put(both, stored.replace("fieldB", "fielda").getBytes(StandardCharsets.ISO_8859_1));
    tester.put("t/1.parquet", file("{'fieldA': 3}"));
    tester.put("t/2.parquet", file("{'fielda': 4}"));
    assertThat(run(TABLE + "SELECT c->>'fieldA' FROM t")).containsExactly("", "1", "3");
    assertThat(run(TABLE + "SELECT c->>'fielda' FROM t")).containsExactly("", "2", "4");
  }

  @Test
  void fieldsThatOneStructHasSideBySideKeepTheirOwnTypesAndFields() throws Exception {
    String row =
        "{'timeA': DATE '2027-01-04', 'timeB': TIMESTAMP '2027-01-04', 'lastA': 5::DOUBLE,"
            + " 'lastB': 5, 'nestA': {'id': 1}, 'nestB': {'ID': 2}}";
    byte[] twins =
        new String(file(row), StandardCharsets.ISO_8859_1)
            .replaceAll("(time|last|nest)B", "$1a")
            .getBytes(StandardCharsets.ISO_8859_1);
    tester.put("t/1.parquet", twins).put("t/2.parquet", twins);
    assertThat(run(TABLE + "SELECT DISTINCT c->>'timeA', c->>'lastA', c->>'lasta' FROM t"))
        .containsExactly("2027-01-04,5.0,5");
    assertThat(run(TABLE + "SELECT DISTINCT c->>'$.nesta.ID' FROM t")).containsExactly("2");
  }

  @Test
  void scansOfDifferentFoldersAgreeOnAFieldThatOnlyTheyHave() throws Exception {
    byte[] usual = file("{'id': 1}");
    for (int day = 100; day < 300; day++) {
      tester.put("t/day=%d/a.parquet".formatted(day), usual);
    }
    tester.put("t/day=101/a.parquet", file("{'n': 5::DOUBLE}"));
    tester.put("t/day=102/a.parquet", file("{'n': 5}"));
    assertThat(
            run(
                BY_DAY
                    + "SELECT c->>'n' FROM t WHERE day = 101 UNION SELECT c->>'n' FROM t WHERE day"
                    + " = 102"))
        .containsExactly("5");
  }

  @Test
  void aFolderIsNotReadAsNullsForTheSpellingOfOtherFolders() throws Exception {
    tester.put("t/day=1/a.parquet", file("{'userId': 1}"));
    tester.put("t/day=2/a.parquet", file("{'userid': 2}"));
    assertThat(run(BY_DAY + "SELECT c->>'userid' FROM t WHERE day = 2")).containsExactly("2");
    assertThatThrownBy(() -> run(BY_DAY + "SELECT c->>'userId' FROM t WHERE day = 2"))
        .hasMessageContainingAll("t/day=2/a.parquet", "'userid'", "'userId'");
  }

  @Test
  void onlyTheFirstLineIsAHeaderIfALaterOneHasOnlyNewNames() throws IOException {
    tester.put("t/a.csv", "c,qty\na,1\namount,shop\n2,b\n".getBytes(StandardCharsets.UTF_8));

    assertThat(run(TABLE + "SELECT c FROM t")).containsExactlyInAnyOrder("a", "amount", "2");
  }

  @Test
  void suchALineIsABadRecordInATableOfOneTypedColumn() throws IOException {
    tester.put("t/a.csv", "src,dst,bytes\na,b,3\nto,from,size\nb,a,4\n");
    String script =
        "CREATE EXTERNAL TABLE t (src VARCHAR, dst VARCHAR, bytes INTEGER) LOCATION 't'"
            + " OPTIONS (max_bad_records %d); SELECT sum(bytes) FROM t";

    assertThatThrownBy(() -> run(script.formatted(0))).hasMessageContaining("line 3");
    assertThat(run(script.formatted(5))).containsExactly("7");
  }

  @Test
  void aRowWithOtherWordsInAllTypedColumnsIsNoHeader() throws IOException {
    tester.put("t/a.csv", "name,math,art\nann,1,2\nbob,absent,excused\ncy,3,4\n");
    String script =
        "CREATE EXTERNAL TABLE t (name VARCHAR, math INTEGER, art INTEGER) LOCATION 't';"
            + " SELECT name FROM t";

    KnownBug.shows(
        "two-missing-words-fail-as-a-header",
        "seems to be a header",
        () -> assertThat(run(script)).containsExactly("ann", "bob", "cy"));
  }

  /** These bytes are also a line of Latin-1. */
  @Test
  void aFewBinaryBytesAreARecordWhoseValueCantBeRead() throws IOException {
    tester.put("t/a.csv", HexFormat.of().parseHex("e85ab7f143d9a17cfe30c4b96ed2a8f5"));
    String table = "CREATE EXTERNAL TABLE t (c VARCHAR) LOCATION 't' OPTIONS (header 'false');";
    assertThatThrownBy(() -> run(table + "SELECT c FROM t")).hasMessageContaining("UTF-8");

    assertThat(run(table + "SELECT count(*) FROM t")).containsExactly("1");
  }

  @Test
  void aRowThatNamesHalfOfTheColumnsIsNoHeader() throws IOException {
    tester.put("t/a.csv", "c,away,winner,loser\nA,B,c,away\n");

    KnownBug.shows(
        "row-that-names-other-columns-fails-as-a-header",
        "seems to be a header",
        () -> assertThat(run(TABLE + "SELECT c FROM t")).containsExactly("A"));
  }

  @Test
  void anAppendedRowOfWordsAfterAByteOrderMarkIsNoHeader() throws IOException {
    tester.put("t/a.csv", "\ufeffc,city\nann,rome\n\ufeffbob,oslo\n");

    KnownBug.shows(
        "later-header-swaps-columns-silently",
        "seems to be a header",
        () -> assertThat(run(TABLE + "SELECT c FROM t")).containsExactly("ann", "bob"));
  }

  @Test
  void aQuotedValueRunsToItsClosingQuote() throws IOException {
    tester.put("t/a.csv", "c,query\na,\"red, shoes\n" + "b,socks\n".repeat(9) + "d,tv 55\"\n");

    assertThat(run(TABLE + "SELECT c FROM t")).containsExactly("a");
  }

  @Test
  void aTableMayDeclareThatNoValueHasALineBreak() throws IOException {
    tester.put("t/a.csv", "c,query\na,\"red, shoes\n" + "b,socks\n".repeat(9) + "d,tv 55\"\n");
    String table = "CREATE EXTERNAL TABLE t (c VARCHAR) LOCATION 't' OPTIONS (max_quoted_size 0);";

    assertThatThrownBy(() -> run(table + "SELECT c FROM t"))
        .hasMessageContainingAll("line 2", "several lines");
  }

  @Test
  void aFractionAmongWholeNumbersIsKept() throws Exception {
    put(2, "{'n': 9007199254740993}", "{'n': 5.5::DOUBLE}");
    assertThat(run(TABLE + "SELECT c->>'n' FROM t")).containsExactly("5.5", "9007199254740993");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 40})
  void aFieldInAnotherLetterCaseIsRefusedUnlessBothAreNamed(int files) throws Exception {
    put(files, "{'costCents': 1, 'id': 1}", "{'costcents': 1, 'id': 1}");
    for (String value : List.of("c->>'costCents'", "c->>'costcents'", "c, c->>'costCents'")) {
      assertThatThrownBy(() -> run(TABLE + "SELECT " + value + " FROM t"))
          .hasMessageMatching(
              "(?s).*t/(01.parquet.* field 'costcents'|00.parquet.* field 'costCents').*")
          .hasMessageContainingAll("'costcents'", "'costCents'", "coalesce");
    }
    for (String value : List.of("coalesce(c->>'costCents', c->>'costcents')", "c->>'id'")) {
      assertThat(run(TABLE + "SELECT " + value + " FROM t")).hasSize(files).containsOnly("1");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT c->>'id' FROM t WHERE c IS NOT NULL",
        "SELECT count(c), max(c->>'id') FROM t",
        "SELECT coalesce(c->>'costCents', c->>'costcents') FROM t WHERE c IS NOT NULL",
        "SELECT c, c->>'id' AS id FROM t ORDER BY id"
      })
  void aFieldThatNoPathCanReachMayHaveAnyLetterCase(String query) throws Exception {
    put(2, "{'costCents': 1, 'id': 1}", "{'costcents': 1, 'id': 1}");
    assertThat(run(TABLE + query)).isNotEmpty().allMatch(line -> line.endsWith("1"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT e.value->>'userId' FROM t, json_each(c, '$.l') AS e",
        "SELECT coalesce(c, '{}')->>'$.l[0].userId' FROM t",
        "SELECT c->>'$.l[0].userId' FROM (SELECT c FROM t ORDER BY c::VARCHAR LIMIT 5)"
      })
  void aFieldThatALaterStepMayReachMustHaveOneLetterCase(String query) throws Exception {
    put(2, "{'l': [{'userId': 1}]}", "{'l': [{'userid': 1}]}");
    assertThatThrownBy(() -> run(TABLE + query)).hasMessageContainingAll("'userid'", "'userId'");
  }

  @Test
  void aDoubleBeyondAnyIntegerKeepsItsSpelling() throws Exception {
    put(2, "{'n': 1}", "{'n': 1e23}");
    assertThat(run(TABLE + "SELECT c->>'n' FROM t")).containsExactly("1", "1e23");
  }

  @Test
  void textIsParsedOnlyForAColumnThatTheUserDeclared() throws Exception {
    put(2, "7", "'00501'");
    assertThatThrownBy(() -> run("CREATE EXTERNAL TABLE t LOCATION 't'; SELECT c FROM t"))
        .hasMessageContainingAll("t/01.parquet", "is text", "List the table's columns");
    assertThat(run("CREATE EXTERNAL TABLE t (c BIGINT) LOCATION 't'; SELECT c FROM t"))
        .containsExactly("501", "7");
  }
}
