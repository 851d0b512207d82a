package dev.mayfly.dataflow;

import static dev.mayfly.api.dataflow.Measure.count;
import static dev.mayfly.api.dataflow.Measure.min;
import static dev.mayfly.api.dataflow.Measure.sum;
import static dev.mayfly.api.dataflow.Term.column;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.dataflow.On;
import dev.mayfly.api.dataflow.Order;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.testkit.JobOutput;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BrokenBarrierException;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The stages that the planner makes, and that its rewrites keep the result. */
class PlannerTest {
  private final Tables tables = new Tables();
  private final Random random = new Random(1);

  private List<String> stages(Dataflow flow, Tuning tuning) throws IOException {
    return Planner.plan(Tables.output(flow.plan(), tuning), tables.tester.catalog())
        .stages()
        .stream()
        .map(stage -> stage.tasks().size() + " " + stage.name())
        .toList();
  }

  @Test
  void theTablesOfAJoinAreListedAtTheSameTime() throws IOException {
    CyclicBarrier both = new CyclicBarrier(2);
    Catalog meeting =
        new Catalog() {
          @Override
          public List<InputFile> resolve(String location) throws IOException {
            try {
              both.await(1, TimeUnit.MINUTES);
            } catch (InterruptedException | BrokenBarrierException | TimeoutException e) {
              throw new IOException(location + " was listed alone", e);
            }
            return List.of(new InputFile(location + ".csv", 100, ""));
          }

          @Override
          public InputStream read(InputFile file, long offset, long length) {
            return InputStream.nullInputStream();
          }

          @Override
          public int slots() {
            return 1;
          }
        };
    Schema keys = Schema.parse("k BIGINT");
    Dataflow join = Dataflow.read("a", keys).join(Dataflow.read("b", keys), On.columns("k"));

    assertThat(Planner.plan(join.write("csv", Map.of()), meeting).stages()).hasSizeGreaterThan(1);
  }

  @Test
  void aTinyJobIsOneTask() throws IOException {
    Dataflow flow =
        tables
            .random("t/", 100, 10, 3, random)
            .groupBy("k")
            .aggregate(count())
            .orderBy(Order.ascending("k"));
    assertThat(stages(flow, Tuning.AUTOMATIC)).containsExactly("1 scan t/, aggregate, sort, write");
  }

  @Test
  void aChainOfUnionsCopiesEachRowOnce() throws IOException {
    Dataflow flow = tables.random("day0/", 20, 10, 1, random);
    for (int day = 1; day < 31; day++) {
      flow = flow.union(tables.random("day" + day + "/", 20, 10, 1, random));
    }
    assertThat(stages(flow, Tuning.AUTOMATIC)).hasSize(2).endsWith("1 write");
    assertThat(tables.check(tables.tester.withFaults(1), flow.plan(), Tuning.AUTOMATIC).rows())
        .isEqualTo(31 * 20);
  }

  @Test
  void anEmptyResultHasItsHeader() throws IOException {
    Dataflow none =
        tables.random("t/", 100, 10, 3, random).filter(column("id").lessThan(0)).select("k", "s");
    Output job = none.write("csv").tuned(new Tuning(Tuning.TASK_PER_FILE, 0));
    assertThat(tables.tester.withFaults(1).run(job).lines()).containsExactly("k,s");
  }

  @Test
  void unusedColumnsAreNotParsed() throws IOException {
    tables.tester.put("t/a.csv", "a,b\n1,not a number\n");
    Dataflow table = Dataflow.read("t/", Schema.parse("a BIGINT, b BIGINT"));
    assertThat(tables.tester.run(table.groupBy("a").aggregate(count()).write("csv")).sortedLines())
        .containsExactly("1,1");
  }

  @Test
  void manyProducersAreMergedBeforeTheyAreRead() throws IOException {
    Dataflow flow =
        tables
            .random("t/", 4000, 900, 400, random)
            .groupBy("k")
            .aggregate(sum(column("x")), min(column("s")));
    Tuning tuning = new Tuning(Tuning.TASK_PER_FILE, 12);
    assertThat(stages(flow, tuning))
        .containsExactly("400 scan t/, partial aggregate", "1 plan the rest from measured sizes");

    JobOutput output = tables.check(tables.tester.withFaults(1), flow.plan(), tuning);

    assertThat(output.faults().resumes()).isPositive();
    assertThat(output.stages()).hasSize(5);
    assertThat(output.stages().get(2)).matches("\\d merge \\(400 segments, .*");
    assertThat(output.stages().getLast()).matches("12 read \\(\\d segments, .*, aggregate, write");
  }

  @Test
  void aTaskThatReadsManyProducersCanBeSplit() throws IOException {
    Dataflow flow =
        tables
            .random("a/", 2000, 900, 200, random)
            .union(tables.random("b/", 2000, 900, 200, random));
    Tuning tuning = new Tuning(Tuning.TASK_PER_FILE, 12);
    // The files are too small to split, so every split is of the stage that reads their segments.
    assertThat(tables.check(tables.tester.withFaults(1), flow.plan(), tuning).faults().splits())
        .isPositive();
  }

  @Test
  void checkpointsDoNotMultiplySegments() throws IOException {
    Dataflow flow = tables.random("t/", 20_000, 900, 1, random).groupBy("k").aggregate(count());
    TaskGraph graph =
        Planner.plan(Tables.output(flow.plan(), new Tuning(0, 2)), tables.tester.catalog());
    TaskGraph.Stage scan = graph.stages().getFirst();
    TaskGraph.Stage unsplit =
        new TaskGraph.Stage(scan.name(), scan.code(), scan.inputs(), scan.tasks(), 0);
    JobOutput segments =
        tables.tester.withFaults(1).run(new TaskGraph(List.of(unsplit), "rows", List.of()));
    assertThat(segments.faults().checkpoints()).isGreaterThan(1);
    assertThat(segments.files()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void groupingBelowAJoinKeepsTheResult(boolean outer) throws IOException {
    Dataflow facts = tables.random("facts/", 8000, 100, 3, random);
    Dataflow rates =
        tables
            .random("rates/", 150, 120, 1, random)
            .select(column("k"), column("d").as("rate"), column("n").modulo(2).as("plan"));
    On on = On.columns("k").partitioned();
    Dataflow flow =
        (outer ? facts.leftJoin(rates, on) : facts.join(rates, on))
            .groupBy(column("plan"), column("k"), column("id").dividedBy(1000))
            .aggregate(
                count(),
                count(column("s")),
                min(column("s")),
                sum(column("d")),
                sum(column("rate").times(column("n"))));
    Tuning tuning = new Tuning(Tuning.TASK_PER_FILE, 3);
    assertThat(stages(flow, tuning))
        .containsExactly(
            "1 scan rates/",
            "3 scan facts/, partial aggregate",
            "3 aggregate, partitioned join, aggregate, write");
    tables.check(tables.tester.withFaults(4), flow.plan(), tuning);
  }
}
