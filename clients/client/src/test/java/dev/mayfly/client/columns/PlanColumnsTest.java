package dev.mayfly.client.columns;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.protocol.ColumnRecords;
import dev.mayfly.scheduler.api.ColumnOrigins;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The size of a record. DailyUpdatesTest has what real queries' records say. */
class PlanColumnsTest {
  @Test
  void columnsThatEachComeFromAllTakeOneWayEach() {
    List<String> names = IntStream.range(0, 200).mapToObj(at -> "c" + at).toList();
    Schema table = new Schema(names.stream().map(n -> new Schema.Column(n, Type.BIGINT)).toList());
    List<Expr> columns = IntStream.range(0, 200).mapToObj(at -> Exprs.column(table, at)).toList();
    Expr whole = new Expr.Call("greatest", columns, Type.BIGINT);
    Plan plan =
        new Plan.Project(
            new Plan.Scan("t", table, Map.of()), columns.stream().map(_ -> whole).toList(), names);

    ColumnOrigins record = PlanColumns.of(plan, plan, Map.of("t", Set.of("t"))).orElseThrow();

    assertThat(record.sources()).hasSize(1);
    assertThat(record.sources().getFirst().from()).hasSize(200).containsOnly(ColumnRecords.ANY);
  }
}
