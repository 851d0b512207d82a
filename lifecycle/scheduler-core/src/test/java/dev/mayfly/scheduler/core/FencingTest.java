package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.protocol.Layout;
import org.junit.jupiter.api.Test;

class FencingTest {
  private final Rig rig = new Rig(4);
  private final String job = rig.submit(ANA, stage(1));
  private final ScriptedWorker first = rig.dial();

  @Test
  void zombieIsRefusedAndItsSuccessorResumes() {
    String saved = first.commit(Commit.Kind.PERIODIC, 40);
    first.silent = true;
    rig.passSeconds(11);
    ScriptedWorker second = rig.dial();
    assertThat(second.position).isEqualTo(40);
    assertThat(second.token()).isGreaterThan(first.token());

    first.dial(true);
    first.commit(Commit.Kind.PERIODIC, 70);
    first.finish();
    String last = second.finish();

    assertThat(rig.status(job).counts().fenced()).isEqualTo(2);
    assertThat(rig.manifests.getFirst().files())
        .extracting(ObjectRef::getKey)
        .containsExactly(saved, last);
    rig.passSeconds(2);
    assertThat(rig.objectsButReceipts()).containsExactly(saved, last);
  }

  @Test
  void commitBehindTheLeasesEndInTheLogIsFenced() {
    rig.logStalled = true;
    first.silent = true;
    rig.passSeconds(11);
    first.finish();
    rig.logStalled = false;
    rig.passSeconds(1);
    assertThat(rig.lastCommitOutcome()).isEqualTo(Outcome.FENCED);
    assertThat(rig.manifests).isEmpty();
  }

  @Test
  void repeatedCommitCountsOnceAcrossAFailover() {
    Commit.Builder commit = first.prepare(Commit.Kind.PERIODIC, 40);
    first.send(commit);
    rig.failOver();
    first.dial(true);
    first.send(commit);
    assertThat(rig.lastCommitOutcome()).isEqualTo(Outcome.REPEAT);
    first.finish();
    assertThat(rig.manifests.getFirst().files()).hasSize(2);
    assertThat(rig.status(job).counts().grants()).isEqualTo(1);
  }

  @Test
  void checkpointThatSkipsItsPredecessorIsRefused() {
    first.prepare(Commit.Kind.PERIODIC, 40);
    first.commit(Commit.Kind.PERIODIC, 60);
    assertThat(rig.lastCommitOutcome()).isEqualTo(Outcome.REFUSED);
    assertThat(first.grant.hasHead()).isFalse();
    assertThat(first.token()).isEqualTo(2);
  }

  @Test
  void positionsOutsideTheRangeAreRefused() {
    first.commit(Commit.Kind.PERIODIC, 101);
    assertThat(rig.lastCommitOutcome()).isEqualTo(Outcome.REFUSED);
    first.commit(Commit.Kind.FINISHED, 99);
    assertThat(rig.lastCommitOutcome()).isEqualTo(Outcome.REFUSED);
  }

  @Test
  void checkpointCannotNameAnotherAttemptsObject() {
    Commit.Builder commit = first.prepare(Commit.Kind.PERIODIC, 40);
    ObjectRef foreign = ObjectRef.newBuilder().setKey(Layout.jobFolder(job) + "9-other/1").build();
    first.send(commit.setCheckpoint(commit.getCheckpoint().toBuilder().addKept(foreign)));
    assertThat(rig.lastCommitOutcome()).isEqualTo(Outcome.REFUSED);
  }

  @Test
  void anotherWorkerCannotUseTheLease() {
    rig.dial().send(first.prepare(Commit.Kind.FINISHED, 100));
    assertThat(rig.lastCommitOutcome()).isEqualTo(Outcome.FENCED);
  }

  @Test
  void lateInvocationIsTurnedAway() {
    ScriptedWorker late = new ScriptedWorker(rig, "host", first.invocation);
    rig.workers.add(late);
    late.dial(true);
    assertThat(late.inbox)
        .extracting(ToWorker::getMessageCase)
        .containsExactly(ToWorker.MessageCase.DISMISS);
  }
}
