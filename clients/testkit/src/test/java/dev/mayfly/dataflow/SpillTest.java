package dev.mayfly.dataflow;

import static dev.mayfly.api.dataflow.Measure.average;
import static dev.mayfly.api.dataflow.Measure.count;
import static dev.mayfly.api.dataflow.Measure.max;
import static dev.mayfly.api.dataflow.Measure.sum;
import static dev.mayfly.api.dataflow.Term.column;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.dataflow.Order;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.storage.ForwardingStore;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.testkit.JobOutput;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Inputs of over a hundred times an operator's memory give exact results under faults. */
class SpillTest {
  private static final long HEAP = 200 << 10;
  private static final int ROWS = 40_000;

  private final Tables tables = new Tables();
  private final Random random = new Random(1);

  private void check(Plan plan) throws IOException {
    JobOutput output =
        tables.check(tables.tester.withHeap(HEAP).withFaults(2), plan, new Tuning(1 << 20, 2));
    assertThat(output.rows()).isPositive();
    assertThat(output.faults().resumes()).isGreaterThan(5);
    assertThat(output.faults().kills()).isGreaterThan(5);
  }

  @Test
  void aSortSpillsInFewObjects() throws IOException {
    List<Integer> spills = new CopyOnWriteArrayList<>();
    Tables watched =
        new Tables(
            new ForwardingStore(new MemoryStore()) {
              @Override
              public String put(String key, byte[] bytes) throws IOException {
                if (key.endsWith(".state")) {
                  spills.add(bytes.length);
                }
                return super.put(key, bytes);
              }
            });
    Plan plan =
        watched.random("t/", 3 * ROWS, ROWS, 1, random).orderBy(Order.ascending("x")).plan();

    watched.check(watched.tester.withSlots(1).withHeap(16 << 20), plan, new Tuning(1 << 30, 1));

    assertThat(spills).hasSizeBetween(2, 5);
  }

  @Test
  void groups() throws IOException {
    check(
        tables
            .random("t/", ROWS, ROWS, 2, random)
            .groupBy("k", "s")
            .aggregate(count(), sum(column("wide")), average(column("x")), max(column("s")))
            .plan());
  }

  @Test
  void sorts() throws IOException {
    check(
        tables
            .random("t/", ROWS, ROWS, 2, random)
            .orderBy(Order.descending("s"), Order.ascending("x"))
            .plan());
  }

  @Test
  void folds() throws IOException {
    check(
        tables
            .random("t/", ROWS, 100, 2, random)
            .groupBy(column("k").modulo(3).as("third"))
            .fold(
                List.of(Order.descending("d")),
                RandomPlans.Numbering.RESULT,
                new RandomPlans.Numbering())
            .plan());
  }

  @ParameterizedTest
  @EnumSource(Plan.JoinKind.class)
  void joinsWithAHotKeyOnBothSides(Plan.JoinKind kind) throws IOException {
    Plan left = tables.random("left/", 600, ROWS / 2, 2, random).plan();
    Plan right = tables.random("right/", ROWS / 2, ROWS / 2, 2, random).plan();
    Schema both = left.schema().concat(right.schema());
    Expr key = Exprs.column(Tables.SCHEMA, Tables.SCHEMA.indexOf("k"));
    Expr condition =
        Exprs.compare(
            Expr.Comparison.EQUAL,
            Exprs.column(both, 2),
            Exprs.column(both, Tables.SCHEMA.size() + 2));
    check(
        new Plan.Join(
            left,
            right,
            kind,
            List.of(new Plan.JoinKey(key, key, false)),
            condition,
            Plan.JoinStrategy.PARTITIONED));
  }
}
