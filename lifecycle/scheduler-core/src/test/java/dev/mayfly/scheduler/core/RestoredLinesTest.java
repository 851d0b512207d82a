package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.TableRig.creation;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.CatalogRecord;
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
    TableRig earlier = TableRig.beforeTheRaise();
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
