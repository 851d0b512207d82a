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
 * A list of manifests has no recorded length, so only its snapshot's totals show a cut between two
 * of its blocks.
 *
 * @param needed whether to refuse a snapshot that has none, as the format allows
 */
record SnapshotTotals(TableMetadata table, Snapshot snapshot, OutsideFiles files, boolean needed) {
  void requireAllFiles() throws IOException {
    requireAll(SnapshotSummary.TOTAL_DATA_FILES_PROP, snapshot.dataManifests(files));
    // A snapshot of format version 1 has no sequence number, and no delete files.
    if (snapshot.sequenceNumber() > 0) {
      requireAll(SnapshotSummary.TOTAL_DELETE_FILES_PROP, snapshot.deleteManifests(files));
    }
  }

  private void requireAll(String total, List<ManifestFile> manifests) throws IOException {
    String stated = snapshot.summary() == null ? null : snapshot.summary().get(total);
    if (stated == null) {
      // With no list, the manifests are named in the table's metadata, in which a cut shows.
      if (needed && snapshot.manifestListLocation() != null) {
        throw new BadInputException(
            "Its snapshot states no %s, so nothing would show if %s were cut off. To read it all the same, set the table option missing_totals = 'trust'."
                .formatted(total, snapshot.manifestListLocation()));
      }
      return;
    }
    long listed = 0;
    for (ManifestFile manifest : manifests) {
      listed += filesIn(manifest);
    }
    if (listed < Long.parseLong(stated)) {
      throw new BadInputException(
          "Its metadata is damaged: the snapshot's %s is %s, but %s lists %d. That list is cut off, or the total is wrong."
              .formatted(total, stated, snapshot.manifestListLocation(), listed));
    }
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
