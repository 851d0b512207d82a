package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.proto.WriteSpec;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** With ten slots, a head start lasts for ten seconds of slot time. */
class HeadStartTest {
  private final Rig rig = new Rig(10);
  private final String big = rig.submit(ANA, stage(1000));
  private final List<ScriptedWorker> workers = Stream.generate(rig::dial).limit(10).toList();

  @BeforeEach
  void bigJobHoldsEverySlot() {
    rig.passSeconds(2);
    assertThat(running(big)).isEqualTo(10);
  }

  private int running(String job) {
    return rig.status(job).stages().getFirst().running();
  }

  /** Lets time pass while workers yield when asked. */
  private void passTenths(int tenths) {
    for (int i = 0; i < tenths; i++) {
      rig.pass(Duration.ofMillis(100));
      for (ScriptedWorker worker : workers) {
        if (worker.inbox.removeIf(ToWorker::hasYield)) {
          worker.commit(Commit.Kind.YIELDED, worker.position);
        }
      }
    }
  }

  @Test
  void smallJobGetsMoreThanItsShareUntilItProvesLong() {
    String small = rig.submit(BO, stage(7));
    passTenths(1);
    assertThat(running(small)).isEqualTo(7);
    passTenths(20);
    assertThat(running(small)).isEqualTo(5);
    assertThat(running(big)).isEqualTo(5);
  }

  @Test
  void smallJobDoesNotWaitForASlotThatIsStillStarting() {
    workers.getFirst().die();
    assertThat(rig.invocations).hasSize(1);
    String small = rig.submit(BO, stage(1));
    passTenths(1);
    assertThat(running(small)).isEqualTo(1);
  }

  @Test
  void failoverGivesAnOldJobNoNewHeadStart() {
    String old = rig.submit(BO, stage(7));
    passTenths(50);
    rig.failOver();
    workers.forEach(worker -> worker.dial(true));
    passTenths(3);
    assertThat(running(old)).isEqualTo(5);
  }

  @Test
  void fewTasksGoBeforeManyUnlessTheyComeMuchLater() {
    Rig cluster = new Rig(30);
    String wide = cluster.submit(ANA, stage(6));
    String narrow = cluster.submit(BO, stage(2));
    cluster.passSeconds(6);
    String late = cluster.submit(BO, stage(1));

    assertThat(cluster.dial(9, 0))
        .extracting(worker -> worker.grant.getLease().getJob())
        .containsExactly(narrow, narrow, wide, wide, wide, wide, wide, wide, late);
  }

  @Test
  void smallJobGetsASlotThoughEachIsTheOnlyLongCallOfItsJob() {
    Rig cluster = new Rig(4);
    List<String> blocked = Stream.generate(() -> cluster.submit(ANA, stage(1))).limit(4).toList();
    cluster.dial(4, 0).forEach(worker -> worker.stuck = true);
    cluster.passSeconds(25);

    String small = cluster.submit(BO, stage(1));
    cluster.pass(Duration.ofMillis(300));

    assertThat(cluster.status(small).stages().getFirst().running()).isOne();
    assertThat(blocked)
        .flatMap(cluster::endings)
        .containsExactly("null", "null", "null", "EVICTED");
  }

  @Test
  void aCommitStageIsNotEvictedForASmallJob() {
    Rig cluster = new Rig(4);
    TableRig tables = new TableRig(cluster);
    tables.define(
        ANA, WriteSpec.newBuilder().setName(TableRig.name("")).setKind(WriteSpec.Kind.SCHEMA));
    List<String> names = List.of("a", "b", "c", "d");
    names.forEach(name -> tables.define(ANA, TableRig.creation(name)));
    List<String> jobs =
        names.stream()
            .map(name -> tables.define(ANA, tables.write(WriteSpec.Action.COMMIT, name)))
            .toList();
    cluster.dial(4, 0).forEach(worker -> worker.stuck = true);
    cluster.passSeconds(25);

    cluster.submit(BO, stage(1));
    cluster.passSeconds(2);

    assertThat(jobs).flatMap(cluster::endings).containsExactly("null", "null", "null", "null");
  }

  @Test
  void jobOfManyTasksGetsOnlyItsShare() {
    String wide = rig.submit(BO, stage(12));
    passTenths(1);
    assertThat(running(wide)).isEqualTo(5);
  }

  @Test
  void streamOfSmallJobsEarnsNoMoreThanAnEvenShare() {
    int heldByBig = 0;
    for (int i = 0; i < 200; i++) {
      String small = rig.submit(BO, stage(8));
      for (int tenth = 0; tenth < 8; tenth++) {
        passTenths(1);
        heldByBig += running(big);
      }
      rig.request(number -> new Event.Cancel(number, BO, small));
      workers.forEach(ScriptedWorker::beat);
    }
    assertThat(heldByBig / 1600.0).isGreaterThan(4.5);
  }

  @Test
  void aJobThatWaitedThroughAFailoverKeepsItsHeadStart() {
    Rig cluster = new Rig(30);
    cluster.submit(Rig.ANA, Rig.stage(100));
    String small = cluster.submit(Rig.BO, Rig.stage(8));
    cluster.passSeconds(5);
    cluster.dial(4, 0);
    cluster.failOver();
    cluster.dial(4, 0);
    assertThat(cluster.status(small).stages().getFirst().running()).isEqualTo(8);
  }
}
