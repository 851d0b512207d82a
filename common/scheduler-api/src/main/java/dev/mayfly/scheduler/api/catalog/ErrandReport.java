package dev.mayfly.scheduler.api.catalog;

import org.jspecify.annotations.Nullable;

/**
 * What a gateway found on an {@link Errand}.
 *
 * @param detail why, in words for the job's user. For {@code LOADED}, the value of the property
 * @param metadata for {@code LOADED}, by its name in the job's folder
 */
public record ErrandReport(String id, Finding finding, String detail, @Nullable Head metadata) {
  public static final int MOST_CHARACTERS = 1000;

  /** All but the last two are final. */
  public enum Finding {
    /** Of a look. The metadata is stored. */
    LOADED,
    /** Of a look. The name means no table now, or another. */
    GONE,
    /** Of a look. The catalog does not let the cluster write the table. */
    DENIED,
    /** The request has applied. */
    APPLIED,
    /** The request can never apply, since another commit has its sequence number. */
    OVERTAKEN,
    /** No request of this job can apply, and none has. */
    HOPELESS,
    /** The metadata no longer shows whether the request has applied. */
    HIDDEN,
    /** Nothing is known yet. */
    TROUBLE
  }

  public static ErrandReport of(Errand errand, Finding finding, String detail) {
    return new ErrandReport(
        errand.id(),
        finding,
        detail.substring(0, Math.min(detail.length(), MOST_CHARACTERS)),
        null);
  }
}
