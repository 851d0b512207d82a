package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Account;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.Heartbeat;
import dev.mayfly.proto.OperatorRows;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.times.Decision;
import dev.mayfly.scheduler.api.times.Part;
import dev.mayfly.scheduler.core.report.JobRecord;
import dev.mayfly.scheduler.core.report.TimeReport;
import dev.mayfly.scheduler.core.report.Timeline;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What the leader keeps of its workers' accounts, and of its own reasons. */
class AccountsTest {
  private final Rig rig = new Rig(2);
  private final String job = rig.submit(ANA, stage(2));
  private final List<ScriptedWorker> workers = rig.dial(2, 1);
  private final ScriptedWorker worker = workers.getFirst();

  private JobRecord record() {
    return rig.core.recordOf(job).orElseThrow();
  }

  private Map<Part, Long> firstAccount() {
    return record().attempts().getFirst().account().micros();
  }

  private static FromWorker.Builder beat(long token, Account.Builder account) {
    return FromWorker.newBuilder()
        .setHeartbeat(Heartbeat.newBuilder().setToken(token).setTimeLeftMs(500_000))
        .setAccount(account);
  }

  @Test
  void whatAFinishedWorkerDidNotSeeWasSpentInTheLogAndItsRepeatCountsOnce() {
    rig.passSeconds(2);
    FromWorker.Builder result =
        FromWorker.newBuilder()
            .setCommit(worker.prepare(Commit.Kind.FINISHED, worker.grant.getEnd()))
            .setAccount(Account.newBuilder().setComputingMicros(1_900_000).addReadTimes(3));
    rig.logStalled = true;
    worker.send(result);
    worker.send(result);
    rig.logStalled = false;
    rig.passSeconds(1);

    assertThat(firstAccount()).isEqualTo(Map.of(Part.COMPUTING, 1_900_000L, Part.LOG, 100_000L));
    assertThat(record().reads().count()).isEqualTo(3);
  }

  @Test
  void aLostWorkersTimeSinceItsLastHeartbeatIsNotReported() {
    rig.passSeconds(1);
    worker.send(beat(worker.token(), Account.newBuilder().setReadingMicros(1_000_000)));
    rig.passSeconds(1);
    worker.die();

    assertThat(firstAccount())
        .isEqualTo(Map.of(Part.READING, 1_000_000L, Part.UNREPORTED, 1_000_000L));
  }

  @Test
  void aWorkerCannotAccountForAnothersAttempt() {
    workers.getLast().send(beat(worker.token(), Account.newBuilder().setComputingMicros(5)));
    assertThat(record().attempts()).allSatisfy(each -> assertThat(each.account()).isNull());
  }

  @Test
  void absurdFiguresAreCutToSize() {
    rig.passSeconds(1);
    for (ScriptedWorker each : workers) {
      Account.Builder absurd =
          Account.newBuilder()
              .setComputingMicros(Long.MAX_VALUE)
              .setReadingMicros(-1)
              .setBytesIn(Long.MAX_VALUE)
              .addAllWriteTimes(Collections.nCopies(100_000, Integer.MAX_VALUE));
      each.send(
          FromWorker.newBuilder()
              .setCommit(each.prepare(Commit.Kind.FINISHED, each.grant.getEnd()))
              .setAccount(absurd));
    }

    var whole = TimeReport.of(record(), 0).stages().getFirst().account();
    assertThat(whole.wholeMicros()).isEqualTo(2_000_000);
    assertThat(whole.micros()).doesNotContainKey(Part.READING);
    assertThat(whole.bytesIn()).isPositive();
    assertThat(record().writes().p99Ms()).isLessThan(200_000);
  }

  @Test
  void anOperatorsRowsCountOnlyIfTheyWereCommittedAndItsStageHasRoom() {
    Account.Builder account = Account.newBuilder();
    for (int step = 0; step < 100; step++) {
      account.addOperators(OperatorRows.newBuilder().setName(step + " Filter").setRows(5));
    }
    ScriptedWorker refused = workers.getLast();
    refused.send(
        FromWorker.newBuilder()
            .setCommit(refused.prepare(Commit.Kind.FINISHED, -1))
            .setAccount(account));
    worker.send(
        FromWorker.newBuilder()
            .setCommit(worker.prepare(Commit.Kind.FINISHED, worker.grant.getEnd()))
            .setAccount(account));

    assertThat(record().attempts()).anyMatch(each -> "INVALID".equals(each.ending()));
    assertThat(record().operators().get(0)).hasSize(64).containsEntry("0 Filter", 5L);
  }

  @Test
  void aStageNamesThoseThatFeedIt() {
    String two = rig.submit(ANA, stage(1), stage(1).addInputs(0));
    assertThat(rig.status(two).stages())
        .extracting(JobStatus.Stage::inputs)
        .containsExactly(List.of(), List.of(0));
  }

  private enum Words {
    SPLIT,
    SLOTS_ARE_EMPTY
  }

  @Test
  void theLatestDecisionsAreKeptInWords() {
    Timeline timeline = new Timeline();
    var stage = rig.core.state().job(job).stages().getFirst();
    for (int at = 0; at < 100_010; at++) {
      timeline.decided(stage, 1, Words.SPLIT, Words.SLOTS_ARE_EMPTY, at);
    }

    assertThat(timeline.recordOf(rig.status(job), 2, rig.settings.speeds()).get().decisions())
        .hasSize(100_000)
        .startsWith(new Decision(10, 0, 1, "split", "slots are empty"));
  }
}
