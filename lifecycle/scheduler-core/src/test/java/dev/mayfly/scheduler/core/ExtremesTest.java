package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.idOf;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.protocol.Limits;
import dev.mayfly.scheduler.api.JobState;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shapes of jobs, and lasting faults, that the simulator does not draw. */
class ExtremesTest {
  private static final int LOG_ENTRY_BYTES = 32 << 20;

  private final Rig rig = new Rig(4);

  @Test
  @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aLadderOfEmptyStagesIsNotWalkedPathByPath() {
    StageSpec.Builder[] stages = new StageSpec.Builder[Limits.JOB_STAGES];
    stages[0] = stage(1);
    for (int i = 1; i < stages.length; i++) {
      stages[i] = stage(i == stages.length - 1 ? 1 : 0, i - 1, Math.max(0, i - 2));
    }
    String job = rig.submit(ANA, stages);
    ScriptedWorker worker = rig.dial();
    assertThat(rig.dial().working).isFalse();
    worker.finish();
    rig.workers.stream().filter(each -> each.working).forEach(ScriptedWorker::finish);
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 16, Limits.JOB_STAGES - 1})
  void theLargestCheckpointResumesInOneFrame(int inputs) {
    Blob largest =
        Blob.newBuilder().setInline(ByteString.copyFrom(new byte[Limits.INLINE_BLOB])).build();
    StageSpec.Builder consumer =
        stage(1, IntStream.range(0, inputs).boxed().toArray(Integer[]::new));
    consumer.setCode(largest);
    consumer.setTasks(0, consumer.getTasks(0).toBuilder().setPayload(largest));
    rig.submit(
        ANA,
        Stream.concat(Stream.generate(() -> stage(1)).limit(inputs), Stream.of(consumer))
            .toArray(StageSpec.Builder[]::new));
    ScriptedWorker first = rig.dial();
    for (int i = 0; i < inputs; i++) {
      Commit.Builder result = first.prepare(Commit.Kind.FINISHED, 100);
      first.send(
          result.setCheckpoint(
              result.getCheckpoint().toBuilder().addAllSegments(siblings(result, 430))));
    }
    Commit.Builder commit = first.prepare(Commit.Kind.HANDOFF, 1);
    int kept =
        Limits.CHECKPOINT_BYTES / (siblings(commit, 1).getFirst().getSerializedSize() + 2) - 5;
    first.send(
        commit.setCheckpoint(
            commit.getCheckpoint().toBuilder().addAllKept(siblings(commit, kept))));

    ScriptedWorker second = rig.dial();
    assertThat(second.grant.getHead().getKeptCount()).isEqualTo(kept);
    assertThat(second.grant.getSerializedSize() + Limits.INLINE_BLOB)
        .isLessThan(Limits.FRAME_BYTES);
  }

  @Test
  void aStagePlannedLaterGetsNoMoreListsInlineThanAnyOther() {
    int rounds = 36;
    rig.submit(
        ANA,
        IntStream.rangeClosed(0, rounds)
            .mapToObj(i -> i == 0 ? stage(1) : stage(1, i - 1))
            .toArray(StageSpec.Builder[]::new));
    ScriptedWorker worker = rig.dial();
    for (int round = 0; round < rounds; round++) {
      Commit.Builder result = worker.prepare(Commit.Kind.FINISHED, 100);
      worker.send(
          result.setCheckpoint(
              result.getCheckpoint().toBuilder().addAllSegments(siblings(result, 400))));
    }
    assertThat(worker.grant.getInputs(0).hasInline()).isTrue();
    Commit.Builder plan = worker.prepare(Commit.Kind.FINISHED, 100);
    StageSpec.Builder reader = stage(1, IntStream.range(0, rounds).boxed().toArray(Integer[]::new));
    worker.send(plan.setCheckpoint(plan.getCheckpoint().toBuilder().addPlan(reader)));

    assertThat(worker.grant.getInputsCount()).isEqualTo(rounds);
    assertThat(worker.grant.getSerializedSize()).isLessThan(Limits.INLINE_LISTS);
  }

  @Test
  void losingAllOfAHugeOutputFitsTheLog() {
    String job = rig.submit(ANA, stage(1));
    ScriptedWorker worker = rig.dial();
    for (int position = 1; position <= 100; position++) {
      Commit.Builder commit =
          worker.prepare(position < 100 ? Commit.Kind.PERIODIC : Commit.Kind.FINISHED, position);
      worker.send(
          commit.setCheckpoint(
              commit.getCheckpoint().toBuilder().addAllSegments(siblings(commit, 6000))));
    }
    assertThat(rig.status(job).counts().rollbacks()).isOne();
    assertThat(
            rig.applied.stream()
                .mapToInt(each -> each.record().getSerializedSize())
                .max()
                .orElseThrow())
        .isLessThan(LOG_ENTRY_BYTES);
    worker.finish();
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void anOldSuccessElsewhereDoesNotExcuseFailuresForEver() {
    String job = rig.submit(ANA, stage(4));
    ScriptedWorker leaving = rig.dial("leaving");
    List<ScriptedWorker> staying = Stream.generate(() -> rig.dial("staying")).limit(3).toList();
    staying.getFirst().fail(Failure.Cause.JOB_CODE, "");
    leaving.timeLeftMs = 0;
    leaving.finish();
    for (int round = 0; round < 30; round++) {
      while (!rig.invocations.isEmpty()) {
        rig.dial("staying");
      }
      List.copyOf(rig.workers).stream()
          .filter(each -> each.working)
          .forEach(each -> each.fail(Failure.Cause.JOB_CODE, ""));
      rig.passSeconds(31);
    }
    assertThat(rig.status(job).state()).isEqualTo(JobState.FAILED);
    assertThat(rig.status(job).failure().message()).contains("it broke");
  }

  @Test
  void aReservationExpiresWhileEverySweepFails() {
    rig.storageFails = work -> work instanceof Effect.ListPage;
    for (int i = 0; i < 10; i++) {
      String ended = rig.submit(ANA, stage(1));
      rig.request(number -> new Event.Cancel(number, ANA, ended));
    }
    String job = idOf(rig.reserve(ANA, "path"));
    rig.passSeconds(2);
    rig.now = rig.now.plus(Settings.DEFAULTS.reservation());
    rig.passSeconds(2);
    assertThat(rig.status(job).state()).isEqualTo(JobState.ABANDONED);
  }

  /** More objects in the folder of a commit's attempt, which storage does not hold. */
  private static List<ObjectRef> siblings(Commit.Builder commit, int count) {
    String key = commit.getCheckpoint().getSegments(0).getKey();
    return IntStream.range(0, count)
        .mapToObj(i -> ObjectRef.newBuilder().setKey(key + "-" + (10_000 + i) + ".rows").build())
        .toList();
  }
}
