/** Finds the data files of a snapshot that may hold the rows that a statement wants. */
package dev.mayfly.tables.scan;
