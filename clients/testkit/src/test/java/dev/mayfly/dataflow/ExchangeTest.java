package dev.mayfly.dataflow;

import static dev.mayfly.api.dataflow.Measure.count;
import static dev.mayfly.api.dataflow.Measure.sum;
import static dev.mayfly.api.dataflow.Term.column;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.dataflow.Measure;
import dev.mayfly.api.dataflow.On;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.testkit.JobOutput;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Exchanges and joins that are planned from what earlier stages wrote. */
class ExchangeTest {
  private static final Tuning TASK_PER_FILE = new Tuning(Tuning.TASK_PER_FILE, 0);

  private final Random random = new Random(1);
  private final AtomicInteger segmentReads = new AtomicInteger();
  private final AtomicLong segmentBytes = new AtomicLong();
  private final Tables tables = new Tables(countingStore());

  @Test
  void aReaderTakesItsBucketsOfASegmentInOneRequest() throws IOException {
    Dataflow flow = tables.random("t/", 40_000, 900, 2, random).groupBy("id").aggregate(count());

    tables.check(tables.tester, flow.plan(), new Tuning(Tuning.TASK_PER_FILE, 16));

    assertThat(segmentReads).hasValue(2 * 16);
  }

  @Test
  void aReaderResumesInsideASegment() throws IOException {
    Dataflow facts = tables.random("facts/", 20_000, 5000, 1, random);
    Dataflow others = tables.random("others/", 20, 5000, 1, random).select("k");
    Dataflow even = facts.groupBy("id", "s").aggregate(count(), sum(column("wide")));
    Dataflow skewed = facts.leftJoin(others, On.columns("k").partitioned());

    for (Dataflow flow : List.of(even, skewed)) {
      JobOutput output =
          tables.check(
              tables.tester.withFaults(1), flow.plan(), new Tuning(Tuning.TASK_PER_FILE, 2));
      assertThat(output.faults().resumes()).isPositive();
    }
  }

  @Test
  void keysThatRarelyRepeatAreAggregatedAfterTheExchange() throws IOException {
    Dataflow flow =
        tables
            .random("t/", 160_000, 900, 2, random)
            .groupBy("id")
            .aggregate(
                count(), sum(column("wide")), Measure.max(column("s")), Measure.min(column("d")));
    tables.check(tables.tester, flow.plan(), new Tuning(Tuning.TASK_PER_FILE, 2));
  }

  @Test
  void aTinyAnswerCostsAboutOneReadForEachProducer() throws IOException {
    Dataflow flow = tables.random("t/", 20_000, 900, 2000, random).groupBy("n").aggregate(count());

    tables.check(tables.tester.withSlots(500), flow.plan(), TASK_PER_FILE);

    assertThat(segmentReads.get()).isBetween(2000, 2100);
  }

  @Test
  void theReadersOfALastLevelOfMergersNeedNoRoundOfTheirOwn() throws IOException {
    List<Row> rates = LongStream.range(0, 900).mapToObj(key -> Row.of(key, -key)).toList();
    Plan plan =
        tables
            .random("t/", 60_000, 900, 200, random)
            .groupBy("k")
            .aggregate(count())
            .leftJoin(
                tables.add("rates/", Schema.parse("k BIGINT, rate BIGINT"), rates, 1),
                On.columns("k").partitioned())
            .plan();

    JobOutput output =
        tables.check(
            tables.tester.withSlots(32).withFaults(1), plan, TASK_PER_FILE, Costs.AS_IF_LARGE);

    List<String> stages = output.stages();
    assertThat(stages.get(stages.size() - 2)).contains(" merge (");
    assertThat(stages.getLast())
        .doesNotStartWith("1 ")
        .endsWith("read what was merged, aggregate, partitioned join, write");
  }

  @Test
  void manyGroupsAreExchangedInOrderOfTheirKeys() throws IOException {
    List<Row> rows =
        random.longs(400_000, 0, 200_000).mapToObj(key -> Row.of(key % 3, key)).toList();
    Dataflow keys = tables.add("t/", Schema.parse("day BIGINT, k BIGINT"), rows, 2);
    Plan plan = keys.groupBy("day", "k").aggregate(count()).plan();
    Costs measuring = new Costs(1e-9, 0, 0, 1, 0, 0.4, 0);

    tables.check(tables.tester, plan, TASK_PER_FILE, measuring);

    // Each file has 126,000 groups, which in any other order would take 23 bits each.
    assertThat(segmentBytes.get()).isLessThan(2 * 126_000 * 20 / 8);
  }

