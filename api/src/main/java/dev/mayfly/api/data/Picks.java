package dev.mayfly.api.data;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The rows that a vector has picked from a source, and whose text it has not yet copied. */
final class Picks {
  private Vector.@Nullable Source source;
  private int[] rows = {};

  /** Null if the vector holds its own text. */
  Vector.@Nullable Source source() {
    return source;
  }

  int[] rows() {
    return rows;
  }

  void choose(Vector.Source from, int[] chosen, int count) {
    start(from, count);
    System.arraycopy(chosen, 0, rows, 0, count);
  }

  /** Picks some of what another vector has picked. */
  void chooseAmong(Picks other, int[] chosen, int count) {
    start(Objects.requireNonNull(other.source), count);
    for (int index = 0; index < count; index++) {
      rows[index] = other.rows[chosen[index]];
    }
  }

  private void start(Vector.Source from, int count) {
    source = from;
    rows = rows.length < count ? new int[count] : rows;
  }

  /** Gives the vector that made these picks their text. */
  void copyInto(Vector owner) {
    Vector.Source from = Objects.requireNonNull(source);
    int count = owner.size();
    owner.clear();
    from.appendTo(owner, rows, count);
  }

  void forget() {
    source = null;
  }
}
