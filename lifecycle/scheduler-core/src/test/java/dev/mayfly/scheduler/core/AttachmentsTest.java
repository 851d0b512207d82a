package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.TableRig.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.AttachmentSpec;
import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.NameSpec;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.OutsideSpec;
import dev.mayfly.proto.ResumeSpec;
import dev.mayfly.proto.Right;
import dev.mayfly.proto.StagedCommit;
import dev.mayfly.proto.StagedTable;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.scheduler.api.catalog.Errand;
import dev.mayfly.scheduler.api.catalog.ErrandReport;
import dev.mayfly.scheduler.api.catalog.Head;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the scheduler itself checks of attached catalogs, whatever a client has planned. */
class AttachmentsTest {
  private static final NameSpec LAKE = NameSpec.newBuilder().setCatalog("lake").build();
  private static final NameSpec TABLE = LAKE.toBuilder().setSchema("s").setName("t").build();

  private final TableRig tables = new TableRig();
  private final Rig rig = tables.rig;

  @BeforeEach
  void attach() {
    tables.define(
        ROOT,
        attaching(
            LAKE, WriteSpec.Kind.CATALOG, AttachmentSpec.newBuilder().addPrefixes("s3://lake/a/")));
  }

  private static WriteSpec.Builder attaching(
      NameSpec name, WriteSpec.Kind kind, AttachmentSpec.Builder attachment) {
    return WriteSpec.newBuilder().setName(name).setKind(kind).setAttachment(attachment);
  }

  private static WriteSpec.Builder entryOfTable(String uuid) {
    return attaching(
        TABLE, WriteSpec.Kind.ATTACHED_TABLE, AttachmentSpec.newBuilder().setUuid(uuid));
  }

  private CatalogRecord entry(NameSpec name) {
    return rig.core.state().catalog().served().byName(name);
  }

  private WriteSpec.Builder on(NameSpec name, WriteSpec.Action action) {
    return WriteSpec.newBuilder().setAction(action).setName(name).setId(entry(name).getId());
  }

  private void grant(NameSpec name, Right right) {
    tables.define(ROOT, on(name, WriteSpec.Action.GRANT).setUser("ana").addPrivileges(right));
  }

  private String insert(NameSpec governing, String uuid, String folder) {
    return tables.define(ANA, insertion(governing, uuid, folder));
  }

  private WriteSpec.Builder insertion(NameSpec governing, String uuid, String folder) {
    return on(governing, WriteSpec.Action.COMMIT)
        .setStaged(true)
        .addPrivileges(Right.INSERT)
        .setOutside(OutsideSpec.newBuilder().setName(TABLE).setUuid(uuid).setFolder(folder));
  }

  private String failureOf(String job) {
    return rig.status(job).failure().message();
  }

  private void load(Errand look) {
    rig.handle(
        new Event.Reported(
            new ErrandReport(
                look.id(), ErrandReport.Finding.LOADED, "", new Head("upload/metadata", 1, 0))));
  }

  private Errand nextErrand() {
    rig.errands.clear();
    rig.request(Event.AskErrands::new);
    return rig.errands.getFirst();
  }

  @Test
  void aWriteNeedsItsRightItsUuidAndAPrefix() {
    tables.define(ROOT, entryOfTable("one"));
    assertThat(failureOf(insert(TABLE, "one", "s3://lake/a/t/")))
        .contains("lacks INSERT on lake.s.t");

    grant(TABLE, Right.INSERT);
    assertThat(failureOf(insert(TABLE, "two", "s3://lake/a/t/"))).contains("another table");
    assertThat(failureOf(insert(TABLE, "one", "s3://lake/b/t/"))).contains("none of the prefixes");
    assertThat(rig.status(insert(TABLE, "one", "s3://lake/a/t/")).waitingFor())
        .contains("the metadata of lake.s.t");
  }

  @Test
  void aSlowCatalogDoesNotCostAJobItsTurn() {
    grant(LAKE, Right.INSERT);
    String first = insert(LAKE, "one", "s3://lake/a/t/");
    String second = insert(LAKE, "one", "s3://lake/a/t/");
    rig.passSeconds(10);

    assertThat(nextErrand().id()).contains(first);
    assertThat(rig.errands).hasSize(1);
    assertThat(rig.status(second).waitingFor()).contains("its turn");
  }

