package dev.mayfly.catalogs.reading;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.sql.script.TableName;
import java.io.IOException;
import java.util.stream.Stream;

/**
 * A table whose rows describe the catalog. Conditions on two of its columns narrow the entries that
 * it is made from, so that a question about one table reads no other's definition.
 *
 * @param schemaColumn the column that holds each row's schema, or "" if none does
 * @param tableColumn likewise for its table or view
 */
public record SystemTable(
    TableName name, Schema columns, String schemaColumn, String tableColumn, Source source) {
  /** Makes the rows. */
  @FunctionalInterface
  public interface Source {
    Stream<Row> rows(CatalogContents catalog) throws IOException;
  }
}
