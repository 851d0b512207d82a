package dev.mayfly.client.input;

import dev.mayfly.storage.Keys;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.RangeLister.Range;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Cuts the ranges of a listing where its folders begin, if one folder has filled a whole page. The
 * store guesses its own cuts from the names in a page, and so meets such folders one at a time.
 *
 * @param sample the prefix's first page
 */
record FolderCuts(FolderNames names, String prefix, List<ObjectInfo> sample) {
  /** About as many as the store lists at once. */
  private static final int MOST = 24;

  /** The same keys, in order. */
  List<Range> apply(List<Range> ranges) throws IOException {
    List<String> folders = folders();
    List<Range> cut = new ArrayList<>();
    for (Range range : ranges) {
      String last = range.last();
      String after = range.after();
      for (String folder : folders) {
        if (Keys.compare(after, folder) < 0 && (last == null || Keys.compare(folder, last) < 0)) {
          cut.add(new Range(after, folder));
          after = folder;
        }
      }
      cut.add(new Range(after, last));
    }
    return cut;
  }

  /** Evenly spaced ones, from the first level that has enough, or else that of the full folder. */
  private List<String> folders() throws IOException {
    List<String> level = List.of(prefix);
    for (long left = depthOfFullFolder(); left > 0 && level.size() < MOST; left--) {
      level =
          names.in(level).stream()
              .flatMap(List::stream)
              .filter(name -> name.endsWith("/"))
              .toList();
    }
    List<String> all = level;
    int count = Math.min(MOST, all.size());
    return IntStream.range(0, count).mapToObj(at -> all.get(at * all.size() / count)).toList();
  }

  /** How many folders below the prefix hold the whole sample. */
  private long depthOfFullFolder() {
    String first = sample.getFirst().key();
    String last = sample.getLast().key();
    return IntStream.range(prefix.length(), first.length())
        .takeWhile(at -> at < last.length() && first.charAt(at) == last.charAt(at))
        .filter(at -> first.charAt(at) == '/')
        .count();
  }
}
