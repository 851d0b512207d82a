package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.util.List;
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
  void aPublishedOutputNeedsNoColumns() throws Exception {
    Schema published = Schema.parse("day DATE, cost DECIMAL(38,4)");
    Plan plan =
        Sql.compile(
            "CREATE EXTERNAL TABLE r LOCATION 'report'; SELECT * FROM r",
            location -> Optional.of(published).filter(_ -> location.equals("report")));
    assertThat(plan.schema()).isEqualTo(published);
  }

  @Test
  void aLongListIsNoProblem() throws Exception {
    String list =
        IntStream.range(0, 5000).mapToObj(String::valueOf).collect(Collectors.joining(","));
    assertThat(run(FILE + "\nwhere id in (" + list + ")")).hasSize(2);
  }
}
