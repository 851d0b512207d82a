package dev.mayfly.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.testkit.JobOutput;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Random plans give the reference's rows under faults, whatever the memory and the task sizes. */
class RandomPlanTest {
  private static final List<JobOutput.Faults> FIRED = new ArrayList<>();

  private static final List<String> STAGES = new ArrayList<>();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("mayfly.plans", 120));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void matchesTheReference(int seed) throws IOException {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    Tables tables = new Tables();
    List<Plan> leaves =
        List.of(
            tables.random("large/", 5000, 3000, 1 + random.nextInt(2), random).plan(),
            tables.random("medium/", 700, 500, 5, random).plan(),
            tables.random("small/", random.nextInt(6), 3, 1, random).plan());
    Plan plan = new RandomPlans(random, tables, leaves).plan(2 + random.nextInt(3));
    JobTester tester = tables.tester.withFaults(seed);
    Tuning tuning =
        random.nextInt(4) == 0
            ? Tuning.AUTOMATIC
            : new Tuning(Tuning.TASK_PER_FILE, 1 + random.nextInt(4));
    FIRED.add(
        tables
            .check(random.nextBoolean() ? tester : tester.withHeap(256 << 10), plan, tuning)
            .faults());
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void matchesTheReferenceWhenPlannedFromMeasuredSizes(int seed) throws IOException {
    Random random = new Random(new SplittableRandom(~seed).nextLong());
    Tables tables = new Tables();
    List<Plan> leaves =
        List.of(
            tables.random("large/", 4000, 300, 1 + random.nextInt(24), random).plan(),
            tables.random("medium/", 700, 500, 5, random).plan(),
            tables.random("small/", random.nextInt(6), 3, 1, random).plan());
    Plan plan = new RandomPlans(random, tables, leaves).plan(2 + random.nextInt(3));
    JobTester tester = tables.tester.withFaults(seed).withSlots(2 + random.nextInt(11));
    Tuning tuning = new Tuning(Tuning.TASK_PER_FILE, random.nextInt(4) == 0 ? 3 : 0);
    JobTester sized = random.nextBoolean() ? tester : tester.withHeap(256 << 10);
    STAGES.addAll(tables.check(sized, plan, tuning, Costs.AS_IF_LARGE).stages());
  }

  /** So many segments are worth a level of mergers. */
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void matchesTheReferenceOnManyFiles(int seed) throws IOException {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    Tables tables = new Tables();
    Dataflow many = tables.random("many/", 6000, 300, 150, random);
    List<Plan> leaves =
        List.of(many.plan(), many.plan(), tables.random("small/", 5, 3, 1, random).plan());
    Plan plan = new RandomPlans(random, tables, leaves).plan(2);
    JobTester tester = tables.tester.withFaults(seed).withSlots(32);
    Tuning tuning = new Tuning(Tuning.TASK_PER_FILE, 0);
    STAGES.addAll(tables.check(tester, plan, tuning, Costs.AS_IF_LARGE).stages());
  }

  @AfterAll
  static void runTimePlansTookEveryTurn() {
    for (String step : List.of("merge (", "read (", "broadcast join", "partitioned join")) {
      assertThat(STAGES).anyMatch(stage -> stage.contains(step));
    }
  }

  @AfterAll
  static void faultsFired() {
    assertThat(FIRED)
        .anyMatch(faults -> faults.splits() > 0 && faults.kills() > 0 && faults.resumes() > 0);
  }
}
