/** Plans scans of other engines' Iceberg tables. It only reads, and never runs on a worker. */
package dev.mayfly.tables.outside;
