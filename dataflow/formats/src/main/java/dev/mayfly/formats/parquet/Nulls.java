package dev.mayfly.formats.parquet;

import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.file.Chosen;
import dev.mayfly.formats.value.Dictionary;
import java.util.Arrays;

/**
 * Spreads a batch's values among its nulls, which a page does not store. An entry is null if its
 * level is under the column's. No loop has a branch on that, since it is often unpredictable.
 */
final class Nulls {
  private final int defined;

  /** A bit for each entry, which is set if it has a value. Those after the last are clear. */
  private long[] present = {};

  private int count;
  private int words;
  private int[] ints = {};
  private int[] valuePlaces = {};

  /** How many values come before each word's. */
  private int[] before = {};

  Nulls(int defined) {
    this.defined = defined;
  }

  /** Starts on the next entries of a page. */
  void read(RunLengthDecoder levels, int entries) {
    if (defined == 1) {
      start(entries);
      levels.readBits(present, entries);
    } else {
      levels.read(ints(entries), entries);
      take(ints, entries);
    }
  }

  /** Starts on entries whose levels are known. */
  void take(int[] levels, int entries) {
    start(entries);
    for (int word = 0; word < words; word++) {
      long bits = 0;
      for (int entry = Math.min(count, (word + 1) * Long.SIZE); entry > word * Long.SIZE; ) {
        bits = 2 * bits + ((defined - 1 - levels[--entry]) >>> 31);
      }
      present[word] = bits;
    }
  }

  private void start(int entries) {
    count = entries;
    words = Math.ceilDiv(entries, Long.SIZE);
    present = present.length < words ? new long[words] : present;
    Arrays.fill(present, 0, words, 0);
  }

  int countValues() {
    int values = 0;
    for (int word = 0; word < words; word++) {
      values += Long.bitCount(present[word]);
    }
    return values;
  }

  /** Forgets all but some entries, and returns which of the stored values they have. */
  Chosen narrow(Chosen entries) {
    if (entries.isAll()) {
      return Chosen.all(countValues());
    }
    if (before.length < words) {
      before = new int[words];
      valuePlaces = new int[words * Long.SIZE];
    }
    int stored = 0;
    for (int word = 0; word < words; word++) {
      before[word] = stored;
      stored += Long.bitCount(present[word]);
    }
    count = entries.count();
    words = Math.ceilDiv(count, Long.SIZE);
    int[] places = entries.places();
    int found = 0;
    for (int word = 0; word < words; word++) {
      long kept = 0;
      int end = Math.min(count, (word + 1) * Long.SIZE);
      for (int index = word * Long.SIZE; index < end; index++) {
        int entry = places[index];
        long upToEntry = present[entry >>> 6] << ~entry;
        valuePlaces[found] = before[entry >>> 6] + Long.bitCount(upToEntry) - 1;
        found += (int) (upToEntry >>> 63);
        kept |= (upToEntry >>> 63) << index;
      }
      // Every later entry lies in a later word.
      present[word] = kept;
    }
    return new Chosen(stored, valuePlaces, found);
  }

  private int oneIfValue(int entry) {
    return (int) (present[entry >>> 6] >>> entry) & 1;
  }

  /** Returns the entry that holds a value, given how many values come before it. */
  int entryOf(int value) {
    int entry = 0;
    for (int before = value; oneIfValue(entry) == 0 || before-- > 0; ) {
      entry++;
    }
    return entry;
  }

  /** Turns a vector of the values into one of all the entries. */
  void spread(Vector vector) {
    int values = vector.size();
    if (vector.source() instanceof Dictionary dictionary) {
      spreadPicks(vector, dictionary);
      return;
    }
    vector.resize(count);
    boolean hadNulls = vector.nulls() != null;
    boolean[] flags = vector.nullFlags();
    if (hadNulls) {
      spreadFlags(flags, values);
    }
    long[] highs = vector.highs();
    if (highs != null) {
      spread(highs, values, flags);
    }
    if (vector.isText()) {
      spreadOffsets(vector.offsets(), values, flags);
    } else {
      spread(vector.longs(), values, flags);
    }
  }

  /** A stored value may itself be null, as an empty string is in a column of numbers. */
  private void spreadFlags(boolean[] flags, int values) {
    for (int entry = count - 1, next = values; entry >= 0; entry--) {
      flags[entry] = oneIfValue(entry) == 1 && flags[--next];
    }
  }

  /** Goes backwards, so that no value is overwritten before it has moved. */
  private void spread(long[] longs, int values, boolean[] flags) {
    for (int word = words - 1, next = values; word >= 0; word--) {
      int first = word * Long.SIZE;
      for (long bits = Long.reverse(present[word]); bits != 0; bits &= bits - 1) {
        longs[first + Long.SIZE - 1 - Long.numberOfTrailingZeros(bits)] = longs[--next];
      }
      for (long bits = absent(word); bits != 0; bits &= bits - 1) {
        int entry = first + Long.numberOfTrailingZeros(bits);
        longs[entry] = 0;
        flags[entry] = true;
      }
    }
  }

  private long absent(int word) {
    return ~present[word] & (word == words - 1 ? -1L >>> -count : -1L);
  }

  private void spreadOffsets(int[] offsets, int values, boolean[] flags) {
    for (int entry = count - 1, next = values; entry >= 0; entry--) {
      offsets[entry + 1] = offsets[next];
      next -= oneIfValue(entry);
    }
    for (int word = 0; word < words; word++) {
      for (long bits = absent(word); bits != 0; bits &= bits - 1) {
        flags[word * Long.SIZE + Long.numberOfTrailingZeros(bits)] = true;
      }
    }
  }

  /** A dictionary of text ends in a null. */
  private void spreadPicks(Vector vector, Dictionary dictionary) {
    int[] picks = ints(count);
    int[] ofValues = vector.picks();
    Arrays.fill(picks, 0, count, dictionary.entries().size() - 1);
    for (int word = 0, next = 0; word < words; word++) {
      for (long bits = present[word]; bits != 0; bits &= bits - 1) {
        picks[word * Long.SIZE + Long.numberOfTrailingZeros(bits)] = ofValues[next++];
      }
    }
    vector.pick(dictionary, picks, count);
  }

  private int[] ints(int size) {
    ints = ints.length < size ? new int[size] : ints;
    return ints;
  }
}
