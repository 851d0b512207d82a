package dev.mayfly.tables.commit;

import dev.mayfly.api.task.TaskContext;
import dev.mayfly.tables.load.LoadRecord;
import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Gives a table's next snapshot the record of the files that loads have taken. */
record RecordCommitter(NextHead next, TaskContext context) {

  /**
   * Why files that a record lacked may not be added to the one that the table has now.
   *
   * @param snapshot the one that had that record
   */
  Optional<String> conflict(
      @Nullable Long snapshot, @Nullable String plannedOn, LoadRecord.Addition own)
      throws IOException {
    if (Objects.equals(plannedOn, location())) {
      return Optional.empty();
    } else if (Conflicts.since(
            new Commit.Planned(next.table().uuid(), 0, 0, snapshot), next.table(), next.storage())
        .isEmpty()) {
      return Optional.of("was rolled back, or had its history expired");
    }
    LoadRecord.Addition rivals =
        LoadRecord.at(location(), next.storage()).since(LoadRecord.at(plannedOn, next.storage()));
    return LoadRecord.sharedName(own, rivals, context::read)
        .map(_ -> "had some of the same files loaded");
  }

  /** A private record keeps each load's parts as they are, for the transaction's commit. */
  void add(LoadRecord.Addition own, long timeMs, boolean isPrivate) throws IOException {
    LoadRecord before = LoadRecord.at(location(), next.storage());
    LoadRecord after = before.plus(own, timeMs, !isPrivate, context, next.storage());
    Set<String> old = before.keys().collect(Collectors.toSet());
    next.record(
        Objects.requireNonNull(after.location()),
        after.keys().filter(key -> !old.contains(key)).toList());
  }

  private @Nullable String location() {
    return LoadRecord.locationIn(next.table().currentSnapshot());
  }
}
