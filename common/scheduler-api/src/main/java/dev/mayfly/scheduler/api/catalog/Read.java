package dev.mayfly.scheduler.api.catalog;

/**
 * An entry that a job reads, at the version from which it was planned.
 *
 * @param indirect whether the statement reaches it only through views
 */
public record Read(String id, long version, boolean indirect) {
  public static Read of(CatalogEntry entry) {
    return new Read(entry.id(), entry.version(), false);
  }

  public static Read throughView(CatalogEntry entry) {
    return new Read(entry.id(), entry.version(), true);
  }
}
