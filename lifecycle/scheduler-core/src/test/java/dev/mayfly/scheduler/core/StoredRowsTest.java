package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.TableRig.creation;
import static dev.mayfly.scheduler.core.TableRig.name;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.ReadSpec;
import dev.mayfly.proto.Right;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.proto.WriteSpec.Action;
import dev.mayfly.proto.WriteSpec.Kind;
import dev.mayfly.scheduler.api.catalog.CommitStatus;
import dev.mayfly.scheduler.api.catalog.Read;
import dev.mayfly.scheduler.api.catalog.Transaction;
import dev.mayfly.scheduler.core.catalog.ApiForms;
import dev.mayfly.scheduler.core.catalog.CatalogView;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Bo has stored rows of Ana's table through a view of his, and Ana has then revoked his right. */
class StoredRowsTest {
  private static final Event.Caller BO = new Event.Caller("bo", false);

  private final TableRig tables = new TableRig();

  @BeforeEach
  void storeAndRevoke() {
    tables.define(ANA, creation("t"));
    tables.define(ANA, toBo(Action.GRANT, "", Right.CREATE));
    tables.define(ANA, toBo(Action.GRANT, "t", Right.SELECT));
    tables.define(BO, creation("v").setKind(Kind.VIEW).addViewReads(name("t")));
    tables.define(BO, creation("m").setKind(Kind.MATERIALIZED_VIEW).addViewReads(name("v")));
    refresh("m", "v", "t");
    assertThat(boMayRead()).isTrue();
    tables.define(ANA, toBo(Action.REVOKE, "t", Right.SELECT));
    assertThat(boMayRead()).isFalse();
  }

  @Test
  void replacingTheViewOpensThemOnlyAfterARefresh() {
    tables.define(BO, replacement("v").setKind(Kind.VIEW));
    assertThat(boMayRead()).isFalse();

    tables.define(ANA, replacement("t"));
    assertThat(boMayRead()).isFalse();

    refresh("m", "v");
    assertThat(boMayRead()).isTrue();
  }

  @Test
  void takingTheTablesOldNameDoesNotOpenThem() {
    tables.define(ANA, tables.write(Action.RENAME, "t").setNewName(name("moved")));
    tables.define(BO, creation("t"));
    assertThat(boMayRead()).isFalse();

    tables.define(ANA, tables.write(Action.DROP, "moved"));
    assertThat(boMayRead()).isFalse();

    refresh("m", "v", "t");
    assertThat(boMayRead()).isTrue();
  }

  @Test
  void droppingTheTableDoesNotOpenThem() {
    tables.define(ANA, tables.write(Action.DROP, "t"));
    assertThat(boMayRead()).isFalse();

    tables.define(BO, creation("t"));
    assertThat(boMayRead()).isFalse();
  }

  @Test
  void renamingTheTableInMidRefreshDoesNotEscapeARevoke() {
    tables.define(ANA, toBo(Action.GRANT, "t", Right.SELECT));
    String refresh = beginRefresh("m", "v", "t");
    tables.define(ANA, tables.write(Action.RENAME, "t").setNewName(name("moved")));
    tables.commit(refresh, 1, List.of());
    assertThat(tables.rig.status(refresh).commit().outcome())
        .isEqualTo(CommitStatus.Outcome.COMMITTED);
    tables.define(ANA, toBo(Action.REVOKE, "moved", Right.SELECT));
    assertThat(boMayRead()).isFalse();

    tables.define(ANA, tables.write(Action.RENAME, "moved").setNewName(name("t")));
    tables.define(ANA, toBo(Action.GRANT, "t", Right.SELECT));
    refresh("m", "v", "t");
    assertThat(boMayRead()).isTrue();
  }

  @Test
  void aRefreshWhoseTableIsReplacedMeetsAConflict() {
    tables.define(ANA, toBo(Action.GRANT, "t", Right.SELECT));
    String refresh = beginRefresh("m", "v", "t");
    tables.define(ANA, replacement("t"));

    assertThat(tables.rig.status(refresh).commit().outcome())
        .isEqualTo(CommitStatus.Outcome.CONFLICT);
  }

  @Test
  void aRefreshCannotCopyThemFromItself() {
    tables.define(ANA, toBo(Action.GRANT, "t", Right.SELECT));
    tables.define(BO, replacement("v").setKind(Kind.VIEW).addViewReads(name("m")));
    tables.define(ANA, toBo(Action.REVOKE, "t", Right.SELECT));

    assertThat(tables.rig.status(beginRefresh("m", "v")).commit().outcome())
        .isEqualTo(CommitStatus.Outcome.DENIED);
  }

  private WriteSpec.Builder replacement(String entry) {
    return creation(entry).setId(tables.entry(entry).getId());
  }

  private WriteSpec.Builder toBo(Action action, String entry, Right right) {
    return tables.write(action, entry).setUser("bo").addPrivileges(right);
  }

  private void refresh(String... reads) {
    tables.commit(beginRefresh(reads), 1, List.of());
  }

  private String beginRefresh(String... reads) {
    TransactionSpec.Builder refresh =
        TransactionSpec.newBuilder().addWrites(tables.write(Action.COMMIT, "m"));
    for (String read : reads) {
      var entry = tables.entry(read);
      refresh.addReads(ReadSpec.newBuilder().setId(entry.getId()).setVersion(entry.getVersion()));
    }
    return tables.submit(BO, refresh);
  }

  private boolean boMayRead() {
    return new CatalogView(tables.rig.core.state().catalog().served())
        .rightsOf(BO)
        .denial(Transaction.reading(List.of(Read.of(ApiForms.of(tables.entry("m"))))))
        .isEmpty();
  }
}
