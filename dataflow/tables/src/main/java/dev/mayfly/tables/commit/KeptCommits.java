package dev.mayfly.tables.commit;

import dev.mayfly.tables.metadata.MetadataFiles;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/**
 * The commits whose rows a snapshot has. The inserts of a group share a version in the catalog, but
 * each has its own snapshot.
 *
 * @param version the last one that it has whole
 * @param jobs those of the next version whose rows it has too
 */
public record KeptCommits(long version, List<String> jobs) {
  /**
   * In the summary of each but the last snapshot of a group, its job, or nothing if it has no file.
   */
  private static final String GROUPED_JOB = "mayfly.grouped-job";

  /** The place of a job's id in the keys of its files. */
  private static final int JOB_FOLDER = 2;

  /** Takes the location of any file that the job adds. */
  static Map<String, String> ofEarlierInGroup(Optional<String> added) {
    return Map.of(
        GROUPED_JOB,
        added.map(file -> MetadataFiles.keyOf(file).split("/", -1)[JOB_FOLDER]).orElse(""));
  }

  /**
   * By how much a snapshot states a lower version than its commit's. One that has only part of a
   * group states the version before, since a roll-back by 0.5.0 keeps every key of the version that
   * is stated.
   */
  static int lagIn(Map<String, String> summary) {
    return summary.containsKey(GROUPED_JOB) ? 1 : 0;
  }

  /** It leaves out the jobs whose snapshots have expired, whose keys are then refused. */
  public static KeptCommits of(Snapshot snapshot, TableMetadata whole) {
    long version = Conflicts.versionOf(snapshot);
    List<String> jobs = new ArrayList<>();
    for (Snapshot each = snapshot;
        each != null
            && Conflicts.versionOf(each) == version
            && each.summary().containsKey(GROUPED_JOB);
        each = each.parentId() == null ? null : whole.snapshot(each.parentId())) {
      jobs.add(each.summary().get(GROUPED_JOB));
    }
    return new KeptCommits(
        jobs.isEmpty() ? version : version - 1,
        jobs.stream().filter(job -> !job.isEmpty()).toList());
  }
}
