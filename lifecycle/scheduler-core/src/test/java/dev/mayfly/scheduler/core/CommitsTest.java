package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static dev.mayfly.scheduler.core.Rig.idOf;
import static dev.mayfly.scheduler.core.Rig.refusalOf;
import static dev.mayfly.scheduler.core.Rig.stage;
import static dev.mayfly.scheduler.core.TableRig.ROOT;
import static dev.mayfly.scheduler.core.TableRig.creation;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.NameSpec;
import dev.mayfly.proto.ReadSpec;
import dev.mayfly.proto.Right;
import dev.mayfly.proto.StagedCommit;
import dev.mayfly.proto.StagedTable;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.proto.WriteSpec.Action;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.CommitKeyStatus;
import dev.mayfly.scheduler.api.catalog.CommitStatus;
import dev.mayfly.scheduler.core.state.catalog.Entries;
import dev.mayfly.testports.KnownBug;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The edges of a commit of the catalog that the simulator does not reach. */
class CommitsTest {
  private static final NameSpec SCHEMA = Entries.schemaNamed("s");
  private static final NameSpec TABLE = SCHEMA.toBuilder().setName("t").build();

  private final Rig rig = new Rig(4);
  private final String first =
      commit(
          TransactionSpec.newBuilder()
              .addWrites(WriteSpec.newBuilder().setName(SCHEMA).setKind(WriteSpec.Kind.SCHEMA))
              .addWrites(creation("t")));

