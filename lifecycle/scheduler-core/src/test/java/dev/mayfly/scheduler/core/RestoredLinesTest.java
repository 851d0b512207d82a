package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.TableRig.creation;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.GrantRecord;
import dev.mayfly.proto.NameSpec;
import dev.mayfly.proto.Right;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.proto.WriteSpec.Action;
import dev.mayfly.proto.WriteSpec.Kind;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.testports.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore follows an entry through all that has become of it since the backup. */
class RestoredLinesTest {
  private static final Event.Caller ROOT = new Event.Caller("root", true);

  private final TableRig tables = new TableRig();
  private final Rig rig = tables.rig;
  private NameSpec name = TableRig.name("t");

  @ParameterizedTest
  @CsvSource({
    "move replace, 0",
    "replace move, 0",
    "replace move replace replace, 0",
    "move replace drop, 0",
    "move drop create, 0",
    "move replace rename, 0",
    "replace rename replace, 1",
    "replace drop create, 1",
    "move replace return, 1"
  })
  void aSchemaKeepsItsReaderOnlyIfTheTableHasNotLeftIt(String steps, int grants) {
    tables.define(ANA, creation("t"));
    tables.define(ANA, tables.write(Action.GRANT, "").setUser("bo").addPrivileges(Right.SELECT));

    restoreAfter(steps, Kind.TABLE);

    assertThat(tables.entry("").getGrantsList()).hasSize(grants);
  }

