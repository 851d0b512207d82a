package dev.mayfly.operators.nested;

import dev.mayfly.api.data.Members;
import dev.mayfly.api.data.NestedBuilder;
import dev.mayfly.api.data.Vector;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The functions that repeat the elements of an array, or gather them into inner arrays. */
final class Regrouping {
  /** These are Trino's limits. */
  private static final int MOST_REPEATS = 100_000;

  private static final int LARGEST_COMBINATION = 5;

  private final Members members = new Members();
  private final Members others = new Members();
  private final NestedBuilder built = new NestedBuilder();

  /** A null element is repeated too. */
  void repeat(Vector[] in, int rows, Vector out) {
    for (int row = 0; row < rows; row++) {
      long count = in[1].getLong(row);
      if (count < 0 || count > MOST_REPEATS) {
        throw new ArithmeticException("An element can be repeated from 0 to 100,000 times");
      }
      built.clear();
      for (long copy = 0; copy < count; copy++) {
        built.add(in[0], row);
      }
      if (in[1].isNull(row)) {
        out.appendNull();
      } else {
        built.appendTo(out);
      }
    }
  }

  /** An array that is too short is its own only run. */
  void ngrams(Vector[] in, int row, Vector out) {
    if (in[1].getLong(row) < 1) {
      throw new ArithmeticException("An n-gram has at least one element");
    }
    int length = (int) Math.min(in[1].getLong(row), members.open(in[0], row));
    built.clear();
    for (int first = 0; first + length <= members.size(); first++) {
      addInner(IntStream.range(first, first + length).toArray());
    }
    built.appendTo(out);
  }

  void combinations(Vector[] in, int row, Vector out) {
    long length = in[1].getLong(row);
    if (length < 0 || length > LARGEST_COMBINATION) {
      throw new ArithmeticException("A combination has from 0 to 5 elements");
    }
    built.clear();
    choose(new int[(int) length], (int) length, members.open(in[0], row));
    built.appendTo(out);
  }

  /** Fills the first places in every way, from the elements before an end. */
  private void choose(int[] chosen, int places, int end) {
    if (places == 0) {
      addInner(chosen);
      return;
    }
    for (int last = places - 1; last < end; last++) {
      chosen[places - 1] = last;
      choose(chosen, places - 1, last);
    }
  }

  private void addInner(int[] chosen) {
    built.begin();
    for (int member : chosen) {
      built.add(members, member);
    }
    built.end();
  }

  void containsSequence(Vector[] in, int row, Vector out) {
    int length = others.open(in[1], row);
    boolean found =
        IntStream.rangeClosed(0, members.open(in[0], row) - length)
            .anyMatch(
                first ->
                    IntStream.range(0, length)
                        .allMatch(at -> members.compare(first + at, others, at) == 0));
    out.appendLong(found ? 1 : 0);
  }

  /** Makes a map from each key of some entries to all of its values. */
  void multimap(Vector[] in, int row, Vector out) {
    Map<Object, List<Integer>> byKey = new LinkedHashMap<>();
    members.open(in[0], row);
    for (int entry = 0; entry < members.size(); entry++) {
      MapFunctions.openEntry(members, entry, others);
      byKey.computeIfAbsent(others.identity(0), _ -> new ArrayList<>()).add(entry);
    }
    built.clear();
    for (List<Integer> entries : byKey.values()) {
      members.openMember(entries.getFirst(), others);
      built.add(others, 0);
      built.begin();
      for (int entry : entries) {
        members.openMember(entry, others);
        built.add(others, 1);
      }
      built.end();
    }
    built.orderEntries(0, out.type());
    built.appendTo(out);
  }
}
