package dev.mayfly.formats.parquet;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.file.Chosen;
import dev.mayfly.formats.file.RowTest;
import dev.mayfly.formats.parquet.ValueDecoders.Decoder;
import dev.mayfly.formats.value.BadValueException;
import dev.mayfly.formats.value.Dictionary;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * A column chunk's dictionary, as values of the declared column. An entry that doesn't fit is a
 * fault only of the rows that pick it, since writers keep entries that no row has.
 */
final class StoredDictionary {
  private final Dictionary dictionary;
  private final int size;
  private final Map<Integer, String> problems;
  private int longestEntry = 1;

  private StoredDictionary(Vector entries, Map<Integer, String> problems) {
    this.size = entries.size();
    this.problems = problems;
    if (entries.isText()) {
      int[] offsets = entries.offsets();
      for (int entry = 0; entry < size; entry++) {
        longestEntry = Math.max(longestEntry, offsets[entry + 1] - offsets[entry]);
      }
      // The rows that are null pick this.
      entries.appendNull();
    }
    this.dictionary = new Dictionary(entries);
  }

  static StoredDictionary empty(Type type) {
    return new StoredDictionary(new Vector(type), Map.of());
  }

  static StoredDictionary read(ByteBuffer page, int size, ValueDecoders decoders, Type type)
      throws IOException {
    if (size < 0 || size > 8L * page.remaining()) {
      throw new IOException("a dictionary has too few values");
    }
    Vector entries = new Vector(type);
    if (entries.isText()) {
      entries.reserveBytes(page.remaining());
    }
    page.mark();
    try {
      decoders.plain(page).fill(Chosen.all(size), entries);
      return new StoredDictionary(entries, Map.of());
    } catch (BadValueException e) {
      return readOneByOne(decoders.plain(page.reset()), size, type);
    }
  }

  private static StoredDictionary readOneByOne(Decoder decoder, int size, Type type) {
    Vector entries = new Vector(type);
    Vector one = new Vector(type);
    Map<Integer, String> problems = new HashMap<>();
    for (int entry = 0; entry < size; entry++) {
      one.clear();
      try {
        decoder.fill(Chosen.all(1), one);
        entries.appendFrom(one, 0);
      } catch (BadValueException e) {
        problems.put(entry, e.getMessage());
        entries.appendNull();
      }
    }
    return new StoredDictionary(entries, problems);
  }

  long retainedBytes() {
    return dictionary.entries().retainedBytes();
  }

  /** The most bytes of text that one row can take from it, and at least one. */
  int longestEntry() {
    return longestEntry;
  }

  /** Whether a test is sure to drop every entry, and null too. */
  boolean isDroppedBy(RowTest test) {
    Vector some = new Vector(dictionary.entries().type());
    some.appendNull();
    for (int from = 0; from <= size && problems.isEmpty(); some.clear()) {
      int to = from + Batch.ROWS - some.size();
      some.appendRange(dictionary.entries(), from, Math.min(size, to));
      Chosen passed = test.choose(new Batch(new Vector[] {some}, some.size()));
      if (passed == null || passed.count() > 0) {
        return false;
      } else if (to >= size) {
        return true;
      }
      from = to;
    }
    return false;
  }

  /** Fills an empty vector with entries. If one is bad, the vector is left with those before it. */
  void pick(int[] indexes, int count, Vector out) {
    int outside = 0;
    for (int index = 0; index < count; index++) {
      outside |= indexes[index] | (size - 1 - indexes[index]);
    }
    if (outside < 0) {
      throw new IllegalArgumentException("an index is outside its dictionary");
    }
    for (int index = 0; index < count && !problems.isEmpty(); index++) {
      String problem = problems.get(indexes[index]);
      if (problem != null) {
        dictionary.appendTo(out, indexes, index);
        throw new BadValueException(problem);
      }
    }
    if (out.isText()) {
      out.pick(dictionary, indexes, count);
    } else {
      dictionary.appendTo(out, indexes, count);
    }
  }
}
