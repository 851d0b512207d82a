package dev.mayfly.scheduler.core;

import static dev.mayfly.proto.WriteSpec.Action.COMMIT;
import static dev.mayfly.proto.WriteSpec.Action.DROP;
import static dev.mayfly.proto.WriteSpec.Action.GRANT;
import static dev.mayfly.proto.WriteSpec.Action.REVOKE;
import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static dev.mayfly.scheduler.core.TableRig.creation;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.proto.CatalogStep;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.Survivors;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.api.JobState;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The rig holds each entry from before the raise to the messages of the {@link LastRelease}. */
class BeforeTheRaiseTest {
  private final TableRig tables = TableRig.beforeTheRaise();
  private final RightsRig sql = new RightsRig(tables);
  private final Rig rig = tables.rig;

  @Test
  void aTablesWholeLifeLogsNothingNew() {
    sql.run(ANA, creation("t"));
    sql.run(ANA, sql.right(GRANT, "t", "bo").setGrantOption(true));
    sql.run(BO, sql.right(GRANT, "t", "cy"));
    var load = TransactionSpec.newBuilder().setKey("night").addWrites(tables.write(COMMIT, "t"));
    List<String> files = tables.commit(tables.submit(ANA, load), 2, List.of());
    String query = tables.query(tables.entry("t"));
    tables.workerOf(query).finish();
    assertThat(rig.status(query).state()).isEqualTo(JobState.SUCCEEDED);
    String expiry = tables.define(ANA, tables.write(COMMIT, "t"));
    tables.commit(expiry, 0, List.of(files), Survivors.newBuilder().setAllRows(true).build());
    assertThat(rig.status(expiry).state()).isEqualTo(JobState.SUCCEEDED);
    sql.run(ANA, sql.right(REVOKE, "t", "bo"));
    rig.loseLog();
    assertThat(tables.vouch(Event.Vouch.Kind.ACCEPT_LOSS)).isInstanceOf(Effect.Vouched.class);
    sql.rename("t", "u");
    sql.run(ANA, sql.write(DROP, "u"));

    assertThat(rig.core.state().level()).isEqualTo(Release.CURRENT.oldestLevel());
  }

  @Test
  void aNewFieldIsNoticed() {
    var step = CatalogStep.newBuilder().setRound(1);
    assertThatThrownBy(() -> rig.apply(LogRecord.newBuilder().setCatalog(step)))
        .hasMessageContaining("field 71 of .mayfly.CatalogStep");
  }
}
