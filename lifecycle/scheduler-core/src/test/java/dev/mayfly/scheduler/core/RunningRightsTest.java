package dev.mayfly.scheduler.core;

import static dev.mayfly.proto.WriteSpec.Action.CREATE;
import static dev.mayfly.proto.WriteSpec.Action.DROP;
import static dev.mayfly.proto.WriteSpec.Action.GRANT;
import static dev.mayfly.proto.WriteSpec.Action.REVOKE;
import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static dev.mayfly.scheduler.core.RightsRig.CY;
import static dev.mayfly.scheduler.core.TableRig.ROOT;
import static dev.mayfly.scheduler.core.TableRig.creation;
import static dev.mayfly.scheduler.core.TableRig.name;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Failure;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.ResumeSpec;
import dev.mayfly.proto.Right;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.proto.WriteSpec.Kind;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.catalog.CommitStatus.Outcome;
import dev.mayfly.scheduler.core.state.jobs.Footprint;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What becomes of a job that waits for a worker, while the catalog changes under it. */
class RunningRightsTest {
  private final RightsRig sql = new RightsRig();

  @BeforeEach
  void create() {
    sql.run(ANA, creation("t"));
    sql.run(ROOT, sql.write(CREATE, "@team"));
    sql.run(ANA, sql.right(GRANT, "t", "team"));
  }

  @ParameterizedTest
  @CsvSource({
    "replace, t, t",
    "replace, '', ''",
    "replace, @team, @team",
    "replace and rename, t, u",
    "swap, t, t",
    "drop, '', ''",
    "drop, @team, @team"
  })
  void aRevokeStopsAJobWhoseTableHasGone(String how, String granted, String revoked) {
    sql.run(ROOT, sql.right(GRANT, granted, "bo"));
    String job = sql.query(BO, sql.reading("t"));
    remove(how);
    sql.rig.failOver();
    sql.run(ROOT, sql.right(REVOKE, revoked, "cy"));
    assertThat(sql.outcomeOf(job)).isNull();

    sql.run(ROOT, sql.right(REVOKE, revoked, "bo"));

    assertThat(sql.outcomeOf(job)).isEqualTo(Outcome.DENIED);
  }

  private void remove(String how) {
    if (how.equals("swap")) {
      sql.rename("t", "old");
      sql.run(ANA, creation("t"));
      sql.run(ANA, sql.write(DROP, "old"));
    } else if (how.equals("drop")) {
      sql.run(ANA, sql.write(DROP, "t"));
    } else {
      sql.run(ANA, creation("t").setId(sql.tables.entry("t").getId()));
      sql.run(ANA, creation("t").setId(sql.tables.entry("t").getId()));
    }
    if (how.endsWith("rename")) {
      sql.rename("t", "u");
    }
  }

  @Test
  void aViewsOwnerNeedsTheRightOnATableThatHasGone() {
    sql.run(ANA, sql.right(GRANT, "", "bo").addPrivileges(Right.CREATE).setGrantOption(true));
    sql.run(BO, creation("v").setKind(Kind.VIEW).addViewReads(name("t")));
    sql.run(BO, sql.right(GRANT, "v", "cy"));
    String job = sql.query(CY, sql.reading("v", "t"));
    remove("drop");
    assertThat(sql.outcomeOf(job)).isNull();

    sql.run(ANA, sql.right(REVOKE, "", "bo"));

    assertThat(sql.outcomeOf(job)).isEqualTo(Outcome.DENIED);
  }

  @Test
  void aNewLeaderRunsAQueuedJobWhoseTableAndSchemaWereDropped() {
    sql.run(ANA, sql.right(GRANT, "", "bo"));
    TransactionSpec.Builder planned = sql.reading("t");
    String job = sql.query(BO, planned);
    remove("drop");
    sql.run(ANA, sql.write(DROP, ""));

    sql.rig.failOver();

    assertThat(sql.outcomeOf(job)).isNull();
    assertThat(sql.tables.workerOf(job).grant.getLease().getJob()).isEqualTo(job);
    assertThat(sql.outcomeOf(sql.query(BO, planned))).isEqualTo(Outcome.CONFLICT);
  }

  @Test
  void aJobIsConcealedOnceItsUserReadsOnlyThroughAView() {
    sql.run(ANA, creation("v").setKind(Kind.VIEW).addViewReads(name("t")));
    sql.run(ANA, sql.right(GRANT, "v", "bo"));
    sql.run(ANA, sql.right(GRANT, "t", "bo"));
    String job = sql.query(BO, sql.reading("v", "t"));
    assertThat(sql.rig.core.state().job(job).spec().getConfidential()).isFalse();

    sql.run(ANA, sql.right(REVOKE, "t", "bo"));

    assertThat(sql.outcomeOf(job)).isNull();
    assertThat(sql.rig.core.state().job(job).spec().getConfidential()).isTrue();
  }

  @Test
  void aReadersFailedJobKeepsNoErasedRows() {
    List<String> files = sql.tables.insert("t", 1);
    sql.run(ANA, sql.right(GRANT, "t", "bo"));
    String job = Rig.idOf(sql.rig.reserve(BO, "out"));
    sql.rig.plan(
        BO,
        job,
        JobSpec.newBuilder()
            .setTransaction(sql.reading("t"))
            .setResume(ResumeSpec.newBuilder().setKeepMs(3_600_000)),
        Rig.stage(2));
    sql.tables.workerOf(job).finish();
    sql.tables.workerOf(job).fail(Failure.Cause.BAD_INPUT, "");
    sql.tables.insert("t", 1);
    sql.rig.passSeconds(5);
    assertThat(sql.rig.status(job).canBeResumed()).isTrue();

    sql.tables.expire("t", files);
    sql.rig.passSeconds(30);

    assertThat(sql.rig.objects)
        .doesNotContainAnyElementsOf(files)
        .noneMatch(key -> key.startsWith(Layout.jobFolder(job)));
  }

  @Test
  void theNamesInAPlanCountAsMemory() {
    WriteSpec.Builder view = creation("v").setKind(Kind.MATERIALIZED_VIEW).setStaged(true);
    String job = sql.tables.define(ANA, view.addAllViewReads(Collections.nCopies(4096, name("t"))));

    assertThat(Footprint.of(sql.rig.core.state().job(job))).isGreaterThan(4096 * 128);
  }
}
