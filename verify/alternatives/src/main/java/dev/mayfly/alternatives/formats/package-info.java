/** Library readers for CSV and Parquet, timed against the ones that Mayfly uses. */
package dev.mayfly.alternatives.formats;
