package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.TaskSpec;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.ReserveRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tasks that need other workers than the usual ones. */
class WorkerSizesTest {
  private static final List<String> FUNCTIONS = List.of("small=1GB", "usual", "large=8GB");

  private Rig rig = new Rig(1, FUNCTIONS);
  private boolean largeIsBroken;

  @Test
  void aTaskMovesUpOneSizeAtATimeFromItsCheckpointAndFailsOnTheLargest() {
    String job = rig.submit(ANA, stage(1).setMemoryMb(1));
    working().getFirst().commit(Commit.Kind.PERIODIC, 40);

    for (int memoryMb : List.of(1024, 2048, 8192, 8192, 8192)) {
      ScriptedWorker worker = working().getFirst();
      assertThat(worker.memoryMb).isEqualTo(memoryMb);
      assertThat(worker.grant.getHead().getPosition()).isEqualTo(memoryMb == 1024 ? 0 : 40);
      runOutOfMemory(worker);
    }

    assertThat(rig.status(job).state()).isEqualTo(JobState.FAILED);
  }

  @Test
  void aStageLearnsFromAKilledWorkerAndANewLeaderKnowsIt() {
    rig.submit(ANA, stage(3), stage(1, 0));
    working().getFirst().die("Runtime.OutOfMemory");
    rig.workers.clear();
    working().getFirst().finish();
    assertThat(sizes()).containsExactly(8192);

    rig.failOver();
    ScriptedWorker large = rig.workers.getLast();
    large.dial(false);
    large.finish();
    assertThat(sizes()).containsExactly(8192);

    large.finish();
    assertThat(sizes()).as("the next stage").containsExactly(2048);
  }

  @Test
  void oneSkewedTaskAmongManyMovesAloneAlsoUnderANewLeader() {
    rig = new Rig(8, FUNCTIONS);
    rig.submit(ANA, stage(30));
    ScriptedWorker skewed = working().getFirst();
    runOutOfMemory(skewed);
    rig.failOver();
    rig.workers.remove(skewed);
    rig.workers.forEach(worker -> worker.dial(false));

    working().stream().filter(worker -> worker.memoryMb == 2048).forEach(ScriptedWorker::finish);

    assertThat(sizes()).hasSize(8).containsOnlyOnce(8192);
  }

  @Test
  void aCheckpointIsNotResumedOnASmallerWorkerThanWroteIt() {
    rig = new Rig(1, List.of("large=8GB"));
    rig.submit(ANA, stage(2));
    working().getFirst().commit(Commit.Kind.HANDOFF, 40);
    Rig before = rig;

    rig = new Rig(2, FUNCTIONS);
    rig.markers.clear();
    rig.markers.addAll(before.markers);
    rig.restartFrom(before.core.snapshot());

    assertThat(working())
        .hasSize(2)
        .allMatch(worker -> worker.memoryMb == (worker.grant.hasHead() ? 8192 : 2048));
  }

  @Test
  void analystsGetEqualMemoryWhoeverCameFirst() {
    for (boolean largeFirst : List.of(true, false)) {
      rig = new Rig(10, FUNCTIONS);
      rig.submit(ANA, stage(100).setMemoryMb(largeFirst ? 8192 : 0));
      assertThat(working()).hasSize(10);
      rig.submit(BO, stage(100).setMemoryMb(largeFirst ? 0 : 8192));

      for (int wave = 0; wave < 3; wave++) {
        working().forEach(ScriptedWorker::finish);
        assertThat(sizes()).hasSize(10).filteredOn(size -> size == 8192).hasSize(2);
      }
    }
  }

  @Test
  void aBrokenSizeHoldsNoSlotAndIsUsedOnceMended() {
    rig = new Rig(4, FUNCTIONS);
    largeIsBroken = true;
    String waiting = rig.submit(BO, stage(5).setMemoryMb(8192));
    rig.submit(ANA, stage(200));
    working().forEach(ScriptedWorker::finish);
    assertThat(sizes()).containsExactly(2048, 2048, 2048, 2048);
    assertThat(rig.status(waiting).waitingFor()).contains("no such function");

    largeIsBroken = false;
    for (int wave = 0; wave < 4; wave++) {
      working().forEach(ScriptedWorker::finish);
    }

    assertThat(sizes()).contains(8192);
  }

