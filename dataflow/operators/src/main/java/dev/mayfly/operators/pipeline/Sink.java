package dev.mayfly.operators.pipeline;

import dev.mayfly.api.data.Batch;
import dev.mayfly.operators.state.StateWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.Serializable;

/** The last link of a pipeline, which writes the task's segments. */
public interface Sink extends Closeable {
  /** Whether it takes rows now. If not, each call does a little of what it must do first. */
  default boolean prepare() throws IOException {
    return true;
  }

  /** Takes at least one row. */
  void add(Batch batch) throws IOException;

  /** Sees rows like those that it will get much later, and keeps nothing of them. */
  default void rehearse(Batch sample) throws IOException {}

  /** Hears what part of its attempt's range the source has passed. */
  default void reached(double part) {}

  /** Hears that holding the keys so far would probably gain nothing. */
  default void keysEnded() {}

  /** Writes out what it holds. It is called again until it returns true. */
  boolean finish() throws IOException;

  void save(StateWriter out) throws IOException;

  @Override
  default void close() throws IOException {}

  /** What the planner ships for a sink. */
  interface Spec extends Serializable {
    Sink open(Setup setup) throws IOException;
  }
}
