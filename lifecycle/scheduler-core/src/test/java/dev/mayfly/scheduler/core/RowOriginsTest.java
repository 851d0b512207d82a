package dev.mayfly.scheduler.core;

import static dev.mayfly.proto.WriteSpec.Action.COMMIT;
import static dev.mayfly.proto.WriteSpec.Action.CREATE;
import static dev.mayfly.proto.WriteSpec.Action.DROP;
import static dev.mayfly.proto.WriteSpec.Action.GRANT;
import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static dev.mayfly.scheduler.core.TableRig.ROOT;
import static dev.mayfly.scheduler.core.TableRig.creation;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.Right;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.proto.WriteSpec.Kind;
import dev.mayfly.scheduler.api.catalog.CommitStatus.Outcome;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stored rows are judged by where those very rows came from, whatever happened in mid-job. */
class RowOriginsTest {
  private final RightsRig sql = new RightsRig();

  @BeforeEach
  void store() {
    sql.run(ANA, creation("t"));
    create("m", "t");
    finish(refresh(ANA, "m", "t"));
  }

  @Test
  void aLateQueryOfRowsThatWereClosedIsPlannedAgain() {
    TransactionSpec.Builder planned = sql.reading("m");
    finish(refresh(ANA, "m", "t"));
    assertThat(sql.outcomeOf(sql.query(BO, planned))).isNull();

    rebuild();

    assertThat(sql.outcomeOf(sql.query(BO, planned))).isEqualTo(Outcome.CONFLICT);
  }

  @Test
  void droppingAViewDoesNotShieldItsRunningReaderFromARevoke() {
    sql.run(ANA, sql.right(GRANT, "", "bo").addPrivileges(Right.CREATE));
    sql.run(BO, creation("own").setKind(Kind.MATERIALIZED_VIEW).addViewReads(TableRig.name("t")));
    finish(refresh(BO, "own", "t"));
    String job = sql.query(BO, sql.reading("own"));
    sql.run(BO, sql.write(DROP, "own"));
    assertThat(sql.outcomeOf(job)).isNull();

    sql.run(ANA, sql.right(WriteSpec.Action.REVOKE, "", "bo"));

    assertThat(sql.outcomeOf(job)).isEqualTo(Outcome.DENIED);
  }

  @Test
  void tablesThatSwapNamesInMidRefreshCloseTheRows() {
    sql.run(ANA, creation("u"));
    create("both", "t", "u");
    String refresh = refresh(ANA, "both", "t", "u");
    sql.rename("t", "x");
    sql.rename("u", "t");
    sql.rename("x", "u");
    finish(refresh);
    assertThat(sql.mayRead(BO, "both")).isFalse();

    finish(refresh(ANA, "both", "t", "u"));
    assertThat(sql.mayRead(BO, "both")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOuterViewHasTheSourcesOfTheVersionThatItRead(boolean sameTable) {
    create("outer", "m");
    String refresh = refresh(ROOT, "outer", "m");
    var _ = sql.tables.workerOf(refresh);
    if (sameTable) {
      finish(refresh(ANA, "m", "t"));
    } else {
      rebuild();
    }
    finish(refresh);

    assertThat(sql.mayRead(BO, "outer")).isEqualTo(sameTable);
  }

  private void create(String view, String... tables) {
    sql.run(
        ANA,
        creation(view)
            .setKind(Kind.MATERIALIZED_VIEW)
            .addAllViewReads(Stream.of(tables).map(TableRig::name).toList()));
    sql.run(ANA, sql.right(GRANT, view, "bo"));
  }

  private void rebuild() {
    sql.run(ANA, sql.write(DROP, "t"));
    sql.run(ANA, creation("t"));
    finish(refresh(ANA, "m", "t"));
  }

  /** An administrator replaces the view, and so is not judged as its owner. */
  private String refresh(Event.Caller user, String... reads) {
    CatalogRecord view = sql.tables.entry(reads[0]);
    WriteSpec.Builder write = sql.write(COMMIT, reads[0]);
    TransactionSpec.Builder transaction = sql.reading(reads);
    if (user.admin()) {
      write
          .setAction(CREATE)
          .setKind(view.getKind())
          .setUser("ana")
          .addAllViewReads(view.getViewReadsList());
      transaction.removeReads(0);
    }
    return sql.tables.submit(user, transaction.addWrites(write));
  }

  private void finish(String job) {
    sql.tables.commit(job, 1, List.of());
    assertThat(sql.outcomeOf(job)).isEqualTo(Outcome.COMMITTED);
  }
}
