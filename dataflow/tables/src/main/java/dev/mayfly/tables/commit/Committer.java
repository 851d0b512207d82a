package dev.mayfly.tables.commit;

import dev.mayfly.api.task.Amendments;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.TableCommit;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.tables.TableChange;
import dev.mayfly.tables.load.Load;
import dev.mayfly.tables.load.LoadRecord;
import dev.mayfly.tables.metadata.TableFile;
import dev.mayfly.tables.scan.Wanted;
import dev.mayfly.tables.write.Tally;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;

/** One run of a {@link Commit} on one base. */
final class Committer {

  private final Commit commit;
  private final NextHead next;
  private final TaskContext context;
  private final TableCommit.Base base;
  private final List<ByteBuffer> offers;

  Committer(Commit commit, TaskContext context, TableCommit.Base base) {
    this.commit = commit;
    this.next = new NextHead(commit, context, base);
    this.offers = base.offers();
    this.context = context;
    this.base = base;
  }

  /** Commits what the stage's first input has written. */
  TableCommit.Result run() throws IOException {
    return run(new JointCommit.Written(commit, List.of(0), List.of()), earliestMs());
  }

  long earliestMs() {
    return next.earliestMs();
  }

  /** Commits a transaction's work on the table. */
  TableCommit.Result run(JointCommit.Written part, long timeMs) throws IOException {

    Optional<String> conflict = Conflicts.ofDefinition(commit.planned(), next.table());
    if (conflict.isPresent()) {
      return next.conflict(conflict.get());
    }
    NextHead.Written own = next.read(part.inputs().getFirst(), part.rewritten());
    RowsUsed used = usedBy(own);
    conflict =
        new CatchUp(commit, next)
            .conflict(
                List.of(used, new RowsUsed(part.alsoRead(), new Commit.Nothing(), List.of())),
                rewrittenBy(own));
    if (conflict.isPresent()) {
      return next.conflict(conflict.get());
    }
    if (commit.removal() instanceof Commit.Altered(List<TableChange> changes)) {
      changes.forEach(next::alter);
      return new TableCommit.NewHeads(List.of(next.store(Change.NONE, timeMs)), 0, List.of());
    }
    Work work = workOf(own, used, part.inputs());
    TableCommit.Mark mark = base.mark();
    if (mark != null) {
      return request(work, mark, timeMs);
    }
    Long loaded = null;
    if (commit.removal() instanceof Commit.Loaded(Load load)) {
      var record = new RecordCommitter(next, context);
      LoadRecord.Addition files = load.additionIn(context, !own.files().isEmpty());
      loaded = files.taken();
      conflict = record.conflict(commit.planned().snapshot(), load.plannedOn(), files);
      if (conflict.isPresent()) {
        return next.conflict(conflict.get());
      } else if (!load.isEmpty()) {
        record.add(files, timeMs, false);
      } else if (work.files().isEmpty() && commit.created() == null) {
        var same = new TableCommit.NewHead(Objects.requireNonNull(base.head()), List.of());
        return new TableCommit.NewHeads(List.of(same), 0, List.of(), loaded);
      }
    }
    SortedMap<Integer, Append> taken = takeOffers();
    addSnapshots(work.files(), taken.values());
    return new TableCommit.NewHeads(
        List.of(next.store(work.files(), timeMs)),
        work.rows(),
        List.copyOf(taken.keySet()),
        loaded);
  }

  private TableCommit.Request request(Work work, TableCommit.Mark mark, long timeMs) {
    if (work.files().isEmpty()) {
      return new TableCommit.Request(ByteBuffer.allocate(0), List.of(), work.rows());
    }
    next.change(work.files(), Map.of());
    return next.request(work.files(), mark, timeMs, work.rows());
  }

  /** A head that only its transaction sees, and the count of rows that its statements report. */
  record PrivateHead(String json, long rows) {}

