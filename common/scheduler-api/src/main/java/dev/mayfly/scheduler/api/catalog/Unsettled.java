package dev.mayfly.scheduler.api.catalog;

import org.jspecify.annotations.Nullable;

/**
 * A sealed commit to another catalog whose outcome is not known.
 *
 * @param name the value that it gives the table's property
 * @param key empty if it has none
 * @param waitsFor what the last gateway said of it
 */
public record Unsettled(
    String name, EntryName table, String job, String key, long sealedAt, String waitsFor) {
  /**
   * An administrator's word on what no metadata can show.
   *
   * @param name a request's or, to adopt it, that of the commit which the table's property names
   * @param uuid the table's. It is needed only to adopt a commit
   */
  public record Decision(Verdict verdict, String name, @Nullable String uuid) {}

  /** What is decided. */
  public enum Verdict {
    /** The request's job succeeds, and its key is spent. */
    APPLIED,
    /** The request's job fails, and its key is free. */
    NOT_APPLIED,
    /**
     * The table may be written again, although the cluster has lost commits to it, and their keys.
     */
    ADOPT
  }
}
