package dev.mayfly.formats.file;

import java.util.ArrayList;
import java.util.List;

/** A scan's tests, in order. Operators add them once the scan is open, before its first step. */
public final class Sieve {
  /** A test, and the names of its columns. */
  public record Entry(List<String> columns, RowTest test) {}

  private final List<Entry> entries = new ArrayList<>();

  public void add(List<String> columns, RowTest test) {
    entries.add(new Entry(columns, test));
  }

  public List<Entry> entries() {
    return entries;
  }
}