  @Test
  void aRightSideIsBroadcastOnlyIfItFitsInWhatTheOthersLeave() throws IOException {
    Dataflow flow = tables.random("facts/", 30_000, 4000, 4, random).select("id", "k");
    for (String name : List.of("a", "b", "c")) {
      List<Row> rows = LongStream.range(0, 4000).mapToObj(key -> Row.of(key, -key)).toList();
      Schema schema = Schema.parse("k BIGINT, " + name + " BIGINT");
      flow = flow.leftJoin(tables.add(name + "/", schema, rows, 1), On.columns("k"));
    }
    Costs slowToShuffle = new Costs(1e-3, 0, 0, 0, 0, 0.4, 0);

    JobOutput roomy = tables.check(tables.tester, flow.plan(), TASK_PER_FILE, slowToShuffle);
    JobOutput tight =
        tables.check(tables.tester.withHeap(1700 << 10), flow.plan(), TASK_PER_FILE, slowToShuffle);

    assertThat(roomy.stages())
        .hasSize(5)
        .endsWith("4 scan facts/, broadcast join, broadcast join, broadcast join, write");
    assertThat(tight.stages()).contains("4 scan facts/, broadcast join, broadcast join");
    assertThat(tight.stages().getLast()).endsWith("partitioned join, write");
  }

  @Test
  void theTableOfAnInnerJoinIsBuiltFromTheSideThatTurnsOutSmaller() throws IOException {
    Dataflow few =
        tables
            .random("facts/", 30_000, 4000, 4, random)
            .filter(column("id").lessThan(300L))
            .select("k", "s");
    List<Row> rows = LongStream.range(0, 60_000).mapToObj(id -> Row.of(id % 5000, id)).toList();
    Dataflow many = tables.add("many/", Schema.parse("k BIGINT, v BIGINT"), rows, 2);
    Plan plan =
        few.join(many, On.columns("k").partitioned())
            .groupBy("k", "s")
            .aggregate(sum(column("v")))
            .plan();

    JobOutput output =
        tables.check(
            tables.tester.withSlots(4).withFaults(1), plan, TASK_PER_FILE, Costs.AS_IF_LARGE);

    assertThat(output.stages().getLast()).contains("60000 rows").endsWith("join, aggregate, write");
  }

  @Test
  void keysThatLieCloseTogetherMatchOnlyThemselves() throws IOException {
    Schema schema = Schema.parse("k DECIMAL(30,0)");
    for (long least : List.of(Long.MIN_VALUE, -40L, Long.MAX_VALUE - 299)) {
      List<Row> right = new ArrayList<>();
      random.longs(150, 0, 300).forEach(key -> right.add(Row.of(BigDecimal.valueOf(least + key))));
      List<Row> left = new ArrayList<>(List.of(Row.of((Object) null)));
      for (long key = -70; key < 370; key++) {
        BigDecimal near = BigDecimal.valueOf(least).add(BigDecimal.valueOf(key));
        left.add(Row.of(near));
        left.add(Row.of(near.add(BigDecimal.TWO.pow(Long.SIZE))));
      }
      Dataflow others = tables.add("right" + least + "/", schema, right, 1);
      Dataflow flow = tables.add("left" + least + "/", schema, left, 1);
      tables.check(
          tables.tester, flow.join(others, On.columns("k").broadcast()).plan(), TASK_PER_FILE);
    }
  }

  @Test
  void aRightSideMayHaveFewTextsAtFirstAndManyLater() throws IOException {
    List<Row> rows =
        LongStream.range(0, 9000)
            .mapToObj(k -> Row.of(k, "text " + (k < 6000 ? k % 5 : k)))
            .toList();
    Dataflow names = tables.add("names/", Schema.parse("k BIGINT, name VARCHAR"), rows, 1);
    Dataflow facts = tables.random("facts/", 5000, 9000, 1, random).select("k");

    tables.check(tables.tester, facts.leftJoin(names, On.columns("k")).plan(), TASK_PER_FILE);
  }

  @Test
  void theRowsOfAHotKeyAreJoinedBySeveralTasks() throws IOException {
    List<Row> rows =
        LongStream.range(0, 40_000).mapToObj(id -> Row.of(id, id % 4 == 0 ? id : 7L)).toList();
    Dataflow facts = tables.add("facts/", Schema.parse("id BIGINT, k BIGINT"), rows, 8);
    Dataflow others = tables.random("others/", 20, 10, 1, random).select("k");
    Plan plan = facts.leftJoin(others, On.columns("k").partitioned()).plan();

    // A row costs as much as five bytes, as in the cloud. The hot rows pack into almost none.
    Costs slow = new Costs(1e-3, 5e-3, 1e-3, 0.02, 0.03, 0.4, 0);

    JobOutput output = tables.check(tables.tester.withSlots(8), plan, TASK_PER_FILE, slow);

    assertThat(output.files())
        .as("%s", output.stages())
        .allMatch(file -> file.rows() < output.rows() / 2);
  }

  private ObjectStore countingStore() {
    MemoryStore memory = new MemoryStore();
    InvocationHandler counts =
        (_, method, arguments) -> {
          if (method.getName().equals("read") && arguments[0].toString().endsWith(".rows")) {
            segmentReads.incrementAndGet();
            segmentBytes.addAndGet((long) arguments[2]);
          }
          return method.invoke(memory, arguments);
        };
    Class<?>[] types = {ObjectStore.class};
    return (ObjectStore) Proxy.newProxyInstance(getClass().getClassLoader(), types, counts);
  }
}
