/**
 * Writes a table's data files. Every writing worker runs this, so it must not name a class of
 * Iceberg's library.
 */
package dev.mayfly.tables.write;
