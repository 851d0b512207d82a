package dev.mayfly.scheduler.core;

import static dev.mayfly.proto.WriteSpec.Action.COMMIT;
import static dev.mayfly.proto.WriteSpec.Action.GRANT;
import static dev.mayfly.proto.WriteSpec.Action.REVOKE;
import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static dev.mayfly.scheduler.core.RightsRig.CY;
import static dev.mayfly.scheduler.core.TableRig.creation;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.Right;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.scheduler.api.catalog.CommitStatus.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whom the key of a user who is not trusted binds. */
class SharedKeysTest {
  private static final Event.Caller DI = new Event.Caller("di", false);

  private final RightsRig sql = new RightsRig();

  @BeforeEach
  void create() {
    sql.run(ANA, creation("t"));
    sql.run(ANA, creation("cys").setUser("cy"));
    sql.run(ANA, sql.right(GRANT, "t", "di").addPrivileges(Right.INSERT));
    sql.run(ANA, sql.right(GRANT, "t", "bo").addPrivileges(Right.INSERT));
  }

  @ParameterizedTest
  @CsvSource({"other, ''", "other, cys", "load, ''"})
  void aStrangerCannotSpendTheKeyOfALoad(String statement, String table) {
    assertThat(send(CY, statement, table)).isEqualTo(Outcome.COMMITTED);

    assertThat(send(ANA, "load", "t")).isEqualTo(Outcome.COMMITTED);

    for (boolean anotherLeads : List.of(false, true)) {
      if (anotherLeads) {
        sql.rig.failOver();
      }
      assertThat(send(ANA, "load", "t")).isEqualTo(Outcome.REPEAT);
      assertThat(send(BO, "load", "t")).isEqualTo(Outcome.REPEAT);
      assertThat(send(BO, "edited", "t")).isEqualTo(Outcome.KEY_SPENT);
      assertThat(send(CY, statement, table)).isEqualTo(Outcome.REPEAT);
      assertThat(send(CY, "third", "")).isEqualTo(Outcome.KEY_SPENT);
    }
    assertThat(sql.rig.objects).filteredOn(key -> key.startsWith(CatalogObjects.MARKS)).hasSize(2);
  }

  @Test
  void aRetryStaysARepeatWhenRightsChange() {
    send(CY, "other", "cys");
    send(BO, "load", "t");
    sql.run(ANA, sql.right(GRANT, "t", "cy").addPrivileges(Right.INSERT));
    assertThat(send(ANA, "load", "t")).isEqualTo(Outcome.REPEAT);

    sql.run(ANA, sql.right(REVOKE, "t", "cy").addPrivileges(Right.INSERT));
    sql.run(ANA, sql.right(REVOKE, "t", "bo").addPrivileges(Right.INSERT));

    assertThat(send(ANA, "load", "t")).isEqualTo(Outcome.REPEAT);
    assertThat(send(ANA, "edited", "t")).isEqualTo(Outcome.KEY_SPENT);
  }

