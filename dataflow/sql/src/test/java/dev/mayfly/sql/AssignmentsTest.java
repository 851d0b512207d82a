package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.expression.Assignments;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A value reaches a table's column unchanged, or not at all. */
class AssignmentsTest {
  private static String assign(String constant, String type) throws IOException {
    Plan row = Sql.compile("SELECT " + constant);
    Expr value =
        Assignments.of(Exprs.column(row.schema(), 0), new Schema.Column("c", Type.parse(type)));
    return new JobTester()
        .run(new Output(new Plan.Project(row, List.of(value), List.of("c")), "csv"))
        .sortedLines()
        .getFirst();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          3.00 | INTEGER | 3
          ARRAY[3.0] | ARRAY(BIGINT) | [3]
          7 | DECIMAL(3,2) | 7.00
          0.1 | DOUBLE | 0.1
          0.10000000000000001 | DOUBLE | 0.1
          1e-1 | DECIMAL(3,2) | 0.10
          ' 12 ' | BIGINT | 12
          'NaN' | DOUBLE | NaN
          TIMESTAMP '1960-01-04 00:00:00' | DATE | 1960-01-04
          """)
  void aValueThatFitsIsKept(String constant, String type, String stored) throws IOException {
    assertThat(assign(constant, type)).isEqualTo(stored);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          3.5 | INTEGER
          ARRAY[ARRAY[3.5]] | ARRAY(ARRAY(BIGINT))
          '3.5' | BIGINT
          2147483648 | INTEGER
          1.005 | DECIMAL(9,2)
          10 | DECIMAL(3,2)
          9007199254740993 | DOUBLE
          '1e999' | DOUBLE
          CAST('NaN' AS DOUBLE) | BIGINT
          1e0 / 3 | DECIMAL(9,2)
          TIMESTAMP '2027-01-04 00:00:01' | DATE
          '2027-01-04 10:00:00' | DATE
          """)
  void oneThatWouldChangeFails(String constant, String type) {
    assertThatThrownBy(() -> assign(constant, type))
        .hasMessageContaining("The column c is " + type + ", which can't hold");
  }
}
