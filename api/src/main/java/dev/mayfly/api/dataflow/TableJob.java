package dev.mayfly.api.dataflow;

import dev.mayfly.api.plan.Output;
import java.io.IOException;
import java.util.List;

/** A {@link Job} that reads stored tables, or appends to one. */
public interface TableJob {
  /** The catalog, with all its tables as of one commit. */
  interface Tables {
    /** The rows of a table or a view, named as in SQL: {@code SCHEMA.TABLE}. */
    Dataflow read(String name) throws IOException;
  }

  /**
   * Ends with a dataflow's {@code write} or {@code appendTo}. It runs on the client, more than
   * once, and must name the same tables each time.
   */
  Output define(Tables tables, List<String> arguments) throws Exception;
}
