package dev.mayfly.scheduler.api.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One change of the catalog. It is a conflict if its name no longer means what it did when planned.
 *
 * @param id the entry that the name meant, or null if it was free
 * @param version that entry's version then
 * @param kind of the entry that is created
 * @param head an object that the client uploads with the job
 * @param staged whether the job's commit stage gives the entry its head
 * @param viewReads the names that a new view reads, whatever they mean when it is read
 * @param user the grantee or the new owner. A new entry with none is the caller's
 * @param privileges those that are granted or revoked, or that a commit needs. A commit that names
 *     none is for the owner alone
 * @param grantOption whether a grant may be passed on, or a revocation takes only that away
 * @param rolledBackTo the version whose rows the new head goes back to, if it does
 * @param sparedJobs the jobs whose rows it keeps too, of a group that made the version after that
 * @param attachment of a new attached catalog, or of a new entry for one of its tables
 * @param outside the table of an attached catalog that a commit goes to. The entry is then the one
 *     whose rights count for it
 */
public record Write(
    Action action,
    EntryName name,
    @Nullable String id,
    long version,
    @Nullable EntryKind kind,
    @Nullable Head head,
    boolean staged,
    List<EntryName> viewReads,
    @Nullable EntryName newName,
    @Nullable String user,
    List<Privilege> privileges,
    boolean grantOption,
    @Nullable Long rolledBackTo,
    List<String> sparedJobs,
    @Nullable Attachment attachment,
    @Nullable OutsideTarget outside) {

  public Write {
    sparedJobs = sparedJobs == null ? List.of() : sparedJobs;
  }

  /** One that spares no job. */
  public Write(
      Action action,
      EntryName name,
      @Nullable String id,
      long version,
      @Nullable EntryKind kind,
      @Nullable Head head,
      boolean staged,
      List<EntryName> viewReads,
      @Nullable EntryName newName,
      @Nullable String user,
      List<Privilege> privileges,
      boolean grantOption,
      @Nullable Long rolledBackTo) {
    this(
        action,
        name,
        id,
        version,
        kind,
        head,
        staged,
        viewReads,
        newName,
        user,
        privileges,
        grantOption,
        rolledBackTo,
        List.of(),
        null,
        null);
  }

  /** What a write does. */
  public enum Action {
    /** Makes an entry with a new id. If it replaces one, it keeps that one's grants. */
    CREATE,
    /** Swaps in a head that the client made. It is a conflict if the version has changed. */
    ALTER,
    /**
     * Swaps in the head that the commit stage made, which runs again if the version has changed.
     */
    COMMIT,
    /** Gives it a name that was free. A schema must be empty. */
    RENAME,
    /** A schema must be empty. */
    DROP,
    GRANT,
    REVOKE,
    SET_OWNER
  }

  /** Makes an entry under a free name, or in the place of another. */
  public static Write create(
      EntryName name, EntryKind kind, @Nullable Head head, @Nullable CatalogEntry replaced) {
    return new Write(
        Action.CREATE,
        name,
        replaced == null ? null : replaced.id(),
        replaced == null ? 0 : replaced.version(),
        kind,
        head,
        false,
        List.of(),
        null,
        null,
        List.of(),
        false,
        null);
  }

  /**
   * Attaches a catalog, or makes an entry for the rights on one of its schemas or tables. A table's
   * entry keeps no grant of one that it replaces.
   */
  public static Write attach(
      EntryName name, Attachment attachment, @Nullable CatalogEntry replaced) {
    return create(name, EntryKind.ofAttached(name), null, replaced).with(attachment, null);
  }

  public static Write alter(CatalogEntry entry, Head head) {
    return new Write(
        Action.ALTER,
        entry.name(),
        entry.id(),
        entry.version(),
        null,
        head,
        false,
        List.of(),
        null,
        null,
        List.of(),
        false,
        null);
  }

  public static Write commit(CatalogEntry table, List<Privilege> needed) {
    return on(Action.COMMIT, table, null, null, needed, false).byCommitStage();
  }

  public static Write rename(CatalogEntry entry, EntryName newName) {
    return on(Action.RENAME, entry, newName, null, List.of(), false);
  }

  public static Write drop(CatalogEntry entry) {
    return on(Action.DROP, entry, null, null, List.of(), false);
  }

  public static Write grant(
      CatalogEntry entry, String grantee, List<Privilege> privileges, boolean grantOption) {
    return on(Action.GRANT, entry, null, grantee, privileges, grantOption);
  }

  public static Write revoke(
      CatalogEntry entry, String grantee, List<Privilege> privileges, boolean onlyGrantOption) {
    return on(Action.REVOKE, entry, null, grantee, privileges, onlyGrantOption);
  }

  public static Write setOwner(CatalogEntry entry, String owner) {
    return on(Action.SET_OWNER, entry, null, owner, List.of(), false);
  }

  private static Write on(
      Action action,
      CatalogEntry entry,
      @Nullable EntryName newName,
      @Nullable String user,
      List<Privilege> privileges,
      boolean grantOption) {
    return new Write(
        action,
        entry.name(),
        entry.id(),
        entry.version(),
        null,
        null,
        false,
        List.of(),
        newName,
        user,
        privileges,
        grantOption,
        null);
  }

  /** For a new table with rows. The commit stage is given its {@code head}, if it has one. */
  public Write byCommitStage() {
    return with(true, viewReads, user, rolledBackTo, sparedJobs);
  }

  /** For a commit to a table of an attached catalog, which must be its transaction's only write. */
  public Write sentTo(OutsideTarget table) {
    return with(null, table);
  }

  /** For a new view. */
  public Write reading(List<EntryName> names) {
    return with(staged, names, user, rolledBackTo, sparedJobs);
  }

  /** For a new entry that is not to be the caller's. */
  public Write ownedBy(String owner) {
    return with(staged, viewReads, owner, rolledBackTo, sparedJobs);
  }

  /** For a head that takes away the rows of all versions after this one. */
  public Write rollingBackTo(long earlier) {
    return rollingBackTo(earlier, List.of());
  }

  /** The same, but for the rows of some jobs of the next version. */
  public Write rollingBackTo(long earlier, List<String> spared) {
    return with(staged, viewReads, user, earlier, spared);
  }

  /** The same, of another name, which meant that entry and version. */
  public Write of(EntryName other, @Nullable String entry, long itsVersion) {
    return new Write(
        action,
        other,
        entry,
        itsVersion,
        kind,
        head,
        staged,
        viewReads,
        newName,
        user,
        privileges,
        grantOption,
        rolledBackTo,
        sparedJobs,
        attachment,
        outside);
  }

  public Write needing(List<Privilege> needed) {
    return new Write(
        action,
        name,
        id,
        version,
        kind,
        head,
        staged,
        viewReads,
        newName,
        user,
        needed,
        grantOption,
        rolledBackTo,
        sparedJobs,
        attachment,
        outside);
  }

  /** The same, with a head that the client uploads, or with none that of the commit stage. */
  public Write headed(@Nullable Head uploaded) {
    return new Write(
        action,
        name,
        id,
        version,
        kind,
        uploaded,
        uploaded == null,
        viewReads,
        newName,
        user,
        privileges,
        grantOption,
        rolledBackTo,
        sparedJobs,
        attachment,
        outside);
  }

  private Write with(
      boolean byStage,
      List<EntryName> reads,
      @Nullable String whose,
      @Nullable Long earlier,
      List<String> spared) {
    return new Write(
        action,
        name,
        id,
        version,
        kind,
        head,
        byStage,
        reads,
        newName,
        whose,
        privileges,
        grantOption,
        earlier,
        spared,
        attachment,
        outside);
  }

  private Write with(@Nullable Attachment attached, @Nullable OutsideTarget table) {
    return new Write(
        action,
        name,
        id,
        version,
        kind,
        head,
        staged,
        viewReads,
        newName,
        user,
        privileges,
        grantOption,
        rolledBackTo,
        sparedJobs,
        attached,
        table);
  }
}
