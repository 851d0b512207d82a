package dev.mayfly.api.plan;

import dev.mayfly.api.data.Row;
import java.io.Serializable;
import java.util.function.Consumer;

/**
 * Walks the rows of one key in order. Whatever it must remember belongs in the state, which is
 * saved with each checkpoint; its own fields are not.
 *
 * @param <S> the state of one key
 */
public interface Folder<S extends Serializable> extends Serializable {
  /** Returns the state before the key's first row. */
  S start(Row key) throws Exception;

  /** Returns the state after this row. It may change and return the one that it was given. */
  S add(S state, Row row, Consumer<Row> output) throws Exception;

  /** Follows the key's last row. */
  default void finish(Row key, S state, Consumer<Row> output) throws Exception {}
}
