package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.refusalOf;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.SegmentList;
import dev.mayfly.proto.Slice;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.Limits;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.testports.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PublishingTest {
  private final Rig rig = new Rig(4);

  @Test
  void sealOutlivesItsLeaderAndBeatsACancel() {
    String job = rig.submit(ANA, stage(1));
    rig.storageFails = work -> work instanceof Effect.WriteManifest;
    rig.dial().finish();
    assertThat(rig.status(job).state()).isEqualTo(JobState.PUBLISHING);
    assertThat(rig.status(job).waitingFor()).contains("SlowDown");
    assertThat(refusalOf(rig.request(number -> new Event.Cancel(number, ANA, job))).message())
        .contains("sealed");

    rig.failOver();
    rig.storageFails = _ -> false;
    rig.passSeconds(1);
    assertThat(rig.manifests).hasSize(1);
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void aSealedJobFailsIfTheStoreCanNeverHoldItsManifest() {
    String job = rig.submit(ANA, stage(1));
    rig.storageFails = work -> work instanceof Effect.WriteManifest;
    rig.dial().finish();
    assertThat(rig.status(job).state()).isEqualTo(JobState.PUBLISHING);

    rig.failure = new Event.Unstorable("the key is too long");
    rig.failOver();
    rig.passSeconds(1);

    assertThat(rig.status(job).state()).isEqualTo(JobState.FAILED);
    assertThat(rig.status(job).failure().message()).contains("the key is too long");
  }

  @Test
  void aJobWhoseFileIsDeletedAfterTheSealDoesNotSucceed() {
    String job = rig.submit(ANA, stage(1));
    rig.storageFails = work -> work instanceof Effect.WriteManifest;
    String file = rig.dial().finish();
    assertThat(rig.status(job).state()).isEqualTo(JobState.PUBLISHING);
    assertThat(rig.objects.remove(file)).isTrue();
    rig.storageFails = _ -> false;
    rig.passSeconds(10);

    KnownBug.shows(
        "file-deleted-after-the-seal",
        "the job",
        () -> assertThat(rig.status(job).state()).as("the job").isNotEqualTo(JobState.SUCCEEDED));
  }

  @Test
  void outputLostBeforeTheSealIsComputedAgain() {
    rig.submit(ANA, stage(2));
    ScriptedWorker worker = rig.dial();
    rig.objects.remove(worker.finish());
    String second = worker.finish();
    assertThat(rig.manifests).isEmpty();
    String again = worker.finish();
    assertThat(rig.manifests.getFirst().files())
        .extracting(ObjectRef::getKey)
        .containsExactly(again, second);
  }

  @Test
  void lostSegmentsRestartTheirWritersAndAllConsumers() {
    String job = rig.submit(ANA, stage(3), stage(2, 0));
    ScriptedWorker worker = rig.dial();
    List<String> segments = List.of(worker.finish(), worker.finish(), worker.finish());
    String stale = worker.finish();
    segments.subList(0, 2).forEach(rig.objects::remove);
    worker.fail(Failure.Cause.LOST_OBJECT, segments.getFirst());

    assertThat(rig.status(job).counts().rollbacks()).isEqualTo(2);
    assertThat(worker.grant.getEpoch()).isPositive();
    assertThat(rig.status(job).stages())
        .extracting(JobStatus.Stage::finished)
        .containsExactly(1, 0);
    while (worker.working) {
      worker.finish();
    }
    assertThat(rig.manifests.getFirst().files())
        .extracting(ObjectRef::getKey)
        .hasSize(2)
        .doesNotContain(stale);
  }

  @Test
  void aLoneConsumerGetsALongListInItsGrant() throws InvalidProtocolBufferException {
    rig.submit(ANA, stage(1000), stage(1, 0));
    ScriptedWorker worker = rig.dial();
    rig.storageFails = work -> work instanceof Effect.Put;
    for (int task = 0; task < 1000; task++) {
      worker.finish();
    }
    assertThat(worker.grant.getLease().getStage()).isOne();
    ByteString list = worker.grant.getInputs(0).getInline();
    assertThat(list.size()).isGreaterThan(Limits.INLINE_BLOB);
    assertThat(SegmentList.parseFrom(list).getSegmentsCount()).isEqualTo(1000);
  }

  @Test
  void aWideOutputIsLookedForEarlyButThatLookCountsForNothing() {
    String job = rig.submit(ANA, stage(40));
    List<Integer> looks = new ArrayList<>();
    rig.storageFails =
        work -> work instanceof Effect.FindFiles(var files) && !looks.add(files.size());
    ScriptedWorker worker = rig.dial();
    for (int task = 0; task < 39; task++) {
      worker.finish();
    }
    assertThat(looks).containsExactly(36);

    rig.lose(Layout.jobFolder(job) + "1-");
    worker.finish();
    assertThat(rig.status(job).counts().rollbacks()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"1000, 2", "8000, 1"})
  void longSegmentListIsStoredBeforeItsConsumersStart(int producers, int consumers) {
    rig.submit(ANA, stage(producers), stage(consumers, 0));
    ScriptedWorker worker = rig.dial();
    rig.storageFails = work -> work instanceof Effect.Put;
    while (worker.working) {
      worker.commit(Commit.Kind.PERIODIC, 1);
      worker.finish();
    }
    assertThat(worker.grant.getLease().getStage()).isZero();
    rig.storageFails = _ -> false;
    rig.pass(Duration.ofMillis(300));
    Slice list = worker.grant.getInputs(0).getStored();
    assertThat(rig.objects)
        .contains(Layout.jobFolder(worker.grant.getLease().getJob()) + list.getName());
  }

  @Test
  void sweepsSpareLiveAttemptsAndCatchLateWrites() {
    String job = rig.submit(ANA, stage(1));
    ScriptedWorker dead = rig.dial();
    String saved = dead.commit(Commit.Kind.PERIODIC, 10);
    dead.prepare(Commit.Kind.PERIODIC, 20);
    dead.die();
    ScriptedWorker live = rig.dial();
    Commit.Builder unsent = live.prepare(Commit.Kind.FINISHED, 100);
    String unknown = Layout.jobFolder(job) + Layout.attemptFolder(99, "later") + "1";
    rig.objects.add(unknown);
    rig.passSeconds(125);
    String last = unsent.getCheckpoint().getSegments(0).getKey();
    assertThat(rig.objects).containsExactly(saved, last, unknown);

    live.send(unsent);
    rig.passSeconds(2);
    dead.prepare(Commit.Kind.PERIODIC, 30);
    rig.failOver();
    rig.now = rig.now.plus(Duration.ofMinutes(12));
    rig.passSeconds(5);
    assertThat(rig.objectsButReceipts()).containsExactly(saved, last);
  }
}
