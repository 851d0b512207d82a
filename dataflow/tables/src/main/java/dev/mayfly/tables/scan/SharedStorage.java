package dev.mayfly.tables.scan;

import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;

/**
 * The files of a table that other engines write. They may lie in several buckets, a data file may
 * have any number of delete files, and their snapshots have none of Mayfly's notes.
 */
public interface SharedStorage extends FileIO {
  /** What scans call the object at a location. */
  String keyOf(String location);

  /** How far the bounds of the table's current files can be believed. */
  Bounds boundsOf(TableMetadata table);
}
