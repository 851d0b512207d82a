package dev.mayfly.scheduler.core.leader.history;

import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.EntryObjects;
import dev.mayfly.proto.Span;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.scheduler.core.state.catalog.Entries;
import dev.mayfly.scheduler.core.state.catalog.GrantLists;
import dev.mayfly.scheduler.core.state.catalog.Spans;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Replays a chain of commits, and finds the last after which every entry has all its objects. So a
 * loss in a table that was later dropped costs nothing.
 */
final class WholePrefix {
  /** How the name of a commit that accepts a loss begins, in the place of a job's id. */
  static final String LOSS = "loss";

  /** A commit, and those of the objects that it added which storage lacks. */
  record Checked(CatalogCommit commit, Set<String> lost) {}

  private final Entries whole = new Entries(List.of());
  private final Entries newest = new Entries(List.of());
  private final Set<String> damaged = new HashSet<>();

  /** The commits between the two, without their objects. */
  private final List<CatalogCommit> doubtful = new ArrayList<>();

  private final List<Span> eras = new ArrayList<>(List.of(Spans.of(0, 0)));
  private final List<CommitId> keyed = new ArrayList<>();
  private CommitId last = CommitId.getDefaultInstance();
  private boolean broken;
  private @Nullable String firstLost;

  /** Takes the chain's next commit, or nothing if that can no longer be read. */
  void add(Optional<Checked> next) {
    broken |= next.isEmpty();
    if (broken) {
      return;
    }
    CatalogCommit commit = next.orElseThrow().commit();
    Set<String> lost = next.orElseThrow().lost();
    // Only a table needs more than its newest head.
    for (EntryObjects added : commit.getAddedList()) {
      CatalogRecord before = newest.byId(added.getId());
      if (added.getObjectsList().stream().anyMatch(object -> lost.contains(object.getKey()))) {
        damaged.add(added.getId());
      } else if (before != null && before.getKind() != WriteSpec.Kind.TABLE) {
        damaged.remove(added.getId());
      }
    }
    commit.getDroppedList().forEach(entry -> damaged.remove(entry.getId()));
    newest.apply(commit);
    doubtful.add(commit.toBuilder().clearAdded().build());
    if (damaged.isEmpty()) {
      doubtful.forEach(this::keep);
      doubtful.clear();
      firstLost = null;
    } else if (firstLost == null) {
      firstLost = Collections.min(lost);
    }
  }

  private void keep(CatalogCommit commit) {
    whole.apply(commit);
    last = commit.getSummary().getId();
    long era = last.getJob().startsWith(LOSS) ? last.getSequence() : eras.removeLast().getFirst();
    eras.add(Spans.of(era, last.getSequence()));
    if (!commit.getSummary().getKey().isEmpty()) {
      keyed.add(last);
    }
  }

  /** An object for want of which the prefix ends. */
  Optional<String> firstLost() {
    return Optional.ofNullable(firstLost);
  }

  /** The prefix's last commit. */
  CommitId last() {
    return last;
  }

  /** The entries after it, without the rights that the rest of the chain has taken away. */
  List<CatalogRecord> entries() {
    return whole.all().stream()
        .map(entry -> GrantLists.narrowed(entry, newest.byId(entry.getId())))
        .toList();
  }

  List<Span> eras() {
    return eras;
  }

  /** Its commits that spent a key. */
  List<CommitId> keyed() {
    return keyed;
  }

  long eraOf(CommitId commit) {
    return eras.stream()
        .filter(era -> Spans.holds(era, commit.getSequence()))
        .findFirst()
        .orElseThrow()
        .getFirst();
  }
}
