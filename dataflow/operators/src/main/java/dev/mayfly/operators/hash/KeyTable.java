package dev.mayfly.operators.hash;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.value.Words;
import dev.mayfly.operators.expression.Comparing;
import dev.mayfly.operators.expression.Selection;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Numbers distinct keys from zero, by open addressing. Nulls equal each other.
 *
 * <p>A batch is looked up in short loops, so that its cache misses overlap: match 32 bits of each
 * hash, then compare one key column at a time, then redo the rare rows whose hash misled.
 */
public final class KeyTable {
  /** The number of a key that is not in the table. */
  public static final int ABSENT = -1;

  /** What a key's slots take just after the table has doubled. It is half of that just before. */
  public static final long SLOT_BYTES = 4L * Long.BYTES;

  private static final long HASH_BITS = 0xFFFFFFFF00000000L;
  private static final int FIRST_SLOTS = 256;

  /** So many rows are matched at a time, or what was loaded for them would be evicted first. */
  private static final int STRIDE = 128;

  /** A table of up to this many keys stays in the processor's cache. */
  private static final int CACHED_KEYS = 4096;

  /** Stands for the table in a lookup, which must not keep it from being collected. */
  private final Object identity = new Object();

  private final Batch keys;

  /** The upper half of a key's hash and its number plus one, or zero. */
  private long[] slots = new long[FIRST_SLOTS];

  /** At most half of the slots are in use, unless they can hold this many keys when crowded. */
  private int mostKeys = Integer.MAX_VALUE;

  /** Chosen for the first keys. Without one, {@link Hasher} hashes them. */
  private @Nullable KeyPacking packing;

  /** Whether every key fits the packing. */
  private boolean allFit = true;

  /** One thread's scratch space for lookups, so that a finished table can be shared. */
  public static final class Lookup {
    private final Hasher hasher = new Hasher();
    private final Combinations combinations = new Combinations();
    private final Selection added = new Selection();
    private final BitSet misled = new BitSet();
    private int[] numbers = {};
    private long[] firstSlots = {};
    private long[] packed = {};

    /** Whether the batch's keys and the table's all fit a packing. */
    private boolean hashesDecide;

    private void start(Batch batch) {
      if (numbers.length < batch.size()) {
        numbers = new int[batch.size()];
        firstSlots = new long[batch.size()];
        packed = new long[batch.size()];
      }
      added.clear(batch.size());
      misled.clear();
    }
  }

  public KeyTable(List<Type> types) {
    keys = new Batch(types);
  }

  /** The keys, by number. */
  public Batch keys() {
    return keys;
  }

  public int size() {
    return keys.size();
  }

  /** The bytes that the keys and their slots take. */
  public long usedBytes() {
    return keys.usedBytes() + SLOT_BYTES * size();
  }

  /** Makes room at once for this many keys in all, of the size of those that it has. */
  public void expect(int count) {
    reserve(count);
    for (int column = 0; column < keys.width(); column++) {
      Vector vector = keys.column(column);
      vector.reserve(count);
      if (vector.isText() && size() > 0) {
        vector.reserveBytes(Math.toIntExact((long) vector.offsets()[size()] * count / size()));
      }
    }
  }

  /** How many keys so many slots hold where memory counts for more than short searches. */
  public static long crowded(long slots) {
    return slots / 8 * 7;
  }

  /** Makes room for this many keys and no more, in as few slots as will do. */
  public void limitTo(int count) {
    mostKeys = count;
    for (int column = 0; column < keys.width(); column++) {
      keys.column(column).reserve(count);
    }
  }

  public int slots() {
    return slots.length;
  }

  /** Returns each row's number or {@link #ABSENT}, in an array that the lookup reuses. */
  public int[] find(Batch batch, Lookup lookup) {
    return lookup.combinations.number(identity, batch, rows -> number(rows, lookup, false));
  }

  /** Returns each row's number, after adding the keys that are new. */
  public int[] add(Batch batch, Lookup lookup) {
    reserve(size() + batch.size());
    return lookup.combinations.number(identity, batch, rows -> number(rows, lookup, true));
  }

