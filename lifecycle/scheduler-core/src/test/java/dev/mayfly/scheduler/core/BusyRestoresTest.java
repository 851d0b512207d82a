package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.TableRig.creation;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.LogEntry;
import dev.mayfly.proto.NameSpec;
import dev.mayfly.proto.Right;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.proto.WriteSpec.Action;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.protocol.MarkerKey;
import dev.mayfly.scheduler.core.Event.Vouch.Kind;
import dev.mayfly.scheduler.core.catalog.CancelledDeletions;
import dev.mayfly.testports.KnownBug;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup takes the disk's place while the cluster is at work, or its acceptance is cut short. */
class BusyRestoresTest {
  private static final String ROUND = "round";

  private final TableRig tables = new TableRig();
  private final Rig rig = tables.rig;

  @BeforeEach
  void createTable() {
    tables.define(ANA, creation("t"));
  }

  /** Copies and marks follow the success, so their commit is among those that are given up. */
  @ParameterizedTest
  @CsvSource({
    MarkerKey.PREFIX + ",1,1",
    ROUND + ",0,0",
    ROUND + ",1,1",
    CatalogObjects.COPIES + ",0,1",
    CatalogObjects.COPIES + ",1,2",
    CatalogObjects.MARKS + ",0,1"
  })
  void whatTheLeaderStillWritesThereDoesNotCount(String prefix, int insertsBetween, int givenUp) {
    var head = tables.entry("t").getHead();
    Runnable backup = rig.backUpBucket();
    for (int insert = 0; insert < insertsBetween; insert++) {
      tables.insert("t", 1);
    }
    replaceTableWhileRestoring(backup, prefix);

    assertThat(accept()).filteredOn(line -> line.startsWith("commit")).hasSize(givenUp);
    assertThat(tables.entry("t").getHead()).isEqualTo(head);
    rig.loseLog();
    accept();
    assertThat(tables.entry("t").getHead()).isEqualTo(head);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theNextLeaderNamesWhatWasGivenUp(boolean hadFinished) {
    Runnable backup = rig.backUpBucket();
    String lost = tables.define(ANA, creation("u"));
    backup.run();
    rig.storageFails = _ -> !hadFinished && rig.core.state().catalog().era() > 0;
    assertThat(tables.vouch(Kind.ACCEPT_LOSS) != null).isEqualTo(hadFinished);
    rig.failOver();
    rig.storageFails = _ -> false;
    rig.passSeconds(1);

    assertThat(accept()).filteredOn(line -> line.contains(lost)).hasSize(1);
  }

  @Test
  void aTableThatWasMovedOutOfASchemaDoesNotGoBackToThatOnesReaders() {
    NameSpec.Builder other = NameSpec.newBuilder().setSchema("other");
    tables.define(ANA, WriteSpec.newBuilder().setName(other).setKind(WriteSpec.Kind.SCHEMA));
    tables.define(ANA, reading("", "bo"));
    tables.define(ANA, reading("", "cy"));
    tables.define(ANA, reading("t", "cy"));
    Runnable backup = rig.backUpBucket();
    tables.define(ANA, tables.write(Action.RENAME, "t").setNewName(other.setName("t")));
    backup.run();

    assertThat(accept()).anyMatch(line -> line.endsWith("to bo"));
    assertThat(tables.entry("").getGrantsList()).extracting("grantee").containsExactly("cy");
    assertThat(tables.entry("").getOwner()).isEqualTo("ana");
  }

  @Test
  void aLostCommitIsNamedWithItsStatement() {
    Runnable backup = rig.backUpBucket();
    JobSpec.Builder spec =
        JobSpec.newBuilder()
            .setName("query")
            .setSource("try 1: recipe\n" + "DELETE FROM t\nWHERE id = 7")
            .setTransaction(
                TransactionSpec.newBuilder().addWrites(tables.write(WriteSpec.Action.COMMIT, "t")));
    String job = Rig.idOf(rig.reserve(ANA, ""));
    rig.plan(ANA, job, spec, Rig.stage(1).setCommits(true));
    tables.commit(job, 1, List.of());
    backup.run();

    assertThat(accept()).anyMatch(line -> line.endsWith(": DELETE FROM t WHERE id = 7"));
  }

  @Test
  void aLostCommitIsNamedWithItsTable() {
    Runnable backup = rig.backUpBucket();
    tables.insert("t", 1);
    backup.run();

    assertThat(accept()).anyMatch(line -> line.contains(", to s.t"));
  }

  @ParameterizedTest
  @ValueSource(strings = {ROUND, CatalogObjects.COPIES})
  void aLateCopyDoesNoHarmThoughTheLogIsLostToo(String prefix) {
    String head = tables.entry("t").getHead().getKey();
    Runnable backup = rig.backUpBucket();
    replaceTableWhileRestoring(backup, prefix);
    rig.loseLog();

    tables.vouch(Kind.GIVE_UP_COMMITS);

    rig.passSeconds(10);
    assertThat(tables.entry("t").getHead().getKey()).isEqualTo(head);
    assertThat(rig.objects).contains(head);
  }

  @Test
  void norDoTheLateCopiesOfAnInsertAndADrop() {
    tables.define(ANA, creation("u"));
    var head = tables.entry("t").getHead();
    Runnable backup = rig.backUpBucket();
    rig.storageFails =
        work -> work instanceof Effect.Put put && put.key().startsWith(CatalogObjects.COPIES);
    tables.insert("t", 1);
    tables.define(ANA, tables.write(Action.DROP, "u"));
    rig.failOver();
    rig.passSeconds(1);
    backup.run();
    rig.storageFails = _ -> false;
    rig.passSeconds(20);
    assertThat(rig.objects).filteredOn(key -> key.startsWith(CatalogObjects.COPIES)).hasSize(5);
    rig.loseLog();

    tables.vouch(Kind.GIVE_UP_COMMITS);

    assertThat(tables.entry("t").getHead()).isEqualTo(head);
    assertThat(tables.entry("u")).isNotNull();
  }

  @Test
  void theFilesOfACommitThatWasGivenUpGoWithTheirTable() {
    List<String> files = tables.insert("t", 2);
    rig.objects.remove(files.getFirst());
    rig.loseLog();
    tables.vouch(Kind.GIVE_UP_COMMITS);

    tables.define(ANA, tables.write(Action.DROP, "t"));
    rig.passSeconds(10);

    assertThat(tables.entry("t")).isNull();
    KnownBug.shows(
        "objects-that-no-sweep-finds",
        "not to contain",
        () -> assertThat(rig.objects).doesNotContain(files.getLast()));
  }

  @Test
  void theDeletionOfTheOnlyTableCanBeRenewed() {
    List<String> files = tables.insert("t", 1);
    tables.define(ANA, tables.write(Action.DROP, "t"));
    rig.loseLog();
    accept();

    rig.core.apply(
        LogEntry.newBuilder()
            .setFormatVersion(rig.core.state().level())
            .addRecords(CancelledDeletions.renewal(rig.core.state()).orElseThrow())
            .build(),
        rig.now);
    rig.passSeconds(10);

    assertThat(rig.objects).doesNotContainAnyElementsOf(files);
    assertThat(CancelledDeletions.renewal(rig.core.state())).isEmpty();
  }

  /** The backup is mounted just before the first write of a round, or under some prefix. */
  private void replaceTableWhileRestoring(Runnable backup, String prefix) {
    rig.storageFails =
        work -> {
          if (prefix.equals(ROUND)
              ? Rig.writesRound(work)
              : work instanceof Effect.Put put && put.key().startsWith(prefix)) {
            backup.run();
            rig.storageFails = _ -> false;
          }
          return false;
        };
    tables.submit(
        ANA,
        TransactionSpec.newBuilder()
            .setKey("key")
            .addWrites(creation("t").setId(tables.entry("t").getId())));
    rig.passSeconds(6);
    assertThat(tables.vouch(Kind.LOOK)).isInstanceOf(Effect.Refuse.class);
  }

  private WriteSpec.Builder reading(String table, String user) {
    return tables.write(Action.GRANT, table).setUser(user).addPrivileges(Right.SELECT);
  }

  private List<String> accept() {
    Effect answer = tables.vouch(Kind.ACCEPT_LOSS);
    assertThat(answer).isInstanceOf(Effect.Vouched.class);
    return ((Effect.Vouched) answer).givenUp();
  }
}