  @ParameterizedTest
  @CsvSource({
    "give replace, ''",
    "replace give replace, ''",
    "give replace rename, ''",
    "give replace drop, ''",
    "replace, ana",
    "replace rename replace, ana",
    "replace drop, ana"
  })
  void aViewKeepsItsOwnerOnlyIfItWasNotGivenAway(String steps, String owner) {
    tables.define(ANA, creation("t").setKind(Kind.VIEW));

    restoreAfter(steps, Kind.VIEW);

    assertThat(tables.entry("t").getOwner()).isEqualTo(owner);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"give rename replace", "rename replace give", "replace give rename replace"})
  void aTableThatWasGivenAwayHasNoOwner(String steps) {
    tables.define(ANA, creation("t"));

    restoreAfter(steps, Kind.TABLE);

    assertThat(tables.entry("t").getOwner()).isEmpty();
  }

  @Test
  void anEntryThatLeftNoTraceInTheLogDoesNotGoBackToItsFormerOwner() {
    TableRig earlier = TableRig.sealedAtLevelFive();
    earlier.define(ANA, creation("t"));
    Runnable backup = earlier.rig.backUpBucket();
    earlier.define(ROOT, earlier.write(Action.SET_OWNER, "t").setUser("bo"));
    earlier.define(ROOT, earlier.write(Action.DROP, "t"));
    backup.run();

    earlier.vouch(Event.Vouch.Kind.ACCEPT_LOSS);

    String owner = earlier.entry("t").getOwner();
    KnownBug.shows(
        "restore-gives-back-a-moved-and-replaced-table", "ana", () -> assertThat(owner).isEmpty());
  }

  @Test
  void aBetterBackupKeepsAGrantThatTwoAcceptancesGaveUp() {
    tables.define(ANA, creation("t"));
    Runnable worse = rig.backUpBucket();
    tables.define(ANA, tables.write(Action.GRANT, "t").setUser("bo").addPrivileges(Right.SELECT));
    Runnable better = rig.backUpBucket();
    byte[] log = rig.core.snapshot();
    restore(worse);
    rig.restartFrom(log);
    restore(() -> {});

    restore(better);

    assertThat(tables.entry("t").getGrantsList()).hasSize(1);
  }

  @Test
  void soItDoesIfTheLogWentBackToBetweenTwoChangesOfRights() {
    tables.define(ANA, creation("t"));
    Runnable worse = rig.backUpBucket();
    tables.define(ANA, right(Action.GRANT, "t", "bo"));
    byte[] log = rig.core.snapshot();
    tables.define(ANA, right(Action.GRANT, "t", "cy"));
    Runnable better = rig.backUpBucket();
    restore(worse);
    rig.restartFrom(log);
    restore(() -> {});

    restore(better);

    KnownBug.shows(
        "better-backup-loses-a-grant-after-two-restores",
        "bo cy",
        () -> assertThat(grantees()).isEqualTo("bo cy"));
  }

  @ParameterizedTest
  @CsvSource({"revoke, false", "revoke, true", "give, false"})
  void aRightStaysTakenThoughABackupWasTriedInWhichItsTableIsDropped(
      String step, boolean viaEmpty) {
    tables.define(ANA, creation("other"));
    Runnable sunday = rig.backUpBucket();
    createForBo("t");
    tables.define(ANA, right(Action.GRANT, "t", "cy"));
    Runnable monday = rig.backUpBucket();
    tables.define(ANA, tables.write(Action.DROP, "t"));
    Runnable tuesday = rig.backUpBucket();
    restore(monday);
    boolean revokes = step.equals("revoke");
    tables.define(ROOT, revokes ? right(Action.REVOKE, "t", "bo") : write(step, Kind.TABLE));
    if (viaEmpty) {
      restore(sunday);
    }
    restore(tuesday);

    restore(monday);

    assertThat(tables.entry("t").getOwner()).isEqualTo(revokes ? "ana" : "");
    assertThat(grantees()).isEqualTo(viaEmpty ? "" : revokes ? "cy" : "bo cy");
  }

  @ParameterizedTest
  @CsvSource({
    "revoke:n drop:t n:t, ''",
    "drop:t revoke:n n:m m:t, ''",
    "revoke:n t:old n:t drop:old, ''",
    "revoke:n revoke:t grant:t drop:t n:t, ''",
    "revoke:n drop:t n:t grant:t, bo",
    "revoke:n drop:t n:m, bo",
    "drop:t n:t, bo"
  })
  void aRevocationFollowsItsTableToTheNameThatItTakes(String steps, String left) {
    restoreAfterSwap(steps);

    assertThat(grantees()).isEqualTo(left);
  }

  @ParameterizedTest
  @ValueSource(strings = {"t:old n:t revoke:t", "drop:t n:t t:u revoke:u"})
  void aRevocationHoldsForEveryTableThatHadTheName(String steps) {
    restoreAfterSwap(steps);

    String left = grantees();
    KnownBug.shows(
        "restore-undoes-a-revocation-after-a-rename", "bo", () -> assertThat(left).isEmpty());
  }

  @Test
  void aRevocationOnANamesakeHoldsThoughSuchABackupWasTried() {
    createForBo("t");
    tryABackupWithoutTheTableAfter(
        () -> {
          tables.define(ANA, tables.write(Action.DROP, "t"));
          createForBo("t");
          tables.define(ANA, right(Action.REVOKE, "t", "bo"));
        });

    assertThat(grantees()).isEmpty();
  }

  @Test
  void aSchemaLosesItsReaderAfterAMoveThoughSuchABackupWasTried() {
    NameSpec vault = NameSpec.newBuilder().setSchema("vault").build();
    tables.define(ANA, creation("t"));
    tables.define(ANA, WriteSpec.newBuilder().setName(vault).setKind(Kind.SCHEMA));
    tables.define(ANA, right(Action.GRANT, "", "bo"));
    tryABackupWithoutTheTableAfter(() -> tables.define(ROOT, write("move", Kind.TABLE)));

    var left = tables.entry("").getGrantsList();
    KnownBug.shows("second-backup-undoes-a-revocation", "bo", () -> assertThat(left).isEmpty());
  }

  private void tryABackupWithoutTheTableAfter(Runnable change) {
    Runnable monday = rig.backUpBucket();
    tables.define(ANA, tables.write(Action.DROP, "t"));
    Runnable tuesday = rig.backUpBucket();
    restore(monday);
    change.run();
    restore(tuesday);
    restore(monday);
  }

  /** A step is an action and its table, or the two names of a rename. */
  private void restoreAfterSwap(String steps) {
    createForBo("t");
    Runnable backup = rig.backUpBucket();
    createForBo("n");
    for (String step : steps.split(" ", -1)) {
      String[] words = step.split(":", -1);
      WriteSpec.Builder write =
          switch (words[0]) {
            case "grant" -> right(Action.GRANT, words[1], "bo");
            case "revoke" -> right(Action.REVOKE, words[1], "bo");
            case "drop" -> tables.write(Action.DROP, words[1]);
            default -> tables.write(Action.RENAME, words[0]).setNewName(TableRig.name(words[1]));
          };
      assertThat(rig.status(tables.define(ANA, write)).state()).isEqualTo(JobState.SUCCEEDED);
    }
    restore(backup);
  }

  private void createForBo(String table) {
    tables.define(ANA, creation(table));
    tables.define(ANA, right(Action.GRANT, table, "bo"));
  }

  private WriteSpec.Builder right(Action action, String table, String user) {
    return tables.write(action, table).setUser(user).addPrivileges(Right.SELECT);
  }

  private String grantees() {
    return String.join(
        " ", tables.entry("t").getGrantsList().stream().map(GrantRecord::getGrantee).toList());
  }

  private void restoreAfter(String steps, Kind kind) {
    NameSpec vault = NameSpec.newBuilder().setSchema("vault").build();
    tables.define(ANA, WriteSpec.newBuilder().setName(vault).setKind(Kind.SCHEMA));
    Runnable backup = rig.backUpBucket();
    for (String step : steps.split(" ", -1)) {
      assertThat(rig.status(tables.define(ROOT, write(step, kind))).state())
          .isEqualTo(JobState.SUCCEEDED);
    }
    restore(backup);
  }

  private void restore(Runnable backup) {
    backup.run();
    assertThat(tables.vouch(Event.Vouch.Kind.ACCEPT_LOSS)).isInstanceOf(Effect.Vouched.class);
  }

  private WriteSpec.Builder write(String step, Kind kind) {
    CatalogRecord entry = rig.core.state().catalog().served().byName(name);
    String id = entry == null ? "" : entry.getId();
    WriteSpec.Builder write = WriteSpec.newBuilder().setName(name).setId(id);
    return switch (step) {
      case "create", "replace" ->
          creation("t")
              .setName(name)
              .setId(id)
              .setKind(kind)
              .setUser(kind == Kind.VIEW || entry == null ? "" : entry.getOwner());
      case "give" -> write.setAction(Action.SET_OWNER).setUser("bo");
      case "drop" -> write.setAction(Action.DROP);
      case "move" -> renaming(write, name.toBuilder().setSchema("vault"));
      case "return" -> renaming(write, name.toBuilder().setSchema("s"));
      case "rename" -> renaming(write, name.toBuilder().setName("u"));
      default -> throw new IllegalArgumentException(step);
    };
  }

  private WriteSpec.Builder renaming(WriteSpec.Builder write, NameSpec.Builder next) {
    name = next.build();
    return write.setAction(Action.RENAME).setNewName(name);
  }
}
