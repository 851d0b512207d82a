package dev.mayfly.client.input;

import dev.mayfly.api.task.FolderChoice;
import dev.mayfly.storage.Keys;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.RangeLister.Range;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the ranges of a prefix that are left once the unneeded {@code key=value} folders are taken
 * out. It only ever takes out a folder that it has seen and judged, so whatever it does not look at
 * is listed.
 *
 * @param sample the prefix's first page, which shows how deep it is worth looking
 */
record FolderSkipping(
    FolderNames folderNames, String prefix, FolderChoice choice, List<ObjectInfo> sample) {
  /** Each folder that is opened and each range takes a request. These take two round trips. */
  private static final int FEW_REQUESTS = 64;

  /** For folders that would each take a request or more if they were listed. */
  private static final int MANY_REQUESTS = 8192;

  private static final int LARGE_FOLDERS_IN_A_PAGE = 4;

  /** From the first of some neighbouring folders to the last. */
  private record Skipped(String first, String last) {}

  /** In order, and after the sample. */
  List<Range> ranges() throws IOException {
    List<Skipped> skipped = new ArrayList<>();
    List<String> open = List.of(prefix);
    int deepest = deepestLevel();
    for (int level = 0; level <= deepest && open.size() <= mostRequests(level - 1); level++) {
      List<Skipped> further = new ArrayList<>(skipped);
      List<String> inside = new ArrayList<>();
      for (List<String> names : folderNames.in(open)) {
        judge(names, further, inside);
      }
      if (further.size() > mostRequests(level)) {
        break;
      }
      skipped = further;
      open = inside;
    }
    return between(skipped);
  }

  private void judge(List<String> names, List<Skipped> skipped, List<String> taken) {
    boolean follows = false;
    for (String name : names) {
      boolean skips = name.endsWith("/") && !choice.takes(below(name));
      if (skips) {
        skipped.add(new Skipped(follows ? skipped.removeLast().first() : name, name));
      } else if (name.endsWith("/")) {
        taken.add(name);
      }
      follows = skips;
    }
  }

  private List<Range> between(List<Skipped> skipped) {
    List<Range> ranges = new ArrayList<>();
    String after = sample.getLast().key();
    skipped.sort(Comparator.comparing(Skipped::first, Keys::compare));
    for (Skipped folders : skipped) {
      if (Keys.compare(after, folders.first()) < 0) {
        ranges.add(new Range(after, folders.first()));
      }
      // The few names that come after a tilde are listed in vain.
      String end = folders.last() + "~";
      after = Keys.compare(after, end) < 0 ? end : after;
    }
    ranges.add(new Range(after, null));
    return ranges;
  }

  /** Folders that the location spells are left out, since inner ones may override them. */
  private String below(String key) {
    return key.substring(prefix.lastIndexOf('/') + 1, key.lastIndexOf('/') + 1);
  }

  private Stream<List<String>> sampledPaths() {
    return sample.stream()
        .map(object -> below(object.key()))
        .distinct()
        .map(path -> List.of(path.split("/", -1)));
  }

  /** That of the innermost folders that the choice looks at, from zero, or -1. */
  private int deepestLevel() {
    return sampledPaths()
        .flatMapToInt(
            names -> IntStream.range(0, names.size()).filter(at -> choice.decidesBy(names.get(at))))
        .max()
        .orElse(-1);
  }

  private int mostRequests(int level) {
    long folders =
        sampledPaths().map(names -> names.stream().limit(level + 1L).toList()).distinct().count();
    return folders <= LARGE_FOLDERS_IN_A_PAGE ? MANY_REQUESTS : FEW_REQUESTS;
  }
}
