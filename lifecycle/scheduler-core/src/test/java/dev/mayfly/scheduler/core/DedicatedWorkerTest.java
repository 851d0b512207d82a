package dev.mayfly.scheduler.core;

import static dev.mayfly.proto.ToWorker.MessageCase.DISMISS;
import static dev.mayfly.proto.ToWorker.MessageCase.YIELD;
import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.ToWorker;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A worker that has run one job's own code runs no other job, and is in no other job's way. */
class DedicatedWorkerTest {
  private final Rig rig = new Rig(4);

  private String submitWithJar(Event.Caller caller, int tasks) {
    String job = Rig.idOf(rig.reserve(caller, "out" + rig.nextNumber()));
    JobSpec spec =
        JobSpec.newBuilder()
            .setName("job")
            .setJar(Blob.newBuilder().setInline(ByteString.copyFromUtf8("classes")))
            .addStages(stage(tasks))
            .build();
    return Rig.idOf(rig.request(number -> new Event.Submit(number, caller, job, spec)));
  }

  private List<ScriptedWorker> dial(int workers) {
    return Stream.generate(rig::dial).limit(workers).toList();
  }

  private static String jobOf(ScriptedWorker worker) {
    return worker.grant.getLease().getJob();
  }

  @Test
  void itGoesFromJobsWithoutCodeToOneWithCodeAndEndsWithThat() {
    rig.submit(ANA, stage(1));
    ScriptedWorker worker = rig.dial();
    worker.finish();
    String query = rig.submit(BO, stage(1));
    assertThat(jobOf(worker)).isEqualTo(query);
    worker.finish();

    String own = submitWithJar(ANA, 1);
    assertThat(jobOf(worker)).isEqualTo(own);
    worker.finish();

    assertThat(worker.got(DISMISS)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0", "1", "3"})
  void asManyKeepTheirSandboxesAsTasksWaitForThem(int waiting) {
    submitWithJar(ANA, 4);
    List<ScriptedWorker> workers = dial(4);
    workers.subList(0, 3).forEach(ScriptedWorker::finish);
    if (waiting > 0) {
      rig.submit(BO, stage(waiting));
    }
    dial(waiting);
    workers.getLast().finish();

    assertThat(workers).allMatch(worker -> worker.got(DISMISS));
    assertThat(workers)
        .filteredOn(
            worker -> worker.inbox.stream().anyMatch(each -> each.getDismiss().getRestart()))
        .hasSize(waiting);
  }

  @Test
  void aHeadStartStartsNoMoreOfThemThanItCouldKeep() {
    rig.submit(ANA, stage(100));
    String own = submitWithJar(BO, 3);

    assertThat(dial(4)).filteredOn(worker -> jobOf(worker).equals(own)).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"false, OVERTAKEN", "true, null"})
  void aPeerYieldsItsSlotToTheBackupOfJobCodeThatStandsStill(boolean longCall, String ending) {
    String job = submitWithJar(ANA, 4);
    List<ScriptedWorker> workers = dial(4);
    rig.passSeconds(8);
    workers.getFirst().stuck = true;
    rig.passSeconds(4);
    List<ScriptedWorker> asked =
        workers.stream().filter(each -> each.got(ToWorker.MessageCase.YIELD)).toList();
    assertThat(asked).hasSize(1).doesNotContain(workers.getFirst());

    ScriptedWorker peer = asked.getFirst();
    peer.commit(Commit.Kind.YIELDED, 0);
    assertThat(peer.grant.getBackup()).isTrue();
    // No position moves here, as in a gzip file.
    rig.passSeconds(8);
    assertThat(rig.endings(job).getFirst()).isEqualTo("null");
    peer.stuck = longCall;
    rig.passSeconds(5);
    assertThat(rig.endings(job).getFirst()).isEqualTo(ending);
  }

  @Test
  void aNewLeaderLearnsOfItFromTheWorker() {
    submitWithJar(ANA, 2);
    ScriptedWorker idle = dial(2).getFirst();
    idle.finish();

    rig.failOver();
    idle.dial(false);
    rig.submit(BO, stage(1));

    assertThat(idle.working).isFalse();
    assertThat(rig.invocations).isNotEmpty();
  }

  @Test
  void anIdleOneGivesUpItsSlotAtOnceWhenAnotherJobNeedsIt() {
    submitWithJar(ANA, 4);
    List<ScriptedWorker> idle = dial(4).subList(0, 3);
    idle.forEach(ScriptedWorker::finish);

    rig.submit(BO, stage(2));

    assertThat(idle).noneMatch(worker -> worker.working);
    assertThat(idle).filteredOn(worker -> worker.got(DISMISS)).hasSize(2);
  }

  @Test
  void twoJobsReplaceWorkersOnlyUntilTheirSharesAreEven() {
    submitWithJar(ANA, 1000);
    List<ScriptedWorker> first = dial(4);
    String second = submitWithJar(BO, 1000);

    for (int round = 0; round < 20; round++) {
      rig.pass(Duration.ofMillis(100));
      List.copyOf(rig.workers).stream().filter(w -> w.working).forEach(ScriptedWorker::finish);
      dial(round > 10 ? rig.invocations.size() : 0);
    }

    assertThat(rig.workers).hasSize(6);
    assertThat(first).filteredOn(worker -> worker.working).hasSize(2);
    assertThat(rig.workers.subList(4, 6)).allMatch(worker -> jobOf(worker).equals(second));
  }

  @Test
  void aSmallJobEndsNoMoreOfThemThanItNeedsWhileItsWorkerStarts() {
    submitWithJar(ANA, 1000);
    List<ScriptedWorker> workers = dial(4);
    rig.passSeconds(2);
    rig.submit(BO, stage(1));

    for (int round = 0; round < 10; round++) {
      rig.pass(Duration.ofMillis(100));
      workers.stream()
          .filter(worker -> worker.inbox.removeIf(ToWorker::hasYield))
          .forEach(worker -> worker.commit(Commit.Kind.YIELDED, worker.position));
    }

    assertThat(workers).filteredOn(worker -> worker.got(DISMISS)).hasSize(1);
    assertThat(workers).noneMatch(worker -> worker.got(YIELD));
    assertThat(rig.invocations).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"4, true", "2, false"})
  void itStaysWarmAtAHandOffOnlyIfItsSuccessorNeedsItsPlace(int tasks, boolean staysWarm) {
    submitWithJar(ANA, tasks);
    ScriptedWorker worker = dial(tasks).getFirst();

    worker.commit(Commit.Kind.HANDOFF, 10);

    assertThat(worker.inbox)
        .filteredOn(ToWorker::hasCommitted)
        .extracting(message -> message.getCommitted().getStayWarm())
        .containsExactly(staysWarm);
  }

