package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.idOf;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.protocol.GatewayKeys;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.scheduler.api.StatementStatus;
import dev.mayfly.scheduler.core.state.statements.StatementLine;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which try follows a conflict. The keys are spelled as 0.5.0 spells them. */
class StatementLineTest {
  private static final String GATEWAYS = "statement-0123456789abcdef0123456789abcdef#";

  private static final Duration DEADLINE = Duration.ofHours(6);

  private final TableRig tables = new TableRig();
  private final Rig rig = tables.rig;

  @BeforeEach
  void takeTheName() {
    tables.define(ANA, TableRig.creation("t"));
  }

  private Effect reserve(String key, long firstTriedAt, String output) {
    return rig.reserve(
        ANA, ReserveRequest.of(key, "hash", firstTriedAt, output).tryId("try").build());
  }

  private long lastEnd() {
    return rig.core.jobs().stream().mapToLong(JobStatus::endedAt).max().orElseThrow();
  }

  private String conflicted(String key, String source) {
    String job = idOf(reserve(key, lastEnd(), ""));
    var transaction = TransactionSpec.newBuilder().addWrites(TableRig.creation("t"));
    rig.plan(
        ANA,
        job,
        JobSpec.newBuilder()
            .setSource(source)
            .setTransaction(transaction)
            .setDeadlineMs(DEADLINE.toMillis()),
        stage(0));
    assertThat(rig.status(job).needsANewPlan()).isTrue();
    return job;
  }

  private StatementStatus.NextTry nextAfter(String job) {
    return StatementLine.from(rig.core.state(), job).orElseThrow().next();
  }

  @Test
  void aGatewaysStatementHasTenRounds() {
    String first = conflicted(GATEWAYS + 1, "");
    for (int round = 2; round <= 10; round++) {
      assertThat(nextAfter(first)).isEqualTo(new StatementStatus.NextTry(GATEWAYS + round, round));
      conflicted(GATEWAYS + round, "");
    }

    assertThat(nextAfter(first)).isNull();
    assertThat(rig.status(first).statementGoesOn()).isFalse();
  }

  @Test
  void onlyAJobWhoseSourceSaysSoHasANextTry() {
    String earlier = conflicted("a", "detached: {\"tries\":2,\"options\":[]}\nDROP TABLE t");

    assertThat(nextAfter(earlier))
        .isEqualTo(new StatementStatus.NextTry("after a conflict of " + earlier, 3));
    assertThat(nextAfter(conflicted("b", "DROP TABLE t"))).isNull();
  }

  @Test
  void queriesThatLeaveTheHistoryNeitherBarATryNorReopenIt() {
    String job = conflicted("a", "try 1: \n");
    String key = nextAfter(job).key();
    long endedAt = lastEnd();
    passManyQueries();
    assertThat(rig.core.state().forgottenUntilMs()).isGreaterThanOrEqualTo(endedAt);

    cancel(idOf(reserve(key, endedAt, GatewayKeys.CLOSED + 1)));
    passManyQueries();
    assertThat(nextAfter(job)).isNull();
  }

  @Test
  void queriesThatLeaveTheHistoryDoNotBarAWriteThatWaitsAtAGateway() {
    long receivedAt = lastEnd();
    passManyQueries();

    assertThat(rig.core.state().forgottenUntilMs()).isGreaterThanOrEqualTo(receivedAt);

    assertThat(reserve(GATEWAYS + 1, receivedAt, "")).isInstanceOf(Effect.Answer.class);
  }

  @Test
  void norDoTheyAfterAFailover() {
    long receivedAt = lastEnd();
    passManyQueries();

    rig.failOver();

    assertThat(reserve(GATEWAYS + 1, receivedAt, "")).isInstanceOf(Effect.Answer.class);
  }

  @Test
  void aGatewaysStatementThatHasLeftTheHistoryIsStillBarred() {
    long receivedAt = lastEnd();
    cancel(idOf(reserve(GATEWAYS + 1, receivedAt, GatewayKeys.CLOSED + 1)));
    passManyQueries();

    assertThat(reserve(GATEWAYS + 1, receivedAt, "")).isInstanceOf(Effect.Refuse.class);
    rig.failOver();
    assertThat(reserve(GATEWAYS + 1, receivedAt, "")).isInstanceOf(Effect.Refuse.class);
  }

  @Test
  void aStatementThatNobodyPlansAgainEndsAtItsDeadline() {
    String job = conflicted(GATEWAYS + 1, "");
    rig.passSeconds(5);
    assertThat(nextAfter(job)).isNotNull();

    rig.now = rig.now.plus(DEADLINE);
    rig.passSeconds(5);

    assertThat(nextAfter(job)).isNull();
    assertThat(StatementLine.from(rig.core.state(), job).orElseThrow().closing().detail())
        .contains("deadline");
    assertThat(reserve(GATEWAYS + 2, lastEnd(), "")).isInstanceOf(Effect.Refuse.class);
  }

  @Test
  void theDeadlineLeavesATryThatHasBeenReserved() {
    String job = conflicted(GATEWAYS + 1, "");
    rig.now = rig.now.plus(DEADLINE).minusSeconds(2);
    String next = idOf(reserve(GATEWAYS + 2, lastEnd(), ""));

    rig.passSeconds(10);

    assertThat(rig.status(next).state()).isEqualTo(JobState.RESERVED);
    assertThat(nextAfter(job)).isNotNull();
  }

  private void passManyQueries() {
    for (int query = 0; query < rig.settings.maxHistory() + 2; query++) {
      long number = rig.nextNumber();
      cancel(
          idOf(
              reserve(
                  "q" + number,
                  Math.max(lastEnd(), rig.core.state().forgottenUntilMs()) + 1,
                  GatewayKeys.RESULTS + number)));
    }
    rig.passSeconds(1500);
  }

  private void cancel(String job) {
    rig.request(number -> new Event.Cancel(number, ANA, job));
  }
}
