package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.proto.LogEntry;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.RaiseLevel;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.leader.ending.Action;
import dev.mayfly.testports.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Members of this release and of the next, which apply one log. */
class LevelTest {
  private static final int NOW = Release.CURRENT.level();
  private static final Release NEXT = new Release("next", NOW, NOW + 1);

  private final Rig rig = new Rig(1);
  private final List<Effect> effects = new ArrayList<>();
  private final SchedulerCore next = member(NEXT);

  @Test
  void theLevelRisesOnlyOnceNoOlderJobRemainsAndNeverFalls() {
    rig.submit(ANA, stage(1));
    assertThat(raise(NOW + 1)).isEqualTo(Outcome.REFUSED);
    member(Release.CURRENT).restore(next.snapshot());

    rig.dial().finish();
    assertThat(raise(NOW + 1)).isEqualTo(Outcome.DONE);
    assertThat(raise(NOW)).isEqualTo(Outcome.REPEAT);

    SchedulerCore restored = member(NEXT);
    restored.restore(next.snapshot());
    assertThat(restored.state().level()).isEqualTo(NOW + 1);
  }

  @Test
  void theReservationOfAKilledCommandDoesNotHoldUpTheRaise() {
    rig.reserve(ANA, "out");
    rig.passSeconds(60);

    Outcome outcome = raise(NOW + 1);

    KnownBug.shows(
        "upgrades-that-need-an-operator",
        "REFUSED",
        () -> assertThat(outcome).isEqualTo(Outcome.DONE));
  }

  @Test
  void aReservationOfTheOldLevelThatWasOnItsWayIsRefused() {
    raise(NOW + 1);
    rig.reserve(ANA, "out");
    catchUp();

    assertThat(next.jobs()).isEmpty();
  }

  @Test
  void anOlderMemberStopsAtTheRecordAtALaterEntryAndAtASnapshot() {
    raise(NOW + 1);
    String why = "does not support level %d; upgrade it".formatted(NOW + 1);

    assertThatThrownBy(() -> member(Release.CURRENT).apply(raising(NOW + 1), rig.now))
        .hasMessageContaining(why);
    assertThatThrownBy(
            () ->
                member(Release.CURRENT)
                    .apply(LogEntry.newBuilder().setFormatVersion(NOW + 1).build(), rig.now))
        .hasMessageContaining(why);
    assertThatThrownBy(() -> member(Release.CURRENT).restore(next.snapshot()))
        .hasMessageContaining(why);
  }

  @Test
  void aJobOfTheNextReleaseWaitsAndGetsNoWorkerOfThisOne() {
    rig.reserve(ANA, "template");
    ReserveJob template =
        rig.applied.stream()
            .map(Effect.Applied::record)
            .filter(LogRecord::hasReserve)
            .findFirst()
            .orElseThrow()
            .getReserve();
    rig.apply(
        LogRecord.newBuilder()
            .setReserve(
                template.toBuilder()
                    .clearDecision()
                    .setJob("newer")
                    .setKey("newer")
                    .setOutput("newer")
                    .setPlanFormat(NOW + 1)));
    rig.plan(ANA, "newer", stage(1));
    ScriptedWorker worker = rig.dial();
    String own = rig.submit(BO, stage(1));
    rig.passSeconds(3);

    assertThat(worker.grant.getLease().getJob()).isEqualTo(own);
    assertThat(worker.got(ToWorker.MessageCase.YIELD)).isFalse();
    assertThat(rig.status("newer").state()).isEqualTo(JobState.RUNNING);
    assertThat(rig.status("newer").waitingFor()).contains("upgrade the schedulers");
  }

  private SchedulerCore member(Release release) {
    return new SchedulerCore(
        Settings.DEFAULTS, Action.ALL, release, "ours", new Random(1), effects::add);
  }

  private void catchUp() {
    rig.applied.forEach(each -> next.apply(entry(each.record().toBuilder()), rig.now));
    rig.applied.clear();
  }

  private Outcome raise(int level) {
    catchUp();
    next.apply(raising(level), rig.now);
    return ((Effect.Applied) effects.getLast()).outcome();
  }

  private static LogEntry raising(int level) {
    return entry(LogRecord.newBuilder().setRaiseLevel(RaiseLevel.newBuilder().setLevel(level)));
  }

  private static LogEntry entry(LogRecord.Builder record) {
    return LogEntry.newBuilder().setFormatVersion(NOW).addRecords(record).build();
  }
}
