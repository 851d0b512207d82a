package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.scheduler.api.JobState;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each test starts with a stage of four tasks, of which all but the first are done. */
class BackupTest {
  private final Rig rig = new Rig(4);
  private final String job = rig.submit(ANA, stage(4));
  private final ScriptedWorker holder = rig.dial(4, 10).getFirst();

  BackupTest() {
    rig.passSeconds(3);
    holder.commit(Commit.Kind.PERIODIC, 10);
    rig.workers.stream().skip(1).forEach(ScriptedWorker::finish);
  }

  private ScriptedWorker awaitBackup() {
    rig.passSeconds(3);
    ScriptedWorker backup = rig.dial(1, 0).getFirst();
    assertThat(backup.grant.getBackup()).isTrue();
    assertThat(backup.position).isEqualTo(10);
    assertThat(holder.working).isTrue();
    return backup;
  }

  private List<String> endingsOfTheRace() {
    return List.of(rig.endings(job).getFirst(), rig.endings(job).get(4));
  }

  @Test
  void aBackupOfASilentWorkerFinishesTheTask() {
    holder.silent = true;
    String output = awaitBackup().finish();
    assertThat(endingsOfTheRace()).containsExactly("OVERTAKEN", "FINISHED");
    assertThat(rig.manifests.getFirst().files())
        .hasSize(5)
        .anyMatch(file -> file.getKey().equals(output));
  }

  @Test
  void aWorkerThatWasOvertakenIsFenced() {
    holder.stuck = true;
    ScriptedWorker backup = awaitBackup();
    backup.positionsPerBeat = 15;
    rig.passSeconds(1);
    assertThat(holder.working).isTrue();
    rig.passSeconds(4);
    assertThat(backup.got(ToWorker.MessageCase.SAVE_NOW)).isTrue();
    assertThat(holder.got(ToWorker.MessageCase.DISMISS)).isTrue();

    holder.dial(false);
    holder.send(holder.prepare(Commit.Kind.FINISHED, 100));
    assertThat(rig.lastCommitOutcome()).isEqualTo(Outcome.FENCED);
  }

  @Test
  void aLongCallKeepsItsLeaseBesideABackup() {
    holder.stuck = true;
    ScriptedWorker backup = awaitBackup();
    backup.position = holder.position;
    backup.stuck = true;
    rig.passSeconds(300);
    holder.finish();
    assertThat(endingsOfTheRace()).containsExactly("FINISHED", "WITHDRAWN");
  }

  @Test
  void aBackupThatHangsTooIsReplacedLessAndLessOften() {
    holder.stuck = true;
    for (int second = 0; second < 300; second++) {
      rig.passSeconds(1);
      rig.dial(rig.invocations.size(), 0).forEach(backup -> backup.stuck = true);
    }
    assertThat(holder.working).isTrue();
    assertThat(rig.status(job).counts().grants() - 4).isBetween(4L, 8L);
  }

  @Test
  void aTaskThatCrawlsOnBothWorkersSoonSavesAgain() {
    holder.stuck = true;
    ScriptedWorker backup = awaitBackup();
    holder.stuck = false;
    holder.positionsPerBeat = 0;
    assertThat(holder.savesPaused).isTrue();
    rig.passSeconds(10);
    assertThat(backup.working).isFalse();
    assertThat(holder.working).isTrue();
    assertThat(holder.savesPaused).isFalse();
  }

  @Test
  void aWrongGuessCostsTheHolderNothing() {
    holder.silent = true;
    ScriptedWorker backup = awaitBackup();
    holder.silent = false;
    rig.passSeconds(2);
    assertThat(backup.working).isFalse();
    assertThat(holder.working).isTrue();
    assertThat(rig.status(job).counts().lost()).isZero();
  }

  @Test
  void aCheckpointThatIsAheadInTheLogEndsTheBackup() {
    holder.stuck = true;
    ScriptedWorker backup = awaitBackup();
    rig.logStalled = true;
    holder.commit(Commit.Kind.PERIODIC, 30);
    backup.finish();
    rig.logStalled = false;
    rig.passSeconds(1);
    assertThat(rig.lastCommitOutcome()).isEqualTo(Outcome.FENCED);
    assertThat(rig.nextAttempt("host").grant.getHead().getPosition()).isEqualTo(30);
  }

  @Test
  void aBackupsFailureIsNotTheJobs() {
    holder.stuck = true;
    awaitBackup().fail(Failure.Cause.BAD_INPUT, "");
    holder.finish();
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void aBackupOutlivesItsLeaderAndASweepAndTakesOverWhenTheHolderDies() {
    holder.stuck = true;
    ScriptedWorker backup = awaitBackup();
    Commit.Builder result = backup.prepare(Commit.Kind.FINISHED, 100);
    rig.failOver();
    List.of(holder, backup).forEach(worker -> worker.dial(true));
    rig.passSeconds(130);
    holder.die();
    backup.send(result);
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(rig.status(job).counts().grants()).isEqualTo(5);
  }

  @Test
  void theHoldersCheckpointsPauseUntilItsBackupEnds() {
    holder.stuck = true;
    ScriptedWorker backup = awaitBackup();
    assertThat(List.of(holder, backup)).allMatch(worker -> worker.savesPaused);
    backup.die();
    assertThat(holder.savesPaused).isFalse();
  }

  @Test
  void aBackupThatTookOverWhileItWasAwayLearnsThatItMaySave() {
    holder.stuck = true;
    ScriptedWorker backup = awaitBackup();
    backup.reset();
    holder.die();
    assertThat(backup.savesPaused).isTrue();
    backup.dial(false);
    assertThat(backup.savesPaused).isFalse();
  }
}
