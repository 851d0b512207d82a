package dev.mayfly.operators.pipeline;

import dev.mayfly.api.data.Batch;
import dev.mayfly.operators.state.StateWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.Serializable;

/** The last link of a pipeline, which writes the task's segments. */
public interface Sink extends Closeable {
  /** Whether it takes rows yet. After a restore, each call reloads a little until it does. */
  default boolean prepare() throws IOException {
    return true;
  }

  /** Takes at least one row. */
  void add(Batch batch) throws IOException;

  void finish() throws IOException;

  void save(StateWriter out) throws IOException;

  @Override
  default void close() throws IOException {}

  /** What the planner ships for a sink. */
  interface Spec extends Serializable {
    Sink open(Setup setup) throws IOException;
  }
}
