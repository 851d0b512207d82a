package dev.mayfly.scheduler.core.state.catalog;

import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.Span;
import java.util.ArrayList;
import java.util.List;

/** Runs of numbers: of an era's commits, or of the versions that a table has given up. */
public final class Spans {
  private static final int MOST_UNDONE = 32;

  private Spans() {}

  public static Span of(long first, long last) {
    return Span.newBuilder().setFirst(first).setLast(last).build();
  }

  public static boolean holds(Span span, long number) {
    return span.getFirst() <= number && number <= span.getLast();
  }

  /** Whether a roll-back or an accepted loss may have taken a version's rows away. */
  public static boolean isUndone(CatalogRecord entry, long version) {
    return entry.getUndoneList().stream().anyMatch(span -> holds(span, version));
  }

  /**
   * Gives an entry a new version, and undoes all between {@code kept} and that. At the bound, the
   * two oldest spans become one, which can only turn a repeat into a refusal.
   */
  public static void undo(CatalogRecord.Builder entry, long kept, long version) {
    List<Span> spans = new ArrayList<>(entry.getUndoneList());
    long first = kept + 1;
    if (first < version) {
      while (!spans.isEmpty() && spans.getLast().getLast() >= first - 1) {
        first = Math.min(first, spans.removeLast().getFirst());
      }
      spans.add(of(first, version - 1));
    }
    if (spans.size() > MOST_UNDONE) {
      Span oldest = spans.removeFirst();
      spans.set(0, of(oldest.getFirst(), spans.getFirst().getLast()));
    }
    entry.clearUndone().addAllUndone(spans).setVersion(version);
  }
}