  /** The owner of the stranger's schema, or a trusted user, whose key counts for him. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStrangersRunningJobDoesNotDelayAStatement(boolean isTrusted) {
    String strangers = start(CY, "other", "cys");
    String own = sql.tables.submit(ANA, load(creation("u")).setUntrusted(!isTrusted));
    sql.rig.passSeconds(10);

    assertThat(sql.outcomeOf(own)).isEqualTo(Outcome.COMMITTED);
    assertThat(sql.outcomeOf(strangers)).isEqualTo(Outcome.KEY_SPENT);
    assertThat(send(CY, "other", "cys")).isEqualTo(Outcome.KEY_SPENT);
    assertThat(sql.rig.objects).filteredOn(key -> key.startsWith(CatalogObjects.MARKS)).hasSize(1);
  }

  @Test
  void theStrangersJobCommitsIfTheStatementThatOvertookItFails() {
    String strangers = start(CY, "other", "cys");
    String own = sql.tables.submit(ANA, load(sql.write(COMMIT, "t")).setUntrusted(false));
    sql.rig.passSeconds(2);
    sql.tables.commit(strangers, 1, List.of());
    sql.rig.passSeconds(10);
    assertThat(sql.outcomeOf(strangers)).isNull();

    sql.rig.request(number -> new Event.Cancel(number, ANA, own));
    for (int task = 0; task < 3; task++) {
      finishAnyTask(new Random(1));
    }

    assertThat(sql.outcomeOf(strangers)).isEqualTo(Outcome.COMMITTED);
  }

  @Test
  void aStrangerOvertakesNobodyWhoseKeyCountsForHim() {
    String own = sql.tables.submit(ANA, load(sql.write(COMMIT, "t")).setUntrusted(false));
    String strangers = start(CY, "other", "");
    sql.rig.passSeconds(10);
    assertThat(sql.outcomeOf(strangers)).isNull();

    sql.tables.commit(own, 1, List.of());

    assertThat(sql.outcomeOf(own)).isEqualTo(Outcome.COMMITTED);
    assertThat(sql.outcomeOf(strangers)).isEqualTo(Outcome.KEY_SPENT);
  }

  private TransactionSpec.Builder load(WriteSpec.Builder write) {
    return sql.reading().setKey("day").setStatementHash("load").addWrites(write);
  }

  @Test
  void twoWhoAreStrangersToEachOtherDoNotWait() {
    String strangers = start(CY, "other", "cys");
    String own = start(BO, "load", "");
    sql.rig.passSeconds(1);
    assertThat(sql.outcomeOf(own)).isEqualTo(Outcome.COMMITTED);

    sql.tables.commit(strangers, 1, List.of());

    assertThat(sql.outcomeOf(strangers)).isEqualTo(Outcome.COMMITTED);
    assertThat(send(BO, "load", "")).isEqualTo(Outcome.REPEAT);
    assertThat(send(CY, "other", "cys")).isEqualTo(Outcome.REPEAT);
  }

  /** Colleagues send one load, and a stranger sends another statement twice, all under one key. */
  @RepeatedTest(40)
  void eachStatementCommitsOnceHoweverTheKeyPassesBetweenItsJobs(RepetitionInfo seed) {
    Random random = new Random(seed.getCurrentRepetition() * 7919L);
    List<String> loads = new ArrayList<>();
    List<String> others = new ArrayList<>();
    for (int step = 0; step < 60; step++) {
      switch (step < 30 ? random.nextInt(6) : 5) {
        case 0 -> add(loads, () -> start(loads.isEmpty() ? BO : DI, "load", "t"));
        case 1 -> add(others, () -> start(CY, "other", "cys"));
        case 2 -> sql.rig.failOver();
        case 3, 4 -> sql.rig.passSeconds(1);
        default -> finishAnyTask(random);
      }
    }

    for (List<String> jobs : List.of(loads, others)) {
      assertThat(jobs.stream().map(sql::outcomeOf))
          .containsExactlyInAnyOrderElementsOf(
              List.of(Outcome.COMMITTED, Outcome.REPEAT).subList(0, jobs.size()));
    }
    assertThat(sql.rig.objects)
        .filteredOn(key -> key.startsWith(CatalogObjects.MARKS))
        .hasSize(Integer.signum(loads.size()) + Integer.signum(others.size()));
  }

  private static void add(List<String> jobs, Supplier<String> start) {
    if (jobs.size() < 2) {
      jobs.add(start.get());
    }
  }

  private void finishAnyTask(Random random) {
    sql.rig.dial();
    sql.rig.passSeconds(1);
    List<ScriptedWorker> busy =
        sql.rig.workers.stream()
            .filter(worker -> worker.working && worker.connection != 0)
            .toList();
    if (!busy.isEmpty()) {
      sql.tables.commit(
          busy.get(random.nextInt(busy.size())).grant.getLease().getJob(), 1, List.of());
    }
  }

  private Outcome send(Event.Caller user, String statement, String table) {
    String job = start(user, statement, table);
    if (sql.outcomeOf(job) == null) {
      sql.tables.commit(job, 1, List.of());
    }
    return sql.outcomeOf(job);
  }

  /** With no table, the statement has nothing to do. */
  private String start(Event.Caller user, String statement, String table) {
    TransactionSpec.Builder transaction = sql.reading().setKey("day").setStatementHash(statement);
    if (!table.isEmpty()) {
      transaction.addWrites(sql.write(COMMIT, table).addPrivileges(Right.INSERT));
    }
    String job = Rig.idOf(sql.rig.reserve(user, ""));
    sql.rig.plan(
        user,
        job,
        JobSpec.newBuilder().setTransaction(transaction),
        table.isEmpty() ? Rig.stage(0) : Rig.stage(1).setCommits(true));
    return job;
  }
}
