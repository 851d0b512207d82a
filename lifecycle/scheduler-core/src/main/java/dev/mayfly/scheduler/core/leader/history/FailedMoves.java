package dev.mayfly.scheduler.core.leader.history;

import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.CommitSummary;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.scheduler.core.state.catalog.Catalog;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells which of the copies that accept a loss count. Release 0.5.0 wrote one before it had stopped
 * the bucket's old cluster, which could go on committing below it. Such a copy is passed over if
 * nothing rests on it. If commits follow on both sides, only an operator can choose.
 */
final class FailedMoves {
  /** The analyst of a copy that was written behind a {@link Fence}, and so always counts. */
  static final String FENCED = "accept-loss";

  private record Fork(CommitId closing, List<CommitId> givenUp) {}

  private final Catalog logged;
  private final Set<CommitId> passedOver = new HashSet<>();
  private CommitSummary newest = CommitSummary.getDefaultInstance();
  private long partedAfter;
  private @Nullable Fork fork;

  FailedMoves(Catalog logged) {
    this.logged = logged;
  }

  /** Takes the copies in the order of their numbers. */
  void see(CatalogCommit copy) {
    if (!copy.hasAfterLoss()) {
      newest = copy.getSummary();
    }
  }

  /** Whether a rebuild is to start from the copy that was seen last. */
  boolean counts(CatalogCommit closing, List<CommitId> copies) {
    CommitId id = closing.getSummary().getId();
    if (closing.getSummary().getAnalyst().equals(FENCED)
        || logged.eraOf(id.getSequence()).isPresent()) {
      fork = null;
      return true;
    }
    boolean restsOnAFailedMove = passedOver.contains(closing.getPrevious());
    if (!restsOnAFailedMove) {
      partedAfter = closing.getPrevious().getSequence();
    }
    List<CommitId> between =
        copies.stream()
            .filter(
                copy ->
                    copy.getSequence() > partedAfter
                        && copy.getSequence() < id.getSequence()
                        && !passedOver.contains(copy))
            .toList();
    if (!between.contains(newest.getId())
        || (!restsOnAFailedMove && newest.getAtMs() <= closing.getSummary().getAtMs())) {
      return true;
    }
    if (copies.stream().anyMatch(copy -> copy.getSequence() == id.getSequence() + 1)) {
      fork = new Fork(id, between);
      return true;
    }
    passedOver.add(id);
    return false;
  }

  boolean isPassedOver(CommitId copy) {
    return passedOver.contains(copy);
  }

  /** The old cluster's commits, if the new one's count in their place. */
  List<CommitId> givenUp() {
    return fork == null ? List.of() : fork.givenUp();
  }

  Optional<String> cost() {
    return Optional.ofNullable(fork)
        .map(
            each ->
                "two clusters went on after the move that wrote %s, and the old one's %s commits up to %s would be lost, unless you delete that move's copy and all copies, spares and summaries above it"
                    .formatted(
                        CatalogObjects.copyKey(each.closing()),
                        each.givenUp().size(),
                        CatalogObjects.copyKey(each.givenUp().getLast())));
  }
}
