package dev.mayfly.tables.metadata;

import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;

/**
 * How a table's manifests tell of new files.
 *
 * @param locations gives the location of an object, from its key
 * @param bounded which fields, by id, have their bounds shown
 */
public record EntryStyle(UnaryOperator<String> locations, IntPredicate bounded) {
  /** That of Mayfly's own tables. */
  public static EntryStyle inBucket(String bucket) {
    return new EntryStyle(key -> MetadataFiles.location(bucket, key), _ -> true);
  }

  /**
   * That of another catalog's table, whose keys start with {@code s3://}. Its other readers may
   * know only the scheme that its own location has.
   */
  public static EntryStyle sharing(TableMetadata table) {
    String scheme = table.location().substring(0, table.location().indexOf(':'));
    String usual = table.property(TableProperties.DEFAULT_WRITE_METRICS_MODE, "");
    return new EntryStyle(
        key -> scheme + key.substring(key.indexOf(':')),
        id -> {
          String column = table.schema().findColumnName(id);
          return column != null
              && !table
                  .property(TableProperties.METRICS_MODE_COLUMN_CONF_PREFIX + column, usual)
                  .matches("(?i)none|counts");
        });
  }

  public String locationOf(String key) {
    return locations.apply(key);
  }
}
