package dev.mayfly.scheduler.core.leader.history;

import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.NameSpec;
import dev.mayfly.proto.Right;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.scheduler.core.state.catalog.Catalog;
import dev.mayfly.scheduler.core.state.catalog.DroppedRights;
import dev.mayfly.scheduler.core.state.catalog.Entries;
import dev.mayfly.scheduler.core.state.catalog.GrantLists;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  /** The last entry of each line that the log knows, dropped or not. It is filled when needed. */
  private final Map<String, CatalogRecord> lastOfLine = new HashMap<>();

  private @Nullable Boolean sharesALine;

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
    CatalogRecord kept = ownRightsOf(stored);
    if (stored.getKind() == WriteSpec.Kind.SCHEMA) {
      for (CatalogRecord member : rebuilt.served().in(stored.getName().getSchema()).toList()) {
        kept = afterMove(kept, latest.getOrDefault(member.getId(), member), rebuilt.served());
        for (CatalogRecord later :
            logHasChangedRights() ? laterStatesOf(member) : List.<CatalogRecord>of()) {
          kept = afterMove(kept, later, logged.sealed());
        }
      }
    }
    return kept;
  }

  /** The new log must not remember a dropped entry with a right that the old one has taken. */
  List<CatalogRecord> ofDropped() {
    boolean changed = logHasChangedRights();
    return rebuilt.dropped().afterLoss(rebuilt.served(), logged.dropped()).stream()
        .map(rights -> changed && !DroppedRights.isNote(rights) ? afterLog(rights) : rights)
        .toList();
  }

  private CatalogRecord afterLog(CatalogRecord dropped) {
    CatalogRecord last = lastInLineOf(dropped);
    if (last == null) {
      return GrantLists.narrowed(dropped, null);
    }
    boolean hasItsName = dropped.equals(rebuilt.dropped().byName(dropped.getName()));
    CatalogRecord kept = dropped;
    for (CatalogRecord later : hasItsName ? laterStatesOf(dropped) : List.of(last)) {
      kept = narrowed(kept, later, true);
    }
    return kept.toBuilder()
        .setHandovers(Math.max(dropped.getHandovers(), last.getHandovers()))
        .clearGrants()
        .addAllGrants(
            kept.getGrantsList().stream().filter(grant -> grant.getGrantor().isEmpty()).toList())
        .build();
  }

  /** A right on a schema reaches all that is in it, so to move an entry out can revoke one. */
  private static CatalogRecord afterMove(
      CatalogRecord schema, CatalogRecord member, Entries later) {
    NameSpec name = member.getName();
    if (!member.hasName() || name.getSchema().equals(schema.getName().getSchema())) {
      return schema;
    }
    CatalogRecord target =
        Objects.requireNonNullElse(later.byName(name.toBuilder().clearName().build()), member);
    List<String> owners = List.of(member.getOwner(), target.getOwner());
    CatalogRecord reach =
        member.toBuilder()
            .addAllGrants(target.getGrantsList())
            .addAllGrants(
                schema.getGrantsList().stream()
                    .filter(
                        grant ->
                            owners.contains(grant.getGrantee())
                                || grant.getPrivilege() == Right.CREATE)
                    .toList())
            .setOwner(owners.contains(schema.getOwner()) ? schema.getOwner() : NOBODY)
            .build();
    return GrantLists.narrowed(schema, reach);
  }

  private CatalogRecord ownRightsOf(CatalogRecord stored) {
    CatalogRecord entry = afterCopies(stored);
    if (!logHasChangedRights()) {
      return entry;
    }
    CatalogRecord before = shared.stateOf(entry);
    List<CatalogRecord> states = laterStatesOf(entry);
    if (states.isEmpty() && (before != null || logHasForgottenRights())) {
      return GrantLists.narrowed(entry, null);
    }
    for (CatalogRecord later : states) {
      boolean ownerChanged =
          before == null
              ? later.getId().equals(entry.getId())
              : !before.getOwner().equals(later.getOwner());
      entry = narrowed(entry, later, ownerChanged && !isMerelyReplaced(entry, before, later));
    }
    return entry;
  }

  /** If an entry has gone without a trace, the last one of its name may have replaced it. */
  private List<CatalogRecord> laterStatesOf(CatalogRecord entry) {
    CatalogRecord same = logged.sealed().byId(entry.getId());
    if (same != null) {
      return List.of(same);
    }
    CatalogRecord namesake =
        Optional.ofNullable(logged.sealed().byName(entry.getName()))
            .orElseGet(() -> logged.dropped().byName(entry.getName()));
    CatalogRecord last = lastInLineOf(entry);
    return last == null
        ? Stream.ofNullable(namesake).toList()
        : List.of(last, afterTakings(entry, last, namesake));
  }

  /** Whoever has lost a right on a later entry of its name keeps only those on the last one. */
  private CatalogRecord afterTakings(
      CatalogRecord entry, CatalogRecord last, @Nullable CatalogRecord namesake) {
    Predicate<String> lost =
        user -> logged.dropped().wasTakenFromNamesake(entry, user, shared.last());
    CatalogRecord other = Objects.requireNonNullElse(namesake, CatalogRecord.getDefaultInstance());
    return last.toBuilder()
        .setOwner(lost.test(last.getOwner()) ? other.getOwner() : last.getOwner())
        .clearGrants()
        .addAllGrants(
            Stream.concat(
                    last.getGrantsList().stream().filter(grant -> !lost.test(grant.getGrantee())),
                    other.getGrantsList().stream().filter(grant -> lost.test(grant.getGrantee())))
                .toList())
        .build();
  }

  private @Nullable CatalogRecord lastInLineOf(CatalogRecord entry) {
    if (lastOfLine.isEmpty()) {
      Stream.concat(logged.dropped().all().stream(), logged.sealed().all().stream())
          .filter(last -> !DroppedRights.isNote(last))
          .forEach(last -> lastOfLine.put(Entries.lineOf(last), last));
    }
    return lastOfLine.get(Entries.lineOf(entry));
  }

  private CatalogRecord afterCopies(CatalogRecord entry) {
    CatalogRecord later = latest.getOrDefault(entry.getId(), entry);
    return narrowed(entry, later, !isMerelyReplaced(entry, entry, later));
  }

  /**
   * Whoever replaces a view takes nothing from the owner of its old text, unless it was also given
   * away.
   */
  private static boolean isMerelyReplaced(
      CatalogRecord entry, @Nullable CatalogRecord before, CatalogRecord later) {
    return entry.getKind() == WriteSpec.Kind.VIEW
        && !later.getId().equals(entry.getId())
        && !(Entries.lineOf(later).equals(Entries.lineOf(entry))
            && later.getHandovers() > Objects.requireNonNullElse(before, entry).getHandovers());
  }

  /**
   * The former owner has lost the entry, and the later one never had its old rows, so neither gets
   * it.
   */
  private static CatalogRecord narrowed(
      CatalogRecord entry, CatalogRecord later, boolean ownerChanged) {
    boolean disputed = ownerChanged && !later.getOwner().equals(entry.getOwner());
    return GrantLists.narrowed(entry, later).toBuilder()
        .setOwner(disputed ? NOBODY : entry.getOwner())
        .build();
  }

  /** A change that the log gave up for a worse backup is no news to a better one that has it. */
  private boolean logHasChangedRights() {
    long change = logged.rightsChanged();
    boolean unrelated =
        shared.forked() && shared.last() == 0 && fence.foundDiskForeign() && !sharesALine();
    return !unrelated
        && change > shared.last()
        && (logged.eraOf(change).isPresent() || shared.forked() || rebuilt.eraOf(change).isEmpty());
  }

  /** Ids are random, so one that both know shows a common past that the log can't name any more. */
  private boolean sharesALine() {
    if (sharesALine == null) {
      sharesALine = rebuilt.served().all().stream().anyMatch(entry -> lastInLineOf(entry) != null);
    }
    return sharesALine;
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
    boolean diskAddsNone =
        shared.last() == rebuilt.lastServed().getSequence()
            || (!shared.forked()
                && (rebuilt.rightsChanged() == logged.rightsChanged()
                    || (rebuilt.eraOf(rebuilt.rightsChanged()).isPresent()
                        && rebuilt.rightsChanged() <= shared.last())));
    return diskAddsNone ? logged.rightsChanged() : closing;
  }
}
