package dev.mayfly.sql.script;

import org.jspecify.annotations.Nullable;

/**
 * A query's use of a table or a view of the catalog.
 *
 * @param asOf null for the table as it is now
 */
public record TableReference(TableName name, @Nullable AsOf asOf, Place place) {}
