package dev.mayfly.scheduler.core.state.catalog;

import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.CommitSummary;
import dev.mayfly.proto.Span;
import dev.mayfly.protocol.Layout;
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
   * The same for one job's rows, since a roll-back can part a group. It names the jobs that it
   * spares by the folders of their files, so it can't name one that has added none.
   */
  public static boolean isUndone(CatalogRecord entry, long version, CommitSummary commit) {
    List<String> spared = sparedIn(entry, version);
    boolean isOfAGroup = !commit.getRider().isEmpty() || !spared.isEmpty();
    return isUndone(entry, version)
        && !spared.contains(Layout.founderOf(jobOf(commit)))
        && !(isOfAGroup && commit.hasRows() && commit.getRows() == 0);
  }

  /** The job whose statement a commit is, which another may have taken along. */
  public static String jobOf(CommitSummary commit) {
    return commit.getRider().isEmpty() ? commit.getId().getJob() : commit.getRider();
  }

  /** Whether none of a version's rows are known to stay. */
  public static boolean isWhollyUndone(CatalogRecord entry, long version) {
    return isUndone(entry, version) && sparedIn(entry, version).isEmpty();
  }

  private static List<String> sparedIn(CatalogRecord entry, long version) {
    return entry.getUndoneList().stream()
        .filter(span -> span.getFirst() == version)
        .flatMap(span -> span.getSparedJobsList().stream())
        .toList();
  }

  /**
   * Gives an entry a new version, and undoes all between {@code kept} and that. At the bound, the
   * two oldest spans become one, which can only turn a repeat into a refusal.
   */
  public static void undo(CatalogRecord.Builder entry, long kept, long version) {
    undo(entry, kept, List.of(), version);
  }

  /** The same, but for some jobs of the first version that it undoes. */
  public static void undo(
      CatalogRecord.Builder entry, long kept, List<String> spared, long version) {
    List<Span> spans = new ArrayList<>(entry.getUndoneList());
    if (kept + 1 < version) {
      Span undone = of(kept + 1, version - 1).toBuilder().addAllSparedJobs(spared).build();
      while (!spans.isEmpty() && spans.getLast().getLast() >= undone.getFirst() - 1) {
        undone = joined(spans.removeLast(), undone);
      }
      spans.add(undone);
    }
    if (spans.size() > MOST_UNDONE) {
      Span oldest = spans.removeFirst();
      spans.set(0, joined(oldest, spans.getFirst()));
    }
    entry.clearUndone().addAllUndone(spans).setVersion(version);
  }

  private static Span joined(Span older, Span newer) {
    Span start = older.getFirst() < newer.getFirst() ? older : newer;
    List<String> spared = new ArrayList<>(start.getSparedJobsList());
    if (older.getFirst() == newer.getFirst()) {
      spared.retainAll(older.getSparedJobsList());
    }
    return of(start.getFirst(), newer.getLast()).toBuilder().addAllSparedJobs(spared).build();
  }
}
