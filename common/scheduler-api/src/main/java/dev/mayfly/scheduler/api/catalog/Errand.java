package dev.mayfly.scheduler.api.catalog;

import org.jspecify.annotations.Nullable;

/**
 * Something that a gateway is to do at another catalog. It is no lease: any number of gateways may
 * run it, at any time.
 *
 * @param id what its report repeats. For a request, the value that it gives the property
 * @param property the one that names this cluster's last commit to the table
 * @param look present if a job's commit stage needs the table's metadata
 * @param send present if a sealed request needs its outcome
 */
public record Errand(
    String id,
    OutsideTarget table,
    Attachment catalog,
    String property,
    @Nullable Look look,
    @Nullable Send send) {
  /**
   * Stores the metadata, once the table has a snapshot.
   *
   * @param folder the job's, in the cluster's bucket
   * @param probes whether to ask too if the catalog would deny a commit
   * @param lineage what the names of the cluster's commits contain, and also those of any cluster
   *     whose bucket it has taken over
   */
  public record Look(String folder, boolean probes, String lineage) {}

  /**
   * Sends the request or ends it, until the metadata shows what became of it.
   *
   * @param body its bytes, in Base64
   * @param checked whether its files are young, and the leader has just found them all
   */
  public record Send(String body, boolean checked) {}
}
