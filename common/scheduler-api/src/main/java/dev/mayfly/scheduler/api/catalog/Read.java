package dev.mayfly.scheduler.api.catalog;

import org.jspecify.annotations.Nullable;

/**
 * An entry that a job reads, at the version from which it was planned.
 *
 * @param indirect whether the statement reaches it only through views
 * @param name the name that it had then. Without one, it counts as read by the name that it has
 * @param past whether it may read snapshots before that version's current one
 */
public record Read(
    String id, long version, boolean indirect, @Nullable EntryName name, boolean past) {
  public Read(String id, long version, boolean indirect, @Nullable EntryName name) {
    this(id, version, indirect, name, false);
  }

  public Read(String id, long version, boolean indirect) {
    this(id, version, indirect, null);
  }

  public static Read of(CatalogEntry entry) {
    return new Read(entry.id(), entry.version(), false, entry.name());
  }

  public static Read throughView(CatalogEntry entry) {
    return new Read(entry.id(), entry.version(), true, entry.name());
  }

  public Read directly() {
    return new Read(id, version, false, name, past);
  }

  public Read ofThePast() {
    return new Read(id, version, indirect, name, true);
  }

  /** One read for two of the same entry. A direct read needs the right that a view's does not. */
  public Read and(Read other) {
    Read either = indirect ? other : this;
    return past || other.past ? either.ofThePast() : either;
  }
}
