package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.DrainHost;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.RaiseLevel;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.api.FunctionStatus;
import dev.mayfly.scheduler.api.JobState;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A leader of the next release, with jobs and workers of that one and of this. */
class TwoReleasesTest {
  private static final int OLD = Release.CURRENT.level();
  private static final int NEW = OLD + 1;
  private static final Release NEXT = new Release("next", OLD, NEW);
  private static final String NEW_FUNCTION = "mayfly-worker";
  private static final String OLD_FUNCTION = "mayfly-worker:level-" + OLD;

  private final Rig rig = new Rig(4);

  @Test
  void eachJobGetsOnlyWorkersOfItsOwnRelease() {
    String older = rig.submit(ANA, stage(2));
    ScriptedWorker inherited = dial(NEW_FUNCTION, OLD);
    rig.handOverTo(NEXT);
    inherited.dial(false);
    String newer = rig.submit(BO, stage(2));
    assertThat(rig.core.cluster().functions()).hasSize(2);

    ScriptedWorker next = dial(NEW_FUNCTION, NEW);
    dial(OLD_FUNCTION, OLD).finish();
    inherited.finish();

    assertThat(rig.status(older).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(rig.workers).filteredOn(worker -> worker.working).containsExactly(next);
    assertThat(next.grant.getLease().getJob()).isEqualTo(newer);
    assertThat(rig.core.cluster().functions())
        .extracting(FunctionStatus::name)
        .containsExactly(NEW_FUNCTION);
  }

  @Test
  void aWorkerOfAnotherReleaseThanItsAliasIsRefused() {
    rig.submit(ANA, stage(1));
    rig.handOverTo(NEXT);

    ScriptedWorker wrong = dial(OLD_FUNCTION, NEW);

    assertThat(wrong.inbox)
        .singleElement()
        .extracting(message -> message.getDismiss().getReason())
        .asString()
        .contains("gave a worker of level " + NEW);
  }

  @Test
  void aJobIsOfTheReleaseWhosePlanRunsAndNotOfTheOneThatReservedIt() {
    String job = Rig.idOf(rig.reserve(ANA, "out"));
    rig.handOverTo(NEXT);
    rig.clientLevel = NEW;

    rig.plan(ANA, job, stage(1));

    assertThat(rig.invocations).extracting(rig.functionOf::get).containsExactly(NEW_FUNCTION);
  }

  @Test
  void anOlderPlanForANewerReservationIsRefusedOnceTheLevelHasRisen() {
    rig.handOverTo(NEXT);
    String job = Rig.idOf(rig.reserve(ANA, "out"));
    rig.apply(LogRecord.newBuilder().setRaiseLevel(RaiseLevel.newBuilder().setLevel(NEW)));
    rig.clientLevel = OLD;

    assertThat(Rig.refusalOf(rig.plan(ANA, job, stage(1))).message())
        .contains("upgrade its client");
  }

  @Test
  void aDrainedHostHandsItsTasksOverAndGetsNoneUntilThatEnds() {
    rig.submit(ANA, stage(3));
    ScriptedWorker leaving = rig.dial("a");
    ScriptedWorker staying = rig.dial("b");

    rig.handle(new Event.Drain("a", Duration.ofMinutes(1)));
    ScriptedWorker late = rig.dial("a");

    assertThat(leaving.got(ToWorker.MessageCase.YIELD)).isTrue();
    assertThat(staying.got(ToWorker.MessageCase.YIELD)).isFalse();
    assertThat(late.working).isFalse();

    rig.handle(new Event.Drain("a", Duration.ZERO));
    assertThat(late.working).isTrue();
  }

  @Test
  void aDrainCountsAGrantThatIsOnItsWay() {
    String job = rig.submit(ANA, stage(1));
    rig.logStalled = true;
    rig.dial("a");

    rig.handle(new Event.Drain("a", Duration.ofMinutes(1)));

    assertThat(rig.core.workers()).extracting("job").containsExactly(job);
  }

  @Test
  void aDrainOutlastsAFailover() {
    rig.submit(ANA, stage(1));
    rig.apply(
        LogRecord.newBuilder().setDrainHost(DrainHost.newBuilder().setHost("a").setSeconds(30)));
    rig.handle(new Event.Drain("a", Duration.ofSeconds(30)));
    ScriptedWorker drained = rig.dial("a");
    rig.passSeconds(1);
    assertThat(drained.working).isFalse();

    rig.failOver();
    drained.dial(false);
    rig.passSeconds(1);

    assertThat(drained.working).as("the drained host has a task").isFalse();
    rig.passSeconds(30);
    assertThat(rig.dial("a").working || drained.working).as("the drain has ended").isTrue();
  }

  @Test
  void aClockThatIsSetBackRevivesNoDrainAndKeepsNoneBeyondItsPeriod() {
    rig.apply(
        LogRecord.newBuilder().setDrainHost(DrainHost.newBuilder().setHost("a").setSeconds(30)));
    rig.passSeconds(31);
    rig.submit(ANA, stage(2));
    rig.now = rig.now.minusSeconds(600);
    rig.failOver();
    assertThat(rig.dial("a").working).as("a drain that had ended").isTrue();

    rig.apply(
        LogRecord.newBuilder().setDrainHost(DrainHost.newBuilder().setHost("b").setSeconds(30)));
    rig.now = rig.now.minusSeconds(600);
    rig.failOver();
    rig.passSeconds(31);
    assertThat(rig.dial("b").working).as("a drain whose period has passed").isTrue();
  }

  @Test
  void aFunctionIsCalledByItsLevelsAliasUnlessItNamesAnother() {
    String arn = "arn:aws:lambda:us-east-1:123456789012:function:f";

    assertThat(FunctionSpec.qualified(arn)).isEqualTo(arn + ":level-" + OLD);
    assertThat(FunctionSpec.qualified("f:$LATEST")).isEqualTo("f:$LATEST");
    assertThat(FunctionSpec.parse(arn + ":live=8GB").at(3))
        .isEqualTo(new FunctionSpec(arn + ":level-3", new WorkerClass(3, 8192)));
  }

  private ScriptedWorker dial(String function, int level) {
    Long invocation =
        rig.invocations.stream()
            .filter(each -> rig.functionOf.get(each).equals(function))
            .findFirst()
            .orElseThrow();
    rig.invocations.remove(invocation);
    ScriptedWorker worker = new ScriptedWorker(rig, "host", invocation);
    worker.level = level;
    rig.workers.add(worker);
    worker.dial(false);
    return worker;
  }
}
