/**
 * The record of the files that COPY INTO has given a table, and the search for those that it has
 * not. Ordinary workers run {@code Load}, {@code RecordTask} and {@code PartWriter}, so those must
 * not use Iceberg's library or Jackson.
 */
package dev.mayfly.tables.load;
