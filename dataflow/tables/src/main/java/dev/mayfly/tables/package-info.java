/**
 * Tables as their files have them, in Apache Iceberg's format 2. A {@link dev.mayfly.tables.Table}
 * is defined, altered and scanned, and a {@link dev.mayfly.tables.TableWrite} changes its rows.
 * Nothing here knows of the scheduler, which keeps each table's head.
 */
package dev.mayfly.tables;
