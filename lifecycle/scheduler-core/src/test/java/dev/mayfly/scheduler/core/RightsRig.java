package dev.mayfly.scheduler.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.NameSpec;
import dev.mayfly.proto.ReadSpec;
import dev.mayfly.proto.Right;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.proto.WriteSpec.Action;
import dev.mayfly.proto.WriteSpec.Kind;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.CommitStatus;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.core.catalog.CatalogView;
import java.util.List;
import org.junit.jupiter.params.provider.Arguments;

/** Sends several users' statements to a {@link TableRig}, as a gateway would plan them. */
final class RightsRig {
  static final Event.Caller CY = new Event.Caller("cy", false);

  final TableRig tables;
  final Rig rig;

  RightsRig() {
    this(new TableRig());
  }

  RightsRig(TableRig tables) {
    this.tables = tables;
    this.rig = tables.rig;
  }

  /** With ana's table {@code t}, which the role {@code team} may pass on. */
  static RightsRig withATeam(TableRig tables) {
    RightsRig sql = new RightsRig(tables);
    sql.run(Rig.ANA, TableRig.creation("t"));
    sql.run(TableRig.ROOT, sql.write(Action.CREATE, "@team"));
    sql.run(Rig.ANA, sql.right(Action.GRANT, "t", "team").setGrantOption(true));
    return sql;
  }

  /** The entry on which a user holds the option, the one that he grants, and to whom. */
  static List<Arguments> waysToPassOn() {
    return List.of(
        Arguments.of("t", "t", "public"),
        Arguments.of("t", "t", "cy"),
        Arguments.of("", "", "public"),
        Arguments.of("", "t", "cy"),
        Arguments.of("@team", "t", "public"),
        Arguments.of("@team", "@team", "cy"));
  }

  /** A name with {@code @} is a role's, and the empty one is the schema's. */
  WriteSpec.Builder write(Action action, String entry) {
    if (!entry.startsWith("@")) {
      return tables.write(action, entry);
    }
    NameSpec role = NameSpec.newBuilder().setName(entry.substring(1)).build();
    CatalogRecord found = rig.core.state().catalog().served().byName(role);
    return WriteSpec.newBuilder()
        .setAction(action)
        .setKind(Kind.ROLE)
        .setName(role)
        .setId(found == null ? "" : found.getId());
  }

  void run(Event.Caller user, WriteSpec.Builder write) {
    String job = tables.define(user, write);
    if (rig.sealsAsAtLevelFive) {
      // No trace of the grantors reaches the log, so each change of rights waits for another.
      rig.passSeconds(1);
    }
    assertThat(outcomeOf(job)).isEqualTo(CommitStatus.Outcome.COMMITTED);
  }

  /** Grants or revokes SELECT, or the membership of a role. */
  WriteSpec.Builder right(Action action, String entry, String user) {
    return write(action, entry)
        .setUser(user)
        .addPrivileges(entry.startsWith("@") ? Right.MEMBER : Right.SELECT);
  }

  void rename(String from, String to) {
    run(TableRig.ROOT, write(Action.RENAME, from).setNewName(TableRig.name(to)));
  }

  /** Reads the first entry, and the others through it. */
  TransactionSpec.Builder reading(String... entries) {
    TransactionSpec.Builder transaction = TransactionSpec.newBuilder().setUntrusted(true);
    for (String name : entries) {
      CatalogRecord entry = tables.entry(name);
      transaction.addReads(
          ReadSpec.newBuilder()
              .setId(entry.getId())
              .setVersion(entry.getVersion())
              .setName(entry.getName())
              .setIndirect(transaction.getReadsCount() > 0));
    }
    return transaction;
  }

  String query(Event.Caller user, TransactionSpec.Builder reads) {
    String job = Rig.idOf(rig.reserve(user, "out" + rig.nextNumber()));
    return Rig.idOf(rig.plan(user, job, JobSpec.newBuilder().setTransaction(reads), Rig.stage(1)));
  }

  boolean mayRead(Event.Caller user, String entry) {
    List<EntryName> names = List.of(new EntryName("s", entry));
    return CatalogView.read(
            rig.core.state().catalog(), user, CatalogRequest.selecting(names, names))
        .denial()
        .isEmpty();
  }

  /** Null while the job runs. */
  CommitStatus.Outcome outcomeOf(String job) {
    JobStatus status = rig.status(job);
    return status.state().ended() ? status.commit().outcome() : null;
  }
}
