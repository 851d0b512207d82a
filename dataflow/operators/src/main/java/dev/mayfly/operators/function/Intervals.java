package dev.mayfly.operators.function;

import dev.mayfly.api.data.Type;
import java.util.List;

/** The ways between an INTERVAL and its microseconds, by which all else is done with it. */
final class Intervals {
  private Intervals() {}

  static Definition named(String name) {
    boolean makes = name.equals("of");
    return Definition.ofVectors(
        makes ? Type.INTERVAL : Type.BIGINT,
        List.of(makes ? Type.BIGINT : Type.INTERVAL),
        (in, rows, out) -> out.appendRange(in[0], 0, rows));
  }
}
