package dev.mayfly.operators.aggregate;

import dev.mayfly.api.data.Vector;

/** An accumulator that can take a value back exactly, as a sliding frame needs. */
interface Reversible extends Accumulator {
  /** Takes back a value that was added, and that is finite and not null. */
  void remove(int group, Vector values, int row);
}
