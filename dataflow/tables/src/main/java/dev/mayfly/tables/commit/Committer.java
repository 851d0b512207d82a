package dev.mayfly.tables.commit;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.TableCommit;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.tables.TableChange;
import dev.mayfly.tables.metadata.MetadataFiles;
import dev.mayfly.tables.scan.FileChoice;
import dev.mayfly.tables.scan.Wanted;
import dev.mayfly.tables.write.Tally;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;

/** One run of a {@link Commit} on one base. */
final class Committer {
  private static final String CHANGED = "had rows changed that the statement reads or replaces";

  private final Commit commit;
  private final NextHead next;
  private final long baseVersion;
  private final List<ByteBuffer> offers;

  Committer(Commit commit, TaskContext context, TableCommit.Base base) {
    this.commit = commit;
    this.next = new NextHead(commit, context, base);
    this.offers = base.offers();
    this.baseVersion = base.version();
  }

  /** Commits what the stage's first input has written. */
  TableCommit.Result run() throws IOException {
    return run(List.of(0), List.of(), earliestMs());
  }

  long earliestMs() {
    return next.earliestMs();
  }

  /**
   * Commits a transaction's work on the table.
   *
   * @param inputs that of the commit's own statement, and those of the appends that follow it
   * @param alsoRead what the other statements read of the table
   */
  TableCommit.Result run(List<Integer> inputs, List<Wanted> alsoRead, long timeMs)
      throws IOException {
    Optional<String> conflict = Conflicts.ofDefinition(commit.planned(), next.table());
    if (conflict.isPresent()) {
      return next.conflict(conflict.get());
    }
    NextHead.Written own = next.read(inputs.getFirst());
    List<Wanted> reads = new ArrayList<>(SourceKeys.narrow(commit.reads(), own.tallies()));
    reads.addAll(alsoRead);
    Set<String> rewritten =
        own.tallies().stream()
            .filter(Tally::namesFile)
            .map(Tally::path)
            .collect(Collectors.toSet());
    requireSpared(reads, own.files());
    conflict = catchUp(reads, rewritten, own.files());
    if (conflict.isPresent()) {
      return next.conflict(conflict.get());
    }
    if (commit.removal() instanceof Commit.Altered(List<TableChange> changes)) {
      changes.forEach(next::alter);
      return new TableCommit.NewHeads(List.of(next.store(List.of(), timeMs)), 0, List.of());
    }
    refuseStrayRows(own.files());
    List<DataFile> unread = removals().files(own.files());
    List<DataFile> removed = new ArrayList<>(next.find(rewritten, reads));
    if (removed.size() != rewritten.size()) {
      throw new BadInputException(
          "The statement changes rows in files that are not those of " + commit.table() + ".");
    }
    removed.addAll(unread);
    List<DataFile> appended = new ArrayList<>();
    for (int input : inputs.subList(1, inputs.size())) {
      appended.addAll(next.read(input).files());
    }
    List<DataFile> added = Stream.concat(own.files().stream(), appended.stream()).toList();
    SortedMap<Integer, List<DataFile>> taken = takeOffers();
    List<Change> group = new ArrayList<>(List.of(new Change(removed, added)));
    taken.values().forEach(files -> group.add(new Change(List.of(), files)));
    addSnapshots(group);
    return new TableCommit.NewHeads(
        List.of(next.store(added, timeMs)),
        count(own, unread) + NextHead.rowsOf(appended),
        List.copyOf(taken.keySet()));
  }

  /** The first change is the statement's own. */
  private void addSnapshots(List<Change> group) {
    Commit.Staged staged = commit.planned().guards().staged();
    for (int at = 0; at < group.size(); at++) {
      Change change = group.get(at);
      Map<String, String> summary = new TreeMap<>();
      if (at < group.size() - 1) {
        summary.putAll(KeptCommits.ofEarlierInGroup(change.added()));
      }
      if (at == 0 && staged != null) {
        summary.putAll(StagedRows.summaryOf(change, staged, next, commit.table()));
      }
      next.change(change, summary);
    }
  }

  /** An offer that no longer suits the table is left to its own job, which reports the conflict. */
  private SortedMap<Integer, List<DataFile>> takeOffers() throws IOException {
    SortedMap<Integer, List<DataFile>> taken = new TreeMap<>();
    for (int place = 0; place < offers.size(); place++) {
      Append append = Append.read(offers.get(place)).orElse(null);
      if (append != null && Conflicts.ofDefinition(append.planned(), next.table()).isEmpty()) {
        taken.put(
            place,
            append.files().stream().map(file -> next.entryOf(file.object(), file.note())).toList());
      }
    }
    return taken;
  }

  private void requireSpared(List<Wanted> reads, List<DataFile> added) {
    Commit.Spared spared = commit.planned().guards().spared();
    if (spared == null || spared.version() == baseVersion) {
      return;
    }
    FileChoice removed =
        commit.removal() instanceof Commit.Nothing || commit.removal() instanceof Commit.Deleted
            ? next.holding(reads)
            : removals().reach(added);
    if (!SameRows.in(removed.butFor(spared.butFor()), spared.version(), spared.own())) {
      throw new BadInputException(spared.refusal());
    }
  }

  private Removals removals() {
    return new Removals(commit.table(), next.table(), next.storage(), commit.removal());
  }

  /**
   * Looks for a conflict in the commits since the planning. If a compaction has taken files that
   * the statement removes, it gives way: that part of it is undone.
   */
  private Optional<String> catchUp(
      List<Wanted> reads, Set<String> rewritten, List<DataFile> added) {
    FileChoice read = next.holding(reads);
    FileChoice replaced = removals().reach(added);
    if (read.isEmpty() && replaced.isEmpty()) {
      return Optional.empty();
    }
    Conflicts since = Conflicts.since(commit.planned(), next.table(), next.storage()).orElse(null);
    if (since == null) {
      return Optional.of("was rolled back, or had its history expired");
    } else if (since.touch(read) || since.touch(replaced)) {
      return Optional.of(CHANGED);
    }
    Set<String> needed = new HashSet<>(rewritten);
    since.compactedAmong(replaced).map(MetadataFiles::keyOfFile).forEach(needed::add);
    if (needed.isEmpty()) {
      return Optional.empty();
    }
    List<Wanted> all = List.of(Wanted.EVERYTHING);
    Change undone = since.compactionsOf(needed, next.holding(all));
    if (!keysOf(next.find(keysOf(undone.all()), all).stream())
        .equals(keysOf(undone.added().stream()))) {
      return Optional.of(CHANGED);
    } else if (!undone.isEmpty()) {
      next.replace(new Change(/* removed= */ undone.added(), /* added= */ undone.removed()));
    }
    return Optional.empty();
  }

  private static Set<String> keysOf(Stream<DataFile> files) {
    return files.map(MetadataFiles::keyOfFile).collect(Collectors.toSet());
  }

  private void refuseStrayRows(List<DataFile> added) {
    if (commit.removal() instanceof Commit.Replaced(Wanted rows)
        && !added.stream().allMatch(new NamedPartitions(rows, next.table())::hold)) {
      throw new BadInputException(
          "INSERT OVERWRITE has rows for other partitions of %s than it names."
              .formatted(commit.table()));
    }
  }

  /** The rows that were inserted, or else those that were changed. */
  private long count(NextHead.Written own, List<DataFile> unread) {
    long changed = own.tallies().stream().mapToLong(Tally::rows).sum();
    if (commit.removal() instanceof Commit.Deleted) {
      return changed + NextHead.rowsOf(unread);
    }
    return own.tallies().isEmpty() ? NextHead.rowsOf(own.files()) : changed;
  }
}
