package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.TableRig.creation;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.Right;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec.Action;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.catalog.CommitStatus;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.core.Event.Vouch.Kind;
import dev.mayfly.scheduler.core.catalog.CancelledDeletions;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When the objects that a table has released are deleted, and when they are not. */
class ReleasesTest {
  private final TableRig tables = new TableRig();
  private final Rig rig = tables.rig;

  @BeforeEach
  void createTable() {
    tables.define(ANA, creation("t"));
  }

  @Test
  void aDroppedTableKeepsItsFilesWhileAJobReadsItUnderAnyLeader() {
    String created = tables.entry("t").getHead().getKey();
    List<String> files = tables.insert("t", 3);
    String head = tables.entry("t").getHead().getKey();
    String query = tables.query(tables.entry("t"));
    tables.define(ANA, tables.write(Action.DROP, "t"));
    rig.passSeconds(30);
    rig.failOver();
    rig.passSeconds(30);
    assertThat(rig.objects).containsAll(files).contains(head);

    tables.workerOf(query).finish();
    rig.passSeconds(10);
    assertThat(rig.status(query).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(rig.objects).doesNotContainAnyElementsOf(files).doesNotContain(head, created);
    assertThat(rig.core.state().catalog().save().getReleasesList()).isEmpty();
  }

  @Test
  void aReaderHoldsUpOnlyTheExpiriesAfterItsVersion() {
    List<String> files = tables.insert("t", 2);
    CatalogRecord stale = tables.entry("t");
    tables.expire("t", files.subList(0, 1));
    tables.query(tables.entry("t"));
    tables.expire("t", files.subList(1, 2));
    rig.passSeconds(10);
    assertThat(rig.objects).doesNotContain(files.get(0)).contains(files.get(1));
    assertThat(rig.status(tables.query(stale)).commit().outcome())
        .isEqualTo(CommitStatus.Outcome.CONFLICT);
  }

  @Test
  void anInsertThatWaitsHoldsUpNoDeletionOfRows() {
    List<String> files = tables.insert("t", 1);
    String insert =
        Rig.idOf(
            rig.plan(
                ANA,
                Rig.idOf(rig.reserve(ANA, "")),
                JobSpec.newBuilder()
                    .setTransaction(
                        TransactionSpec.newBuilder()
                            .addWrites(
                                tables.write(Action.COMMIT, "t").addPrivileges(Right.INSERT))),
                Rig.stage(1),
                Rig.stage(1).addInputs(0).setCommits(true)));
    tables.workerOf(insert);
    tables.expire("t", files);
    rig.passSeconds(10);

    assertThat(rig.status(insert).state()).isEqualTo(JobState.RUNNING);
    assertThat(rig.core.state().catalog().releases().of(tables.entry("t").getId()).getReleased())
        .isPositive();
    assertThat(rig.objects).doesNotContainAnyElementsOf(files);
  }

  @Test
  void anInsertPinsTheHeadThatItsCommitStageWasGranted() {
    String head = tables.entry("t").getHead().getKey();
    tables.workerOf(
        tables.define(ANA, tables.write(Action.COMMIT, "t").addPrivileges(Right.INSERT)));
    tables.define(ANA, tables.write(Action.DROP, "t"));
    rig.passSeconds(10);

    assertThat(rig.objects).contains(head);
  }

  @Test
  void aListCannotReleaseWhatIsNoTablesFile() {
    List<String> others =
        List.of(
            "raw/day.csv",
            Layout.jobFolder("0abc") + "1-w/0.csv",
            Layout.jobFolder(Layout.CATALOG_JOB) + "../0abc/x");
    rig.objects.addAll(others);
    String own = tables.insert("t", 1).getFirst();
    tables.expire("t", Stream.concat(others.stream(), Stream.of(own)).toList());
    rig.passSeconds(10);
    assertThat(rig.objects).containsAll(others).doesNotContain(own);
  }

  @Test
  void anAcceptedLossCancelsDeletionsUntilTheNextExpiry() {
    tables.define(ANA, creation("u"));
    List<String> dropped = tables.insert("u", 1);
    List<String> expired = tables.insert("t", 1);
    tables.expire("t", expired);
    tables.define(ANA, tables.write(Action.DROP, "u"));
    rig.markers.clear();
    assertThat(tables.vouch(Kind.ACCEPT_LOSS)).isInstanceOf(Effect.Vouched.class);
    rig.passSeconds(60);
    assertThat(rig.objects).containsAll(dropped).containsAll(expired);
    assertThat(CancelledDeletions.in(rig.core.state().catalog()).tables())
        .containsExactly(new EntryName("s", "t"));

    tables.expire("t", List.of());
    rig.passSeconds(10);
    assertThat(rig.objects)
        .doesNotContainAnyElementsOf(dropped)
        .doesNotContainAnyElementsOf(expired);
  }

  @Test
  void anExpiryDeletesFilesOnBothSidesOfAMissingCopy() {
    List<String> before = tables.insert("t", 2);
    List<String> within = tables.insert("t", 2);
    rig.loseWithSpare(CatalogObjects.copyKey(tables.entry("t").getHeadFrom()));

    tables.expire("t", List.of(before.getFirst(), within.getFirst()));
    rig.passSeconds(10);

    assertThat(rig.objects)
        .doesNotContain(before.getFirst(), within.getFirst())
        .contains(before.getLast(), within.getLast());
  }

  @Test
  void anExpiryDeletesFilesThoughItsOwnCopyIsLost() {
    List<String> files = tables.insert("t", 2);
    String erased = files.getFirst();
    tables.expire("t", List.of(erased));

    rig.lose(CatalogObjects.copyKey(tables.entry("t").getHeadFrom()));
    rig.passSeconds(60);

    assertThat(rig.objects).contains(files.getLast());
    assertThat(rig.objects).doesNotContain(erased);
  }

  @Test
  void aDropDeletesFilesThoughEveryCopyIsLost() {
    List<String> files = tables.insert("t", 2);
    tables.define(ANA, tables.write(Action.DROP, "t"));

    rig.lose(CatalogObjects.COPIES);
    rig.passSeconds(10);

    assertThat(rig.objects).doesNotContainAnyElementsOf(files);
  }

  @Test
  void aDeletionGoesOnWhenItsMarkerIsTidiedAway() {
    List<String> files = tables.insert("t", 1);
    tables.define(ANA, tables.write(Action.DROP, "t"));
    rig.storageFails = work -> work instanceof Effect.BesideWitness;
    rig.passSeconds(7);
    IntStream.range(0, 20).forEach(number -> tables.define(ANA, creation("t" + number)));
    rig.storageFails = _ -> false;
    rig.passSeconds(5);
    assertThat(rig.objects).doesNotContainAnyElementsOf(files);
  }

  @Test
  void aDeletionThatLacksACopyIsFinishedOnceThatIsPutBack() {
    List<String> files = tables.insert("t", 1);
    String copy = CatalogObjects.copyKey(tables.entry("t").getHeadFrom());
    ByteString bytes = rig.written.remove(copy);
    rig.written.remove(CatalogObjects.spareOf(copy));
    tables.define(ANA, tables.write(Action.DROP, "t"));
    rig.passSeconds(10);
    assertThat(rig.objects).containsAll(files);

    rig.written.put(copy, bytes);
    rig.passSeconds(20);
    assertThat(rig.objects).doesNotContainAnyElementsOf(files);
  }

  @Test
  void aListCannotReleaseAnotherTablesFile() {
    tables.define(ANA, creation("u"));
    String other = tables.insert("u", 1).getFirst();
    String head = tables.entry("u").getHead().getKey();
    String own = tables.insert("t", 1).getFirst();

    tables.expire("t", List.of(other, head, own));
    rig.passSeconds(10);

    assertThat(rig.objects).contains(other, head).doesNotContain(own);
  }
}
