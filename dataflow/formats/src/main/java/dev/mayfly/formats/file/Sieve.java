package dev.mayfly.formats.file;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** A scan's tests, in order. Operators add them once the scan is open, before its first step. */
public final class Sieve {
  private static final int BATCHES_PER_ORDER = 16;

  /** A test, the names of its columns, and how much it has lately kept. */
  public static final class Entry {
    private final List<String> columns;
    private final RowTest test;
    private double shown = 1;
    private double kept = 1;

    private Entry(List<String> columns, RowTest test) {
      this.columns = columns;
      this.test = test;
    }

    public List<String> columns() {
      return columns;
    }

    public RowTest test() {
      return test;
    }

    /** Notes what the test made of a batch. */
    public void count(Chosen passed) {
      shown += passed.among();
      kept += passed.count();
    }

    /** The margin keeps two tests of about equal strength from changing places for ever. */
    private boolean belongsBefore(Entry other) {
      return 3 * kept / shown < 2 * other.kept / other.shown
          && test.isCheap()
          && other.test.isCheap();
    }
  }

  private final List<Entry> entries = new ArrayList<>();
  private final Hits hits = new Hits();
  private int batches;

  public Hits hits() {
    return hits;
  }

  public void add(List<String> columns, RowTest test) {
    entries.add(new Entry(columns, test));
  }

  public List<Entry> entries() {
    return entries;
  }

  /** The order for the next batch. Among cheap tests, those that keep least move to the front. */
  public List<Entry> nextOrder() {
    if (++batches % BATCHES_PER_ORDER == 0) {
      for (int index = entries.size() - 1; index > 0; index--) {
        if (entries.get(index).belongsBefore(entries.get(index - 1))) {
          Collections.swap(entries, index, index - 1);
        }
      }
      for (Entry entry : entries) {
        entry.shown = 1 + entry.shown / 2;
        entry.kept = 1 + entry.kept / 2;
      }
    }
    return entries;
  }
}
