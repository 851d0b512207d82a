package dev.mayfly.scheduler.core.leader.history;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.CatalogStep;
import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.MarkerBody;
import dev.mayfly.proto.UnfiledCommit;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.protocol.MarkerKey;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.state.catalog.Catalog;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Says what each marker holds. One that holds the sealed commits is a <em>round</em>. It is their
 * copy and their closing marker at once, so the listing that confirms it lets them be served. The
 * model is {@code rounds.pml}.
 */
public final class Rounds {
  public static final int FIRST_LEVEL = 7;

  /**
   * Everybody waits for a marker, so only one large commit makes it larger. 0.6.0 reads no marker
   * of over 1 MiB, and would then not know that it lacks commits.
   */
  private static final int ROUND_BYTES = 768 << 10;

  /** Beyond either, commits wait for filing, since every member holds the unfiled ones. */
  private static final int MOST_UNFILED = 1000;

  private static final int MOST_UNFILED_BYTES = 16 << 20;

  /** A marker and what it holds. */
  record Draft(MarkerKey marker, MarkerBody body) {
    boolean isRound() {
      return body.getCommitsCount() > 0;
    }

    List<String> keys() {
      return isRound() ? List.of(marker.toString(), marker.spare()) : List.of(marker.toString());
    }

    ByteString bytes() {
      return body.getSerializedSize() == 0 ? ByteString.EMPTY : CatalogObjects.encode(body);
    }
  }

  private final LeaderContext context;

  /**
   * The log may have gone back unnoticed, while a round of the lost history is still on its way. A
   * rebuild can tell this leader's rounds from that one only by their later base.
   */
  private boolean hasOwnBase;

  /** The last commit that is known to be in the bucket, which the log may have yet to serve. */
  private CommitId stored = CommitId.getDefaultInstance();

  Rounds(LeaderContext context) {
    this.context = context;
  }

  /** Whether commits wait for a round, and may have one. */
  boolean isDue() {
    return context.state.level() >= FIRST_LEVEL
        && !catalog().lastSealed().equals(catalog().lastServed())
        && !catalog().lastSealed().equals(stored)
        && hasRoom();
  }

  private boolean hasRoom() {
    List<UnfiledCommit> unfiled = catalog().unfiled();
    return unfiled.size() < MOST_UNFILED
        && unfiled.stream().mapToLong(UnfiledCommit::getSerializedSize).sum() < MOST_UNFILED_BYTES;
  }

  /** From now on, markers name this commit or a later one, so that its loss leaves a trace. */
  void noteStored(CommitId commit) {
    stored = commit;
  }

  /** Call as the marker's intent is applied, so that the log has fixed these bytes. */
  Draft draft(MarkerKey marker) {
    MarkerBody.Builder body = MarkerBody.newBuilder();
    CommitId last = catalog().lastServed();
    if (marker.level() >= FIRST_LEVEL) {
      body.setBase(Objects.toString(context.state.markers().confirmed(), ""));
      long room = hasOwnBase && hasRoom() ? ROUND_BYTES : 0;
      for (CatalogCommit commit : catalog().pending()) {
        if (room > 0 && (body.getCommitsCount() == 0 || commit.getSerializedSize() <= room)) {
          room -= commit.getSerializedSize();
          last = commit.getSummary().getId();
          body.addCommits(commit);
        } else {
          room = 0;
          body.addWaiting(commit.getSummary().getId());
        }
      }
    } else if (stored.getSequence() > last.getSequence()) {
      last = stored;
    }
    boolean isBare = last.getSequence() == catalog().era() && catalog().served().all().isEmpty();
    if (marker.level() > 0 && !isBare) {
      body.setSequence(last.getSequence()).setJob(last.getJob());
    }
    return new Draft(marker, body.build());
  }

  /**
   * Call once the marker's confirmation is proposed. Only an accepted loss can refuse that, and it
   * ends these jobs too.
   */
  void serve(Draft confirmed) {
    hasOwnBase = true;
    for (CatalogCommit commit : confirmed.body().getCommitsList()) {
      stored = commit.getSummary().getId();
      context.propose(
          LogRecord.newBuilder()
              .setCatalog(
                  CatalogStep.newBuilder()
                      .setJob(stored.getJob())
                      .setPublish(true)
                      .setRound(confirmed.marker().sequence())));
    }
  }

  /**
   * The older markers that a rebuild may need once this one is confirmed. A commit that still waits
   * may have been served from any round, by a log that has since gone back.
   */
  Predicate<MarkerKey> neededAfter(Draft confirmed, MarkerListing listing) {
    Set<Long> unfiled =
        catalog().unfiled().stream().map(UnfiledCommit::getRound).collect(Collectors.toSet());
    return marker ->
        unfiled.contains(marker.sequence())
            || marker.toString().equals(confirmed.body().getBase())
            || (confirmed.body().getWaitingCount() > 0 && listing.keys().contains(marker.spare()));
  }

  private Catalog catalog() {
    return context.state.catalog();
  }
}
