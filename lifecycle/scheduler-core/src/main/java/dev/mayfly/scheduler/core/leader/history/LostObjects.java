package dev.mayfly.scheduler.core.leader.history;

import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.EntryObjects;
import dev.mayfly.proto.ObjectRef;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds the objects that a chain of commits added, that storage lacks, and that no later commit
 * released. Millions may be missing and released, so it takes as many passes as its memory needs.
 */
final class LostObjects {
  private static final int MOST_SUSPECTS = 100_000;

  /**
   * @param place the number of the chain's commits before the one that added it
   * @param version the first of its entry that needs it
   */
  record Lost(String key, String entry, int place, long version) {}

  private record Checked(int place, CatalogCommit commit, Optional<Set<String>> absent) {}

  private final DiskWitness witness;
  private final CopyChain chain;
  private final List<CommitId> commits;

  /** By key, those that no commit has released so far in this pass. */
  private final Map<String, Lost> suspects = new LinkedHashMap<>();

  private final SequencedMap<String, Lost> firstByEntry = new LinkedHashMap<>();
  private final Set<CommitId> damagedCommits = new LinkedHashSet<>();

  /** The lengths of the prefixes after which some entry lacks an object. */
  private final BitSet unsound = new BitSet();

  /** The places of the commits that added objects, and lack none of them. */
  private final BitSet whole = new BitSet();

  private int checked;

  /** The commits are the chain's, or its first ones. */
  LostObjects(DiskWitness witness, CopyChain chain, List<CommitId> commits) {
    this.witness = witness;
    this.chain = chain;
    this.commits = commits;
  }

  void find(Runnable then) {
    if (checked == commits.size()) {
      then.run();
      return;
    }
    Steps.inOrder(
        IntStream.range(checked, commits.size()).boxed().toList(),
        CopyChain.READ_AT_ONCE,
        this::check,
        this::take,
        () -> {
          for (Lost lost : suspects.values()) {
            firstByEntry.putIfAbsent(lost.entry(), lost);
            damagedCommits.add(commits.get(lost.place()));
            unsound.set(lost.place() + 1, commits.size() + 1);
          }
          suspects.clear();
          find(then);
        });
  }

  private void check(int place, Consumer<Checked> then) {
    boolean hasRoom = suspects.size() < MOST_SUSPECTS && place - checked < CopyChain.READ_AT_ONCE;
    chain.read(
        commits.get(place),
        commit -> {
          if (hasRoom) {
            witness.findAbsent(
                commit.getAddedList().stream()
                    .flatMap(added -> added.getObjectsList().stream())
                    .toList(),
                absent -> then.accept(new Checked(place, commit, Optional.of(absent))));
          } else {
            then.accept(new Checked(place, commit, Optional.empty()));
          }
        });
  }

  private void take(Checked next, Runnable then) {
    Set<String> absent = Set.of();
    if (next.place() == checked && next.absent().isPresent() && suspects.size() < MOST_SUSPECTS) {
      absent = next.absent().get();
      whole.set(checked, absent.isEmpty() && next.commit().getAddedCount() > 0);
      checked++;
    }
    for (EntryObjects added : next.commit().getAddedList()) {
      added.getObjectsList().stream()
          .map(ObjectRef::getKey)
          .filter(absent::contains)
          .forEach(
              key ->
                  suspects.put(
                      key, new Lost(key, added.getId(), next.place(), added.getVersion())));
      Lost head = suspects.remove(added.getReplacedHead());
      if (head != null) {
        unsound.set(head.place() + 1, next.place() + 1);
      }
    }
    Set<String> dropped =
        next.commit().getDroppedList().stream()
            .map(CatalogRecord::getId)
            .collect(Collectors.toSet());
    if (!dropped.isEmpty()) {
      suspects.values().removeIf(lost -> dropped.contains(lost.entry()));
    }
    List<EntryObjects> releasing =
        next.commit().getAddedList().stream()
            .filter(added -> added.getReleaseListsCount() > 0 && !suspects.isEmpty())
            .toList();
    Steps.inTurn(releasing, this::clear, then);
  }

  private void clear(EntryObjects added, Runnable then) {
    EntryCopies copies = new EntryCopies(added.getId(), witness::run);
    Steps.inTurn(
        added.getReleaseListsList(),
        (list, next) ->
            copies.read(
                list,
                released -> {
                  for (String key : released.orElse(List.of())) {
                    suspects.computeIfPresent(
                        key, (_, lost) -> lost.entry().equals(added.getId()) ? null : lost);
                  }
                  next.run();
                }),
        then);
  }

  /**
   * The length of the longest prefix after which no entry lacks an object. It has every commit that
   * released any, since their deletion may have begun or be on its way. So there may be none.
   */
  OptionalInt soundPrefix() {
    int length = unsound.previousClearBit(commits.size());
    return commits.stream().skip(length).anyMatch(chain::releases)
        ? OptionalInt.empty()
        : OptionalInt.of(length);
  }

  /**
   * The place of the first commit that stands in the way of such a prefix, unless a whole commit
   * since the last sound state shows that it was made on this disk.
   */
  OptionalInt strayRelease() {
    return IntStream.range(unsound.previousClearBit(commits.size()), commits.size())
        .takeWhile(place -> !whole.get(place))
        .filter(place -> chain.releases(commits.get(place)))
        .findFirst();
  }

  /** The oldest of each entry that lacks any after the whole chain, oldest first. */
  List<Lost> oldest() {
    return List.copyOf(firstByEntry.values());
  }

  Set<CommitId> damagedCommits() {
    return damagedCommits;
  }
}
