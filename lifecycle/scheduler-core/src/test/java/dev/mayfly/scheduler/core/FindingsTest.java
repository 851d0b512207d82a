package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.stage;
import static dev.mayfly.scheduler.core.TableRig.creation;
import static dev.mayfly.scheduler.core.TableRig.name;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.BadFile;
import dev.mayfly.proto.BadRecord;
import dev.mayfly.proto.ColumnFinding;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.Findings;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.SetAside;
import dev.mayfly.proto.TablePart;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.testports.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FindingsTest {
  private final Rig rig = new Rig(4);

  private static Findings.Builder bad(long... offsets) {
    BadFile.Builder file = BadFile.newBuilder().setTable("t").setFile("t/a.csv");
    for (long offset : offsets) {
      file.addRecords(BadRecord.newBuilder().setOffset(offset).setLine(offset).setProblem("bad"));
    }
    return Findings.newBuilder().addBadFiles(file);
  }

  private static Findings.Builder column(String absent) {
    return Findings.newBuilder()
        .addColumns(ColumnFinding.newBuilder().setTable("t").setColumn("c").setAbsent(absent));
  }

  /** Returns the key of the task's output. */
  private String finish(ScriptedWorker worker, Findings.Builder findings) {
    Commit.Builder commit = worker.prepare(Commit.Kind.FINISHED, worker.grant.getEnd());
    commit.setCheckpoint(commit.getCheckpoint().toBuilder().setFindings(findings));
    worker.working = false;
    worker.send(commit);
    return commit.getCheckpoint().getSegments(0).getKey();
  }

  /** Finishes a task that met these records of part of a table, and returns the key of its list. */
  private String finish(
      ScriptedWorker worker, TablePart.Builder part, int scan, long bad, long records) {
    Commit.Builder commit = worker.prepare(Commit.Kind.FINISHED, worker.grant.getEnd());
    String list = commit.getCheckpoint().getSegments(0).getKey() + ".jsonl.gz";
    rig.objects.add(list);
    Findings.Builder found =
        Findings.newBuilder()
            .addBadFiles(bad(9).getBadFiles(0))
            .addSetAside(
                SetAside.newBuilder()
                    .setPart(part)
                    .setScan(scan)
                    .setRecords(records)
                    .addLists(ObjectRef.newBuilder().setKey(list).setRows(bad)));
    worker.working = false;
    worker.send(commit.setCheckpoint(commit.getCheckpoint().toBuilder().setFindings(found)));
    return list;
  }

  private static TablePart.Builder allowing(long records) {
    return TablePart.newBuilder().setTable("t").setAllowed(records);
  }

  private List<String> publishedLists() {
    return rig.manifests.getFirst().badRecords().lists().stream().map(ObjectRef::getKey).toList();
  }

  @Test
  void aLostListIsMadeAgainAndItsRecordsCountOnceThroughAFailover() {
    String job = rig.submit(ANA, stage(2));
    ScriptedWorker worker = rig.dial();
    TablePart.Builder part = allowing(7_000_000_000L);
    rig.objects.remove(finish(worker, part, 1, 4_000_000_000L, 0));
    rig.failOver();
    worker.dial(false);
    String second = finish(worker, part, 1, 3_000_000_000L, 0);
    String again = finish(worker, part, 1, 4_000_000_000L, 0);

    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(rig.status(job).counts().rollbacks()).isEqualTo(1);
    assertThat(publishedLists()).containsExactly(again, second);
    rig.failOver();
    assertThat(rig.status(job).counts().badRecords()).isEqualTo(7_000_000_000L);
    assertThat(rig.objects).as("after the sweep").contains(again, second);
  }

  @Test
  void ofTwoScansOfOnePartOnlyTheFurthestCounts() {
    String job = rig.submit(ANA, stage(3));
    ScriptedWorker worker = rig.dial();
    finish(worker, allowing(7), 1, 2, 0);
    String whole = finish(worker, allowing(7), 2, 3, 0);
    String other = finish(worker, allowing(7).setPart(1), 1, 4, 0);

    assertThat(rig.status(job).counts().badRecords()).isEqualTo(7);
    assertThat(publishedLists()).containsExactly(whole, other);
  }

  @Test
  void theLimitIsForAllTasksTogether() {
    String job = rig.submit(ANA, stage(3));
    ScriptedWorker worker = rig.dial();
    finish(worker, allowing(2), 0, 2, 0);
    finish(worker, allowing(2), 0, 1, 0);
    assertThat(rig.status(job).failure().message()).contains("max_bad_records = 2", "line 9");
  }

  @ParameterizedTest
  @ValueSource(longs = {997, 998})
  void aShareIsJudgedOnceAllHasBeenRead(long later) {
    String job = rig.submit(ANA, stage(2));
    ScriptedWorker worker = rig.dial();
    TablePart.Builder part = allowing(0).setAllowedPerBillion(2_000_000);
    finish(worker, part, 1, 1, 2);
    finish(worker, part, 1, 1, later);
    if (later == 998) {
      assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
    } else {
      assertThat(rig.status(job).failure().message())
          .contains("2 bad records among 999", "'0.2%'", "line 9");
    }
  }

  @Test
  void aWriteKeepsItsListToo() {
    TableRig tables = new TableRig(rig);
    tables.define(ANA, WriteSpec.newBuilder().setName(name("")).setKind(WriteSpec.Kind.SCHEMA));
    tables.define(ANA, creation("t"));
    var insert = TransactionSpec.newBuilder().addWrites(tables.write(WriteSpec.Action.COMMIT, "t"));
    String job = Rig.idOf(rig.reserve(ANA, ""));
    rig.plan(
        ANA,
        job,
        JobSpec.newBuilder().setTransaction(insert),
        stage(1),
        stage(1).setCommits(true).addInputs(0));

    String list = finish(rig.dial(), allowing(1), 0, 1, 0);
    tables.commit(job, 1, List.of());
    rig.passSeconds(10);

    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(rig.status(job).counts().badRecords()).isOne();
    KnownBug.shows(
        "l10-trinos-client-drops-warnings",
        "to contain",
        () -> assertThat(rig.objects).contains(list));
  }

  @Test
  void aListThatTheAttemptDidNotWriteIsRefused() {
    String job = rig.submit(ANA, stage(1));
    finish(
        rig.dial(),
        Findings.newBuilder()
            .addSetAside(
                SetAside.newBuilder()
                    .setPart(allowing(1))
                    .addLists(ObjectRef.newBuilder().setKey("elsewhere").setRows(1))));
    assertThat(rig.status(job).counts().badRecords()).isZero();
    assertThat(rig.manifests).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aColumnMustBeFoundBySomeTask(boolean found) {
    String job = rig.submit(ANA, stage(3));
    ScriptedWorker worker = rig.dial();
    finish(worker, column("no such column"));
    finish(worker, found ? column("") : Findings.newBuilder());
    finish(worker, column("no such column"));
    assertThat(rig.status(job).state()).isEqualTo(found ? JobState.SUCCEEDED : JobState.FAILED);
    assertThat(rig.manifests).hasSize(found ? 1 : 0);
  }
}
