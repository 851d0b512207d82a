package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.TaskSpec;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.scheduler.api.ClusterSpeeds;
import dev.mayfly.scheduler.api.JobState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans whose every position is one read, on a store that serves 5,500 a second. */
class ReadBudgetTest {
  private static final int SLOTS = 100;
  private static final int STORE_RATE = 5_500;

  /** So that 20 workers use the whole rate. */
  private static final int READS_EACH = 275;

  /** It is told the store's rate. */
  private Rig rig = new Rig(SLOTS, new ClusterSpeeds(625, 0, 4400, 2800, 30));

  private long workerSeconds;
  private int readsEach = READS_EACH;
  private int storeRate = STORE_RATE;
  private boolean refuses = true;

  /** How often a worker asks in the time of each read that it does not get. */
  private int tries = 1;

  @ParameterizedTest
  @ValueSource(ints = {10, 20, 60, 500})
  void aScanEndsUpAsWideAsTheRateAllowsHoweverItWasPlanned(int tasks) {
    String job = rig.submit(ANA, scan(tasks, 200));
    run(40);
    assertThat(workersOf(job)).isBetween(18L, 22L);

    assertThat(40 + runToEnd(job)).isLessThan(220);
    assertThat(workerSeconds).isLessThan((long) (1.25 * 20 * 200));
  }

  @Test
  void mergersWhosePayloadsListTheirReadsAreNotTakenForAScan() {
    String job = rig.submit(ANA, scan(1, 1));
    rig.dial(rig.invocations.size(), 0);
    ScriptedWorker planner = working().getFirst();
    Commit.Builder result = planner.prepare(Commit.Kind.FINISHED, planner.grant.getEnd());
    planner.working = false;
    planner.send(
        result.setCheckpoint(
            result.getCheckpoint().toBuilder().addPlan(scan(60, 20).setMinSplit(0))));

    run(12);

    assertThat(workersOf(job)).isEqualTo(60);
    assertThat(rig.status(job).counts().yields()).isZero();
  }

  @Test
  void twoScansShareTheRateAndTheLastGetsItAll() {
    String first = rig.submit(ANA, scan(20, 200));
    run(10);
    String second = rig.submit(BO, scan(20, 30));
    run(30);
    assertThat(List.of(workersOf(first), workersOf(second))).allMatch(n -> n >= 9 && n <= 12);

    runToEnd(second);
    run(15);
    assertThat(workersOf(first)).isBetween(18L, 22L);
    rig.failOver();
    rig.workers.forEach(worker -> worker.dial(false));
    runToEnd(first);
  }

  @Test
  void aShortLullDoesNotWidenAScanButALastingOneDoes() {
    String job = rig.submit(ANA, scan(20, 200));
    run(20);
    readsEach = READS_EACH / 2;
    run(2);
    readsEach = READS_EACH;
    for (int second = 0; second < 20; second++) {
      run(1);
      assertThat(workersOf(job)).isBetween(19L, 22L);
    }

    readsEach = READS_EACH / 2;
    run(30);
    assertThat(workersOf(job)).isBetween(36L, 44L);
  }

  @ParameterizedTest
  @ValueSource(ints = {STORE_RATE, 9_000, 16_500})
  void aScanFindsARateThatNobodyToldIt(int real) {
    rig = new Rig(SLOTS);
    storeRate = real;
    tries = 3;
    int least = 300;
    String job = rig.submit(ANA, scan(20, least));
    assertThat(runToEnd(job)).isLessThan(least * 11 / 10);
    assertThat(workerSeconds).isLessThan((long) (1.25 * least * real / READS_EACH));
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 60, 500})
  void aScanFindsTheRateHoweverItWasPlanned(int tasks) {
    rig = new Rig(SLOTS);
    String job = rig.submit(ANA, scan(tasks, 200));
    assertThat(runToEnd(job)).isLessThan(220);
    assertThat(workerSeconds).isLessThan((long) (1.25 * 20 * 200));
  }

  @Test
  void twoScansShareARateThatNobodyToldThem() {
    rig = new Rig(SLOTS);
    String first = rig.submit(ANA, scan(20, 200));
    run(10);
    String second = rig.submit(BO, scan(20, 30));
    run(30);
    assertThat(workersOf(second)).isCloseTo(workersOf(first), within(3L));
    assertThat(40 + runToEnd(first)).isLessThan(230 * 11 / 10);
    assertThat(workerSeconds).isLessThan((long) (1.25 * 20 * 230));
  }

  @Test
  void aScanThatWasWidenedWhileItsWorkersWereColdNarrowsAgain() {
    rig = new Rig(SLOTS);
    readsEach = READS_EACH / 3;
    String job = rig.submit(ANA, scan(20, 1000));
    run(30);
    readsEach = READS_EACH;
    run(60);
    assertThat(workersOf(job)).isBetween(18L, 26L);
  }

  @Test
  void aScanFollowsAStoreThatGrows() {
    rig = new Rig(SLOTS);
    String job = rig.submit(ANA, scan(20, 1000));
    run(60);
    storeRate = 3 * STORE_RATE;
    run(80);
    assertThat(workersOf(job)).isBetween(55L, 80L);
  }

  @Test
  void aStoreThatOnlySlowsDownDoesNotDrawEveryWorker() {
    rig = new Rig(SLOTS);
    storeRate = 7_000;
    refuses = false;
    int least = 600;
    String job = rig.submit(ANA, scan(20, least));
    assertThat(runToEnd(job)).isLessThan(least * 11 / 10);
    assertThat(workerSeconds).isLessThan(2L * least * storeRate / READS_EACH);
  }

  private StageSpec.Builder scan(int tasks, int seconds) {
    StageSpec.Builder stage = StageSpec.newBuilder().setName("scan").setMinSplit(100);
    for (int i = 0; i < tasks; i++) {
      stage.addTasks(TaskSpec.newBuilder().setEnd((long) seconds * storeRate / tasks));
    }
    return stage;
  }

  private long workersOf(String job) {
    return working().stream().filter(each -> each.grant.getLease().getJob().equals(job)).count();
  }

  private List<ScriptedWorker> working() {
    return rig.workers.stream().filter(each -> each.working).toList();
  }

  private int runToEnd(String job) {
    int seconds = 0;
    for (; rig.status(job).state() != JobState.SUCCEEDED; seconds++) {
      assertThat(seconds).as("seconds without an end").isLessThan(1000);
      run(1);
    }
    return seconds;
  }

  /** Workers ask at their own speed, and the store serves what it can. */
  private void run(int seconds) {
    for (int second = 0; second < seconds; second++) {
      rig.dial(rig.invocations.size(), 0);
      List<ScriptedWorker> working = working();
      workerSeconds += working.size();
      for (ScriptedWorker worker : working) {
        int served = Math.min(readsEach, storeRate / working.size());
        int throttled = refuses ? tries * (readsEach - served) : 0;
        worker.storageReads += served + throttled;
        worker.throttledReads += throttled;
        worker.positionsPerBeat = served;
      }
      rig.passSeconds(1);
      for (ScriptedWorker worker : working()) {
        boolean asked = worker.inbox.removeIf(ToWorker::hasYield);
        if (worker.position == worker.grant.getEnd()) {
          worker.finish();
        } else if (asked) {
          worker.commit(Commit.Kind.YIELDED, worker.position);
        } else if (worker.askedToCut()) {
          worker.cut(worker.position);
        }
      }
      rig.workers.stream()
          .filter(each -> each.connection != 0 && each.got(ToWorker.MessageCase.DISMISS))
          .forEach(ScriptedWorker::die);
    }
  }
}
