package dev.mayfly.scheduler.core;

import static dev.mayfly.proto.WriteSpec.Action.GRANT;
import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static dev.mayfly.scheduler.core.TableRig.creation;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Failure;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.ResumeSpec;
import dev.mayfly.proto.Right;
import dev.mayfly.proto.Survivors;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.protocol.Layout;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An expiry ends a failed job's chance to resume only if that job would keep erased rows. */
class KeptWorkAndExpiryTest {
  private final RightsRig sql = new RightsRig();
  private List<String> files;

  @BeforeEach
  void create() {
    sql.run(ANA, creation("t"));
    sql.run(ANA, sql.right(GRANT, "t", "bo").addPrivileges(Right.INSERT));
    files = sql.tables.insert("t", 1);
    sql.tables.insert("t", 1);
  }

  @Test
  void aJobWhoseSnapshotStaysKeepsItsWorkAndDelaysNothing() {
    long read = version();
    String job = failed("out", sql.reading("t"));
    sql.tables.insert("t", 1);

    expire(files, read, false);

    assertThat(sql.rig.status(job).canBeResumed()).isTrue();
    assertThat(sql.rig.objects).doesNotContainAnyElementsOf(files);
  }

  @Test
  void anExpiryThatErasesNoRowWaitsUntilOneDoes() {
    String job = failed("out", sql.reading("t"));
    List<String> compacted = sql.tables.insert("t", 1);

    expire(files, version(), true);
    expire(List.of(), 1, true);
    assertThat(sql.rig.status(job).canBeResumed()).isTrue();
    assertThat(sql.rig.objects).containsAll(files);

    expire(compacted, version(), false);
    assertThat(sql.rig.status(job).canBeResumed()).isFalse();
    assertThat(sql.rig.objects)
        .doesNotContainAnyElementsOf(files)
        .doesNotContainAnyElementsOf(compacted);
  }

  @Test
  void aReaderOfRowsThatWereRolledBackKeepsNone() {
    long kept = version();
    String early = failed("early", sql.reading("t"));
    List<String> undone = sql.tables.insert("t", 1);
    String late = failed("late", sql.reading("t"));
    WriteSpec.Builder rollBack = sql.write(WriteSpec.Action.COMMIT, "t").setRolledBackTo(kept);
    sql.tables.commit(sql.tables.define(ANA, rollBack), 0, List.of());

    expire(undone, kept, false);

    assertThat(sql.rig.status(early).canBeResumed()).isTrue();
    assertThat(sql.rig.status(late).canBeResumed()).isFalse();
    assertThat(sql.rig.objects).doesNotContainAnyElementsOf(undone);
  }

  @Test
  void aReaderOfThePastKeepsNoErasedRows() {
    TransactionSpec.Builder reading = sql.reading("t");
    String job = failed("out", reading.setReads(0, reading.getReads(0).toBuilder().setPast(true)));

    expire(files, version(), false);

    assertThat(sql.rig.objects)
        .doesNotContainAnyElementsOf(files)
        .noneMatch(key -> key.startsWith(Layout.jobFolder(job)));
  }

  @Test
  void aPlainInsertHasReadNoSnapshotOfItsTable() {
    WriteSpec.Builder insert = sql.write(WriteSpec.Action.COMMIT, "t").addPrivileges(Right.INSERT);
    String job = failed("", TransactionSpec.newBuilder().addWrites(insert));
    sql.tables.insert("t", 1);

    expire(files, version(), false);

    assertThat(sql.rig.status(job).canBeResumed()).isTrue();
    assertThat(sql.rig.objects).doesNotContainAnyElementsOf(files);
  }

  private long version() {
    return sql.tables.entry("t").getVersion();
  }

  private String failed(String output, TransactionSpec.Builder transaction) {
    String job = Rig.idOf(sql.rig.reserve(BO, output));
    sql.rig.plan(
        BO,
        job,
        JobSpec.newBuilder()
            .setTransaction(transaction)
            .setResume(ResumeSpec.newBuilder().setKeepMs(3_600_000)),
        Rig.stage(2));
    sql.tables.workerOf(job).finish();
    sql.tables.workerOf(job).fail(Failure.Cause.BAD_INPUT, "");
    assertThat(sql.rig.status(job).canBeResumed()).isTrue();
    return job;
  }

  private void expire(List<String> released, long intactFrom, boolean allRows) {
    sql.tables.commit(
        sql.tables.define(ANA, sql.write(WriteSpec.Action.COMMIT, "t")),
        0,
        List.of(released),
        Survivors.newBuilder().setFromVersion(intactFrom).setAllRows(allRows).build());
    sql.rig.passSeconds(30);
  }
}
