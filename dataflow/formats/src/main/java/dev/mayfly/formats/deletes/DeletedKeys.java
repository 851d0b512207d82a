package dev.mayfly.formats.deletes;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.task.Amendments;
import dev.mayfly.api.task.Amendments.KeyField;
import dev.mayfly.api.task.Amendments.Keys;
import dev.mayfly.api.task.InputFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * The keys of one scan's equality deletes. The files of one scope share a table, which has the last
 * sequence number that deleted each key. So a row takes one look-up however many files there are,
 * and the next data file in that scope reads only those that are new. A table that outgrows its
 * memory is turned into deleted positions of the data file and emptied, as often as it takes.
 */
final class DeletedKeys {
  /** An entry of a hash map, and one boxed value. */
  private static final int ENTRY_BYTES = 48;

  private static final int VALUE_BYTES = 40;

  /** The rest of the heap is for the job's operators. */
  static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 4;

  private record Scope(int number, List<KeyField> key) {}

  private static final class Merged {
    /** The sequence number of each file that has been read, by its key in the bucket. */
    final Map<String, Long> files = new HashMap<>();

    final Map<@Nullable Object, Long> lastDeleted = new HashMap<>();
    long bytes;

    /** Whether it has lost some keys of those files. */
    boolean emptied;
  }

  /** Tells the deleted rows of one data file. */
  interface Test {
    boolean isDeleted(Batch batch, int row, long position);
  }

  private final DeleteFiles files;
  private final long mostBytes;
  private final Map<Scope, Merged> held = new HashMap<>();

  DeletedKeys(DeleteFiles files, long mostBytes) {
    this.mostBytes = mostBytes;
    this.files = files;
  }

  /** The tests for a file with these deletes, whose batches have these columns. */
  List<Test> testsFor(InputFile data, List<Keys> deletes, KeyColumns columns) throws IOException {
    Map<Scope, List<Keys>> scopes =
        deletes.stream()
            .collect(Collectors.groupingBy(each -> new Scope(each.scope(), each.key())));
    if (!scopes.isEmpty()) {
      held.keySet().retainAll(scopes.keySet());
    }
    List<Test> tests = new ArrayList<>();
    for (Map.Entry<Scope, List<Keys>> scope : scopes.entrySet()) {
      var test = new InScope(data, scope.getKey(), scope.getValue(), columns);
      test.load(mostBytes / scopes.size());
      tests.add(test);
    }
    held.values().removeIf(merged -> merged.emptied);
    return tests;
  }

  /** The deletes of one scope that apply to one data file. */
  private final class InScope implements Test {
    private final InputFile data;
    private final List<Keys> deletes;
    private final Merged merged;
    private final long first;
    private final KeyColumns keys;
    private final int[] inKeys;
    private final int[] inScan;
    private final Roaring64NavigableMap positions = new Roaring64NavigableMap();
    private long nextPosition;

    InScope(InputFile data, Scope scope, List<Keys> deletes, KeyColumns scanned) {
      this.data = data;
      this.deletes = deletes;
      merged = held.computeIfAbsent(scope, _ -> new Merged());
      first = deletes.stream().mapToLong(Keys::sequence).min().orElseThrow();
      keys = new KeyColumns(DeleteFiles.NO_COLUMNS, scope.key());
      inKeys = keys.placesOf(scope.key());
      inScan = scanned.placesOf(scope.key());
    }

    @Override
    public boolean isDeleted(Batch batch, int row, long position) {
      return isHeld(batch, inScan, row) || (merged.emptied && positions.contains(position));
    }

    private boolean isHeld(Batch batch, int[] places, int row) {
      Long last = merged.lastDeleted.get(KeyColumns.keyOf(batch, places, row));
      return last != null && last >= first;
    }

    void load(long share) throws IOException {
      List<Keys> unread =
          deletes.stream().filter(each -> !merged.files.containsKey(each.file().key())).toList();
      unread.forEach(each -> merged.files.merge(each.file().key(), each.sequence(), Math::max));
      emptyIfOver(share);
      files.read(
          unread.stream().map(Keys::file).toList(),
          keys.format(),
          (file, batch) -> {
            add(merged, Objects.requireNonNull(merged.files.get(file)), batch, inKeys);
            emptyIfOver(share);
          });
    }

    private void emptyIfOver(long share) throws IOException {
      if (merged.bytes > share) {
        nextPosition = 0;
        files.read(
            List.of(withoutDeletes(data)), keys.format(), (_, batch) -> notePositions(batch));
        merged.lastDeleted.clear();
        merged.bytes = 0;
        merged.emptied = true;
      }
    }

    private void notePositions(Batch batch) {
      for (int row = 0; row < batch.size(); row++, nextPosition++) {
        if (isHeld(batch, inKeys, row)) {
          positions.addLong(nextPosition);
        }
      }
    }
  }

  private static InputFile withoutDeletes(InputFile data) {
    Amendments all = Objects.requireNonNull(data.amendments());
    return data.amendedBy(
        new Amendments(
            all.location(), all.origin(), all.partition(), all.names(), all.defaults(), List.of()));
  }

  private static void add(Merged merged, Long sequence, Batch batch, int[] places) {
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
  }
}
