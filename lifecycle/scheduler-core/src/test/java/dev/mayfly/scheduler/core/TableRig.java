package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.idOf;
import static dev.mayfly.scheduler.core.Rig.stage;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.NameSpec;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.Offer;
import dev.mayfly.proto.ReadSpec;
import dev.mayfly.proto.StagedCommit;
import dev.mayfly.proto.StagedTable;
import dev.mayfly.proto.Survivors;
import dev.mayfly.proto.TableBase;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.UploadSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.protocol.Hashes;
import dev.mayfly.protocol.Layout;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Sends statements to a {@link Rig} that has the schema {@code s}, and plays their commit stages.
 */
final class TableRig {
  static final Event.Caller ROOT = new Event.Caller("root", true);

  final Rig rig;

  /** For a cluster that finds the schema in its bucket. */
  TableRig(Rig rig) {
    this.rig = rig;
  }

  TableRig() {
    this(new Rig(8));
    createSchema();
  }

  /** For a cluster of the last release that has yet to raise its level. */
  static TableRig beforeTheRaise() {
    TableRig tables = new TableRig(new Rig(8));
    tables.rig.beginBeforeTheRaise();
    tables.createSchema();
    return tables;
  }

  /** For a catalog whose commits so far were all made at level 5. */
  static TableRig sealedAtLevelFive() {
    TableRig tables = new TableRig(new Rig(8));
    tables.rig.beginBeforeTheRaise();
    tables.rig.sealsAsAtLevelFive = true;
    tables.createSchema();
    return tables;
  }

  private void createSchema() {
    define(ANA, WriteSpec.newBuilder().setName(name("")).setKind(WriteSpec.Kind.SCHEMA));
  }

  static NameSpec name(String table) {
    return NameSpec.newBuilder().setSchema("s").setName(table).build();
  }

  static WriteSpec.Builder creation(String table) {
    return WriteSpec.newBuilder()
        .setName(name(table))
        .setHead(UploadSpec.newBuilder().setName("upload/" + table));
  }

  CatalogRecord entry(String table) {
    return rig.core.state().catalog().served().byName(name(table));
  }

  WriteSpec.Builder write(WriteSpec.Action action, String table) {
    return WriteSpec.newBuilder()
        .setAction(action)
        .setName(name(table))
        .setId(entry(table).getId())
        .setVersion(entry(table).getVersion())
        .setStaged(action == WriteSpec.Action.COMMIT);
  }

  String define(Event.Caller caller, WriteSpec.Builder write) {
    return submit(caller, TransactionSpec.newBuilder().addWrites(write));
  }

  String submit(Event.Caller caller, TransactionSpec.Builder transaction) {
    String job = idOf(rig.reserve(caller, ""));
    transaction.getWritesList().stream()
        .filter(WriteSpec::hasHead)
        .forEach(write -> rig.objects.add(Layout.jobFolder(job) + write.getHead().getName()));
    return idOf(
        rig.plan(
            caller,
            job,
            JobSpec.newBuilder().setTransaction(transaction),
            transaction.getWrites(0).getStaged() ? stage(1).setCommits(true) : stage(0)));
  }

  String query(CatalogRecord table) {
    TransactionSpec.Builder reads =
        TransactionSpec.newBuilder()
            .addReads(ReadSpec.newBuilder().setId(table.getId()).setVersion(table.getVersion()));
    return idOf(
        rig.plan(
            ANA,
            idOf(rig.reserve(ANA, "out" + rig.nextNumber())),
            JobSpec.newBuilder().setTransaction(reads),
            stage(1)));
  }

  ScriptedWorker workerOf(String job) {
    return rig.workers.stream()
        .filter(
            worker ->
                worker.working
                    && worker.connection != 0
                    && worker.grant.getLease().getJob().equals(job))
        .findFirst()
        .orElseGet(rig::dial);
  }

  /** Returns the keys of the new files. */
  List<String> insert(String table, int files) {
    return commit(define(ANA, write(WriteSpec.Action.COMMIT, table)), files, List.of());
  }

  void expire(String table, List<String> keys) {
    commit(
        define(ANA, write(WriteSpec.Action.COMMIT, table)),
        0,
        keys.isEmpty()
            ? List.of(keys)
            : keys.stream().gather(Gatherers.windowFixed(10_000)).toList());
  }

  /**
   * Plays a commit stage that takes every offer, or makes one, and returns the keys of its files.
   */
  List<String> commit(String job, int files, List<List<String>> releaseLists) {
    return commit(job, files, releaseLists, null);
  }

  List<String> commit(String job, int files, List<List<String>> releaseLists, Survivors survivors) {
    ScriptedWorker worker = workerOf(job);
    TableBase base = worker.grant.getBases(0);
    Commit.Builder result = worker.prepare(Commit.Kind.FINISHED, worker.grant.getEnd());
    Checkpoint.Builder checkpoint = result.getCheckpoint().toBuilder();
    String head = checkpoint.getSegments(0).getKey();
    List<String> added = IntStream.range(0, files).mapToObj(_ -> store(checkpoint, "")).toList();
    StagedTable.Builder table =
        StagedTable.newBuilder().setBaseVersion(base.getVersion()).setHead(head).addAllAdded(added);
    for (List<String> keys : releaseLists) {
      table.addReleaseLists(
          store(checkpoint, CatalogObjects.RELEASE_LIST_HEADING + "\n" + String.join("\n", keys)));
    }
    if (survivors != null && base.getWantsSurvivors()) {
      table.setSurvivors(survivors);
    }
    checkpoint.setStaged(
        base.getOfferOnly()
            ? StagedCommit.newBuilder()
                .setRows(files)
                .setOffer(
                    Offer.newBuilder().setContent(ByteString.copyFromUtf8(job)).addAllAdded(added))
            : StagedCommit.newBuilder()
                .setRows(files)
                .addTables(table)
                .addAllRiders(base.getRidersList()));
    worker.working = false;
    worker.send(result.setCheckpoint(checkpoint));
    return added;
  }

  private String store(Checkpoint.Builder checkpoint, String text) {
    String key = checkpoint.getSegments(0).getKey() + "-" + checkpoint.getSegmentsCount();
    ByteString bytes = ByteString.copyFromUtf8(text);
    rig.objects.add(key);
    rig.written.put(key, bytes);
    checkpoint.addSegments(
        ObjectRef.newBuilder().setKey(key).setCrc32C((int) Hashes.crc32c(bytes.toByteArray())));
    return key;
  }

  Effect vouch(Event.Vouch.Kind kind) {
    return rig.request(number -> new Event.Vouch(number, kind));
  }
}
