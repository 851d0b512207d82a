package dev.mayfly.scheduler.core.leader.history;

import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.NameSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.scheduler.core.state.catalog.Catalog;
import dev.mayfly.scheduler.core.state.catalog.GrantLists;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides the owners and grants of a rebuilt catalog. No right comes back that a commit which is
 * given up has taken away, if its copy or the log still shows that. The log keeps no revocations,
 * so once it has changed any right that the bucket does not know of, only the grants of both stay.
 */
final class SurvivingRights {
  private static final String NOBODY = "";

  private final Catalog logged;
  private final Catalog rebuilt;
  private final SharedHistory shared;
  private final Fence fence;

  /** By the ids of rebuilt entries, what the copies that are given up made of them. */
  private final Map<String, CatalogRecord> latest = new HashMap<>();

  /** For an entry that those copies made, the one that it replaced in the end. */
  private final Map<String, String> origins = new HashMap<>();

  SurvivingRights(Catalog logged, Catalog rebuilt, SharedHistory shared, Fence fence) {
    this.fence = fence;
    this.logged = logged;
    this.rebuilt = rebuilt;
    this.shared = shared;
  }

  /** Takes the copies above the rebuilt catalog, oldest first. */
  void giveUp(CatalogCommit commit) {
    Map<NameSpec, String> vacated = new HashMap<>();
    for (CatalogRecord entry : commit.getDroppedList()) {
      // To drop a role is to take it from its members.
      latest.put(
          originOf(entry),
          entry.getKind() == WriteSpec.Kind.ROLE ? GrantLists.narrowed(entry, null) : entry);
      vacated.putIfAbsent(entry.getName(), originOf(entry));
    }
    for (CatalogRecord entry : commit.getChangedList()) {
      String replaced = vacated.get(entry.getName());
      if (replaced != null && entry.getId().startsWith(commit.getSummary().getId().getJob())) {
        origins.put(entry.getId(), replaced);
      }
      latest.put(originOf(entry), entry);
    }
  }

  private String originOf(CatalogRecord entry) {
    return origins.getOrDefault(entry.getId(), entry.getId());
  }

  CatalogRecord of(CatalogRecord stored) {
    CatalogRecord entry = afterCopies(stored);
    if (!logHasChangedRights()) {
      return entry;
    }
    CatalogRecord before = shared.stateOf(entry);
    CatalogRecord later = logged.sealed().byId(entry.getId());
    if (later == null) {
      later = logged.sealed().byName(entry.getName());
    }
    if (later != null) {
      boolean ownerChanged =
          before == null
              ? later.getId().equals(entry.getId())
              : !before.getOwner().equals(later.getOwner());
      return narrowed(entry, later, ownerChanged);
    }
    return before != null || logHasForgottenRights() ? GrantLists.narrowed(entry, null) : entry;
  }

  private CatalogRecord afterCopies(CatalogRecord entry) {
    return narrowed(entry, latest.getOrDefault(entry.getId(), entry), true);
  }

  /**
   * The former owner has lost the entry, and the later one never had its old rows, so neither gets
   * it. Whoever replaces a view takes nothing from the owner of its old text.
   */
  private static CatalogRecord narrowed(
      CatalogRecord entry, CatalogRecord later, boolean ownerChanged) {
    boolean isReplacedView =
        entry.getKind() == WriteSpec.Kind.VIEW && !later.getId().equals(entry.getId());
    boolean disputed =
        ownerChanged && !isReplacedView && !later.getOwner().equals(entry.getOwner());
    return GrantLists.narrowed(entry, later).toBuilder()
        .setOwner(disputed ? NOBODY : entry.getOwner())
        .build();
  }

  /** A change that the log gave up for a worse backup is no news to a better one that has it. */
  private boolean logHasChangedRights() {
    long change = logged.rightsChanged();
    boolean unrelated = shared.forked() && shared.last() == 0 && fence.foundDiskForeign();
    return !unrelated
        && change > shared.last()
        && (logged.eraOf(change).isPresent() || shared.forked() || rebuilt.eraOf(change).isEmpty());
  }

  /** Whether an earlier loss may have taken an entry from the log after its rights had changed. */
  private boolean logHasForgottenRights() {
    long change = logged.rightsChanged();
    return logged.eraOf(change).orElse(change) == change;
  }

  /**
   * The last commit that has left its trace in these rights, so that a better backup can tell
   * whether it knows of them all. If no one number says that, it is the one that accepts the loss.
   */
  long changedBy(long closing) {
    if (!rebuilt.served().all().stream().allMatch(entry -> afterCopies(entry).equals(entry))) {
      return closing;
    }
    if (!logHasChangedRights()) {
      return rebuilt.rightsChanged();
    }
    return shared.last() == rebuilt.lastServed().getSequence() ? logged.rightsChanged() : closing;
  }
}
