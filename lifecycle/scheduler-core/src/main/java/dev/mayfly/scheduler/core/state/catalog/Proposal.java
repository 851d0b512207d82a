package dev.mayfly.scheduler.core.state.catalog;

import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.CommitSummary;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.OutsideBase;
import dev.mayfly.proto.OutsideSpec;
import dev.mayfly.proto.PropertySpec;
import dev.mayfly.proto.StagedCommit;
import dev.mayfly.proto.TableBase;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.UploadSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.protocol.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one job brings to the catalog.
 *
 * @param staged the result of its commit stage, or null if it has none yet
 * @param segments its committed segments, by key
 */
public record Proposal(
    String job,
    String analyst,
    TransactionSpec transaction,
    @Nullable StagedCommit staged,
    Map<String, ObjectRef> segments) {

  /** Whether a transaction ends in a commit. One that changes nothing still spends its key. */
  public static boolean commits(TransactionSpec transaction) {
    return transaction.getWritesCount() > 0 || !transaction.getKey().isEmpty();
  }

  /** The table of another catalog that a transaction writes, which is then all that it writes. */
  public static Optional<OutsideSpec> outsideTableOf(TransactionSpec transaction) {
    return transaction.getWritesList().stream()
        .limit(1)
        .filter(WriteSpec::hasOutside)
        .map(WriteSpec::getOutside)
        .findAny();
  }

  /** The id of the entry that one of its writes makes or changes. */
  public String idOf(int write) {
    WriteSpec spec = transaction.getWrites(write);
    return spec.getAction() == WriteSpec.Action.CREATE ? job + "-" + write : spec.getId();
  }

  /** The head that the client has stored for a write. */
  ObjectRef uploadOf(WriteSpec write) {
    return objectOf(write.getHead());
  }

  private ObjectRef objectOf(UploadSpec upload) {
    return ObjectRef.newBuilder()
        .setKey(Layout.jobFolder(job) + upload.getName())
        .setSize(upload.getSize())
        .setCrc32C(upload.getCrc32C())
        .build();
  }

  /** One of its segments, as a copy names it. Any other object may be dead already. */
  ObjectRef segment(String key) throws Obstacle {
    ObjectRef segment = segments.get(key);
    if (segment == null) {
      throw new Obstacle(
          Obstacle.Kind.INVALID,
          "the commit stage named " + key + ", which is no segment of its job");
    }
    return segment.toBuilder().clearNote().clearBlockCrc32C().build();
  }

  /** What a repeat must know of it, but for its place and its tables. */
  CommitSummary.Builder summary() {
    CommitSummary.Builder summary =
        CommitSummary.newBuilder()
            .setAnalyst(analyst)
            .setKey(CatalogObjects.keyAtTurn(transaction.getKey(), transaction.getKeyTurn()))
            .setStatementHash(transaction.getStatementHash());
    if (transaction.getUntrusted() && !transaction.getKey().isEmpty()) {
      summary.setUntrusted(true).setIdle(transaction.getWritesCount() == 0);
    }
    if (staged != null && staged.hasFiles()) {
      summary.setFiles(staged.getFiles());
    }
    return staged == null ? summary : summary.setRows(staged.getRows());
  }

  /** The heads that the client has stored. No task can write them again. */
  public Stream<ObjectRef> uploads() {
    return transaction.getWritesList().stream().filter(WriteSpec::hasHead).map(this::uploadOf);
  }

  /** Every object that its commit would add. */
  public List<ObjectRef> objects() {
    StagedCommit result = Objects.requireNonNullElse(staged, StagedCommit.getDefaultInstance());
    Stream<String> ofTables =
        result.getTablesList().stream()
            .flatMap(
                table ->
                    Stream.of(
                        List.of(table.getHead()),
                        table.getAddedList(),
                        table.getCachedList(),
                        table.getReleaseListsList()))
            .flatMap(List::stream);
    Stream<ObjectRef> written =
        Stream.concat(ofTables, result.getOffer().getAddedList().stream())
            .flatMap(key -> Stream.ofNullable(segments.get(key)));
    return Stream.concat(uploads(), written).distinct().toList();
  }

  /** What its commit stage is to build on. A table that has gone has no head. */
  public List<TableBase> basesIn(Entries entries) {
    Optional<OutsideSpec> outside = outsideTableOf(transaction);
    if (outside.isPresent()) {
      return transaction.hasBase() ? List.of(baseOf(outside.get())) : List.of();
    }
    List<TableBase> bases = new ArrayList<>();
    for (int index = 0; index < transaction.getWritesCount(); index++) {
      WriteSpec write = transaction.getWrites(index);
      TableBase.Builder base = TableBase.newBuilder().setId(idOf(index));
      CatalogRecord table = entries.byId(base.getId());
      if (table != null) {
        base.setVersion(table.getVersion()).setHead(table.getHead());
      } else if (write.hasHead()) {
        base.setHead(uploadOf(write));
      }
      if (write.getStaged()) {
        bases.add(base.build());
      }
    }
    return bases;
  }

  /** Its version says for which of the job's epochs it was loaded, and the result repeats that. */
  private TableBase baseOf(OutsideSpec table) {
    OutsideBase base = transaction.getBase();
    return TableBase.newBuilder()
        .setId(table.getUuid())
        .setVersion(base.getEpoch() + 1L)
        .setHead(objectOf(base.getMetadata()))
        .setMark(
            PropertySpec.newBuilder().setName(base.getProperty()).setValue(base.getNextCommit()))
        .build();
  }
}
