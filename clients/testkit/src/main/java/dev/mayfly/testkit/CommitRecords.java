package dev.mayfly.testkit;

import com.google.protobuf.ByteString;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TableCommit;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.Rider;
import dev.mayfly.proto.StagedCommit;
import dev.mayfly.proto.TableBase;
import dev.mayfly.worker.task.ObjectRefs;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The scheduler's side of what a commit stage is given and returns. */
final class CommitRecords {
  private CommitRecords() {}

  static TableBase encode(TableCommit.Base base) {
    TableBase.Builder record =
        TableBase.newBuilder()
            .setId(base.id())
            .setVersion(base.version())
            .setNowMs(base.nowMs())
            .setWantsSurvivors(true)
            .setOfferOnly(!base.hasTurn());
    // Each rider is named after its place.
    base.offers()
        .forEach(
            offer ->
                record.addRiders(
                    Rider.newBuilder()
                        .setJob("" + record.getRidersCount())
                        .setOffer(ByteString.copyFrom(offer.duplicate()))));
    return (base.head() == null ? record : record.setHead(ObjectRefs.toRef(base.head()))).build();
  }

  static TableCommit.Result resultOf(Checkpoint last, List<TableCommit.Base> bases) {
    StagedCommit staged = last.getStaged();
    if (!staged.getConflict().isEmpty()) {
      return new TableCommit.Conflict(staged.getConflict());
    }
    if (staged.hasOffer()) {
      return new TableCommit.Offer(
          staged.getOffer().getContent().asReadOnlyByteBuffer(),
          staged.getOffer().getAddedList(),
          staged.getRows());
    }
    Map<String, StoredObject> segments = new HashMap<>();
    bases.stream()
        .map(TableCommit.Base::head)
        .filter(Objects::nonNull)
        .forEach(head -> segments.put(head.key(), head));
    last.getSegmentsList().forEach(each -> segments.put(each.getKey(), ObjectRefs.toObject(each)));
    return new TableCommit.NewHeads(
        staged.getTablesList().stream()
            .map(
                table ->
                    new TableCommit.NewHead(
                        Objects.requireNonNull(segments.get(table.getHead())),
                        table.getAddedList(),
                        table.getCachedList(),
                        table.getReleaseListsList(),
                        table.hasSurvivors()
                            ? new TableCommit.Survivors(
                                table.getSurvivors().getFromVersion(),
                                table.getSurvivors().getAllRows())
                            : null))
            .toList(),
        staged.getRows(),
        staged.getRidersList().stream().map(rider -> Integer.valueOf(rider.getJob())).toList(),
        staged.hasFiles() ? Long.valueOf(staged.getFiles()) : null);
  }
}
