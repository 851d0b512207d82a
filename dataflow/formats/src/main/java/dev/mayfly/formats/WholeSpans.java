package dev.mayfly.formats;

import java.util.ArrayList;
import java.util.List;

/** Collects the spans of one task after another that a split must leave whole. */
final class WholeSpans {
  /** Joining starts with spans that are this small a part of what is left of their task. */
  private static final double FIRST_PART = 1.0 / 256;

  private static final double GROWTH = 1.25;

  private record Span(long start, long end) {}

  private final int most;
  private final List<Span> spans = new ArrayList<>();

  WholeSpans(int most) {
    this.most = most;
  }

  /** Adds a span after all the others. */
  void add(long start, long end) {
    spans.add(new Span(start, end));
  }

  /**
   * Returns the spans' bounds, and forgets them. If there are too many, neighbours are joined. The
   * spans then shrink towards the task's end, since that is where most splits are made.
   */
  List<Long> take(long taskEnd) {
    List<Span> joined = spans;
    for (double part = FIRST_PART; joined.size() > most; part *= GROWTH) {
      joined = join(part, taskEnd);
    }
    List<Long> bounds = new ArrayList<>();
    joined.forEach(span -> bounds.addAll(List.of(span.start(), span.end())));
    spans.clear();
    return bounds;
  }

  private List<Span> join(double part, long taskEnd) {
    List<Span> joined = new ArrayList<>();
    for (Span span : spans) {
      long start = joined.isEmpty() ? -1 : joined.getLast().start();
      if (start >= 0 && (double) (span.end() - start) <= part * (double) (taskEnd - start)) {
        joined.set(joined.size() - 1, new Span(start, span.end()));
      } else {
        joined.add(span);
      }
    }
    return joined;
  }
}
