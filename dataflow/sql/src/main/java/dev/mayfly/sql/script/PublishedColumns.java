package dev.mayfly.sql.script;

import dev.mayfly.api.data.Schema;
import java.io.IOException;
import java.util.Optional;

/** Finds the columns of a published output, for a table that is declared without any. */
@FunctionalInterface
public interface PublishedColumns {
  /** The columns in the newest manifest at a location, or nothing if it has none. */
  Optional<Schema> at(String location) throws IOException;
}
