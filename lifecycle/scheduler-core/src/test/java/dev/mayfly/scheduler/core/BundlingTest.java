package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.protocol.Bundles;
import dev.mayfly.protocol.Layout;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BundlingTest {
  private static void commit(
      ScriptedWorker worker, Commit.Kind kind, UnaryOperator<ObjectRef> change) {
    Commit.Builder commit = worker.prepare(kind, 100);
    Checkpoint.Builder checkpoint = commit.getCheckpoint().toBuilder();
    worker.working = kind == Commit.Kind.PERIODIC;
    worker.send(
        commit.setCheckpoint(checkpoint.setSegments(0, change.apply(checkpoint.getSegments(0)))));
  }

  @Test
  void workersAreToldOnlyOnceTheirJobsNotesHaveHadTheirRoom() {
    Rig rig = new Rig(3, Duration.ofMinutes(10), 16 << 20);
    rig.submit(ANA, stage(3), stage(1, 0));
    ScriptedWorker writer = rig.dial();
    ScriptedWorker other = rig.dial();
    UnaryOperator<ObjectRef> noted =
        segment -> segment.toBuilder().setNote(ByteString.copyFrom(new byte[1 << 20])).build();
    commit(writer, Commit.Kind.PERIODIC, noted);
    rig.passSeconds(1);
    assertThat(other.got(ToWorker.MessageCase.BUNDLE_SEGMENTS)).isFalse();
    commit(writer, Commit.Kind.PERIODIC, noted);
    rig.passSeconds(1);
    assertThat(other.got(ToWorker.MessageCase.BUNDLE_SEGMENTS)).isTrue();
    assertThat(rig.dial().got(ToWorker.MessageCase.BUNDLE_SEGMENTS)).isTrue();
  }

  @Test
  void bundledSegmentsOutlastASweepOfSeveralPagesAndTheLossOfOneIsMended() {
    Rig rig = new Rig(1);
    String job = rig.submit(ANA, stage(1), stage(1, 0));
    ScriptedWorker worker = rig.dial();
    String folder = Layout.jobFolder(job) + Layout.attemptFolder(worker.token(), worker.id);
    List<String> keys =
        IntStream.rangeClosed(0, Effect.ListPage.KEYS)
            .mapToObj(name -> folder + name + ".rows")
            .toList();
    rig.objects.addAll(keys);
    rig.objects.add(folder + "unnamed");
    List<ObjectRef> segments =
        keys.stream().map(key -> ObjectRef.newBuilder().setKey(key).setRows(1).build()).toList();
    commit(worker, Commit.Kind.FINISHED, list -> Bundles.of(list, segments));
    rig.passSeconds(130);
    assertThat(rig.objects.containsAll(keys)).isTrue();
    assertThat(rig.objects.contains(folder + "unnamed")).isFalse();
    assertThat(rig.status(job).stages().getFirst().rows()).isEqualTo(keys.size());

    worker.fail(Failure.Cause.LOST_OBJECT, keys.getLast());
    assertThat(rig.status(job).stages().getFirst().finished()).isZero();
  }

  @Test
  void theLastStageMayNotCommitABundle() {
    Rig rig = new Rig(1);
    rig.submit(ANA, stage(1));
    commit(rig.dial(), Commit.Kind.FINISHED, list -> Bundles.of(list, List.of(list)));
    assertThat(rig.lastCommitOutcome()).isEqualTo(Outcome.REFUSED);
  }
}
