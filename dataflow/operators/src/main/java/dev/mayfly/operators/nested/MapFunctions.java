package dev.mayfly.operators.nested;

import dev.mayfly.api.data.Members;
import dev.mayfly.api.data.NestedBuilder;
import dev.mayfly.api.data.Vector;
import java.util.HashSet;
import java.util.Set;

/** The functions that make maps of arrays, and arrays of maps. */
final class MapFunctions {
  private final Members members = new Members();
  private final Members others = new Members();
  private final NestedBuilder built = new NestedBuilder();

  void ofArrays(Vector[] in, int row, Vector out) {
    if (members.open(in[0], row) != others.open(in[1], row)) {
      throw new ArithmeticException(
          "A map cannot have %d keys and %d values".formatted(members.size(), others.size()));
    }
    built.clear();
    for (int entry = 0; entry < members.size(); entry++) {
      built.add(members, entry);
      built.add(others, entry);
    }
    built.orderEntries(0, out.type());
    built.appendTo(out);
  }

  void ofEntries(Vector[] in, int row, Vector out, boolean keepsFirst) {
    Set<Object> keys = new HashSet<>();
    members.open(in[0], row);
    built.clear();
    for (int entry = 0; entry < members.size(); entry++) {
      openEntry(members, entry, others);
      if (!keepsFirst || (!others.isNull(0) && keys.add(others.identity(0)))) {
        built.add(others, 0);
        built.add(others, 1);
      }
    }
    built.orderEntries(0, out.type());
    built.appendTo(out);
  }

  static void openEntry(Members entries, int entry, Members pair) {
    if (entries.isNull(entry)) {
      throw new ArithmeticException("A map's entry cannot be null");
    }
    entries.openMember(entry, pair);
  }

  /** The keys for side 0, or the values for side 1. */
  void side(Vector[] in, int row, Vector out, int side) {
    members.open(in[0], row);
    built.clear();
    for (int member = side; member < members.size(); member += 2) {
      built.add(members, member);
    }
    built.appendTo(out);
  }

  void entries(Vector[] in, int row, Vector out) {
    members.open(in[0], row);
    built.clear();
    for (int key = 0; key < members.size(); key += 2) {
      built.begin();
      built.add(members, key);
      built.add(members, key + 1);
      built.end();
    }
    built.appendTo(out);
  }
}
