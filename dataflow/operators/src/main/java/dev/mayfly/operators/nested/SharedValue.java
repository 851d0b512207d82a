package dev.mayfly.operators.nested;

import dev.mayfly.api.data.Members;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import java.util.HashMap;
import java.util.Map;

/**
 * One long nested value that many rows have. They hold no copies unless something asks for their
 * bytes, and lookups decode it once for all of them. One thread uses it.
 */
public final class SharedValue implements Vector.Source {
  /** A shorter value is copied sooner than it is shared. */
  private static final int LEAST_BYTES = 1024;

  private final Vector value;
  private final Members members = new Members();
  private final Map<Object, Integer> places = new HashMap<>();
  private final Map<Integer, Vector> fields = new HashMap<>();
  private boolean hasNull;
  private int[] zeros = {};

  private SharedValue(Vector values, int row) {
    value = new Vector(values.type());
    value.appendFrom(values, row);
    members.open(value, 0);
  }

  /** Whether a row has a long nested value. */
  public static boolean suits(Vector values, int row) {
    return values.source() instanceof SharedValue
        || (values.type().isNested() && values.bytesOf(row) >= LEAST_BYTES);
  }

  /** Takes a row that {@link #suits}. */
  public static SharedValue of(Vector values, int row) {
    return values.source() instanceof SharedValue shared ? shared : new SharedValue(values, row);
  }

  /** Replaces a vector's rows with so many of this value. */
  public void fill(Vector out, int rows) {
    zeros = zeros.length < rows ? new int[2 * rows] : zeros;
    out.pick(this, zeros, rows);
  }

  /** What one copy would take. */
  long bytes() {
    return value.bytesOf(0);
  }

  Members members() {
    return members;
  }

  /** Gives so many rows of one field, if this is a row. */
  void field(int field, int rows, Vector out) {
    out.pickRows(fields.computeIfAbsent(field, this::fieldAlone), new int[rows], rows);
  }

  private Vector fieldAlone(int field) {
    Vector one = new Vector(value.type().field(field));
    members.appendTo(field, one);
    if (suits(one, 0)) {
      of(one, 0).fill(one, 1);
    }
    return one;
  }

  /** The first flat element or key with this identity, or -2 if one is null, or else -1. */
  int find(Object identity) {
    if (places.isEmpty()) {
      int stride = value.type().kind() == Type.Kind.MAP ? 2 : 1;
      for (int member = 0; member < members.size(); member += stride) {
        places.putIfAbsent(members.identity(member), member);
        hasNull |= members.isNull(member);
      }
    }
    return places.getOrDefault(identity, hasNull ? -2 : -1);
  }

  @Override
  public void appendTo(Vector out, int[] rows, int count) {

    out.appendRows(value, rows, 0, count);
  }

  @Override
  public boolean mayHaveNulls(int[] rows, int count) {
    return false;
  }
}
