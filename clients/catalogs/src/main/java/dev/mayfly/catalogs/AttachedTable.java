package dev.mayfly.catalogs;

import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.OutsideTarget;
import dev.mayfly.scheduler.api.catalog.Privilege;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.tables.outside.OutsideTable;
import java.util.List;

/**
 * A table of an attached catalog, as one statement found it.
 *
 * @param governor the entry of the log whose rights count for it
 */
public record AttachedTable(EntryName name, CatalogEntry governor, OutsideTable version) {
  /**
   * An entry that stands for it in planning, and that the log does not have. Its id is the table's
   * UUID, and its version is the sequence number of the current snapshot.
   */
  public CatalogEntry standIn() {
    return new CatalogEntry(
        version.uuid(),
        name,
        EntryKind.ATTACHED_TABLE,
        governor.owner(),
        version.sequence(),
        null,
        governor.name().equals(name) ? governor.grants() : List.of(),
        List.of());
  }

  /** The write of a statement that changes its rows. */
  public Write commit(List<Privilege> needed) {
    return Write.commit(governor, needed)
        .sentTo(new OutsideTarget(name, version.uuid(), version.folder()));
  }
}
