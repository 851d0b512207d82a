package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.sql.script.SqlSettings;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nests functions that write an operand more than once in their expansion. */
class RepeatedOperandsTest {
  private static final int DEPTH = 13;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          greatest(# + 1, 0)               | k                         | 14          | null
          least(k + 20, # + 1)             | k                         | 14          | null
          least(max(k) OVER () + 9, # + 1) | k + (SELECT max(1))       | 10          | null
          greatest(#, 0e0)                 | d                         | 1.5         | null
          nullif(#, d + 1)                 | d                         | 1.5         | null
          nullif(#, REAL '2')              | CAST(d AS REAL)           | 1.5         | null
          coalesce(# + k, max(k) OVER ())  | k                         | 14          | 1
          if(# BETWEEN 0 AND 5, k, 1 / (k - 1)) | k                    | 1           | null
          replace('ab', #, 'a')            | CAST(k AS VARCHAR)        | "ab"        | null
          reduce(#, 0, (s, x) -> s + x + k, s -> ARRAY[s]) | ARRAY[k]  | [14]        | [null]
          """)
  void aPlanDoesNotDoubleWithEachCall(String call, String start, String first, String second)
      throws IOException {
    String value = start;
    for (int level = 0; level < DEPTH; level++) {
      value = call.replace("#", value);
    }
    Plan plan =
        Sql.plans(
                "SELECT " + value + " AS v FROM (VALUES (1, 1.5e0), (NULL, NULL)) t (k, d)",
                SqlSettings.DEFAULT.inDialect(Dialect.TRINO),
                (_, _) -> Optional.empty())
            .findFirst()
            .orElseThrow();

    assertThat(
            Plans.steps(plan).stream()
                .mapToLong(
                    step -> step instanceof Plan.Project project ? parts(project.exprs()) : 0)
                .sum())
        .isLessThan(2000);
    assertThat(new JobTester().run(new Output(plan, "jsonl")).lines())
        .containsExactlyInAnyOrder("{\"v\":" + first + "}", "{\"v\":" + second + "}");
  }

  private static long parts(List<Expr> exprs) {
    return exprs.stream()
        .map(expr -> expr instanceof Expr.Lambda lambda ? lambda.body() : expr)
        .mapToLong(expr -> 1 + parts(Exprs.children(expr)))
        .sum();
  }
}
