package dev.mayfly.tables.commit;

import dev.mayfly.tables.metadata.History;
import dev.mayfly.tables.metadata.TableFile;
import dev.mayfly.tables.scan.FileChoice;
import dev.mayfly.tables.scan.SharedStorage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/**
 * The commits since a statement was planned. It may follow them if none has added or removed a file
 * that it would have read or replaced. Compactions don't count, since they change no row. The
 * library's own checks are not used, since each must be asked for and each takes only one filter.
 */
final class Conflicts {
  private static final int CONCURRENT_COMMITS = 16;

  private record Step(@Nullable Snapshot parent, Snapshot commit) {

    boolean compacts() {
      // Another engine's expiry may have erased the name of its parent.
      return DataOperations.REPLACE.equals(commit.operation()) && parent != null;
    }
  }

  /** The oldest first. */
  private final List<Step> steps;

  private Conflicts(List<Step> steps) {
    this.steps = steps;
  }

  /** Why files that were written for the table as planned may not suit it now. */
  static Optional<String> ofDefinition(Commit.Planned planned, TableMetadata now) {
    if (!planned.uuid().equals(now.uuid())) {
      return Optional.of("was replaced");
    }
    boolean same =
        planned.schema() == now.currentSchemaId() && planned.partitioning() == now.defaultSpecId();
    return same ? Optional.empty() : Optional.of("had its columns or partitioning changed");
  }

  /** Gives nothing if the planned snapshot has expired, or is no ancestor of the current one. */
  static Optional<Conflicts> since(Commit.Planned planned, TableMetadata head, FileIO storage) {
    Predicate<@Nullable Snapshot> isPlanned =
        snapshot ->
            Objects.equals(planned.snapshot(), snapshot == null ? null : snapshot.snapshotId());
    return since(isPlanned, head).or(() -> since(isPlanned, History.whole(head, storage)));
  }

  /** The commits after a version in the catalog, unless the rows of that version have expired. */
  static Optional<Conflicts> afterVersion(long version, TableMetadata head, FileIO storage) {
    Predicate<@Nullable Snapshot> isEarlier =
        snapshot -> snapshot == null || versionOf(snapshot, storage) <= version;
    return since(isEarlier, head).or(() -> since(isEarlier, History.whole(head, storage)));
  }

  /**
   * Whether the last rows that the table had been given by a version may no longer be in its line.
   * A roll-back makes no snapshot, and what it has undone may have expired.
   */
  static boolean wentBackFrom(long version, TableMetadata head, FileIO storage) {
    TableMetadata whole = History.whole(head, storage);
    Snapshot last =
        whole.snapshots().stream()
            .filter(snapshot -> versionOf(snapshot, storage) <= version)
            .max(Comparator.comparingLong(Snapshot::sequenceNumber))
            .orElse(null);
    if (last == null) {
      return false;
    }
    boolean mayLackALaterOne =
        storage instanceof SharedStorage
            ? last.sequenceNumber() < version
            : SameRows.wasRolledBackTo(last, whole);
    return mayLackALaterOne
        || since(snapshot -> snapshot != null && snapshot.snapshotId() == last.snapshotId(), whole)
            .isEmpty();
  }

  private static long versionOf(Snapshot snapshot, FileIO storage) {
    return storage instanceof SharedStorage ? snapshot.sequenceNumber() : versionOf(snapshot);
  }

  static long versionOf(Snapshot snapshot) {
    return Long.parseLong(Objects.requireNonNull(snapshot.summary().get(Commit.VERSION)))
        + KeptCommits.lagIn(snapshot.summary());
  }

  /** Those that are no loads, for a transaction that writes the entries with these ids. */
  Conflicts butForLoads(List<String> written) {
    return new Conflicts(
        steps.stream().filter(step -> !Loads.isLoad(step.commit(), written)).toList());
  }

  private static Optional<Conflicts> since(
      Predicate<@Nullable Snapshot> isStart, TableMetadata now) {
    List<Step> steps = new ArrayList<>();
    Snapshot commit = now.currentSnapshot();
    while (!isStart.test(commit)) {
      Snapshot parent =
          commit == null || commit.parentId() == null ? null : now.snapshot(commit.parentId());
      if (commit == null || (parent == null && commit.parentId() != null)) {
        return Optional.empty();
      }
      steps.add(new Step(parent, commit));
      commit = parent;
    }
    return Optional.of(new Conflicts(steps.reversed()));
  }

  /** Whether rows have changed in any of these files. */
  boolean touch(FileChoice files) {
    return !files.isEmpty()
        && over(false, files, step -> Change.touches(step.parent(), step.commit(), files))
            .anyMatch(touched -> touched);
  }

  /** Those of the chosen files that compactions have removed. */
  Stream<TableFile> compactedAmong(FileChoice files) {
    return files.isEmpty()
        ? Stream.of()
        : compactionsAmong(files).flatMap(each -> each.removed().stream());
  }

  /**
   * The least of the compactions' work that must be undone to bring back the files with these keys.
   * Each part kept its rows, so their sum does too.
   */
  Change compactionsOf(Set<String> keys, FileChoice all) {
    Set<String> needed = new HashSet<>(keys);
    List<Change> parts = new ArrayList<>();
    compactionsAmong(all)
        .flatMap(compaction -> compaction.byPartition(all.table()).stream())
        .forEachOrdered(
            part -> {
              if (part.removed().stream().map(TableFile::key).anyMatch(needed::contains)) {
                parts.add(part);
                part.added().forEach(file -> needed.add(file.key()));
              }
            });
    return Change.sum(parts);
  }

  private Stream<Change> compactionsAmong(FileChoice files) {
    return over(true, files, step -> Change.between(step.parent(), step.commit(), files));
  }

  private <T> Stream<T> over(boolean compactions, FileChoice files, Function<Step, T> look) {
    List<Step> chosen = steps.stream().filter(step -> step.compacts() == compactions).toList();
    // A snapshot keeps its list once it is read. Each step would wait for two lists in turn.
    chosen.stream()
        .limit(CONCURRENT_COMMITS)
        .flatMap(step -> Stream.concat(Stream.ofNullable(step.parent()), Stream.of(step.commit())))
        .distinct()
        .gather(Gatherers.mapConcurrent(2 * CONCURRENT_COMMITS, files::manifestsOf))
        .forEach(_ -> {});
    return chosen.stream().gather(Gatherers.mapConcurrent(CONCURRENT_COMMITS, look));
  }
}
