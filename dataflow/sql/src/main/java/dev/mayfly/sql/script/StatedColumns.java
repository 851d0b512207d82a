package dev.mayfly.sql.script;

import dev.mayfly.api.data.Schema;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;

/** Finds the columns of a table that is declared without any. */
@FunctionalInterface
public interface StatedColumns {
  /** The columns that the manifests or files at a location state, or nothing if they do not. */
  Optional<Schema> at(String location, Map<String, String> options) throws IOException;
}
