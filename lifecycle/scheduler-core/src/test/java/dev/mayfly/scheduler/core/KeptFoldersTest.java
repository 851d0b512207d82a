package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.ResumeSpec;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.core.state.State;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Checkpoints that keep the whole folders of attempts, in place of naming each object. */
class KeptFoldersTest {
  private final Rig rig = new Rig(4);
  private String job = "";

  @Test
  void theirObjectsLiveWhileTheHeadKeepsThem() {
    job = rig.submit(ANA, stage(1));
    ScriptedWorker first = rig.dial();
    List<String> keys = List.of(folderOf(first) + "7.state");
    handOff(first, 1, folderOf(first));
    rig.failOver();
    ScriptedWorker second = rig.dial();
    handOff(second, 2, folderOf(first), folderOf(second));
    assertThat(deadAmong(keys)).isEmpty();

    handOff(rig.dial(), 3, folderOf(second));
    assertThat(deadAmong(keys)).isEqualTo(keys);
  }

  @Test
  void aFolderThatTheHeadHasLetGoCannotBeKeptAgain() {
    job = rig.submit(ANA, stage(1));
    ScriptedWorker first = rig.dial();
    handOff(first, 1);

    handOff(rig.dial(), 2, folderOf(first));

    assertThat(rig.dial().grant.getHead().getPosition()).isEqualTo(1);
  }

  @Test
  void aListThatHasShrunkNamesItsObjectsAgain() {
    job = rig.submit(ANA, stage(1));
    ScriptedWorker first = rig.dial();
    handOff(first, 1, folderOf(first));
    ScriptedWorker second = rig.dial();
    String needed = folderOf(first) + "7.state";
    String spent = folderOf(first) + "8.state";

    Commit.Builder commit = second.prepare(Commit.Kind.PERIODIC, 2);
    second.send(
        commit.setCheckpoint(
            commit.getCheckpoint().toBuilder().addKept(ObjectRef.newBuilder().setKey(needed))));

    assertThat(rig.status(job).counts().failures()).isZero();
    assertThat(deadAmong(List.of(needed, spent))).containsExactly(spent);
  }

  @Test
  void theLossOfAnObjectInOneRollsTheTaskBack() {
    job = rig.submit(ANA, stage(1));
    ScriptedWorker first = rig.dial();
    handOff(first, 1, folderOf(first));

    rig.dial().fail(Failure.Cause.LOST_OBJECT, folderOf(first) + "7.state");

    assertThat(rig.status(job).counts().rollbacks()).isEqualTo(1);
  }

  @Test
  void aFailedJobThatCanBeResumedKeepsThem() {
    job = Rig.idOf(rig.reserve(ANA, "out"));
    rig.plan(
        ANA,
        job,
        JobSpec.newBuilder().setResume(ResumeSpec.newBuilder().setKeepMs(3_600_000)),
        stage(1));
    ScriptedWorker first = rig.dial();
    handOff(first, 1, folderOf(first));

    rig.dial().fail(Failure.Cause.BAD_INPUT, "");

    assertThat(rig.core.state().job(job).resumableWork()).isPresent();
    assertThat(deadAmong(List.of(folderOf(first) + "7.state"))).isEmpty();
  }

  private List<String> deadAmong(List<String> keys) {
    State state = rig.core.state();
    return state.job(job).deadAmong(keys, state.lastToken());
  }

  private String folderOf(ScriptedWorker worker) {
    return Layout.jobFolder(job)
        + Layout.attemptFolder(worker.grant.getLease().getToken(), worker.id);
  }

  private static void handOff(ScriptedWorker worker, long position, String... folders) {
    worker.timeLeftMs = 0;
    Commit.Builder commit = worker.prepare(Commit.Kind.HANDOFF, position);
    worker.send(
        commit.setCheckpoint(
            commit.getCheckpoint().toBuilder().addAllKeptFolders(List.of(folders))));
  }
}