  @Test
  void aNewLeaderThatWasThrottledRefillsThePlacesOfWorkersThatItDidNotInvoke() {
    submitWithJar(ANA, 3);
    List<ScriptedWorker> inherited = dial(3);
    rig.failOver();
    inherited.forEach(worker -> worker.dial(false));
    submitWithJar(BO, 3);
    for (int round = 0; round < 100; round++) {
      rig.pass(Duration.ofMillis(50));
      while (!rig.invocations.isEmpty()) {
        long refused = rig.invocations.removeFirst();
        rig.handle(new Event.InvocationEnded(refused, Event.InvocationResult.THROTTLED, "full"));
      }
    }

    inherited.forEach(ScriptedWorker::finish);
    rig.pass(Duration.ofMillis(100));

    assertThat(rig.invocations).hasSize(3);
  }

  /** A platform with room for two workers queues asynchronous invocations, and refuses none. */
  @Test
  void anotherAnalystGetsATurnWhenThePlatformQueuesWhatItHasNoRoomFor() {
    submitWithJar(ANA, 500);
    runWithRoomForTwo(30);
    String small = submitWithJar(BO, 1);

    runWithRoomForTwo(30);

    assertThat(rig.status(small).stages().getFirst().finished()).isOne();
  }

  private void runWithRoomForTwo(int seconds) {
    for (int second = 0; second < seconds; second++) {
      for (ScriptedWorker worker : List.copyOf(rig.workers)) {
        if (worker.working) {
          worker.finish();
        } else if (worker.connection != 0 && worker.got(ToWorker.MessageCase.DISMISS)) {
          worker.reset();
        }
      }
      long running = rig.workers.stream().filter(worker -> worker.connection != 0).count();
      dial((int) Math.min(2 - running, rig.invocations.size()));
      rig.passSeconds(1);
    }
  }

  @Test
  void withMoreAnalystsThanSlotsEachGetsATurn() {
    List<String> jobs =
        IntStream.range(0, 6)
            .mapToObj(i -> submitWithJar(new Event.Caller("analyst" + i, false), 500))
            .toList();
    for (int seconds = 0; seconds < 60; seconds++) {
      dial(rig.invocations.size());
      List.copyOf(rig.workers).stream()
          .filter(each -> each.working)
          .forEach(ScriptedWorker::finish);
      rig.passSeconds(1);
    }

    assertThat(jobs)
        .allSatisfy(
            job -> assertThat(rig.status(job).stages().getFirst().finished()).isGreaterThan(20));
    assertThat(rig.workers).hasSizeLessThan(30);
  }
}
