package dev.mayfly.tables;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.TableCommit;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.tables.commit.Commit;
import dev.mayfly.tables.commit.CompactionCommit;
import dev.mayfly.tables.commit.ExpiryCommit;
import dev.mayfly.tables.commit.Retention;
import dev.mayfly.tables.commit.StayingSnapshots;
import dev.mayfly.tables.metadata.DeclaredUpkeep;
import dev.mayfly.tables.metadata.TableFile;
import dev.mayfly.tables.scan.Wanted;
import dev.mayfly.tables.write.DataFileSink;
import dev.mayfly.tables.write.Rewriting;
import dev.mayfly.tables.write.WrittenFile;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;

/** Plans the jobs that tidy a table, and change none of its rows. */
public final class Upkeep {

  /** Files get no smaller than this, however many slots idle. */
  private static final long LEAST_PIECE_BYTES = 64 << 20;

  /** Upkeep that nobody waits for writes a file again only if it gains at least so much. */
  private static final long TINY_BYTES = 32 << 20;

  private static final int LEAST_FILES_SAVED = 8;
  private static final int ROWS_PER_HIDDEN = 10;

  /** An expiry holds up writers, so a table has at most so many in the span of its retention. */
  private static final int EXPIRIES_PER_RETENTION = 10;

  private Upkeep() {}

  /** The next job of the upkeep that a table declares, if any is worth its cost by now. */
  public static Optional<TaskGraph> due(Table table, Instant now, Catalog catalog)
      throws IOException {
    DeclaredUpkeep declared = DeclaredUpkeep.of(table.metadata.properties());
    Duration age = declared.retention().orElse(null);
    if (age != null
        && hasSnapshotPast(age.plus(age.dividedBy(EXPIRIES_PER_RETENTION)), table, now)) {
      return Optional.of(expire(table, Retention.declared(age), catalog));
    } else if (!declared.compacts()) {
      return Optional.empty();
    }
    Rewriting rewriting = rewritingOf(table, catalog);
    Predicate<FoundFile> isHollow =
        each ->
            ROWS_PER_HIDDEN * each.file().hiddenRows()
                >= Math.max(1, each.file().data().recordCount());
    return compaction(
        table,
        List.of(Wanted.EVERYTHING),
        isHollow.or(each -> each.input().size() < TINY_BYTES).and(each -> isInPlace(each, table)),
        files ->
            files.stream().anyMatch(isHollow)
                || files.size() - rewriting.mostPieces(inputsOf(files)) >= LEAST_FILES_SAVED,
        catalog);
  }

  private static boolean hasSnapshotPast(Duration age, Table table, Instant now) {
    TableMetadata whole = table.withHistory().metadata;
    Set<Long> staying = StayingSnapshots.of(Retention.declared(age), whole, now.toEpochMilli());
    return !whole.snapshots().stream().allMatch(each -> staying.contains(each.snapshotId()));
  }

  /**
   * The job that takes away a table's other snapshots, and releases what only they need. If it
   * erases, it first writes again the files that hide rows.
   */
  public static TaskGraph expire(Table table, Retention kept, Catalog catalog) throws IOException {
    if (!readsToExpire(table, kept)) {
      return graphOf(new ExpiryCommit(table.name, table.bucket, kept, null).asStage(List.of()));
    }
    List<Wanted> all = List.of(Wanted.EVERYTHING);
    List<FoundFile> hiding =
        FoundFile.in(table, all).stream().filter(each -> each.file().deletes() != null).toList();
    return rewriting(
        table,
        hiding,
        new ExpiryCommit(table.name, table.bucket, kept, commitOf(table, all, hiding)),
        catalog);
  }

  /** Whether that job reads any of the table's rows. */
  public static boolean readsToExpire(Table table, Retention kept) {
    return kept.erases() && TableFile.hiddenRowsIn(table.metadata.currentSnapshot()) > 0;
  }

