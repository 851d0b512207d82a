package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The conventions of a SQL file. */
final class ScriptTest {
  private static final String FILE =
      """
      -- A comment; with 'half a quote
      create external table "My Table" (
      \tid int, /* another; */ "Größe" numeric(5, 1), name varchar(2), user double precision
      ) location 'it''s/' options (separator ';', 'header' = TRUE, skip_rows 1);;
      select /*+ no hint */ ID, größe * 2, name AS "a ""b\""", user from "my table" -- the end\
      """;

  private static List<String> run(String text) throws IOException {
    return new JobTester()
        .put("it's/a.csv", "A title\nid;größe;name;user\n1;2.5;not cut;3\n")
        .run(new Output(Sql.compile(text), "csv"))
        .lines();
  }

  @Test
  void aFileAsPeopleSaveItGivesTheSameResult() throws Exception {
    for (String text :
        List.of(FILE, FILE + "\n;\n-- after\n", "\uFEFF" + FILE.replace("\n", "\r\n"))) {
      assertThat(run(text)).containsExactly("ID,column2,\"a \"\"b\"\"\",user", "1,5.0,not cut,3.0");
    }
  }

  @Test
  void placesCountFromTheStartOfTheFile() {
    assertThatThrownBy(() -> run("\uFEFF" + (FILE + "\n\twhere nope").replace("\n", "\r\n")))
        .hasMessageStartingWith("line 6, column 8: Column 'nope'");
  }

  @Test
  void lineEndsInsideQuotesStayAsTheyAre() throws Exception {
    assertThat(
            run("-- a note\rSELECT length('\r\n') AS a, replace('x\r\ny', '\r', '') = 'x\ny' AS b"))
        .containsExactly("a,b", "2,true");
    assertThatThrownBy(() -> run("SELECT\r'\r',\r\n'\r\n',  nope"))
        .hasMessageStartingWith("line 5, column 5: Column 'nope'");
  }

  @Test
  void aPublishedOutputNeedsNoColumns() throws Exception {
    Schema published = Schema.parse("day DATE, cost DECIMAL(38,4)");
    Plan plan =
        Sql.compile(
            "CREATE EXTERNAL TABLE r LOCATION 'report'; SELECT * FROM r",
            Map.of(),
            (location, _) -> Optional.of(published).filter(_ -> location.equals("report")));
    assertThat(plan.schema()).isEqualTo(published);
  }

  @Test
  void aLongListIsNoProblem() throws Exception {
    String list =
        IntStream.range(0, 5000).mapToObj(String::valueOf).collect(Collectors.joining(","));
    assertThat(run(FILE + "\nwhere id in (" + list + ")")).hasSize(2);
  }

  @Test
  void aParameterIsAValueWhateverItHolds() throws Exception {
    String hostile = "x' OR 1=1; -- \\ $day /*";
    Plan plan =
        Sql.compile(
            """
            CREATE EXTERNAL TABLE t (day DATE, n INT) LOCATION 'logs/' || $day || '/';
            SELECT n * :rate, $text, '$day', DATE $day + INTERVAL $rows DAY FROM t
            WHERE day = :DAY ORDER BY n LIMIT $rows
            """,
            Map.of("day", "2027-01-04", "rate", "1.5", "text", hostile, "rows", "1"),
            (_, _) -> Optional.empty());
    JobTester tester =
        new JobTester()
            .put("logs/2027-01-04/a.csv", "day,n\n2027-01-04,2\n2027-01-04,4\n2027-01-03,1\n")
            .put("logs/2027-01-05/a.csv", "day,n\n2027-01-04,0\n");
    assertThat(tester.run(new Output(plan, "csv")).sortedLines())
        .containsExactly("3.0," + hostile + ",$day,2027-01-05");
  }

  @Test
  void aParameterCannotWidenALocation() {
    for (String day : List.of("*", "")) {
      assertThatThrownBy(
              () ->
                  Sql.compile(
                      "CREATE EXTERNAL TABLE t (n INT) LOCATION 'logs/' || $day; SELECT 1",
                      Map.of("day", day),
                      (_, _) -> Optional.empty()))
          .hasMessageContaining("A parameter in a location cannot");
    }
  }
}
