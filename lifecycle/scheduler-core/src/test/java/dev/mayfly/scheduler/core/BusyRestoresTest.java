package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.TableRig.creation;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.NameSpec;
import dev.mayfly.proto.Right;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.proto.WriteSpec.Action;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.protocol.MarkerKey;
import dev.mayfly.scheduler.core.Event.Vouch.Kind;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup takes the disk's place while the cluster is at work, or its acceptance is cut short. */
class BusyRestoresTest {
  private final TableRig tables = new TableRig();
  private final Rig rig = tables.rig;

  @BeforeEach
  void createTable() {
    tables.define(ANA, creation("t"));
  }

  @ParameterizedTest
  @CsvSource({
    MarkerKey.PREFIX + ",1",
    CatalogObjects.COPIES + ",0",
    CatalogObjects.COPIES + ",1",
    CatalogObjects.MARKS + ",0"
  })
  void whatTheLeaderStillWritesThereDoesNotCount(String prefix, int insertsBetween) {
    var head = tables.entry("t").getHead();
    Runnable backup = rig.backUpBucket();
    for (int insert = 0; insert < insertsBetween; insert++) {
      tables.insert("t", 1);
    }
    rig.storageFails =
        work -> {
          if (work instanceof Effect.Put put && put.key().startsWith(prefix)) {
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

    assertThat(accept()).filteredOn(line -> line.startsWith("commit")).hasSize(insertsBetween);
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

  private WriteSpec.Builder reading(String table, String user) {
    return tables.write(Action.GRANT, table).setUser(user).addPrivileges(Right.SELECT);
  }

  private List<String> accept() {
    Effect answer = tables.vouch(Kind.ACCEPT_LOSS);
    assertThat(answer).isInstanceOf(Effect.Vouched.class);
    return ((Effect.Vouched) answer).givenUp();
  }
}