  /** Adds the same work to the commit's own metadata, which no rival can have moved. */
  PrivateHead runPrivately(JointCommit.Written part) throws IOException {
    NextHead.Written own = next.read(part.inputs().getFirst(), part.rewritten());
    RowsUsed used = usedBy(own);
    Work work = workOf(own, used, part.inputs());
    if (commit.removal() instanceof Commit.Loaded(Load load) && !load.isEmpty()) {
      new RecordCommitter(next, context)
          .add(load.additionIn(context, !own.files().isEmpty()), earliestMs(), true);
    }
    next.change(work.files(), NetCommitter.summaryOf(used));
    return new PrivateHead(next.json(earliestMs()), work.rows());
  }

  private record Work(Change files, long rows) {}

  private RowsUsed usedBy(NextHead.Written own) throws IOException {
    return new RowsUsed(
        SourceKeys.narrow(commit.reads(), own.tallies()), commit.removal(), own.files());
  }

  private static Set<String> rewrittenBy(NextHead.Written own) {
    return own.tallies().stream()
        .filter(Tally::namesFile)
        .map(Tally::path)
        .collect(Collectors.toSet());
  }

  private Work workOf(NextHead.Written own, RowsUsed used, List<Integer> inputs)
      throws IOException {
    refuseStrayRows(own.files());
    List<TableFile> unread = next.removals(commit.removal()).files(own.files());
    List<DataFile> appended = new ArrayList<>();
    for (int input : inputs.subList(1, inputs.size())) {
      appended.addAll(next.read(input).files());
    }
    Change files =
        Change.sum(
            List.of(
                tallied(own, used),
                new Change(unread, List.of()),
                Change.adding(own.files()),
                Change.adding(appended)));
    return new Work(files, count(own, unread) + NextHead.rowsOf(appended));
  }

  /** Each file that a tally names leaves, or stays with a new delete file. */
  private Change tallied(NextHead.Written own, RowsUsed used) {
    Map<String, TableFile> found = new HashMap<>();
    next.find(rewrittenBy(own), used.reads()).forEach(file -> found.put(file.key(), file));
    Change change = new Change(new ArrayList<>(), new ArrayList<>());
    for (Tally tally : own.tallies().stream().filter(Tally::namesFile).toList()) {
      TableFile file = found.remove(tally.path());
      if (file == null || file.hiddenRows() + tally.rows() != tally.gone()) {
        throw new BadInputException(
            "The statement changes rows in files that are not those of " + commit.table() + ".");
      }
      change.removed().add(file);
      if (tally.positions() instanceof Amendments.Positions deletes) {
        change.added().add(next.hiding(file, deletes.file(), tally.gone()));
      }
    }
    return change;
  }

  /** One for the statement's own change, and one for each offer. */
  private void addSnapshots(Change own, Collection<Append> offered) {
    int later = offered.size();
    addSnapshot(own, Loads.listOf(commit.terms().used()), later);
    for (Append append : offered) {
      List<DataFile> files =
          append.files().stream().map(file -> next.entryOf(file.object(), file.note())).toList();
      addSnapshot(Change.adding(files), append.used(), --later);
    }
  }

  private void addSnapshot(Change change, String used, int laterInGroup) {
    Map<String, String> summary = new TreeMap<>(Loads.summaryOf(used));
    if (laterInGroup > 0) {
      summary.putAll(
          KeptCommits.ofEarlierInGroup(
              Stream.concat(change.addedData().stream(), change.addedDeletes().stream())
                  .map(ContentFile::location)
                  .findFirst()));
    }
    next.change(change, summary);
  }

  /** An offer that no longer suits the table is left to its own job, which reports the conflict. */
  private SortedMap<Integer, Append> takeOffers() throws IOException {
    SortedMap<Integer, Append> taken = new TreeMap<>();
    for (int place = 0; place < offers.size(); place++) {
      Append append = Append.read(offers.get(place)).orElse(null);
      if (append != null && Conflicts.ofDefinition(append.planned(), next.table()).isEmpty()) {
        taken.put(place, append);
      }
    }
    return taken;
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
  private long count(NextHead.Written own, List<TableFile> unread) {
    long changed = own.tallies().stream().mapToLong(Tally::rows).sum();
    if (commit.removal() instanceof Commit.Deleted) {
      return changed + TableFile.rowsOf(unread);
    }
    return own.tallies().isEmpty() ? NextHead.rowsOf(own.files()) : changed;
  }
}
