package dev.mayfly.dataflow;

import static dev.mayfly.api.dataflow.Measure.count;
import static dev.mayfly.api.dataflow.Measure.sum;
import static dev.mayfly.api.dataflow.Term.column;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.dataflow.On;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.testkit.JobOutput;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Both layouts of a segment, each too large to be fetched whole. */
class ExchangeTest {
  private static final Tuning TUNING = new Tuning(Tuning.TASK_PER_FILE, 16);

  private final Tables tables = new Tables();
  private final Random random = new Random(1);

  @Test
  void evenPartitionsAreSlotted() throws IOException {
    check(
        tables
            .random("t/", 40_000, 900, 1, random)
            .groupBy("id", "s")
            .aggregate(count(), sum(column("wide"))),
        ".slots");
  }

  @Test
  void partitionsWithAHotKeyArePacked() throws IOException {
    Dataflow facts = tables.random("facts/", 20_000, 5000, 1, random);
    Dataflow others = tables.random("others/", 20, 5000, 1, random).select("k");
    check(facts.leftJoin(others, On.columns("k").partitioned()), ".rows");
  }

  private void check(Dataflow flow, String extension) throws IOException {
    TaskGraph graph = Planner.plan(Tables.output(flow.plan(), TUNING), tables.tester.catalog());
    TaskGraph.Stage scan = graph.stages().getFirst();
    JobOutput segments = tables.tester.run(new TaskGraph(List.of(scan), "rows", List.of()));
    assertThat(segments.files())
        .singleElement()
        .satisfies(
            segment -> {
              assertThat(segment.key()).endsWith(extension);
              assertThat(segment.bytes().length).isGreaterThan(256 << 10);
            });
    tables.check(tables.tester, flow.plan(), TUNING);
    assertThat(tables.check(tables.tester.withFaults(1), flow.plan(), TUNING).faults().resumes())
        .isPositive();
  }
}
