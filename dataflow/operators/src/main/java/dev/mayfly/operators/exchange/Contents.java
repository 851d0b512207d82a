package dev.mayfly.operators.exchange;

import dev.mayfly.api.task.Segment;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TaskContext;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A segment and its note. The note holds the rows' size in memory, a sketch of their groups, the
 * exchange's number of buckets, the first bucket that has rows, and where that one and each later
 * one ends. It is read in place, since a plan may look at thousands.
 */
public record Contents(StoredObject object, ByteBuffer note) {
  private static final int SKETCH = Long.BYTES;
  private static final int BUCKET_COUNT = SKETCH + GroupSketch.BYTES;
  private static final int FIRST_BUCKET = BUCKET_COUNT + Integer.BYTES;
  private static final int ENDS = FIRST_BUCKET + Integer.BYTES;

  /** The segments of one of a task's inputs. */
  public static List<Contents> of(TaskContext context, int input) {
    List<Contents> all = new ArrayList<>();
    for (Segment segment : context.input(input)) {
      all.add(new Contents(segment.object(), context.note(segment)));
    }
    return all;
  }

  /** Writes a note, given the bytes of each bucket. At least one has rows. */
  public static byte[] encode(long heapBytes, GroupSketch groups, int[] bucketBytes) {
    int first = 0;
    int end = bucketBytes.length;
    while (bucketBytes[first] == 0) {
      first++;
    }
    while (bucketBytes[end - 1] == 0) {
      end--;
    }
    ByteBuffer note = ByteBuffer.allocate(ENDS + Integer.BYTES * (end - first));
    note.putLong(heapBytes).put(groups.registers()).putInt(bucketBytes.length).putInt(first);
    for (int bucket = first, offset = 0; bucket < end; bucket++) {
      offset += bucketBytes[bucket];
      note.putInt(offset);
    }
    return note.array();
  }

  /** What the rows take once they are decoded. */
  public long heapBytes() {
    return note.getLong(0);
  }

  /** Adds its groups to a sketch. */
  public void addGroupsTo(GroupSketch sketch) {
    sketch.merge(note.slice(SKETCH, GroupSketch.BYTES));
  }

  /** From its first bucket with rows to its last. */
  public Buckets span() {
    int first = note.getInt(FIRST_BUCKET);
    return new Buckets(first, first + (note.limit() - ENDS) / Integer.BYTES, bucketCount());
  }

  int bucketCount() {
    return note.getInt(BUCKET_COUNT);
  }

  /** Where a bucket starts, which is where the one before it ends. */
  public int offsetOf(int bucket) {
    int before = bucket - note.getInt(FIRST_BUCKET);
    return before <= 0
        ? 0
        : note.getInt(Math.min(ENDS + Integer.BYTES * before, note.limit()) - Integer.BYTES);
  }
}
