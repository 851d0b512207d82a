package dev.mayfly.scheduler.core.state.jobs;

import java.util.List;
import java.util.TreeSet;

/** Where a task may be split. */
final class Cuts {
  private Cuts() {}

  /**
   * Moves each wanted cut out of any span that must stay whole, to the nearer edge that lies
   * strictly inside {@code (from, end)}. A cut with no such edge is dropped.
   *
   * @param uncut the spans, as a task's specification has them
   * @return distinct cuts, in order
   */
  static List<Long> allowed(List<Long> uncut, long from, long end, List<Long> wanted) {
    TreeSet<Long> cuts = new TreeSet<>();
    for (long cut : wanted) {
      long moved = cut;
      for (int span = 0; span + 1 < uncut.size(); span += 2) {
        long low = uncut.get(span);
        long high = uncut.get(span + 1);
        if (low < cut && cut < high) {
          moved = low > from && (high >= end || cut - low <= high - cut) ? low : high;
        }
      }
      if (from < moved && moved < end) {
        cuts.add(moved);
      }
    }
    return List.copyOf(cuts);
  }
}
