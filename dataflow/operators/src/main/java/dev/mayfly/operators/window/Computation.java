package dev.mayfly.operators.window;

import dev.mayfly.api.data.Vector;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;

/** Computes one call for each row in turn. */
interface Computation {
  /**
   * Catches up with the current row. If the step's moves run out it returns false, and carries on
   * when it is called again.
   */
  boolean advance() throws IOException;

  /** Appends the current row's value. */
  void write(Vector out) throws IOException;

  /** Writes its state in the order in which its constructor reads it. */
  void save(StateWriter out) throws IOException;

  /** The next number of the checkpoint, or zero if there is none. */
  static long savedNumber(Setup setup) throws IOException {
    return setup.saved() == null ? 0 : setup.saved().readLong();
  }
}
