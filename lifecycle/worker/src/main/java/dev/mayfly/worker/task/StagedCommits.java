package dev.mayfly.worker.task;

import com.google.protobuf.ByteString;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.TableCommit;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.Offer;
import dev.mayfly.proto.StagedCommit;
import dev.mayfly.proto.StagedTable;
import dev.mayfly.proto.Survivors;
import dev.mayfly.protocol.Limits;
import java.util.List;

/** Converts what a commit stage is given, and what it returns, between the protocol and the API. */
final class StagedCommits {
  private StagedCommits() {}

  static List<TableCommit.Base> basesOf(Grant grant) {
    return grant.getBasesList().stream()
        .map(
            base ->
                new TableCommit.Base(
                    base.getId(),
                    base.getVersion(),
                    base.hasHead() ? ObjectRefs.toObject(base.getHead()) : null,
                    !base.getOfferOnly(),
                    base.getRidersList().stream()
                        .map(rider -> rider.getOffer().asReadOnlyByteBuffer())
                        .toList(),
                    // A leader of the earlier level sends no time.
                    base.getNowMs() == 0 ? System.currentTimeMillis() : base.getNowMs(),
                    base.hasMark()
                        ? new TableCommit.Mark(base.getMark().getName(), base.getMark().getValue())
                        : null))
        .toList();
  }

  /** The versions are the grant's, so no code can claim a base that it was not given. */
  static StagedCommit encode(Grant grant, TableCommit.Result result) {
    StagedCommit.Builder staged = StagedCommit.newBuilder();
    List<StagedTable.Builder> tables =
        grant.getBasesList().stream()
            .map(base -> StagedTable.newBuilder().setBaseVersion(base.getVersion()))
            .toList();
    switch (result) {
      case TableCommit.Conflict(String reason) ->
          staged.setConflict(
              reason.isEmpty()
                  ? "another commit came first"
                  : reason.substring(0, Math.min(reason.length(), Limits.FAILURE_TEXT)));
      case TableCommit.Offer(var content, var added, long rows) -> {
        Offer.Builder offer = Offer.newBuilder();
        if (content.remaining() <= TableCommit.Offer.MOST_BYTES) {
          offer.setContent(ByteString.copyFrom(content.duplicate())).addAllAdded(added);
        }
        return staged.setOffer(offer).setRows(rows).build();
      }
      case TableCommit.Request(var body, var added, long rows) -> {
        if (tables.size() != 1 || body.remaining() > TableCommit.Request.MOST_BYTES) {
          throw new BadInputException(
              "a request to another catalog is for one table, and has at most %d bytes"
                  .formatted(TableCommit.Request.MOST_BYTES));
        }
        tables.getFirst().setRequest(ByteString.copyFrom(body.duplicate())).addAllAdded(added);
        staged.setRows(rows);
      }
      case TableCommit.NewHeads(var heads, long rows, var taken, Long files) -> {
        if (heads.size() != tables.size()) {
          throw new BadInputException(
              "the commit stage made %d heads for %d tables"
                  .formatted(heads.size(), tables.size()));
        }
        for (int i = 0; i < heads.size(); i++) {
          TableCommit.NewHead head = heads.get(i);
          tables
              .get(i)
              .setHead(head.head().key())
              .addAllAdded(head.added())
              .addAllCached(head.cached())
              .addAllReleaseLists(head.releaseLists());
          if (head.survivors() instanceof TableCommit.Survivors(long from, boolean allRows)
              && grant.getBases(i).getWantsSurvivors()) {
            tables
                .get(i)
                .setSurvivors(Survivors.newBuilder().setFromVersion(from).setAllRows(allRows));
          }
        }
        taken.forEach(
            place -> staged.addRiders(grant.getBases(0).getRiders(place).toBuilder().clearOffer()));
        staged.setRows(rows);
        if (files != null) {
          staged.setFiles(files);
        }
      }
    }
    tables.forEach(staged::addTables);
    return staged.build();
  }
}
