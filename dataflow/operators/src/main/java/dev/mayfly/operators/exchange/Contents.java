package dev.mayfly.operators.exchange;

import dev.mayfly.api.task.Segment;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TaskContext;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A segment and its note. The note holds the rows' size in memory, a sketch of their groups, the
 * exchange's number of buckets, and the first bucket that has rows. For that one and each later
 * one, it has where the bucket ends and roughly its rows. It is read in place, since a plan may
 * look at thousands.
 */
public record Contents(StoredObject object, ByteBuffer note) {
  /** How the key of a segment ends if a {@link Diversion} wrote it. */
  static final String DIVERTED = "diverted.rows";

  private static final int SKETCH = Long.BYTES;
  private static final int BUCKET_COUNT = SKETCH + GroupSketch.BYTES;
  private static final int FIRST_BUCKET = BUCKET_COUNT + Integer.BYTES;
  private static final int ENTRIES = FIRST_BUCKET + Integer.BYTES;
  private static final int ENTRY_BYTES = Integer.BYTES + 1;

  /** A bucket's rows are kept in a byte, as a float's exponent and this many bits after it. */
  private static final int ROW_BITS = 3;

  private static final int DROPPED_BITS = Float.PRECISION - 1 - ROW_BITS;
  private static final int ONE_ROW = Float.floatToIntBits(1) >> DROPPED_BITS;

  /** The segments that the sink of one of a task's inputs wrote. */
  public static List<Contents> of(TaskContext context, int input) {
    List<Contents> all = withDiverted(context, input);
    all.removeIf(Contents::isDiverted);
    return all;
  }

  /** Those, and the ones that a {@link Diversion} wrote. */
  public static List<Contents> withDiverted(TaskContext context, int input) {
    List<Contents> all = new ArrayList<>();
    for (Segment segment : context.input(input)) {
      if (!segment.object().key().endsWith(PartKeeper.SUFFIX)) {
        all.add(new Contents(segment.object(), context.note(segment)));
      }
    }
    return all;
  }

  /** Writes a note, given the bytes and rows of each bucket. At least one has rows. */
  public static byte[] encode(
      long heapBytes, GroupSketch groups, int[] bucketBytes, int[] bucketRows) {
    int first = 0;
    int end = bucketBytes.length;
    while (bucketBytes[first] == 0) {
      first++;
    }
    while (bucketBytes[end - 1] == 0) {
      end--;
    }
    ByteBuffer note = ByteBuffer.allocate(ENTRIES + ENTRY_BYTES * (end - first));
    note.putLong(heapBytes).put(groups.registers()).putInt(bucketBytes.length).putInt(first);
    for (int bucket = first, offset = 0; bucket < end; bucket++) {
      offset += bucketBytes[bucket];
      int rows = Float.floatToIntBits(1f + bucketRows[bucket]) >> DROPPED_BITS;
      note.putInt(offset).put((byte) (rows - ONE_ROW));
    }
    return note.array();
  }

  public boolean isDiverted() {
    return object.key().endsWith(DIVERTED);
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
    return new Buckets(first, first + (note.limit() - ENTRIES) / ENTRY_BYTES, bucketCount());
  }

  int bucketCount() {
    return note.getInt(BUCKET_COUNT);
  }

  /** Where a bucket starts, which is where the one before it ends. */
  public int offsetOf(int bucket) {
    int before = bucket - note.getInt(FIRST_BUCKET);
    return before <= 0
        ? 0
        : note.getInt(Math.min(ENTRIES + ENTRY_BYTES * before, note.limit()) - ENTRY_BYTES);
  }

  /** The rows that {@link Read#of} would fetch for these buckets, or up to a ninth fewer. */
  public long rowsOf(Buckets buckets) {
    Buckets own = buckets.covering(bucketCount());
    Buckets span = span();
    long rows = 0;
    for (int bucket = Math.max(own.from(), span.from());
        bucket < Math.min(own.to(), span.to());
        bucket++) {
      rows += rowsOf(bucket);
    }
    return rows;
  }

  /** The same for only those of the buckets that are in a set. */
  public long rowsOf(Buckets buckets, BucketSet only) {
    long rows = 0;
    for (Buckets run : only.within(buckets.covering(bucketCount()))) {
      rows += rowsOf(run);
    }
    return rows;
  }

  /** The same for one bucket of its {@link #span}. */
  public long rowsOf(int bucket) {
    int entry = ENTRIES + ENTRY_BYTES * (bucket - note.getInt(FIRST_BUCKET));
    int rows = ONE_ROW + Byte.toUnsignedInt(note.get(entry + Integer.BYTES));
    return (long) Float.intBitsToFloat(rows << DROPPED_BITS) - 1;
  }
}
