package dev.mayfly.catalogs;

import dev.mayfly.scheduler.api.catalog.Attachment;
import dev.mayfly.scheduler.api.catalog.EntryName;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What planning asks of attached catalogs. It judges no rights. A catalog's failure is a {@link
 * BadInputException}.
 */
@FunctionalInterface
public interface Remote {
  /** What is asked for. */
  enum Kind {
    SCHEMAS,
    TABLES,
    LOCATION,
    LOAD,
    CREATE
  }

  /**
   * One request.
   *
   * @param name the catalog, a schema or a table
   * @param request for a new table, its {@code CreateTableRequest}
   */
  record Question(Kind kind, EntryName name, Attachment catalog, @Nullable String request) {}

  /**
   * The answer.
   *
   * @param names of schemas or tables, or a schema's location if it has one. Null if what should
   *     hold them does not exist
   * @param metadata a table's. Null if there is none to load, or the name of a new one is taken
   */
  record Answer(@Nullable List<String> names, @Nullable String metadata) {}

  Answer ask(Question question) throws IOException;
}
