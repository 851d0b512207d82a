package dev.mayfly.scheduler.server.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.LogEntry;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.PublishJob;
import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.proto.SavedState;
import dev.mayfly.proto.SealJob;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.SubmitJob;
import dev.mayfly.replication.ReplicatedLog;
import dev.mayfly.testports.KnownBug;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EarlierLogTest {
  /** 0.4.0 writes this format, and stops at any entry or snapshot of a higher one. */
  private static final int FORMAT_OF_0_4_0 = 3;

  private final EarlierLog log = new EarlierLog();

  @ParameterizedTest
  @CsvSource({"false, (sealed)", "true, what became of job sealed"})
  void aSealedJobDeclinesTheUpgradeUntilItIsPublished(boolean retry, String reason)
      throws IOException {
    seal(retry);
    assertThatThrownBy(log::translate)
        .isInstanceOf(DeclinedException.class)
        .hasMessageContaining(reason);

    publish();
    assertThat(header(log.translate()).getJobs()).isOne();
  }

  @Test
  void theEarlierReleaseCannotTakeAnUpgradedLogForItsOwn() throws IOException {
    seal(false);
    publish();
    byte[] snapshot = log.translate();

    assertThat(LogEntry.parseFrom(StateEntry.of(snapshot)).getFormatVersion())
        .isGreaterThan(FORMAT_OF_0_4_0);
    assertThat(header(snapshot).getFormatVersion()).isGreaterThan(FORMAT_OF_0_4_0);
  }

  @Test
  void aHistoryThatFitsNoEntryIsRefusedWithWhatToDo() {
    byte[] snapshot = new byte[ReplicatedLog.MAX_ENTRY_BYTES];
    new Random(1).nextBytes(snapshot);

    assertThatThrownBy(() -> StateEntry.of(snapshot)).hasMessageContaining("a lower --max-history");
  }

  @Test
  void aHistoryOfAnySizeIsUpgraded() {
    byte[] snapshot = new byte[ReplicatedLog.MAX_ENTRY_BYTES];
    new Random(1).nextBytes(snapshot);

    KnownBug.shows(
        "upgrades-that-need-an-operator",
        "a lower --max-history",
        () -> assertThat(StateEntry.of(snapshot)).isNotNull());
  }

  @Test
  void aReservationWithNoSequelStaysKnownSoThatItsUploadsAreSwept() throws IOException {
    add(
        LogRecord.newBuilder()
            .setReserve(
                ReserveJob.newBuilder()
                    .setJob("reserved")
                    .setOutput("out")
                    .setFirstTriedAtMs(1)
                    .setMaxJobs(1)
                    .setMaxJobsPerAnalyst(1)));

    int jobs = header(log.translate()).getJobs();

    KnownBug.shows(
        "objects-that-no-sweep-finds",
        "known jobs",
        () -> assertThat(jobs).as("known jobs").isOne());
  }

  private static SavedState header(byte[] snapshot) throws IOException {
    return SavedState.parseDelimitedFrom(new ByteArrayInputStream(snapshot));
  }

  private void seal(boolean retry) throws IOException {
    var seen = PublishedVersion.newBuilder().setVersion(1).setOwner("ana");
    var reservation =
        ReserveJob.newBuilder()
            .setJob("sealed")
            .setAnalyst("ana")
            .setKey("night")
            .setRetry(retry)
            .setOutput("out")
            .setReplace(true)
            .setSeen(seen)
            .setFirstTriedAtMs(1)
            .setMaxJobs(1)
            .setMaxJobsPerAnalyst(1);
    var plan =
        SubmitJob.newBuilder()
            .setJob("sealed")
            .setAnalyst("ana")
            .setSpec(JobSpec.newBuilder().addStages(StageSpec.getDefaultInstance()))
            .setMaxTasks(1000)
            .setMaxPlanBytes(1 << 20);
    add(LogRecord.newBuilder().setReserve(reservation));
    add(LogRecord.newBuilder().setSubmit(plan));
    add(LogRecord.newBuilder().setSeal(SealJob.newBuilder().setJob("sealed").setSeen(seen)));
  }

  private void publish() throws IOException {
    add(LogRecord.newBuilder().setPublish(PublishJob.newBuilder().setJob("sealed")));
  }

  private void add(LogRecord.Builder record) throws IOException {
    var entry = LogEntry.newBuilder().setFormatVersion(FORMAT_OF_0_4_0).addRecords(record);
    assertThat(log.add(entry.build().toByteArray())).isTrue();
  }
}
