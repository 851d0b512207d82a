package dev.mayfly.scheduler.api.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One schema, table, view, external table or role.
 *
 * @param id never repeats. A rename keeps it, and a replacement has a new one
 * @param version starts at 1, and rises by one with each new head
 * @param head null for a schema or a role that was given none
 * @param viewReads the names that a view reads, whatever they mean when it is read
 * @param madeFromOutput whether it has ever been given rows that may have come from an output
 * @param namedAt the sequence of the commit that created or last renamed it, if that was at level 7
 * @param wentBackAt the version that its last roll-back or accepted loss gave it, if any is known
 * @param attachment only for an attached catalog and its tables
 */
public record CatalogEntry(
    String id,
    EntryName name,
    EntryKind kind,
    String owner,
    long version,
    @Nullable Head head,
    List<Grant> grants,
    List<EntryName> viewReads,
    boolean madeFromOutput,
    @Nullable Long namedAt,
    @Nullable Long wentBackAt,
    @Nullable Attachment attachment) {
  /** One of the cluster's own catalog. */
  public CatalogEntry(
      String id,
      EntryName name,
      EntryKind kind,
      String owner,
      long version,
      @Nullable Head head,
      List<Grant> grants,
      List<EntryName> viewReads,
      boolean madeFromOutput,
      @Nullable Long namedAt) {
    this(
        id,
        name,
        kind,
        owner,
        version,
        head,
        grants,
        viewReads,
        madeFromOutput,
        namedAt,
        null,
        null);
  }

  /** One that was made from no output. */
  public CatalogEntry(
      String id,
      EntryName name,
      EntryKind kind,
      String owner,
      long version,
      @Nullable Head head,
      List<Grant> grants,
      List<EntryName> viewReads) {
    this(id, name, kind, owner, version, head, grants, viewReads, false, null);
  }

  /** Whether it is known to have gone back only before it had some version. */
  public boolean wentBackOnlyBefore(long earlier) {
    return wentBackAt != null && wentBackAt <= earlier;
  }
}
