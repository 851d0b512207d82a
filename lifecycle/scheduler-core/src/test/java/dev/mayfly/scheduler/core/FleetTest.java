package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.ReserveRequest;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FleetTest {
  private final Rig rig = new Rig(10);

  private List<ScriptedWorker> dial(int count) {
    return Stream.generate(rig::dial).limit(count).toList();
  }

  private static List<ScriptedWorker> askedToYield(List<ScriptedWorker> workers) {
    return workers.stream().filter(worker -> worker.got(ToWorker.MessageCase.YIELD)).toList();
  }

  private void endInvocations(Event.InvocationResult result, String detail) {
    List<Long> sent = List.copyOf(rig.invocations);
    rig.invocations.clear();
    sent.forEach(invocation -> rig.handle(new Event.InvocationEnded(invocation, result, detail)));
  }

  @Test
  void keepsAnIdleWorkerUntilItsResultIsDurable() {
    Rig cutOff = new Rig(1);
    String job = cutOff.submit(Rig.ANA, Rig.stage(1));
    ScriptedWorker worker = cutOff.dial();
    cutOff.logStalled = true;
    worker.finish();

    cutOff.passSeconds(3);
    assertThat(worker.inbox).noneMatch(message -> message.hasDismiss());

    cutOff.logStalled = false;
    cutOff.passSeconds(1);
    assertThat(cutOff.status(job).stages().getFirst().finished()).isEqualTo(1);
    assertThat(worker.inbox).anyMatch(message -> message.hasDismiss());
  }

  @Test
  void keepsIdleWorkersAWhileForTheirJobsNextStage() {
    rig.submit(ANA, stage(3), stage(3, 0));
    List<ScriptedWorker> early = dial(3).subList(0, 2);
    early.forEach(ScriptedWorker::finish);

    rig.passSeconds(3);
    assertThat(early).noneMatch(worker -> worker.got(ToWorker.MessageCase.DISMISS));

    rig.passSeconds(3);
    assertThat(early).allMatch(worker -> worker.got(ToWorker.MessageCase.DISMISS));
  }

  @Test
  void invokesForTheWorkAndThenFallsSilent() {
    rig.submit(ANA, stage(3));
    assertThat(rig.invocations).hasSize(3);
    List<ScriptedWorker> workers = dial(3);
    workers.forEach(ScriptedWorker::finish);
    rig.passSeconds(30);
    assertThat(workers).allMatch(worker -> worker.got(ToWorker.MessageCase.DISMISS));
    assertThat(rig.invocations).isEmpty();
  }

  private Effect reserve(String key, int workers) {
    return rig.reserve(
        ANA,
        ReserveRequest.of(key, "hash", rig.now.toEpochMilli(), "out").workers(workers).build());
  }

  @Test
  void invokesForAReservedJobWhileItsClientUploads() {
    String job = Rig.idOf(reserve("key", 4));
    assertThat(rig.invocations).hasSize(4);
    List<ScriptedWorker> early = dial(2);

    rig.plan(ANA, job, stage(4));
    assertThat(early).allMatch(worker -> worker.working);
    assertThat(rig.core.cluster().invoked()).isEqualTo(4);
  }

  @Test
  void aReservationCostsOneShortWaveAtMostAndPaysForIt() {
    String job = Rig.idOf(reserve("key", Integer.MAX_VALUE));
    List<ScriptedWorker> idle = dial(10);
    rig.passSeconds(2);
    assertThat(idle).allMatch(worker -> worker.got(ToWorker.MessageCase.DISMISS));
    idle.forEach(ScriptedWorker::die);
    rig.passSeconds(1);

    assertThat(Rig.idOf(reserve("key", 10))).isEqualTo(job);
    assertThat(reserve("another, for the same path", 10)).isInstanceOf(Effect.Refuse.class);
    rig.passSeconds(30);
    assertThat(rig.core.cluster().invoked()).isEqualTo(10);
    assertThat(rig.status(job).cost().gbSeconds()).isPositive();
  }

  @Test
  void replacesAnInvocationThatNeverDials() {
    rig.submit(ANA, stage(2));
    rig.invocations.removeFirst();
    rig.dial();
    rig.passSeconds(3);
    assertThat(rig.invocations).hasSize(1);
  }

  @Test
  void backsOffWhileThrottledAndSpendsNoBudget() {
    String job = rig.submit(ANA, stage(50));
    for (int i = 0; i < 6000; i++) {
      endInvocations(Event.InvocationResult.THROTTLED, "Rate exceeded");
      rig.pass(Duration.ofMillis(100));
    }
    assertThat(rig.core.cluster().throttled()).isBetween(100L, 500L);
    assertThat(rig.status(job).waitingFor()).contains("Rate exceeded");
  }

  @Test
  void aJobWaitsForWorkersThatCannotDialAndSaysWhy() {
    String job = rig.submit(ANA, stage(5));
    for (int i = 0; i < 1000; i++) {
      endInvocations(Event.InvocationResult.DIED, "connection refused");
      rig.passSeconds(1);
    }
    assertThat(rig.status(job).waitingFor()).contains("connection refused");
    assertThat(rig.core.cluster().invoked()).isBetween(50L, 150L);
    rig.passSeconds(10);
    dial(5).forEach(ScriptedWorker::finish);
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void successorWaitsForTheHandOff() {
    rig.submit(ANA, stage(1));
    ScriptedWorker old = rig.dial();
    old.timeLeftMs = 200;
    rig.passSeconds(1);
    assertThat(rig.invocations).hasSize(1);
    ScriptedWorker successor = rig.dial();
    rig.passSeconds(2);
    old.commit(Commit.Kind.HANDOFF, 60);
    assertThat(successor.position).isEqualTo(60);
  }

  @Test
  void bigJobGivesBackJustWhatASmallOneNeeds() {
    rig.submit(ANA, stage(100));
    List<ScriptedWorker> workers = dial(10);
    rig.passSeconds(2);
    String small = rig.submit(BO, stage(2));
    rig.passSeconds(1);
    assertThat(askedToYield(workers)).hasSize(2);
    askedToYield(workers).forEach(worker -> worker.commit(Commit.Kind.YIELDED, 10));
    assertThat(rig.status(small).stages().getFirst().running()).isEqualTo(2);
  }

  @Test
  void manyJobsEarnAnAnalystNoMoreSlots() {
    String one = rig.submit(BO, stage(100));
    for (int i = 0; i < 4; i++) {
      rig.submit(ANA, stage(100));
    }
    List<ScriptedWorker> workers = dial(10);
    rig.passSeconds(5);
    assertThat(rig.status(one).stages().getFirst().running()).isEqualTo(5);
    assertThat(askedToYield(workers)).isEmpty();
  }

  @Test
  void aNarrowStageIsSpreadOverTheHosts() {
    Rig wide = new Rig(6);
    wide.submit(ANA, stage(6), stage(3, 0));
    List<ScriptedWorker> workers = Stream.of("a", "a", "b", "b", "c", "c").map(wide::dial).toList();
    workers.forEach(ScriptedWorker::finish);
    wide.pass(Duration.ofMillis(100));
    for (int host = 0; host < 3; host++) {
      assertThat(workers.subList(2 * host, 2 * host + 2))
          .filteredOn(each -> each.working)
          .hasSize(1);
    }
  }

  @Test
  void anInvocationThatWaitedInThePlatformsQueueDoesNotIdleAfterTheLastJob() {
    rig.submit(ANA, stage(2));
    ScriptedWorker only = rig.dial();
    rig.passSeconds(11);
    only.finish();
    only.finish();

    assertThat(rig.dial().got(ToWorker.MessageCase.DISMISS)).isTrue();
  }

  @Test
  void invocationsThatAreAllLateAreNotReplacedRoundAfterRound() {
    rig.submit(ANA, stage(100));
    rig.dial();
    rig.passSeconds(55);
    // The first nine, their replacements and a probe every ten seconds.
    assertThat(rig.invocations).hasSizeLessThan(25);

    rig.dial();
    rig.invocations.clear();
    rig.passSeconds(11);
    assertThat(rig.invocations).isNotEmpty();
  }
}
