package dev.mayfly.formats.listing;

import dev.mayfly.api.task.FileLister;
import dev.mayfly.api.task.InputFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Divides ranges of keys that nobody has listed, whether or not they have folders. It asks only for
 * the next key above some text, which finds the first character at which a range's keys differ, and
 * cuts the range at each value of that. The pieces always cover the range exactly.
 */
record RangeDivider(FileLister lister) {
  private static final int MOST_ROUNDS = 8;
  private static final int MOST_PIECES_OF_ONE = 64;
  private static final String LAST_CHARACTER = Character.toString(Character.MAX_CODE_POINT);

  /** Returns at least so many ranges, in order, if the keys allow. */
  List<KeyRange> divide(List<KeyRange> ranges, int wanted) throws IOException {
    List<KeyRange> pieces = ranges;
    int before = 0;
    for (int round = 0;
        round < MOST_ROUNDS && before < pieces.size() && pieces.size() < wanted;
        round++) {
      before = pieces.size();
      pieces = SideBySide.map(pieces, this::cut).stream().flatMap(List::stream).toList();
    }
    return pieces;
  }

  private List<KeyRange> cut(KeyRange range) throws IOException {
    List<KeyRange> pieces = new ArrayList<>();
    KeyRange rest = range;
    String key = firstIn(range);
    int at = key == null ? 0 : firstDifference(range, key);
    while (key != null && pieces.size() < MOST_PIECES_OF_ONE) {
      String cut = beyond(key, at);
      key = firstAbove(rest, cut);
      if (key != null) {
        pieces.add(rest.upTo(cut));
        rest = rest.above(cut);
      }
    }
    pieces.add(rest);
    return pieces;
  }

  /** The first place at which another of the range's keys differs from its first. */
  private int firstDifference(KeyRange range, String first) throws IOException {
    int low = range.prefix().length();
    int high = first.length();
    while (low < high && range.endsBefore(beyond(first, low) + " ")) {
      low++;
    }
    // Most often it is the first place that the range's end allows.
    for (int at = low; low < high; at = (low + high) / 2) {
      if (firstAbove(range, beyond(first, at)) == null) {
        low = at + 1;
      } else {
        high = at;
      }
    }
    return low;
  }

  /** A text just above the keys that are like this one up to and at a place, and not below it. */
  private static String beyond(String key, int at) {
    if (at >= key.length()) {
      return key;
    }
    int end = at + Character.charCount(key.codePointAt(at));
    while (key.startsWith(LAST_CHARACTER, end)) {
      end += LAST_CHARACTER.length();
    }
    return key.substring(0, end) + LAST_CHARACTER;
  }

  private @Nullable String firstAbove(KeyRange range, String text) throws IOException {
    return range.endsBefore(text) ? null : firstIn(range.above(text));
  }

  private @Nullable String firstIn(KeyRange range) throws IOException {
    List<InputFile> files = range.firstPage(lister, 1).files();
    return files.isEmpty() ? null : files.getFirst().key();
  }
}
