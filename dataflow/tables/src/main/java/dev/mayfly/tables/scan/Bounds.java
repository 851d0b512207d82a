package dev.mayfly.tables.scan;

import java.util.Set;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;

/**
 * How far the bounds in a snapshot's manifests can be believed. They are bytes with no type.
 *
 * @param schema the one by whose names and types the library reads filters and bounds
 * @param retyped the fields whose bounds may be of another type, and so say nothing
 * @param oldCalendar whether some may count days in the calendar of Spark 2 and Hive
 * @param otherUnits whether some may count a timestamp in milliseconds or nanoseconds
 */
public record Bounds(Schema schema, Set<Integer> retyped, boolean oldCalendar, boolean otherUnits) {
  /** For a table that only Mayfly writes. It never gives a field's id to another type. */
  public static Bounds ofOwn(TableMetadata table) {
    return new Bounds(table.schema(), Set.of(), false, false);
  }
}
