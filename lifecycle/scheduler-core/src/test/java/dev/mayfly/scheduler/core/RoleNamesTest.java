package dev.mayfly.scheduler.core;

import static dev.mayfly.proto.WriteSpec.Action.CREATE;
import static dev.mayfly.proto.WriteSpec.Action.DROP;
import static dev.mayfly.proto.WriteSpec.Action.GRANT;
import static dev.mayfly.proto.WriteSpec.Action.SET_OWNER;
import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static dev.mayfly.scheduler.core.TableRig.ROOT;
import static dev.mayfly.scheduler.core.TableRig.creation;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.catalog.CommitStatus;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No right passes from one holder of a name to the next by way of a role. */
class RoleNamesTest {
  private static RightsRig withATeam(TableRig tables) {
    var sql = new RightsRig(tables);
    sql.run(ANA, creation("t"));
    sql.run(ROOT, sql.write(CREATE, "@team"));
    return sql;
  }

  private static String submit(RightsRig sql, WriteSpec.Builder... writes) {
    TransactionSpec.Builder transaction = TransactionSpec.newBuilder();
    List.of(writes).forEach(transaction::addWrites);
    return sql.tables.submit(ROOT, transaction);
  }

  private static String refusalOf(RightsRig sql, WriteSpec.Builder... writes) {
    JobStatus job = sql.rig.status(submit(sql, writes));
    assertThat(job.failure()).as("its failure").isNotNull();
    return job.failure().message();
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "", "@readers"})
  void aDroppedRolesGrantsGoWithIt(String granted) {
    RightsRig sql = withATeam(new TableRig());
    sql.run(ROOT, sql.write(CREATE, "@readers"));
    sql.run(ANA, sql.right(GRANT, "t", "readers"));
    sql.run(ANA, sql.right(GRANT, "t", "cy"));
    sql.run(ROOT, sql.right(GRANT, granted, "team"));

    sql.run(ROOT, sql.write(DROP, "@team"));

    assertThat(sql.mayRead(new Event.Caller("Team", false), "t")).isFalse();
    sql.run(ROOT, sql.write(CREATE, "@team"));
    sql.run(ROOT, sql.right(GRANT, "@team", "bo"));
    assertThat(sql.mayRead(BO, "t")).isFalse();
    assertThat(sql.mayRead(RightsRig.CY, "t")).isTrue();
  }

  @Test
  void aRoleThatOwnsSomethingStays() {
    RightsRig sql = withATeam(new TableRig());
    sql.run(ROOT, sql.write(SET_OWNER, "t").setUser("team"));

    assertThat(refusalOf(sql, sql.write(DROP, "@team"))).contains("owns s.t");

    sql.run(ROOT, sql.write(SET_OWNER, "t").setUser("ana"));
    sql.run(ROOT, sql.write(DROP, "@team"));
  }

  @Test
  void noRoleTakesANameThatHasRights() {
    RightsRig sql = withATeam(new TableRig());
    sql.run(ANA, sql.right(GRANT, "t", "kim"));
    sql.run(ROOT, sql.write(SET_OWNER, "t").setUser("Sam"));

    assertThat(refusalOf(sql, sql.write(CREATE, "@sam"))).contains("owns s.t");
    assertThat(refusalOf(sql, sql.write(CREATE, "@kim"))).contains("has a grant on s.t");
  }

  @Test
  void eachStepOfATransactionIsJudgedAfterTheEarlierOnes() {
    RightsRig sql = withATeam(new TableRig());
    WriteSpec.Builder drop = sql.write(DROP, "@team");
    WriteSpec.Builder give = sql.write(SET_OWNER, "t").setUser("team");

    assertThat(refusalOf(sql, give, drop)).contains("owns s.t");

    sql.run(ROOT, give);
    String job = submit(sql, sql.write(SET_OWNER, "t").setUser("ana"), drop);
    assertThat(sql.outcomeOf(job)).isEqualTo(CommitStatus.Outcome.COMMITTED);
  }
}