  @Test
  void definitionsChangeWithoutAWorkerAndAllOrNone() {
    String clash =
        commit(TransactionSpec.newBuilder().addWrites(creation("u")).addWrites(creation("t")));

    assertThat(rig.status(first).commit().outcome()).isEqualTo(CommitStatus.Outcome.COMMITTED);
    assertThat(rig.status(clash).commit().outcome()).isEqualTo(CommitStatus.Outcome.CONFLICT);
    assertThat(served()).containsExactly("t");
    assertThat(rig.invocations).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"RENAME", "DROP", "GRANT", "REVOKE", "SET_OWNER"})
  void anyWriteOfATableConflictsWithAChangeSinceItsTransactionReadIt(Action action) {
    WriteSpec.Builder write = onTable(action).setNewName(SCHEMA.toBuilder().setName("done"));
    LongFunction<CommitStatus.Outcome> afterReading =
        version -> {
          ReadSpec.Builder read = ReadSpec.newBuilder().setId(write.getId()).setVersion(version);
          String job = commit(TransactionSpec.newBuilder().addReads(read).addWrites(write));
          return rig.status(job).commit().outcome();
        };

    assertThat(afterReading.apply(0)).isEqualTo(CommitStatus.Outcome.CONFLICT);
    assertThat(afterReading.apply(1)).isEqualTo(CommitStatus.Outcome.COMMITTED);
  }

  @Test
  void aCommitWhoseRoundCannotBeWrittenIsNeitherServedNorFailed() {
    rig.storageFails = Rig::writesRound;
    String job = commit(keyed("u"));
    rig.failOver();
    rig.passSeconds(60);

    assertThat(refusalOf(rig.request(number -> new Event.Cancel(number, ANA, job))).message())
        .contains("too late");
    assertThat(rig.status(job).waitingFor()).contains("SlowDown");
    assertThat(served()).containsExactly("t");

    rig.storageFails = _ -> false;
    rig.passSeconds(6);
    assertThat(served()).containsExactly("t", "u");
  }

  @Test
  void aKeyThatWasSoughtOnAnOldDiskIsSoughtAgain() {
    String mark = spendAndForget();
    rig.storageFails = work -> work instanceof Effect.FindKey;
    String again = commit(keyed("v"));
    Set<String> markers = Set.copyOf(rig.markers);
    rig.markers.clear();
    rig.objects.remove(mark);
    rig.storageFails = _ -> false;
    rig.passSeconds(1);
    assertThat(rig.core.loss()).isPresent();

    rig.markers.addAll(markers);
    rig.objects.add(mark);
    rig.passSeconds(6);

    assertThat(rig.status(again).commit().outcome()).isEqualTo(CommitStatus.Outcome.REPEAT);
    assertThat(served()).containsExactly("t", "u");
  }

  @Test
  void aKeyWithADamagedMarkIsRefused() {
    rig.written.computeIfPresent(
        spendAndForget(), (_, bytes) -> bytes.substring(0, bytes.size() - 5));

    assertThat(rig.status(commit(keyed("v"))).failure().message()).contains("not known whether");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aQueryWhoseRightIsRevokedWhileItRunsPublishesNothing(boolean dropped) {
    commit(TransactionSpec.newBuilder().addWrites(onTable(Action.GRANT)));
    TransactionSpec.Builder reads =
        TransactionSpec.newBuilder().addReads(ReadSpec.newBuilder().setId(first + "-1"));
    String query =
        idOf(
            rig.plan(
                BO,
                idOf(rig.reserve(BO, "out")),
                JobSpec.newBuilder().setTransaction(reads),
                stage(1)));
    ScriptedWorker worker = rig.dial();
    commit(TransactionSpec.newBuilder().addWrites(onTable(Action.REVOKE)));
    if (dropped) {
      commit(TransactionSpec.newBuilder().addWrites(onTable(Action.DROP)));
    }

    worker.finish();

    assertThat(rig.status(query).commit().outcome()).isEqualTo(CommitStatus.Outcome.DENIED);
    assertThat(rig.manifests).isEmpty();
  }

  @Test
  void droppingTheViewThatLedToATableDoesNotEscapeTheCheckOfItsRights() {
    String view =
        commit(
                TransactionSpec.newBuilder()
                    .addWrites(creation("v").setKind(WriteSpec.Kind.VIEW).addViewReads(TABLE)))
            + "-0";
    NameSpec name = SCHEMA.toBuilder().setName("v").build();
    commit(TransactionSpec.newBuilder().addWrites(onTable(Action.GRANT).setName(name).setId(view)));
    TransactionSpec.Builder reads =
        TransactionSpec.newBuilder()
            .addReads(ReadSpec.newBuilder().setId(view))
            .addReads(ReadSpec.newBuilder().setId(first + "-1").setIndirect(true));
    String query =
        idOf(
            rig.plan(
                BO,
                idOf(rig.reserve(BO, "out")),
                JobSpec.newBuilder().setTransaction(reads),
                stage(1)));
    ScriptedWorker worker = rig.dial();
    commit(TransactionSpec.newBuilder().addWrites(onTable(Action.DROP).setName(name).setId(view)));

    worker.finish();

    assertThat(rig.manifests).isEmpty();
    assertThat(rig.status(query).commit().outcome()).isEqualTo(CommitStatus.Outcome.CONFLICT);
  }

  @Test
  void anotherUserLearnsOfARepeatOnlyOnceTheirRightsAreJudged() {
    commit(keyed("u"));
    var key = new CommitKey("key", "hash");

    assertThat(rig.request(number -> new Event.AskKey(number, ANA, key)))
        .extracting("status.repeat")
        .isNotNull();
    assertThat(rig.request(number -> new Event.AskKey(number, BO, key)))
        .extracting("status.repeat")
        .isNull();
  }

  @Test
  void anotherUserCannotTellARightGuessOfAStatementFromAWrongOne() {
    commit(keyed("u"));
    var wrong = new CommitKey("key", "guess");

    assertThat(rig.request(number -> new Event.AskKey(number, BO, wrong)))
        .extracting("status")
        .isEqualTo(new CommitKeyStatus(null, null, null));
    assertThat(refusalOf(rig.request(number -> new Event.AskKey(number, ANA, wrong))).message())
        .contains("another statement");
  }

  @Test
  void aRevocationCountsInAnyLetterCase() {
    commit(TransactionSpec.newBuilder().addWrites(onTable(Action.GRANT)));
    commit(TransactionSpec.newBuilder().addWrites(onTable(Action.GRANT).setUser("Bo")));
    commit(TransactionSpec.newBuilder().addWrites(onTable(Action.REVOKE).setUser("BO")));

    assertThat(rig.core.state().catalog().served().byId(first + "-1").getGrantsList()).isEmpty();
  }

  @Test
  void aMissingCopyCostsNoLaterCommitUnlessTheOperatorSaysSo() {
    commit(keyed("u"));
    String copy =
        CatalogObjects.copyKey(CommitId.newBuilder().setSequence(1).setJob(first).build());
    rig.objects.remove(copy);
    rig.markers.clear();

    assertThat(
            refusalOf(rig.request(number -> new Event.Vouch(number, Event.Vouch.Kind.ACCEPT_LOSS)))
                .message())
        .contains(copy, "--give-up-commits");
    rig.objects.add(copy);
    rig.request(number -> new Event.Vouch(number, Event.Vouch.Kind.ACCEPT_LOSS));

    assertThat(rig.core.loss()).isEmpty();
    assertThat(served()).containsExactly("t", "u");
  }

  @Test
  void aFullCatalogRefusesToGrowUntilAnEntryIsDropped() {
    fillUpTo(50_000, ROOT);
    assertThat(rig.status(commit(ROOT, keyed("u"))).failure().message())
        .contains("the catalog is full");
    commit(TransactionSpec.newBuilder().addWrites(onTable(Action.DROP)));
    assertThat(rig.status(commit(ROOT, keyed("u"))).commit().outcome())
        .isEqualTo(CommitStatus.Outcome.COMMITTED);
  }

  @Test
  void oneUserCannotFillTheCatalog() {
    fillUpTo(25_000, ANA);
    commit(TransactionSpec.newBuilder().addWrites(onTable(Action.SET_OWNER)));
    assertThat(rig.status(commit(keyed("u"))).failure().message())
        .contains("ana has used up their share");
    WriteSpec.Builder schema =
        WriteSpec.newBuilder().setName(Entries.schemaNamed("b")).setKind(WriteSpec.Kind.SCHEMA);
    assertThat(rig.status(commit(BO, TransactionSpec.newBuilder().addWrites(schema))).state())
        .isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void sixteenUsersCannotFillItEither() {
    int free = 50_000 - 2;
    for (int user = 0; user < 16; user++, free -= free / 2) {
      NameSpec schema = Entries.schemaNamed("of" + user);
      Event.Caller caller = new Event.Caller("user" + user, false);
      IntStream.range(0, free / 2)
          .mapToObj(
              number ->
                  number == 0
                      ? WriteSpec.newBuilder()
                          .setName(schema)
                          .setKind(WriteSpec.Kind.SCHEMA)
                          .build()
                      : creation("t" + number)
                          .setName(schema.toBuilder().setName("t" + number))
                          .build())
          .gather(Gatherers.windowFixed(1000))
          .forEach(writes -> commit(caller, TransactionSpec.newBuilder().addAllWrites(writes)));
    }
    assertThat(rig.status(commit(keyed("u"))).failure()).isNull();

    fillUpTo(98, ANA);
    assertThat(
            rig.status(commit(TransactionSpec.newBuilder().addWrites(creation("hundredth"))))
                .failure())
        .isNull();
    JobStatus beyond =
        rig.status(commit(TransactionSpec.newBuilder().addWrites(creation("beyond"))));
    assertThat(beyond.failure()).as("the reserve is bounded").isNotNull();
    KnownBug.shows(
        "l68-a-few-users-fill-the-catalog",
        "FAILED",
        () -> assertThat(beyond.state()).isEqualTo(JobState.SUCCEEDED));
  }

  @Test
  void norCanTheyWithAFewLargeViews() {
    List<NameSpec> reads = Collections.nCopies(4000, TableRig.name("n".repeat(250)));
    List<JobStatus> views =
        IntStream.range(0, 9)
            .mapToObj(
                number ->
                    creation("v" + number).setKind(WriteSpec.Kind.VIEW).addAllViewReads(reads))
            .map(view -> rig.status(commit(TransactionSpec.newBuilder().addWrites(view))))
            .toList();
    assertThat(served()).hasSize(9);
    assertThat(views.getLast().failure().message()).contains("their share", "16 MiB");
  }

  private void fillUpTo(int entries, Event.Caller caller) {
    IntStream.range(2, entries)
        .mapToObj(number -> creation("t" + number).build())
        .gather(Gatherers.windowFixed(1000))
        .forEach(writes -> commit(caller, TransactionSpec.newBuilder().addAllWrites(writes)));
  }

  @Test
  void aTableRemembersThatItsRowsCameFromAnOutput() {
    rig.plan(ANA, idOf(rig.reserve(ANA, "out")), stage(1));
    rig.dial().finish();

    CatalogRecord direct = createWithRows("direct", List.of("out"), first + "-1");
    assertThat(direct.getMadeFromOutput()).isTrue();
    assertThat(createWithRows("indirect", List.of(), direct.getId()).getMadeFromOutput()).isTrue();
    assertThat(createWithRows("raw", List.of(), first + "-1").getMadeFromOutput()).isFalse();
  }

  private CatalogRecord createWithRows(String table, List<String> outputsRead, String tableRead) {
    String job =
        idOf(
            rig.reserve(
                ANA,
                ReserveRequest.of(table, "hash", rig.now.toEpochMilli(), "")
                    .reads(outputsRead)
                    .build()));
    TransactionSpec.Builder transaction =
        TransactionSpec.newBuilder()
            .addReads(ReadSpec.newBuilder().setId(tableRead))
            .addWrites(creation(table).clearHead().setStaged(true));
    rig.plan(ANA, job, JobSpec.newBuilder().setTransaction(transaction), stage(1).setCommits(true));
    ScriptedWorker worker = rig.workers.getFirst();
    Commit.Builder result = worker.prepare(Commit.Kind.FINISHED, worker.grant.getEnd());
    StagedTable.Builder head =
        StagedTable.newBuilder().setHead(result.getCheckpoint().getSegments(0).getKey());
    worker.send(
        result.setCheckpoint(
            result.getCheckpoint().toBuilder()
                .setStaged(StagedCommit.newBuilder().addTables(head))));
    assertThat(rig.status(job).state()).as("%s", rig.status(job)).isEqualTo(JobState.SUCCEEDED);
    return rig.core.state().catalog().served().byId(job + "-0");
  }

  /** Returns the key of the mark. */
  private String spendAndForget() {
    String job = commit(keyed("u"));
    rig.now = rig.now.plus(Duration.ofDays(8));
    rig.passSeconds(5);
    assertThat(rig.core.job(job)).isEmpty();
    return CatalogObjects.markKey("key", 0);
  }

  private String commit(TransactionSpec.Builder transaction) {
    return commit(ANA, transaction);
  }

  private String commit(Event.Caller caller, TransactionSpec.Builder transaction) {
    String job = idOf(rig.reserve(caller, ""));
    transaction
        .getWritesList()
        .forEach(write -> rig.objects.add(Layout.jobFolder(job) + write.getHead().getName()));
    return idOf(rig.plan(caller, job, JobSpec.newBuilder().setTransaction(transaction), stage(0)));
  }

  private WriteSpec.Builder onTable(Action action) {
    return WriteSpec.newBuilder()
        .setAction(action)
        .setName(TABLE)
        .setId(first + "-1")
        .setUser("bo")
        .addPrivileges(Right.SELECT);
  }

  private static TransactionSpec.Builder keyed(String table) {
    return TransactionSpec.newBuilder()
        .setKey("key")
        .setStatementHash("hash")
        .addWrites(creation(table));
  }

  private List<String> served() {
    return rig.core
        .state()
        .catalog()
        .served()
        .in("s")
        .map(entry -> entry.getName().getName())
        .toList();
  }
}
