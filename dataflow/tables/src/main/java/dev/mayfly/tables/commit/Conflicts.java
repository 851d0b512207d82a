package dev.mayfly.tables.commit;

import dev.mayfly.tables.scan.FileChoice;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/**
 * Decides whether a statement may commit on a later head than it was planned on. It may if no
 * commit since has added or removed a file that it would have read or replaced. The library's own
 * checks are not used, since each must be asked for and each takes only one filter.
 */
final class Conflicts {
  private Conflicts() {}

  /** Why files that were written for the table as planned may not suit it now. */
  static Optional<String> ofDefinition(Commit.Planned planned, TableMetadata now) {
    if (!planned.uuid().equals(now.uuid())) {
      return Optional.of("was replaced");
    }
    boolean same =
        planned.schema() == now.currentSchemaId() && planned.partitioning() == now.defaultSpecId();
    return same ? Optional.empty() : Optional.of("had its columns or partitioning changed");
  }

  /** What has happened to these files since the planning, if anything. */
  static Optional<String> ofRows(
      Commit.Planned planned, TableMetadata now, List<FileChoice> touched) {
    List<FileChoice> watched = touched.stream().filter(each -> !each.isEmpty()).toList();
    Snapshot commit = now.currentSnapshot();
    while (!watched.isEmpty()
        && !Objects.equals(planned.snapshot(), commit == null ? null : commit.snapshotId())) {
      Snapshot parent =
          commit == null || commit.parentId() == null ? null : now.snapshot(commit.parentId());
      if (commit == null || (parent == null && commit.parentId() != null)) {
        return Optional.of("was rolled back, or had its history expired");
      }
      for (FileChoice files : watched) {
        List<ManifestFile> before = files.manifestsOf(parent);
        List<ManifestFile> after = files.manifestsOf(commit);
        if (!onlyIn(before, after, files).equals(onlyIn(after, before, files))) {
          return Optional.of("had rows changed that the statement reads or replaces");
        }
      }
      commit = parent;
    }
    return Optional.empty();
  }

  /** The chosen files of the manifests that the others lack. */
  private static Set<String> onlyIn(
      List<ManifestFile> manifests, List<ManifestFile> others, FileChoice files) {
    Set<ManifestFile> shared = new HashSet<>(others);
    return new HashSet<>(
        files.in(
            manifests.stream().filter(each -> !shared.contains(each)).toList(),
            DataFile::location));
  }
}
