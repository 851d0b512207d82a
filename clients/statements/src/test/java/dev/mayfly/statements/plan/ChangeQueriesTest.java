package dev.mayfly.statements.plan;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.sql.ParsedQuery;
import dev.mayfly.sql.script.QueryText;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.SqlSettings;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.sql.script.TableReference;
import dev.mayfly.tables.Table;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChangeQueriesTest {
  private static final int COLUMNS = 10;

  @Test
  void twiceTheClausesOfAMergeTakeTwiceTheWork() {
    QueryText few = merge(8);
    QueryText many = merge(16);

    assertThat(many.text().length()).isLessThan(few.text().length() * 9 / 4);
    assertThat(parts(compile(many))).isLessThan(parts(compile(few)) * 9 / 4);
  }

  private static QueryText merge(int clauses) {
    String sets = list(COLUMNS, ", ", at -> "c%1$d = n.c%1$d + t.c%1$d".formatted(at));
    String text =
        "MERGE INTO s.t t USING s.n n ON t.c0 = n.c0 "
            + list(
                clauses, " ", at -> "WHEN MATCHED AND n.c1 = " + at + " THEN UPDATE SET " + sets);
    return ChangeQueries.of((Statement.Merge) Script.read(text, SqlSettings.DEFAULT).statement());
  }

  private static String list(int count, String separator, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(joining(separator));
  }

  private static Plan compile(QueryText text) {
    Schema columns = Schema.parse(list(COLUMNS, ", ", at -> "c" + at + " BIGINT"));
    Schema withIds = new Schema(Plans.concat(columns.columns(), Table.ROW_ID.columns()));
    var query = new ParsedQuery(text, Set.of(), SqlSettings.DEFAULT);
    Map<TableReference, Plan> tables = new HashMap<>();
    for (TableReference use : query.tables()) {
      tables.put(
          use, new Plan.Scan(use.name().table(), use.withRowIds() ? withIds : columns, Map.of()));
    }
    return query.plans(Map.of(), tables).findFirst().orElseThrow();
  }

  /** How much a pass over all projections has to visit. */
  private static long parts(Plan plan) {
    return Plans.steps(plan).stream()
        .filter(Plan.Project.class::isInstance)
        .flatMap(step -> ((Plan.Project) step).exprs().stream())
        .mapToLong(ChangeQueriesTest::parts)
        .sum();
  }

  private static long parts(Expr expr) {
    return 1 + Exprs.children(expr).stream().mapToLong(ChangeQueriesTest::parts).sum();
  }
}
