package dev.mayfly.formats.listing;

import dev.mayfly.api.task.FileLister;
import dev.mayfly.api.task.InputFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Lists ranges of keys, a few pages at each step, and keeps what it finds as runs. */
public final class Survey {
  private static final int PAGES_AT_ONCE = 8;

  /** Dividing a range takes about as long as this many steps. */
  private static final int STEPS_BETWEEN_DIVISIONS = 16;

  /** Files and runs in any order, and the ranges that are still to be listed. */
  public record Result(List<InputFile> found, List<KeyRange> left) {}

  private final FileLister lister;
  private final Likeness likeness;
  private final List<InputFile> found = new ArrayList<>();
  private List<KeyRange> left;
  private int steps;

  /** The ranges must not overlap. */
  public Survey(List<KeyRange> ranges, Likeness likeness, FileLister lister) {
    this.lister = lister;
    this.likeness = likeness;
    left = new ArrayList<>(ranges);
  }

  /** Returns whether any is left to list. */
  boolean step() throws IOException {
    if (++steps % STEPS_BETWEEN_DIVISIONS == 0) {
      left = new ArrayList<>(new RangeDivider(lister).divide(left, PAGES_AT_ONCE / 2));
    }
    List<KeyRange> next = left.subList(0, Math.min(left.size(), PAGES_AT_ONCE));
    List<KeyRange.Page> pages = SideBySide.map(next, this::gatherFirstPage);
    next.clear();
    for (KeyRange.Page page : pages) {
      found.addAll(page.files());
      if (page.rest() != null) {
        left.add(page.rest());
      }
    }
    return !left.isEmpty();
  }

  /** Takes every step. */
  public Result toTheEnd() throws IOException {
    while (!left.isEmpty()) {
      step();
    }
    return result();
  }

  private KeyRange.Page gatherFirstPage(KeyRange range) throws IOException {
    KeyRange.Page page = range.firstPage(lister, FileLister.PAGE);
    return new KeyRange.Page(FileRuns.gather(page.files(), likeness), page.rest());
  }

  /** Where it stands. The next step changes these lists. */
  Result result() {
    return new Result(found, left);
  }
}