  /** Like {@link #add}, but slower, and new keys are sure to be numbered in the rows' order. */
  public int[] addInOrder(Batch batch, Lookup lookup) {
    reserve(size() + batch.size());
    long[] hashes = start(batch, lookup, true);
    for (int row = 0; row < batch.size(); row++) {
      lookup.numbers[row] = numberExactly(batch, row, hashes[row], true);
    }
    return lookup.numbers;
  }

  /** Prepares a lookup, and returns the batch's hashes. */
  private long[] start(Batch batch, Lookup lookup, boolean adding) {
    lookup.start(batch);
    if (adding && size() == 0) {
      packing = KeyPacking.around(batch);
    }
    if (packing == null) {
      lookup.hashesDecide = false;
      return lookup.hasher.hash(batch);
    }
    lookup.hashesDecide = packing.hash(batch, lookup.packed) && allFit;
    if (adding) {
      allFit = lookup.hashesDecide;
    }
    return lookup.packed;
  }

  private int[] number(Batch batch, Lookup lookup, boolean adding) {
    int rows = batch.size();
    long[] hashes = start(batch, lookup, adding);
    int[] numbers = lookup.numbers;
    for (int from = 0; from < rows; from += STRIDE) {
      int to = Math.min(rows, from + STRIDE);
      loadFirstSlots(hashes, from, to, lookup.firstSlots);
      matchHashes(hashes, from, to, lookup, adding);
    }
    keys.appendRows(batch, lookup.added.rows(), 0, lookup.added.size());
    BitSet misled = lookup.misled;
    for (int column = 0; column < keys.width(); column++) {
      if (keys.column(column).isText() && size() > CACHED_KEYS) {
        loadText(keys.column(column), numbers, rows, lookup.firstSlots);
      }
      verify(batch.column(column), keys.column(column), rows, lookup);
    }
    for (int row = misled.nextSetBit(0); row >= 0; row = misled.nextSetBit(row + 1)) {
      numbers[row] = numberExactly(batch, row, hashes[row], adding);
    }
    return numbers;
  }

  /** With no branch in it, this loop has many cache misses in flight at once. */
  private void loadFirstSlots(long[] hashes, int from, int to, long[] firstSlots) {
    long[] table = slots;
    int mask = table.length - 1;
    for (int row = from; row < to; row++) {
      firstSlots[row] = table[(int) (hashes[row] >>> 32) & mask];
    }
  }

  /** Likewise brings in the text that is about to be compared. What it writes is never read. */
  private static void loadText(Vector stored, int[] numbers, int rows, long[] scratch) {
    byte[] bytes = stored.bytes();
    int[] offsets = stored.offsets();
    for (int row = 0; row < rows; row++) {
      int number = Math.max(0, numbers[row]);
      scratch[row] = (long) offsets[number] << 32 | offsets[number + 1];
    }
    for (int row = 0; row < rows; row++) {
      scratch[row] = bytes[(int) (scratch[row] >>> 32)] ^ bytes[(int) scratch[row]];
    }
  }

  private void matchHashes(long[] hashes, int from, int to, Lookup lookup, boolean adding) {
    long[] table = slots;
    int mask = table.length - 1;
    int[] numbers = lookup.numbers;
    int count = size() + lookup.added.size();
    for (int row = from; row < to; row++) {
      long hash = hashes[row] & HASH_BITS;
      int at = (int) (hash >>> 32) & mask;
      long slot = table[at];
      while (slot != 0 && (slot & HASH_BITS) != hash) {
        at = (at + 1) & mask;
        slot = table[at];
      }
      if (slot == 0 && adding) {
        slot = hash | ++count;
        table[at] = slot;
        lookup.added.add(row);
      }
      numbers[row] = (int) slot - 1;
    }
  }

