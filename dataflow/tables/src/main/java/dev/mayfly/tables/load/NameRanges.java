package dev.mayfly.tables.load;

import dev.mayfly.formats.listing.KeyRange;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Ranges of names that follow one another without overlap, such as the entries of a listing. */
record NameRanges(List<String> firsts, List<String> lasts) {
  /** The ranges from {@code from} up to {@code to}. */
  record Span(int from, int to) {
    boolean isEmpty() {
      return from >= to;
    }

    IntStream places() {
      return IntStream.range(from, to);
    }
  }

  /** Those that a range overlaps. */
  Span between(String first, String last) {
    int from = Collections.binarySearch(lasts, first, KeyRange::compare);
    int to = Collections.binarySearch(firsts, last, KeyRange::compare);
    return new Span(from < 0 ? -from - 1 : from, to < 0 ? -to - 1 : to + 1);
  }

  /** The parts that may have one of the names. */
  List<Part> among(List<Part> parts) {
    return parts.stream()
        .filter(part -> !firsts.isEmpty() && part.overlaps(firsts.getFirst(), lasts.getLast()))
        .filter(part -> !between(part.first(), part.last()).isEmpty())
        .toList();
  }
}