  @Test
  void eachJobPaysForItsOwnSize() {
    rig = new Rig(2, FUNCTIONS);
    String small = rig.submit(ANA, stage(1).setMemoryMb(1));
    String large = rig.submit(BO, stage(1).setMemoryMb(5000));
    working().forEach(ScriptedWorker::finish);
    assertThat(working()).isEmpty();

    Map.of(small, 1, large, 8)
        .forEach(
            (job, gigabytes) -> {
              JobStatus.Cost cost = rig.status(job).cost();
              assertThat(cost.gbSeconds()).isPositive().isEqualTo(gigabytes * cost.workerSeconds());
            });
  }

  @Test
  void aReservationStartsWorkersOfTheSizeThatItNames() {
    rig = new Rig(4, FUNCTIONS);
    rig.reserve(
        ANA,
        ReserveRequest.of("key", "hash", rig.now.toEpochMilli(), "out")
            .workers(3)
            .workerMemoryMb(1024)
            .build());

    assertThat(rig.invocations).hasSize(3).map(rig.functionOf::get).containsOnly("small");
  }

  @ParameterizedTest(name = "{0} cores, {1} MB/s, {2} s")
  @CsvSource({
    "0.57, 40, 200, 2048",
    // Its link is full, it waits for storage, the platform sets no share, or it is nearly done.
    "0.57, 78, 200, 1024",
    "0.2, 40, 200, 1024",
    "1, 40, 200, 1024",
    "0.57, 40, 25, 1024"
  })
  void aStageLeavesSmallWorkersOnlyIfTheirShareOfACoreHoldsItBack(
      double cores, long megabytesPerSecond, int seconds, int memoryMb) {
    rig = new Rig(3, FUNCTIONS);
    long perSecond = megabytesPerSecond * 1_000_000;
    TaskSpec task = TaskSpec.newBuilder().setEnd(perSecond * seconds).build();
    String job = rig.submit(ANA, stage(0).addAllTasks(List.of(task, task, task)).setMemoryMb(1024));
    List<ScriptedWorker> first = working();
    for (ScriptedWorker worker : first) {
      worker.cores = cores;
      worker.positionsPerBeat = perSecond * rig.settings.heartbeat().toMillis() / 1000;
    }

    rig.pass(Duration.ofSeconds(11));
    assertThat(first).as("while they may be compiling").allMatch(worker -> worker.working);
    rig.pass(Duration.ofSeconds(4));
    first.stream()
        .filter(worker -> worker.got(ToWorker.MessageCase.YIELD))
        .forEach(worker -> worker.commit(Commit.Kind.YIELDED, worker.position));

    assertThat(sizes()).containsExactly(memoryMb, memoryMb, memoryMb);
    assertThat(working())
        .filteredOn(worker -> worker.grant.hasHead())
        .hasSize(memoryMb == 1024 ? 0 : 2);
    assertThat(rig.status(job).state()).isEqualTo(JobState.RUNNING);
  }

  private static void runOutOfMemory(ScriptedWorker worker) {
    worker.timeLeftMs = 0;
    worker.fail(Failure.Cause.OUT_OF_MEMORY, "");
  }

  private List<Integer> sizes() {
    return working().stream().map(worker -> worker.memoryMb).toList();
  }

  /** Plays the platform for two seconds, and returns the workers that then have a task. */
  private List<ScriptedWorker> working() {
    for (int step = 0; step < 20; step++) {
      rig.pass(Duration.ofMillis(100));
      rig.workers.stream()
          .filter(worker -> worker.connection != 0 && worker.got(ToWorker.MessageCase.DISMISS))
          .toList()
          .forEach(ScriptedWorker::die);
      while (!rig.invocations.isEmpty()) {
        if (largeIsBroken && rig.functionOf.get(rig.invocations.getFirst()).equals("large")) {
          rig.handle(
              new Event.InvocationEnded(
                  rig.invocations.removeFirst(),
                  Event.InvocationResult.UNKNOWN,
                  "no such function"));
        } else {
          rig.dial();
        }
      }
    }
    return rig.workers.stream().filter(worker -> worker.working).toList();
  }
}
