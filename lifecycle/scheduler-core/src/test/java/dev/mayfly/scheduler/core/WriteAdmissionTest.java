package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.ToWorker;
import dev.mayfly.proto.Writing;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class WriteAdmissionTest {
  private static final long LINK = 78_000_000;

  private static final long PART = 64_000_000;
  private final Rig rig = new Rig(1001);

  private List<ScriptedWorker> writers() {
    return rig.workers.stream().filter(each -> each.got(ToWorker.MessageCase.WRITE_NOW)).toList();
  }

  private String allAsk(int workers) {
    String job = rig.submit(ANA, stage(workers));
    rig.dial(workers, 1).forEach(each -> each.writing(Writing.State.WAITS, 0));
    return job;
  }

  /** Each writer ends its turn at the speed that its crowd allows, and asks again. */
  private int writersAfter(int rounds, IntToLongFunction speedAmong) {
    for (int round = 0; round < rounds; round++) {
      List<ScriptedWorker> writers = writers();
      for (ScriptedWorker writer : writers) {
        writer.wrote(PART, (double) PART / (double) speedAmong.applyAsLong(writers.size()));
        writer.writing(Writing.State.WAITS, 0);
      }
    }
    return writers().size();
  }

  @Test
  void aWriterIsToldHowFastTurnsGo() {
    allAsk(100);
    writersAfter(2, _ -> 10_000_000);
    assertThat(writers())
        .extracting(each -> each.inbox.getLast().getWriteNow().getUsualBytesPerSecond())
        .allSatisfy(speed -> assertThat(speed).isBetween(9_900_000L, 10_100_000L));
  }

  @Test
  void aStoreWithNoLimitSoonTakesEveryone() {
    allAsk(1000);
    assertThat(writers()).hasSize(32);
    assertThat(writersAfter(3, _ -> LINK)).isEqualTo(1000);
  }

  @Test
  void theLimitFollowsTheStoreUpAndDown() {
    allAsk(1000);
    assertThat(writersAfter(5, crowd -> Math.min(LINK, 4_800_000_000L / crowd)))
        .isBetween(305, 325);
    assertThat(writersAfter(3, crowd -> 1_600_000_000L / crowd)).isBetween(100, 110);
    assertThat(writersAfter(3, crowd -> 29_000_000L / crowd)).isEqualTo(3);
  }

  @Test
  void aStoreThatAllButStopsKeepsAFewWriters() {
    allAsk(1000);
    assertThat(writersAfter(3, crowd -> 1_600_000_000L / crowd)).isBetween(100, 110);
    assertThat(writersAfter(3, crowd -> 1_000_000L / crowd)).isEqualTo(3);
  }

  @Test
  void slowLinksAreNotTakenForAFullStore() {
    allAsk(500);
    assertThat(writersAfter(4, _ -> 2_000_000)).isEqualTo(500);
  }

  @Test
  void smallWritesToADistantStoreAreNotTakenForAFullOne() {
    allAsk(500);
    for (int round = 0; round < 8; round++) {
      for (ScriptedWorker writer : writers()) {
        writer.wrote(1_500_000, 0.6);
        writer.writing(Writing.State.WAITS, 0);
      }
    }
    assertThat(writers()).hasSize(500);
  }

  @Test
  void fastWritesOneAtATimeDoNotOpenTheGate() {
    rig.submit(ANA, stage(100));
    for (ScriptedWorker worker : rig.dial(100, 1)) {
      worker.writing(Writing.State.WAITS, 0);
      worker.wrote(LINK, 1);
    }
    rig.workers.forEach(each -> each.writing(Writing.State.WAITS, 0));
    assertThat(writers()).hasSize(32);
  }

  @Test
  void aSmallJobDoesNotWaitForAWideOne() {
    allAsk(1000);
    rig.submit(BO, stage(1));
    ScriptedWorker small = rig.dial();
    small.writing(Writing.State.WAITS, 0);
    assertThat(writers()).doesNotContain(small);
    writers().subList(0, 2).forEach(each -> each.writing(Writing.State.DONE, 0));
    assertThat(writers()).contains(small);
  }

  @Test
  void deadAndSilentWritersLoseTheirTurns() {
    allAsk(40);
    rig.workers.getFirst().die();
    assertThat(writers()).hasSize(33);
    rig.workers.subList(1, 5).forEach(each -> each.silent = true);
    rig.passSeconds(3);
    assertThat(writers()).hasSize(37);
  }

  @Test
  void aNewLeaderCountsThoseWhoAlreadyWrite() {
    allAsk(40);
    List<ScriptedWorker> before = writers();
    rig.failOver();
    for (ScriptedWorker worker : rig.workers) {
      worker.dial(true);
      worker.writing(before.contains(worker) ? Writing.State.WRITES : Writing.State.WAITS, 0);
    }
    assertThat(writers()).isEmpty();
    before.getFirst().writing(Writing.State.DONE, 0);
    assertThat(writers()).hasSize(1);
  }

  @Test
  void anAnswerThatWasLostIsGivenAgain() {
    allAsk(40);
    rig.workers.getFirst().writing(Writing.State.WAITS, 0);
    assertThat(writers()).hasSize(32).contains(rig.workers.getFirst());
  }

  @Test
  void thoseWhoWaitAreNeitherBackedUpNorEnded() {
    String job = rig.submit(ANA, stage(400));
    rig.dial(400, 1);
    rig.passSeconds(5);
    for (ScriptedWorker worker : rig.workers.subList(0, 40)) {
      worker.writing(Writing.State.WAITS, 0);
      worker.stuck = true;
    }
    rig.dial(5, 1);
    rig.passSeconds(30);
    assertThat(rig.status(job).counts().grants()).isEqualTo(400);
    assertThat(rig.workers.subList(0, 400)).allMatch(each -> each.working);
  }
}