  /**
   * The job that joins a table's small files, leaves out its hidden rows, and gives old files its
   * present partitioning and order. There is none if no file would gain.
   *
   * @param rows a filter of the table. A file that may hold such a row is written again whole
   * @param smallBytes the size from which a file is large enough
   */
  public static Optional<TaskGraph> optimize(
      Table table, Plan rows, long smallBytes, Catalog catalog) throws IOException {
    List<Wanted> wanted =
        List.of(
            OverScan.of(rows, List.of())
                .orElseThrow(
                    () -> new BadInputException("The WHERE of optimize can't have a subquery."))
                .rows());
    Rewriting rewriting = rewritingOf(table, catalog);
    Predicate<FoundFile> isOutdated =
        each ->
            each.file().deletes() != null
                || !isInPlace(each, table)
                || (rewriting.layout().orderId() != 0
                    && !Objects.equals(
                        each.file().data().sortOrderId(), rewriting.layout().orderId()));
    return compaction(
        table,
        wanted,
        isOutdated.or(each -> each.input().size() < smallBytes),
        files ->
            files.stream().anyMatch(isOutdated)
                || files.size() > rewriting.mostPieces(inputsOf(files)),
        catalog);
  }

  /** Writes again the candidates of each partition in which they would gain together. */
  private static Optional<TaskGraph> compaction(
      Table table,
      List<Wanted> wanted,
      Predicate<FoundFile> isCandidate,
      Predicate<List<FoundFile>> gain,
      Catalog catalog)
      throws IOException {
    List<FoundFile> chosen =
        byPartition(FoundFile.in(table, wanted).stream().filter(isCandidate).toList())
            .values()
            .stream()
            .filter(gain)
            .flatMap(List::stream)
            .toList();
    return chosen.isEmpty()
        ? Optional.empty()
        : Optional.of(rewriting(table, chosen, commitOf(table, wanted, chosen), catalog));
  }

  private static CompactionCommit commitOf(Table table, List<Wanted> rows, List<FoundFile> files) {
    SortedMap<String, String> identities = new TreeMap<>();
    files.forEach(each -> identities.put(each.file().key(), each.file().identity()));
    return new CompactionCommit(
        TableWrite.append(table).commit(rows, new Commit.Nothing()),
        identities,
        files.stream().allMatch(file -> isInPlace(file, table)),
        table.hasNewFormats());
  }

  /** Only rows that must be divided among new partitions go through an exchange. */
  private static TaskGraph rewriting(
      Table table, List<FoundFile> files, TableCommit commit, Catalog catalog) throws IOException {
    SortedMap<String, List<InputFile>> partitions = new TreeMap<>();
    byPartition(files).forEach((partition, own) -> partitions.put(partition, inputsOf(own)));
    if (!partitions.containsKey(Rewriting.MISPLACED)) {
      return graphOf(rewritingOf(table, catalog).stageOf(partitions), commit.asStage(List.of(0)));
    }
    Planner.Delivery delivery =
        new Planner.Delivery(
            new Output(RowChanges.only(files, table.scan(), table), WrittenFile.EXTENSION),
            new IntoTable(
                new DataFileSink.Spec(table.layout(), table.schema().types()), null, commit));
    return Planner.planDelivery(Stream.of(delivery), catalog, Costs.of(catalog.speeds()));
  }

  private static Rewriting rewritingOf(Table table, Catalog catalog) {
    return new Rewriting(table.layout(), catalog.slots(), Tuning.AUTOMATIC, LEAST_PIECE_BYTES);
  }

  private static TaskGraph graphOf(TaskGraph.Stage... stages) {
    return new TaskGraph(List.of(stages), WrittenFile.EXTENSION, List.of());
  }

  private static Map<String, List<FoundFile>> byPartition(List<FoundFile> files) {
    return files.stream()
        .collect(Collectors.groupingBy(FoundFile::partition, TreeMap::new, Collectors.toList()));
  }

  private static List<InputFile> inputsOf(List<FoundFile> files) {
    return files.stream().map(FoundFile::input).toList();
  }

  private static boolean isInPlace(FoundFile found, Table table) {
    return found.file().data().specId() == table.metadata.defaultSpecId();
  }
}
