package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.LogEntry;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.scheduler.core.catalog.OpenCommits;
import dev.mayfly.scheduler.core.state.State;
import org.junit.jupiter.api.Test;

class CommitTimesTest {
  @Test
  void aLeaderWhoseClockIsBehindDatesNoCommitInAPastThatWasRead() {
    TableRig tables = new TableRig();
    Rig rig = tables.rig;
    tables.define(ANA, TableRig.creation("t"));
    long pastMs = rig.now.plusSeconds(60).toEpochMilli();
    State state = rig.core.state();
    rig.core.apply(
        LogEntry.newBuilder()
            .setFormatVersion(state.level())
            .addRecords(OpenCommits.closing(pastMs, state).orElseThrow())
            .build(),
        rig.now);
    rig.failOver();

    String insert = tables.define(ANA, tables.write(WriteSpec.Action.COMMIT, "t"));

    assertThat(tables.workerOf(insert).grant.getBases(0).getNowMs()).isEqualTo(pastMs + 1);
    assertThat(OpenCommits.closing(pastMs, rig.core.state())).isEmpty();
  }

  @Test
  void aCommitHasTheTimeOfTheClockThatTheMemberWasGiven() {
    TableRig tables = new TableRig();
    tables.define(ANA, TableRig.creation("t"));
    tables.rig.core.dateCommitsBy((_, _) -> 1234);
    tables.rig.core.lead(tables.rig.now);

    String insert = tables.define(ANA, tables.write(WriteSpec.Action.COMMIT, "t"));

    assertThat(tables.workerOf(insert).grant.getBases(0).getNowMs()).isEqualTo(1234);
  }
}