  @Test
  void onlyAFileThatNoCheckpointNamesIsSweptAndOnlyAfterTheLastZombie() {
    grant(LAKE, Right.INSERT);
    String job = insert(LAKE, "one", "s3://lake/a/t/");
    load(nextErrand());
    ScriptedWorker worker = tables.workerOf(job);
    String folder = worker.grant.getTableFolder();
    String own = folder + Layout.attemptFolder(worker.token(), worker.id);
    List<String> staying =
        List.of(
            own + "saved", folder + Layout.attemptFolder(worker.token(), "ofAnotherHistory") + "0");
    rig.objects.addAll(staying);
    rig.objects.add(own + "unsaved");
    Commit.Builder save = worker.prepare(Commit.Kind.PERIODIC, 0);
    worker.send(
        save.setCheckpoint(
            save.getCheckpoint().toBuilder()
                .addSegments(ObjectRef.newBuilder().setKey(own + "saved"))));
    rig.request(number -> new Event.Cancel(number, ANA, job));

    rig.passSeconds(5);
    assertThat(rig.objects).contains(own + "unsaved");
    rig.now = rig.now.plus(Duration.ofMinutes(12));
    rig.passSeconds(5);
    assertThat(rig.objects)
        .filteredOn(key -> key.startsWith(folder))
        .containsExactlyElementsOf(staying);
  }

  @ParameterizedTest
  @CsvSource({"one, s3://lake/a/t/, 1", "two, s3://lake/a/t/, 0", "one, s3://lake/a/moved/, 0"})
  void keptFilesAreReusedOnlyForTheirOwnTableAndFolder(String uuid, String folder, int inherited) {
    grant(LAKE, Right.INSERT);
    String failed = writeTwoFiles(null, "one", "s3://lake/a/t/");
    tables.workerOf(failed).finish();
    tables.workerOf(failed).fail(Failure.Cause.BAD_INPUT, "");

    String heir = writeTwoFiles(failed, uuid, folder);

    assertThat(rig.status(heir).stages().getFirst().finished()).isEqualTo(inherited);
  }

  private String writeTwoFiles(String resumed, String uuid, String folder) {
    ReserveRequest request =
        ReserveRequest.of("key" + rig.nextNumber(), "hash", rig.now.toEpochMilli(), "")
            .resumes(resumed)
            .build();
    JobSpec.Builder spec =
        JobSpec.newBuilder()
            .setResume(ResumeSpec.newBuilder().setKeepMs(60_000))
            .setTransaction(TransactionSpec.newBuilder().addWrites(insertion(LAKE, uuid, folder)));
    return Rig.idOf(
        rig.plan(
            ANA,
            Rig.idOf(rig.reserve(ANA, request)),
            spec,
            Rig.stage(2),
            Rig.stage(1, 0).setCommits(true)));
  }

  @Test
  void theRightToCreateDoesNotLetAUserGrantOnAnOldTable() {
    grant(LAKE, Right.CREATE);
    String job =
        tables.submit(
            ANA,
            TransactionSpec.newBuilder()
                .addWrites(entryOfTable("one"))
                .addWrites(
                    WriteSpec.newBuilder()
                        .setAction(WriteSpec.Action.GRANT)
                        .setName(TABLE)
                        .setId("new")
                        .setUser("ana")
                        .addPrivileges(Right.SELECT)));

    assertThat(failureOf(job)).contains("may not grant SELECT on lake");
  }

  @Test
  void aCatalogGoesWithItsEntriesAndLeavesTheClustersOwn() {
    tables.define(ANA, TableRig.creation("t"));
    tables.define(ROOT, entryOfTable("one"));
    tables.define(ROOT, on(LAKE, WriteSpec.Action.DROP));

    assertThat(rig.core.state().catalog().served().all())
        .extracting(CatalogRecord::getName)
        .containsExactly(TableRig.name(""), TableRig.name("t"));
  }

  @Test
  void aLateReportOfALookDoesNotSettleTheRequestThatFollowedIt() {
    grant(LAKE, Right.INSERT);
    String job = insert(LAKE, "one", "s3://lake/a/t/");
    Errand look = nextErrand();
    load(look);
    ScriptedWorker worker = tables.workerOf(job);
    Commit.Builder result = worker.prepare(Commit.Kind.FINISHED, worker.grant.getEnd());
    StagedTable.Builder table =
        StagedTable.newBuilder()
            .setBaseVersion(worker.grant.getBases(0).getVersion())
            .setRequest(ByteString.copyFromUtf8("{}"));
    worker.send(
        result.setCheckpoint(
            result.getCheckpoint().toBuilder()
                .setStaged(StagedCommit.newBuilder().addTables(table))));
    tables.define(ROOT, on(LAKE, WriteSpec.Action.DROP));

    rig.handle(new Event.Reported(ErrandReport.of(look, ErrandReport.Finding.HOPELESS, "late")));
    Errand send = nextErrand();
    assertThat(send.catalog().prefixes()).containsExactly("s3://lake/a/");
    rig.handle(new Event.Reported(ErrandReport.of(send, ErrandReport.Finding.APPLIED, "")));
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
  }
}
