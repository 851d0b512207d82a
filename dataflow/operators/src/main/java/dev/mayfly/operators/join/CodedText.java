package dev.mayfly.operators.join;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.value.Dictionary;
import dev.mayfly.operators.expression.Selection;
import dev.mayfly.operators.hash.KeyTable;
import java.util.Arrays;
import java.util.List;

/**
 * A byte for each row of a join table's text column, while that has few different values. Matches
 * then miss the cache far less often, and later operators can work on the dictionary.
 */
final class CodedText {
  private static final int MOST_ENTRIES = 1 << Byte.SIZE;

  private final KeyTable entries;
  private final KeyTable.Lookup lookup = new KeyTable.Lookup();
  private final Dictionary dictionary;
  private byte[] codes = {};
  private int size;

  CodedText(Type type) {
    entries = new KeyTable(List.of(type));
    dictionary = new Dictionary(entries.keys().column(0));
  }

  /** Adds a column's next rows, or returns false, after which it only has the earlier ones. */
  boolean add(Vector text, int rows) {
    int[] numbers = entries.add(new Batch(new Vector[] {text}, rows), lookup);
    if (entries.size() > MOST_ENTRIES || dictionary.entries().nulls() != null) {
      return false;
    }
    if (codes.length < size + rows) {
      codes = Arrays.copyOf(codes, 2 * (size + rows));
    }
    for (int row = 0; row < rows; row++) {
      codes[size++] = (byte) numbers[row];
    }
    return true;
  }

  void appendAllTo(PagedText out) {
    for (int row = 0; row < size; row++) {
      int entry = Byte.toUnsignedInt(codes[row]);
      out.add(dictionary.entries(), entry, entry + 1);
    }
  }

  long bytesOf(int row) {
    return dictionary.entries().bytesOf(Byte.toUnsignedInt(codes[row]));
  }

  /** Replaces a vector's rows with the chosen ones. It may be called by any thread. */
  void pick(Selection chosen, Selection scratch, Vector out) {
    scratch.clear(chosen.size());
    int[] rows = chosen.rows();
    int[] picks = scratch.rows();
    for (int index = 0; index < chosen.size(); index++) {
      picks[index] = Byte.toUnsignedInt(codes[rows[index]]);
    }
    out.pick(dictionary, picks, chosen.size());
  }
}
