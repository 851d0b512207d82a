package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.api.OnChange.KEEP;
import static dev.mayfly.scheduler.api.OnChange.RERUN;
import static dev.mayfly.scheduler.core.Workflow.DONE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.SpentKey;
import dev.mayfly.protocol.KeyMarks;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A key that has succeeded never looks new. */
class KeyMarksTest {
  private final Workflow flow = new Workflow();
  private final Rig rig = flow.rig;
  private final byte[] emptyLog = rig.core.snapshot();
  private final Runnable emptyDisk = flow.copyDisk();

  private String day(int day) {
    return flow.run("day/" + day, null, "latest", day);
  }

  private List<String> marks() {
    return rig.objects.stream().filter(key -> key.startsWith(KeyMarks.PREFIX)).toList();
  }

  private void leaveOnlyMarks() {
    rig.passSeconds(1);
    rig.dropReceipts();
    flow.restoreLog(emptyLog);
    assertThat(rig.core.jobs()).isEmpty();
  }

  @Test
  void aKeyOfWhichOnlyTheMarkIsLeftCanBeKeptButNeverRuns() {
    day(1);
    day(2);
    String job = rig.manifests.getFirst().job();
    leaveOnlyMarks();

    assertThat(day(1)).contains(job, "no longer knows", "--on-change keep").doesNotContain("rerun");
    assertThat(flow.with(RERUN, () -> day(1))).contains("history is not known");
    assertThat(flow.with(KEEP, () -> day(1))).isEqualTo(DONE);
    assertThat(rig.status(job).manifest())
        .isEqualTo(Rig.keyOf(rig.manifests.getFirst()).toString());
    assertThat(day(1)).contains("no longer knows");
    assertThat(flow.days("latest")).containsExactly(2);
  }

  @Test
  void withoutARetryItReturnsItsJobForTheSameQueryOnly() {
    flow.retry = false;
    day(1);
    day(2);
    leaveOnlyMarks();

    for (int repeat = 0; repeat < 2; repeat++) {
      assertThat(flow.run("day/1", null, "other", 1)).contains("a different request");
      assertThat(day(1)).isEqualTo(DONE);
    }
    assertThat(rig.manifests).hasSize(2);
  }

  @Test
  void aDamagedMarkStillCounts() {
    day(1);
    leaveOnlyMarks();
    rig.written.put(marks().getFirst(), ByteString.copyFromUtf8("damaged"));

    assertThat(day(1)).contains("has succeeded");
    assertThat(flow.with(KEEP, () -> day(1))).isEqualTo(DONE);
    assertThat(rig.manifests).hasSize(1);
  }

  @Test
  void aJobThatIsReturnedFromBeyondTheHistoryStaysForItsClientAndThenLeaves() {
    day(1);
    flow.passAWeek();

    assertThat(day(1)).isEqualTo(DONE);
    rig.failOver();
    rig.passSeconds(60);
    assertThat(rig.core.job(rig.manifests.getFirst().job())).isPresent();
    flow.passAWeek();
  }

  @Test
  void aMarkThatStorageRefusedIsWrittenByTheNextLeader() {
    rig.storageFails =
        work -> work instanceof Effect.Put put && put.key().startsWith(KeyMarks.PREFIX);
    day(1);
    flow.passAWeek();
    flow.dropResults(1);
    assertThat(marks()).isEmpty();
    assertThat(day(1)).contains("has succeeded");

    rig.storageFails = _ -> false;
    rig.failOver();
    rig.passSeconds(1);
    assertThat(marks()).hasSize(1);
    assertThat(rig.core.state().spentKeys().unmarkedCount()).isZero();
  }

  @Test
  void aLostSuccessIsMarkedAgainAndIsNeverKept() {
    day(1);
    rig.passSeconds(1);
    emptyDisk.run();
    flow.acceptLoss();
    day(2);
    leaveOnlyMarks();

    assertThat(flow.with(KEEP, () -> day(1))).contains("storage has lost", "--on-change rerun");
    assertThat(flow.with(RERUN, () -> day(1))).isEqualTo(DONE);
    assertThat(day(1)).isEqualTo(DONE);
    assertThat(flow.days("latest")).containsExactly(1);
  }

  @Test
  void theKeysOfALogFromBeforeMarksGetThem() {
    day(1);
    flow.passAWeek();
    rig.objects.removeAll(marks());
    var old = SpentKey.newBuilder().setAnalyst("ana").setKey("day/0").setJob("0ld");
    flow.changeLog(log -> log.clearMarksKeys().addSpentKeys(old));
    leaveOnlyMarks();

    assertThat(List.of(day(0), day(1))).allMatch(answer -> answer.contains("has succeeded"));
    assertThat(flow.with(KEEP, () -> day(0))).isEqualTo(DONE);
    assertThat(rig.manifests).hasSize(1);
  }

  @Test
  void aKeyThatOnlyRepeatsOneSubmitLeavesNone() {
    rig.submit(Rig.ANA, Rig.stage(1));
    rig.dial().finish();
    rig.passSeconds(1);

    assertThat(rig.manifests).hasSize(1);
    assertThat(marks()).isEmpty();
  }
}
