package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static dev.mayfly.scheduler.core.TableRig.creation;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.CommitSummary;
import dev.mayfly.proto.Rider;
import dev.mayfly.proto.Right;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.proto.WriteSpec.Action;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.catalog.CommitStatus;
import dev.mayfly.scheduler.core.state.catalog.Spans;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Appends that wait for their turn share one commit, and each keeps an outcome of its own. */
class GroupsTest {
  private final TableRig tables = new TableRig();
  private final Rig rig = tables.rig;
  private String carrier;
  private String anas;
  private String bos;
  private List<String> bosFiles;

  @BeforeEach
  void formAGroup() {
    tables.define(ANA, creation("t"));
    tables.define(ANA, right(Action.GRANT));
    String first = append(ANA, "first");
    tables.workerOf(first);
    carrier = append(ANA, "carrier");
    tables.commit(carrier, 1, List.of());
    anas = append(ANA, "ana's");
    tables.commit(anas, 2, List.of());
    bos = append(BO, "bo's");
    bosFiles = tables.commit(bos, 3, List.of());
    tables.commit(first, 1, List.of());
    assertThat(tables.workerOf(carrier).grant.getBases(0).getRidersList())
        .extracting(Rider::getJob)
        .containsExactly(anas, bos);
  }

  @Test
  void eachJobOfAGroupHasItsOwnRowsAndKey() {
    tables.commit(carrier, 1, List.of());
    assertThat(tables.entry("t").getVersion()).isEqualTo(3);
    assertThat(Stream.of(carrier, anas, bos).map(job -> rig.status(job).commit().rows()))
        .containsExactly(1L, 2L, 3L);

    rig.now = rig.now.plus(Duration.ofDays(8));
    rig.passSeconds(5);
    assertThat(rig.core.job(bos)).isEmpty();
    assertThat(rig.objects).containsAll(bosFiles);
    assertThat(rig.status(append(BO, "bo's")).commit())
        .extracting("outcome", "job", "rows")
        .containsExactly(CommitStatus.Outcome.REPEAT, bos, 3L);
  }

  @Test
  void anExpiryDeletesARidersFilesThoughTheGroupsCopyIsLost() {
    tables.commit(carrier, 1, List.of());
    rig.lose(CatalogObjects.copyKey(tables.entry("t").getHeadFrom()));

    tables.expire("t", bosFiles);
    rig.passSeconds(10);

    assertThat(rig.objects).doesNotContainAnyElementsOf(bosFiles);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cancelled", "revoked", "lost"})
  void theOthersCommitWithoutARiderThatMayNot(String mishap) {
    switch (mishap) {
      case "cancelled" -> rig.request(number -> new Event.Cancel(number, BO, bos));
      case "revoked" -> tables.define(ANA, right(Action.REVOKE));
      default -> rig.objects.remove(bosFiles.getFirst());
    }
    tables.commit(carrier, 1, List.of());
    assertThat(tables.entry("t").getVersion()).isEqualTo(2);

    tables.commit(carrier, 1, List.of());
    assertThat(
            Stream.of(carrier, anas, bos)
                .filter(job -> rig.status(job).state() == JobState.SUCCEEDED))
        .containsExactly(carrier, anas);
  }

  @Test
  void aRollBackThatPartsAGroupRefusesOnlyTheKeysThatItUndoes() {
    tables.commit(carrier, 1, List.of());

    assertThat(keysThatStandAfterSparing(carrier, anas))
        .containsExactly("first", "carrier", "ana's");
    assertThat(keysThatStandAfterSparing(carrier, bos)).containsExactly("first", "carrier");
    assertThat(keysThatStandAfterSparing()).containsExactly("first");
  }

  @Test
  void aRollBackSparesAResumedJobByItsFolderAndOneThatAddedNothing() {
    CatalogRecord.Builder table = CatalogRecord.newBuilder();
    Spans.undo(table, 2, List.of(anas), 4);
    CommitSummary.Builder rider = CommitSummary.newBuilder().setRows(1);

    assertThat(
            Stream.of(
                rider.setRider(Layout.heirOf(anas, 7)).build(),
                rider.setRider(Layout.heirOf(bos, 7)).build(),
                rider.setRows(0).build()))
        .map(commit -> Spans.isUndone(table.build(), 3, commit))
        .containsExactly(false, true, false);
  }

  @Test
  void theRefusalOfARidersKeyNamesItsOwnJob() {
    tables.commit(carrier, 1, List.of());
    assertThat(keysThatStandAfterSparing()).containsExactly("first");

    assertThat(rig.status(append(BO, "bo's")).failure().message()).contains("by job " + bos);
  }

  private List<String> keysThatStandAfterSparing(String... jobs) {
    WriteSpec.Builder rollBack =
        tables.write(Action.COMMIT, "t").setRolledBackTo(2).addAllSparedJobs(List.of(jobs));
    tables.commit(
        tables.submit(ANA, TransactionSpec.newBuilder().addWrites(rollBack)), 0, List.of());
    return Stream.of("first", "carrier", "ana's", "bo's")
        .filter(
            key ->
                rig.status(append(key.equals("bo's") ? BO : ANA, key)).state()
                    == JobState.SUCCEEDED)
        .toList();
  }

  private WriteSpec.Builder right(Action action) {
    return tables.write(action, "t").setUser("bo").addPrivileges(Right.INSERT);
  }

  private String append(Event.Caller caller, String key) {
    return tables.submit(
        caller,
        TransactionSpec.newBuilder()
            .setKey(key)
            .setStatementHash("hash")
            .addWrites(tables.write(Action.COMMIT, "t").addPrivileges(Right.INSERT)));
  }
}