  /** A null holds zero or the empty string, so values and nulls can be compared apart. */
  private static void verify(Vector given, Vector stored, int rows, Lookup lookup) {
    int[] numbers = lookup.numbers;
    BitSet misled = lookup.misled;
    if (given.isText()) {
      verifyText(given, stored, numbers, rows, misled);
    } else if (given.highs() == null && stored.highs() == null) {
      long[] values = given.longs();
      long[] known = stored.longs();
      boolean allEqual =
          lookup.hashesDecide || known.length == 0 || difference(values, known, numbers, rows) == 0;
      for (int row = 0; !allEqual && row < rows; row++) {
        if (numbers[row] != ABSENT && values[row] != known[numbers[row]]) {
          misled.set(row);
        }
      }
    } else {
      for (int row = 0; row < rows; row++) {
        if (numbers[row] != ABSENT && !same(given, row, stored, numbers[row])) {
          misled.set(row);
        }
      }
    }
    if (given.nulls() != null || stored.nulls() != null) {
      verifyNulls(given.nulls(), stored.nulls(), numbers, rows, misled);
    }
  }

  /** Zero if every row that has a number has that key. With no branch, its cache misses overlap. */
  private static long difference(long[] values, long[] known, int[] numbers, int rows) {
    long bits = 0;
    for (int row = 0; row < rows; row++) {
      int present = ~(numbers[row] >> 31);
      bits |= (values[row] ^ known[numbers[row] & present]) & present;
    }
    return bits;
  }

  private static void verifyText(
      Vector given, Vector stored, int[] numbers, int rows, BitSet misled) {
    byte[] bytes = given.bytes();
    int[] offsets = given.offsets();
    byte[] known = stored.bytes();
    int[] knownOffsets = stored.offsets();
    for (int row = 0; row < rows; row++) {
      int number = numbers[row];
      if (number != ABSENT) {
        int length = offsets[row + 1] - offsets[row];
        int start = knownOffsets[number];
        if (length != knownOffsets[number + 1] - start
            || Words.difference(bytes, offsets[row], known, start, length) != 0) {
          misled.set(row);
        }
      }
    }
  }

  private static void verifyNulls(
      boolean @Nullable [] given,
      boolean @Nullable [] known,
      int[] numbers,
      int rows,
      BitSet misled) {
    for (int row = 0; row < rows; row++) {
      int number = numbers[row];
      if (number != ABSENT
          && ((given != null ? given[row] : false) ^ (known != null ? known[number] : false))) {
        misled.set(row);
      }
    }
  }

  private static boolean same(Vector given, int row, Vector stored, int number) {
    return given.isNull(row) == stored.isNull(number)
        && Comparing.compare(given, row, stored, number) == 0;
  }

  private int numberExactly(Batch batch, int row, long hash, boolean adding) {
    int mask = slots.length - 1;
    int at = (int) (hash >>> 32) & mask;
    for (; slots[at] != 0; at = (at + 1) & mask) {
      int number = (int) slots[at] - 1;
      boolean equal = ((slots[at] ^ hash) & HASH_BITS) == 0;
      for (int column = 0; equal && column < keys.width(); column++) {
        equal = same(batch.column(column), row, keys.column(column), number);
      }
      if (equal) {
        return number;
      }
    }
    if (!adding) {
      return ABSENT;
    }
    keys.appendRange(batch, row, row + 1);
    slots[at] = (hash & HASH_BITS) | size();
    return size() - 1;
  }

  private void reserve(int count) {
    if (2L * count <= slots.length || Math.max(count, mostKeys) <= crowded(slots.length)) {
      return;
    }
    long[] larger = new long[4 * Integer.highestOneBit(count)];
    int mask = larger.length - 1;
    // Half of the slots are empty, at random, so they are squeezed out without a branch.
    long[] used = slots;
    int found = 0;
    for (long slot : used) {
      used[found] = slot;
      found += (int) ((slot | -slot) >>> 63);
    }
    for (int index = 0; index < found; index++) {
      int at = (int) (used[index] >>> 32) & mask;
      while (larger[at] != 0) {
        at = (at + 1) & mask;
      }
      larger[at] = used[index];
    }
    slots = larger;
  }
}
