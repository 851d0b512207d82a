package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.api.OnChange.RERUN;
import static dev.mayfly.scheduler.core.Workflow.DONE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Receipt;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.protocol.MarkerKey;
import dev.mayfly.protocol.ReceiptKey;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.scheduler.core.state.bucket.Receipts;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keyed tasks that are repeated after the log has lost them. */
class RecalledKeysTest {
  private final Workflow flow = new Workflow();
  private final Rig rig = flow.rig;
  private final byte[] empty = rig.core.snapshot();

  private String append(int day) {
    return flow.run("day/" + day, "total", "total", day);
  }

  private byte[] startAndBackUp() {
    flow.run("start", null, "total", 0);
    append(1);
    return rig.core.snapshot();
  }

  private List<String> receipts() {
    return rig.objects.stream().filter(key -> key.startsWith(ReceiptKey.PREFIX)).toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theNightsCommandsAreRepeatedAndEachAppendIsAppliedOnce(boolean pruned) {
    byte[] backup = startAndBackUp();
    append(2);
    append(3);
    if (pruned) {
      flow.prune("total");
    }

    flow.restoreLog(backup);
    for (int day = 1; day <= 4; day++) {
      assertThat(append(day)).isEqualTo(DONE);
    }
    assertThat(flow.days("total")).containsExactly(0, 1, 2, 3, 4);
  }

  @Test
  void anEmptiedLogLearnsEveryKeyAndAsManyJobsAsItsHistoryHolds() {
    startAndBackUp();
    for (int day = 2; day <= 5; day++) {
      append(day);
    }

    flow.restoreLog(empty);
    assertThat(rig.core.jobs())
        .extracting(JobStatus::state)
        .hasSize(rig.settings.maxHistory())
        .containsOnly(JobState.SUCCEEDED);
    rig.passSeconds(1);
    assertThat(append(5)).isEqualTo(DONE);
    assertThat(append(1)).isEqualTo(DONE);
    assertThat(flow.run("start", null, "total", 0)).isEqualTo(DONE);
    assertThat(flow.days("total")).containsExactly(0, 1, 2, 3, 4, 5);
  }

  @Test
  void anAppendThatWasSealedAndNeverPublishedRunsAgainAfterEachOfTwoLosses() {
    byte[] backup = startAndBackUp();
    rig.storageFails = work -> work instanceof Effect.WriteManifest;
    assertThat(append(2)).isEqualTo("publishing");
    rig.storageFails = _ -> false;

    flow.restoreLog(backup);
    assertThat(rig.objects).anyMatch(key -> key.startsWith("total/manifest-0000000004-"));
    append(3);
    flow.restoreLog(backup);

    assertThat(rig.core.jobs()).hasSize(3);
    assertThat(append(2)).isEqualTo(DONE);
    assertThat(flow.days("total")).containsExactly(0, 1, 3, 2);
  }

  @Test
  void aManifestThatCameAfterAnAcceptedLossDoesNotCountAtTheNext() {
    startAndBackUp();
    List<Effect.WriteManifest> late = new ArrayList<>();
    rig.storageFails = work -> work instanceof Effect.WriteManifest held && late.add(held);
    append(2);
    byte[] sealed = rig.core.snapshot();
    for (int loss = 1; loss <= 2; loss++) {
      rig.markers.add(new MarkerKey(loss * 1_000_000L, "ours", loss).toString());
      flow.restoreLog(sealed);
      rig.manifests.add(late.getFirst());
    }
    rig.storageFails = _ -> false;

    assertThat(rig.status(late.getFirst().job()).state()).isEqualTo(JobState.FAILED);
    assertThat(append(2)).isEqualTo(DONE);
    assertThat(flow.days("total")).containsExactly(0, 1, 2);
  }

  @Test
  void anAppendWhoseTotalWasRebuiltNeedsANewKey() {
    byte[] backup = startAndBackUp();
    append(2);
    flow.remove("total");
    flow.run("start again", null, "total", 0);

    flow.restoreLog(backup);
    assertThat(append(2)).contains("not known to be made from its result", "a new key");
    assertThat(flow.with(RERUN, () -> append(2))).contains("another key has replaced");
    assertThat(flow.days("total")).containsExactly(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anAppendWhoseStagedRowsHaveExpiredIsNotAppliedAgain(boolean logKnowsIt) {
    byte[] before = startAndBackUp();
    flow.run("stage/2", "total", "staged/2", 2);
    flow.run("copy/2", "staged/2", "total");
    flow.expire("staged/2");
    byte[] backup = logKnowsIt ? rig.core.snapshot() : before;
    append(3);

    for (int loss = 1; loss <= 2; loss++) {
      flow.restoreLog(backup);
      int jobs = rig.core.jobs().size();
      assertThat(flow.with(RERUN, () -> flow.run("stage/2", "total", "staged/2", 2)))
          .contains("storage has lost", "made from its own result");
      assertThat(rig.core.jobs()).hasSize(jobs);
      assertThat(flow.days("staged/2")).isEmpty();
    }
  }

  @Test
  void whatIsNoReceiptIsPassedOver() throws Exception {
    byte[] backup = startAndBackUp();
    append(2);
    Receipt sound = Receipt.parseFrom(rig.written.get(receipts().getLast()));
    Receipt.Builder endless = sound.toBuilder();
    endless.setSeal(sound.getSeal().toBuilder().setVersion(Long.MAX_VALUE));
    endless.setReservation(sound.getReservation().toBuilder().setJob("b"));
    Receipt.Builder outside = sound.toBuilder();
    outside.setReservation(sound.getReservation().toBuilder().setJob("c").setOutput("../total"));
    store(sound, "a", ByteString.copyFromUtf8("not one"));
    store(sound, "b", endless.build().toByteString());
    store(sound, "c", outside.build().toByteString());
    store(sound, "d", sound.toByteString());

    flow.restoreLog(backup);
    assertThat(rig.core.jobs()).hasSize(3);
    assertThat(rig.objects).noneMatch(key -> key.contains("manifest-"));
  }

  @Test
  void wideReceiptsCrowdOutNoAppend() throws Exception {
    byte[] backup = startAndBackUp();
    append(2);
    Receipt sound = Receipt.parseFrom(rig.written.get(receipts().getLast()));
    List<String> reads =
        IntStream.range(0, ReserveRequest.MOST_READS)
            .mapToObj(day -> new ManifestKey("x".repeat(800) + day, 1, "a").toString())
            .toList();
    for (int job = 0; job < 40; job++) {
      Receipt.Builder wide = sound.toBuilder();
      wide.setReservation(
          sound.getReservation().toBuilder()
              .setJob("z" + job)
              .setOutput("report" + job)
              .addAllReads(reads));
      store(sound, "z" + job, wide.build().toByteString());
    }

    flow.restoreLog(backup);
    assertThat(append(2)).isEqualTo(DONE);
    assertThat(flow.days("total")).containsExactly(0, 1, 2);
  }

  private void store(Receipt beside, String job, ByteString bytes) {
    String key = new ReceiptKey(beside.getSeal().getMarker(), job).toString();
    rig.objects.add(key);
    rig.written.put(key, bytes);
  }

  @Test
  void theOldestReceiptsAreClearedOut() {
    String oldest = new ReceiptKey(0, "0").toString();
    for (int job = 0; job < Receipts.MOST; job++) {
      rig.objects.add(new ReceiptKey(0, Integer.toString(job)).toString());
    }
    rig.storageFails = work -> work instanceof Effect.ListPage;
    for (int job = 0; job < 2000 && rig.objects.contains(oldest); job++) {
      flow.run("key" + job, null, "out", job);
    }

    assertThat(receipts()).hasSize(Receipts.MOST).doesNotContain(oldest);
  }
}
