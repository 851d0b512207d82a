package dev.mayfly.operators.nested;

import dev.mayfly.api.data.Members;
import dev.mayfly.api.data.NestedBuilder;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** The functions that make arrays, and those that take arrays for sets. */
final class ArrayFunctions {
  /** As in Trino. A batch holds thousands of them. */
  private static final int LONGEST_SEQUENCE = 10_000;

  private final Members members = new Members();
  private final Members others = new Members();
  private final List<Members> zipped = new ArrayList<>();
  private final NestedBuilder built = new NestedBuilder();

  void make(Vector[] in, int rows, Vector out) {
    for (int row = 0; row < rows; row++) {
      built.clear();
      for (Vector member : in) {
        built.add(member, row);
      }
      built.appendTo(out);
    }
  }

  private void appendChosen(IntStream chosen, Vector out) {
    built.clear();
    chosen.forEachOrdered(member -> built.add(members, member));
    built.appendTo(out);
  }

  private Set<Object> setOf(Vector arrays, int row) {
    Set<Object> set = new HashSet<>();
    for (int member = others.open(arrays, row) - 1; member >= 0; member--) {
      set.add(others.identity(member));
    }
    return set;
  }

  /**
   * The different elements that a second array has, or that it lacks, as it does if there is none.
   */
  void distinct(Vector[] in, int row, Vector out, boolean shared) {
    Set<Object> second = in.length > 1 ? setOf(in[1], row) : Set.of();
    Set<Object> seen = new HashSet<>();
    members.open(in[0], row);
    built.clear();
    for (int member = 0; member < members.size(); member++) {
      Object element = members.identity(member);
      if (second.contains(element) == shared && seen.add(element)) {
        built.add(members, member);
      }
    }
    built.appendTo(out);
  }

  /**
   * Of an element's several replacements, it takes one that differs. One that is missing is null.
   */
  void translate(Vector[] in, int row, Vector out) {
    Map<Object, Integer> places = new HashMap<>();
    Members replacements = new Members();
    replacements.open(in[2], row);
    for (int at = others.open(in[1], row) - 1; at >= 0; at--) {
      if (at >= replacements.size() || others.compare(at, replacements, at) != 0) {
        places.put(others.identity(at), at);
      }
    }
    members.open(in[0], row);
    built.clear();
    for (int member = 0; member < members.size(); member++) {
      Integer at = places.get(members.identity(member));
      if (at == null) {
        built.add(members, member);
      } else if (at < replacements.size()) {
        built.add(replacements, at);
      } else {
        built.addNull();
      }
    }
    built.appendTo(out);
  }

  void overlap(Vector[] in, int row, Vector out) {
    Set<Object> second = setOf(in[1], row);
    int size = members.open(in[0], row);
    if (IntStream.range(0, size)
        .anyMatch(member -> !members.isNull(member) && second.contains(members.identity(member)))) {
      out.appendLong(1);
    } else if (size > 0 && others.size() > 0 && (hasNull(members) || hasNull(others))) {
      out.appendNull();
    } else {
      out.appendLong(0);
    }
  }

  private static boolean hasNull(Members array) {
    return IntStream.range(0, array.size()).anyMatch(array::isNull);
  }

  void sort(Vector[] in, int row, Vector out) {
    appendChosen(
        IntStream.range(0, members.open(in[0], row))
            .boxed()
            .sorted((left, right) -> members.compare(left, members, right))
            .mapToInt(Integer::intValue),
        out);
  }

  void reverse(Vector[] in, int row, Vector out) {
    int size = members.open(in[0], row);
    appendChosen(IntStream.range(0, size).map(member -> size - 1 - member), out);
  }

  void slice(Vector[] in, int row, Vector out) {
    int size = members.open(in[0], row);
    long start = in[1].getLong(row);
    long length = in[2].getLong(row);
    if (start == 0 || length < 0) {
      throw new ArithmeticException("A slice cannot start at 0, or have a negative length");
    }
    int from = start > size || start < -size ? size : (int) (start < 0 ? size + start : start - 1);
    appendChosen(IntStream.range(from, size).limit(length), out);
  }

  private void addAll(Members array) {
    for (int member = 0; member < array.size(); member++) {
      built.add(array, member);
    }
  }

  void concat(Vector[] in, int row, Vector out) {
    built.clear();
    for (Vector arrays : in) {
      members.open(arrays, row);
      addAll(members);
    }
    built.appendTo(out);
  }

  void flatten(Vector[] in, int row, Vector out) {
    members.open(in[0], row);
    built.clear();
    for (int member = 0; member < members.size(); member++) {
      if (!members.isNull(member)) {
        members.openMember(member, others);
        addAll(others);
      }
    }
    built.appendTo(out);
  }

  /** The shorter arrays are filled up with nulls. */
  void zip(Vector[] in, int row, Vector out) {
    int longest = 0;
    for (int array = 0; array < in.length; array++) {
      if (array == zipped.size()) {
        zipped.add(new Members());
      }
      longest = Math.max(longest, zipped.get(array).open(in[array], row));
    }
    built.clear();
    for (int member = 0; member < longest; member++) {
      built.begin();
      for (Members array : zipped) {
        if (member < array.size()) {
          built.add(array, member);
        } else {
          built.addNull();
        }
      }
      built.end();
    }
    built.appendTo(out);
  }

  void sequence(Vector[] in, int row, Vector out) {
    long start = in[0].getLong(row);
    long distance = Math.subtractExact(in[1].getLong(row), start);
    long step = in.length > 2 ? in[2].getLong(row) : distance < 0 ? -1 : 1;
    if (step == 0 || Long.signum(distance) == -Long.signum(step)) {
      throw new ArithmeticException("A sequence's step must lead from its start to its end");
    }
    long steps = Math.divideExact(distance, step);
    if (steps >= LONGEST_SEQUENCE) {
      throw new ArithmeticException("A sequence cannot have more than 10,000 elements");
    }
    Vector numbers = new Vector(Type.BIGINT);
    built.clear();
    for (int index = 0; index <= (int) steps; index++) {
      numbers.appendLong(start + index * step);
      built.add(numbers, index);
    }
    built.appendTo(out);
  }
}
