package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static dev.mayfly.scheduler.core.Rig.idOf;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.RaiseLimits;
import dev.mayfly.proto.SpendingCap;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.report.DailyCosts;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A worker of 2 GB spends $0.001 in 30 s. */
class SpendingCapTest {
  private final Rig rig = new Rig(4);

  private void cap(String analyst, double dollars) {
    set(SpendingCap.newBuilder().setAnalyst(analyst).setDollars(dollars));
  }

  private void set(SpendingCap.Builder cap) {
    rig.apply(LogRecord.newBuilder().setSetCap(cap));
  }

  private double spent() {
    return DailyCosts.dollarsOf(rig.core.state(), "ana", rig.now.toEpochMilli());
  }

  private void spendFor(int seconds) {
    rig.submit(ANA, stage(1));
    ScriptedWorker worker = rig.dial();
    rig.passSeconds(seconds);
    worker.finish();
  }

  @Test
  void endedAndRunningJobsCountTogetherThroughAFailover() {
    cap("ana", 0.001);
    spendFor(20);
    rig.failOver();
    String own = rig.submit(ANA, stage(1));
    String other = rig.submit(BO, stage(1));
    rig.dial(2, 0);

    rig.passSeconds(8);
    assertThat(rig.status(own).state()).isEqualTo(JobState.RUNNING);
    rig.passSeconds(3);
    assertThat(rig.status(own).failure().message()).contains("daily spending cap of $0.001");
    rig.passSeconds(30);
    assertThat(rig.status(other).state()).isEqualTo(JobState.RUNNING);
  }

  @Test
  void anOutageOfTheSchedulersSpendsNothing() {
    cap("ana", 0.001);
    String running = rig.submit(ANA, stage(1));
    ScriptedWorker worker = rig.dial();
    rig.passSeconds(3);
    worker.commit(Commit.Kind.PERIODIC, 10);
    rig.now = rig.now.plus(Duration.ofHours(1));
    rig.failOver();
    String late = rig.submit(ANA, stage(1));
    rig.passSeconds(15);

    assertThat(rig.status(running).state()).isEqualTo(JobState.RUNNING);
    assertThat(rig.status(late).state()).isEqualTo(JobState.RUNNING);
  }

  @Test
  void aCappedAnalystGetsNoWorkerButMayRunWhatNeedsNone() {
    cap("", 0);
    cap("bo", 1);

    assertThat(rig.status(rig.submit(ANA, stage(3))).state()).isEqualTo(JobState.FAILED);
    assertThat(rig.invocations).isEmpty();
    assertThat(rig.status(rig.submit(ANA, stage(0))).state()).isEqualTo(JobState.SUCCEEDED);
    String exempt = rig.submit(BO, stage(1));
    rig.passSeconds(1);
    assertThat(rig.status(exempt).state()).isEqualTo(JobState.RUNNING);

    set(SpendingCap.newBuilder().setAnalyst("bo"));
    rig.passSeconds(1);
    assertThat(rig.status(exempt).state()).isEqualTo(JobState.FAILED);
  }

  @Test
  void theNextDayBeginsAtNothing() {
    spendFor(40);
    cap("ana", 0.001);
    assertThat(rig.status(rig.submit(ANA, stage(1))).state()).isEqualTo(JobState.FAILED);

    rig.now = rig.now.plus(Duration.ofDays(1));

    assertThat(spent()).isZero();
    assertThat(rig.status(rig.submit(ANA, stage(1))).state()).isEqualTo(JobState.RUNNING);
  }

  @Test
  void aClockThatLagsAcrossMidnightForgivesNothing() {
    spendFor(40);
    double before = spent();

    rig.now = rig.now.minus(Duration.ofMinutes(10));
    cap("bo", 1);
    rig.now = rig.now.plus(Duration.ofMinutes(10));
    cap("bo", 2);

    assertThat(spent()).isPositive().isEqualTo(before);
  }

  @Test
  void aJobWhoseCostLimitIsRaisedAsItMeetsTheCapStillFails() {
    String job = idOf(rig.reserve(ANA, "out"));
    rig.plan(ANA, job, JobSpec.newBuilder().setMaxDollars(1), stage(1), stage(1, 0));
    ScriptedWorker worker = rig.dial();
    cap("ana", 0);
    rig.logStalled = true;
    worker.finish();
    rig.logStalled = false;
    rig.apply(
        LogRecord.newBuilder()
            .setRaiseLimits(RaiseLimits.newBuilder().setJob(job).setAdmin(true).setMaxDollars(2)));
    assertThat(rig.applied).anyMatch(each -> each.record().hasFail());
    assertThat(rig.status(job).state()).isEqualTo(JobState.RUNNING);

    rig.passSeconds(1);

    assertThat(rig.status(job).state()).isEqualTo(JobState.FAILED);
    assertThat(rig.status(job).failure().message()).contains("daily spending cap");
  }
}
