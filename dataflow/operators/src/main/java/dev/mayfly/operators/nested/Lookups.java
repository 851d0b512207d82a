package dev.mayfly.operators.nested;

import dev.mayfly.api.data.Members;
import dev.mayfly.api.data.NestedBuilder;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.file.ColumnNames;
import dev.mayfly.formats.value.StoredRows;
import dev.mayfly.operators.nested.NestedComparison.Match;
import java.util.stream.IntStream;

/** The functions that look for a member of their first operand. */
final class Lookups {
  private final Members own = new Members();

  /** Those of the current row. */
  private Members members = own;

  private final Members sought = new Members();
  private final NestedBuilder built = new NestedBuilder();
  private final boolean isMap;

  /** Compares an array's elements, or a map's keys. */
  private final NestedComparison comparison;

  Lookups(Type first) {
    isMap = first.kind() == Type.Kind.MAP;
    comparison = new NestedComparison(first.isNested() ? first.field(0) : first);
  }

  void field(Vector[] in, int rows, Vector out) {
    int field = rows == 0 ? 0 : (int) in[1].getLong(0);
    if (rows > 0 && in[0].source() instanceof StoredRows stored) {
      stored.field(field, in[0].picks(), rows, out);
      return;
    } else if (rows > 0 && in[0].source() instanceof SharedValue shared) {
      shared.field(field, rows, out);
      return;
    }
    for (int row = 0; row < rows; row++) {
      // A null has no members.
      append(turnTo(in[0], row, field + 1) - 1, out);
    }
  }

  /** Opens at least so many members, or all, and returns how many. */
  private int turnTo(Vector values, int row, int wanted) {
    if (values.source() instanceof SharedValue shared) {
      members = shared.members();
      return members.size();
    }
    members = own;
    return own.open(values, row, wanted);
  }

  /** Appends null for a negative number. */
  private void append(int member, Vector out) {
    if (member < 0) {
      out.appendNull();
    } else {
      members.appendTo(member, out);
    }
  }

  void cardinality(Vector[] in, int row, Vector out) {
    out.appendLong(turnTo(in[0], row, Integer.MAX_VALUE) / (isMap ? 2 : 1));
  }

  void element(Vector[] in, int row, Vector out, boolean mustExist) {
    if (isMap) {
      int key = find(in, row);
      if (key < 0 && mustExist) {
        throw new ArithmeticException(
            "A map has no key %s (element_at would give null)"
                .formatted(ColumnNames.quote(String.valueOf(in[1].get(row)))));
      }
      append(key < 0 ? key : key + 1, out);
      return;
    }
    long index = in[1].getLong(row);
    if (index == 0) {
      throw new ArithmeticException("An array's first element has the index 1, not 0");
    }
    int size =
        turnTo(in[0], row, index < 0 ? Integer.MAX_VALUE : Math.clamp(index, 0, Integer.MAX_VALUE));
    if (mustExist && (index < 0 || index > size)) {
      throw new ArithmeticException(
          "An array of %d elements has no index %d (element_at takes any)".formatted(size, index));
    }
    append(index > size || index < -size ? -1 : (int) (index < 0 ? size + index : index - 1), out);
  }

  private void open(Vector[] in, int row) {
    turnTo(in[0], row, Integer.MAX_VALUE);
    built.clear();
    built.add(in[1], row);
    built.showTo(sought);
  }

  /** The first element or key that equals the second operand, or -2 if one may, or else -1. */
  private int find(Vector[] in, int row) {
    open(in, row);
    if (in[0].source() instanceof SharedValue shared && !in[1].type().isNested()) {
      return shared.find(sought.identity(0));
    }
    int none = -1;
    for (int member = 0; member < members.size(); member += isMap ? 2 : 1) {
      Match match = comparison.match(members, member, sought, 0);
      if (match == Match.EQUAL) {
        return member;
      }
      none = match == Match.UNKNOWN ? -2 : none;
    }
    return none;
  }

  void contains(Vector[] in, int row, Vector out) {
    int found = find(in, row);
    if (found < -1) {
      out.appendNull();
    } else {
      out.appendLong(found < 0 ? 0 : 1);
    }
  }

  void position(Vector[] in, int row, Vector out) {
    out.appendLong(Math.max(0, find(in, row) + 1));
  }

  void remove(Vector[] in, int row, Vector out) {
    open(in, row);
    int[] kept =
        IntStream.range(0, members.size())
            .filter(member -> comparison.match(members, member, sought, 0) != Match.EQUAL)
            .toArray();
    built.clear();
    for (int member : kept) {
      built.add(members, member);
    }
    built.appendTo(out);
  }

  /** It is null if any element is. */
  void extreme(Vector[] in, int row, Vector out, int sign) {
    int best = turnTo(in[0], row, Integer.MAX_VALUE) - 1;
    for (int member = 0; member < members.size() && !members.isNull(best); member++) {
      best =
          members.isNull(member) || sign * members.compare(member, members, best) > 0
              ? member
              : best;
    }
    append(best, out);
  }
}
