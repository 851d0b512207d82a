package dev.mayfly.fleetmodel.job;

import com.google.protobuf.ByteString;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.operators.exchange.Contents;
import dev.mayfly.operators.exchange.GroupSketch;
import dev.mayfly.proto.ObjectRef;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** What each segment of the job's exchanges would hold, and the notes that say so. */
final class Segments {
  /** Two keys and three states, decoded. */
  private static final int HEAP_BYTES_PER_ROW = 48;

  /**
   * Some buckets of an exchange.
   *
   * @param totals null for rows of billing, which are all different
   */
  record Held(@Nullable Totals totals, int buckets) {
    int first() {
      return totals == null ? 0 : (int) Math.round(totals.from() * buckets);
    }

    int end() {
      return totals == null
          ? buckets
          : Math.max(first() + 1, (int) Math.round(totals.to() * buckets));
    }
  }

  final Keys keys;
  private final int heapBytesPerRow;
  private final Map<String, Held> byKey = new HashMap<>();
  private final Map<String, StoredObject> objects = new HashMap<>();

  /** The leader reads no note, so the log gets blank ones of the right lengths. */
  private final Map<Integer, ByteString> blankNotes = new HashMap<>();

  Segments(Keys keys, boolean ofTotals) {
    this.heapBytesPerRow = ofTotals ? HEAP_BYTES_PER_ROW : RowsWork.HEAP_BYTES_PER_ROW;
    this.keys = keys;
  }

  ObjectRef add(String key, Held held, double rows, double bytes) {
    StoredObject object =
        new StoredObject(key, Math.max(held.buckets(), (long) bytes), 0, (long) rows);
    byKey.put(key, held);
    objects.put(key, object);
    return ObjectRef.newBuilder()
        .setKey(key)
        .setSize(object.size())
        .setRows(object.rows())
        .setNote(
            blankNotes.computeIfAbsent(
                held.end() - held.first(),
                _ -> ByteString.copyFrom(new byte[note(object, new GroupSketch()).length])))
        .build();
  }

  ObjectRef add(String key, Totals totals, int buckets) {
    return add(key, new Held(totals, buckets), totals.groups(keys), totals.bytes(keys));
  }

  /** The same segment with its rows, which a payload leaves out. */
  StoredObject whole(StoredObject named) {
    return objects.getOrDefault(named.key(), named);
  }

  @Nullable Totals totalsOf(String key) {
    Held held = byKey.get(key);
    return held == null ? null : held.totals();
  }

  /** The real note of a segment whose rows are spread evenly over its buckets. */
  byte[] note(StoredObject object, GroupSketch groups) {
    Held held = byKey.get(object.key());
    if (held == null) {
      return new byte[0];
    }
    int[] bytes = new int[held.buckets()];
    int[] rows = new int[held.buckets()];
    int width = held.end() - held.first();
    for (int bucket = held.first(); bucket < held.end(); bucket++) {
      bytes[bucket] = (int) (object.size() / width);
      rows[bucket] = (int) (object.rows() / width);
    }
    return Contents.encode(heapBytesPerRow * object.rows(), groups, bytes, rows);
  }

  /**
   * A sketch of the groups in all of these segments. The planner only ever merges the sketches of
   * an exchange, so each of its notes can carry this one.
   *
   * @param seed sketches with different seeds share no group
   */
  GroupSketch sketchOf(List<StoredObject> exchange, long seed) {
    Totals all = Totals.none(0, 1);
    double groups = 0;
    for (StoredObject object : exchange) {
      Totals totals = totalsOf(object.key());
      if (totals == null) {
        groups += (double) object.rows();
      } else {
        all.add(totals);
      }
    }
    GroupSketch sketch = new GroupSketch();
    SplittableRandom hashes = new SplittableRandom(seed);
    long[] one = new long[1];
    for (long left = (long) (groups + all.groups(keys)); left > 0; left--) {
      one[0] = hashes.nextLong();
      sketch.add(one, 1);
    }
    return sketch;
  }
}
