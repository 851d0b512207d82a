package dev.mayfly.tables.outside;

import dev.mayfly.api.task.BadInputException;
import java.io.IOException;
import java.util.List;
import java.util.stream.StreamSupport;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;

/**
 * A list of manifests has no recorded length, and one that is cut between two blocks is valid. Its
 * snapshot's totals show such a cut. They are optional, and without them {@link OtherManifests}
 * does.
 *
 * @param checksUncounted whether to check a snapshot that has no totals too
 */
record SnapshotTotals(
    TableMetadata table, Snapshot snapshot, OutsideFiles files, boolean checksUncounted) {
  void requireAllFiles() throws IOException {
    boolean counted = count(SnapshotSummary.TOTAL_DATA_FILES_PROP, snapshot.dataManifests(files));
    // A snapshot of format version 1 has no sequence number, and no delete files.
    if (snapshot.sequenceNumber() > 0) {
      counted &= count(SnapshotSummary.TOTAL_DELETE_FILES_PROP, snapshot.deleteManifests(files));
    }
    // With no list, the manifests are named in the table's metadata, in which a cut shows.
    if (!counted && checksUncounted && snapshot.manifestListLocation() != null) {
      String lost = new OtherManifests(table, snapshot, files).findLost();
      if (lost != null) {
        throw new BadInputException(
            "%s may be cut off: it leaves out the files of %s, and its snapshot states no totals. If a failed commit left that manifest, have the table's engine remove it. If the list is whole, you can also set the table option missing_totals = 'trust'."
                .formatted(snapshot.manifestListLocation(), lost));
      }
    }
  }

  /** Requires as many files as a total says, or returns false if the snapshot has no true one. */
  private boolean count(String total, List<ManifestFile> manifests) throws IOException {
    String stated = snapshot.summary() == null ? null : snapshot.summary().get(total);
    if (stated == null) {
      return false;
    }
    long listed = filesIn(manifests);
    if (listed < Long.parseLong(stated)) {
      // DuckDB counts delete files as data files too, and states no total of their own.
      if (!snapshot.summary().containsKey(SnapshotSummary.TOTAL_DELETE_FILES_PROP)
          && filesIn(snapshot.allManifests(files)) >= Long.parseLong(stated)) {
        return false;
      }
      throw new BadInputException(
          "Its metadata is damaged: the snapshot's %s is %s, but %s lists %d. That list is cut off, or the total is wrong."
              .formatted(total, stated, snapshot.manifestListLocation(), listed));
    }
    return true;
  }

  private long filesIn(List<ManifestFile> manifests) throws IOException {
    long count = 0;
    for (ManifestFile manifest : manifests) {
      count += filesIn(manifest);
    }
    return count;
  }

  /** A list of format version 1 need not have the counts. */
  private long filesIn(ManifestFile manifest) throws IOException {
    if (manifest.addedFilesCount() != null && manifest.existingFilesCount() != null) {
      return (long) manifest.addedFilesCount() + manifest.existingFilesCount();
    }
    try (var live = ManifestFiles.read(manifest, files, table.specsById())) {
      return StreamSupport.stream(live.spliterator(), false).count();
    }
  }
}
