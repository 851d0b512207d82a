package dev.mayfly.formats.deletes;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.task.Amendments.KeyField;
import dev.mayfly.api.task.Amendments.Keys;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one scan's equality deletes. The files of one scope share a table, which has the last
 * sequence number that deleted each key. So a row takes one look-up however many files there are,
 * and the next data file in that scope reads only those that are new.
 */
final class DeletedKeys {
  /** An entry of a hash map, and one boxed value. */
  private static final int ENTRY_BYTES = 48;

  private static final int VALUE_BYTES = 40;

  /** The rest of the heap is for the job's operators. */
  private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 4;

  private record Scope(int number, List<KeyField> key) {}

  private static final class Merged {
    /** The sequence number of each file that has been read, by its key in the bucket. */
    final Map<String, Long> files = new HashMap<>();

    final Map<@Nullable Object, Long> lastDeleted = new HashMap<>();
    long bytes;
  }

  /** Tells the deleted rows of one data file. */
  interface Test {
    boolean isDeleted(Batch batch, int row);
  }

  private final DeleteFiles files;
  private final Map<Scope, Merged> held = new HashMap<>();

  DeletedKeys(DeleteFiles files) {
    this.files = files;
  }

  /** The tests for a file with these deletes, whose batches have these columns. */
  List<Test> testsFor(List<Keys> deletes, KeyColumns columns) throws IOException {
    Map<Scope, List<Keys>> scopes =
        deletes.stream()
            .collect(Collectors.groupingBy(each -> new Scope(each.scope(), each.key())));
    if (!scopes.isEmpty()) {
      held.keySet().retainAll(scopes.keySet());
    }
    List<Test> tests = new ArrayList<>();
    for (Map.Entry<Scope, List<Keys>> scope : scopes.entrySet()) {
      Map<@Nullable Object, Long> lastDeleted = load(scope.getKey(), scope.getValue()).lastDeleted;
      long first = scope.getValue().stream().mapToLong(Keys::sequence).min().orElseThrow();
      int[] places = columns.placesOf(scope.getKey().key());
      tests.add(
          (batch, row) -> {
            Long last = lastDeleted.get(KeyColumns.keyOf(batch, places, row));
            return last != null && last >= first;
          });
    }
    return tests;
  }

  private Merged load(Scope scope, List<Keys> deletes) throws IOException {
    Merged merged = held.computeIfAbsent(scope, _ -> new Merged());
    List<Keys> unread =
        deletes.stream().filter(each -> !merged.files.containsKey(each.file().key())).toList();
    unread.forEach(each -> merged.files.merge(each.file().key(), each.sequence(), Math::max));
    KeyColumns columns = new KeyColumns(DeleteFiles.NO_COLUMNS, scope.key());
    int[] places = columns.placesOf(scope.key());
    files.read(
        unread.stream().map(Keys::file).toList(),
        columns.format(),
        (file, batch) ->
            add(merged, Objects.requireNonNull(merged.files.get(file)), batch, places));
    return merged;
  }

  private void add(Merged merged, Long sequence, Batch batch, int[] places) {
    for (int row = 0; row < batch.size(); row++) {
      int before = merged.lastDeleted.size();
      merged.lastDeleted.merge(
          KeyColumns.keyOf(batch, places, row),
          sequence,
          (one, other) -> one > other ? one : other);
      if (merged.lastDeleted.size() > before) {
        merged.bytes += ENTRY_BYTES + (long) VALUE_BYTES * places.length + batch.bytesOf(row);
      }
    }
    if (held.values().stream().mapToLong(each -> each.bytes).sum() > MOST_BYTES) {
      // A larger worker may hold them, so it is no fault of the input.
      throw new OutOfMemoryError(
          "the keys of a partition's equality deletes take over %d MB. Compact the table with the engine that writes it, or add a larger size of worker"
              .formatted(MOST_BYTES >> 20));
    }
  }
}
