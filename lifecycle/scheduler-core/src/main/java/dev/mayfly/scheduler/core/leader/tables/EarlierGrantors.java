package dev.mayfly.scheduler.core.leader.tables;

import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.GrantRecord;
import dev.mayfly.proto.Right;
import dev.mayfly.proto.TracedGrants;
import dev.mayfly.scheduler.api.catalog.Privilege;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.catalog.CatalogView;
import dev.mayfly.scheduler.core.state.catalog.Entries;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds who passed on the grants that were made before level 6, which name no grantor. It is shown
 * the commits from the newest back. A grant's maker is the user of the first commit since which its
 * entry, or one that this replaced, has had it without a break.
 */
final class EarlierGrantors {
  /** One grant, and the earliest commit so far that has it. */
  private static final class Search {
    final CatalogRecord entry;
    final GrantRecord grant;
    long sequence;

    /** Empty if that commit is its entry's owner's, or can't be read. */
    String maker = "";

    Search(CatalogRecord entry, GrantRecord grant) {
      this.entry = entry;
      this.grant = grant;
    }

    boolean isIn(Set<GrantRecord> grants) {
      return grants.contains(grant) || grants.contains(withOption(grant));
    }

    GrantRecord judgedBy(CatalogView catalog) {
      boolean passedOn =
          !maker.isEmpty()
              && catalog
                  .rightsOf(new Event.Caller(maker, false))
                  .mayPassOn(Privilege.valueOf(grant.getPrivilege().name()), entry.getId());
      return grant.toBuilder().setGrantor(passedOn ? maker : "").build();
    }
  }

  private final Entries entries;
  private final CatalogView asNow;
  private final List<Search> searches = new ArrayList<>();

  /** Those that have not ended, by the id of the entry that had their grants at that commit. */
  private final Map<String, List<Search>> open = new HashMap<>();

  /** No entry's grants, name or owner may change until the result has been sealed. */
  EarlierGrantors(Entries entries) {
    this.entries = entries;
    asNow = new CatalogView(entries);
    for (CatalogRecord entry : entries.all()) {
      // A grant with the option took the place of any without it, which may have been another's.
      List<Search> wanted =
          entry.getGrantsList().stream()
              .filter(grant -> mayHaveBeenPassedOn(grant, entry))
              .flatMap(grant -> Stream.of(grant, grant.toBuilder().clearGrantOption().build()))
              .distinct()
              .map(grant -> new Search(entry, grant))
              .toList();
      if (!wanted.isEmpty()) {
        open.put(entry.getId(), wanted);
        searches.addAll(wanted);
      }
    }
  }

  private boolean mayHaveBeenPassedOn(GrantRecord grant, CatalogRecord entry) {
    CatalogRecord schema = entries.byName(Entries.schemaNamed(entry.getName().getSchema()));
    return grant.getGrantor().isEmpty()
        && Stream.concat(Stream.of(entry), Stream.ofNullable(schema))
            .flatMap(holder -> holder.getGrantsList().stream())
            .anyMatch(held -> held.getGrantOption() && held.getPrivilege() == grant.getPrivilege());
  }

  boolean needsEarlierCommits() {
    return !open.isEmpty();
  }

  void see(CatalogCommit commit) {
    if (commit.getAfterLoss().getGrantorsKnown()) {
      // A log that has been lost had traced them, so a grant with no grantor is direct.
      open.clear();
      searches.clear();
    }
    String user = commit.getSummary().getAnalyst();
    for (CatalogRecord entry : commit.getChangedList()) {
      Set<GrantRecord> grants = Set.copyOf(entry.getGrantsList());
      List<Search> had =
          Objects.requireNonNullElse(open.remove(entry.getId()), List.<Search>of()).stream()
              .filter(search -> search.isIn(grants))
              .toList();
      for (Search search : had) {
        search.maker = user.equalsIgnoreCase(entry.getOwner()) ? "" : user;
        search.sequence = commit.getSummary().getId().getSequence();
      }
      if (!had.isEmpty()) {
        idBefore(entry, commit).ifPresent(id -> open.put(id, had));
      }
    }
  }

  /** A new entry has the grants of the one that it replaces. */
  private static Optional<String> idBefore(CatalogRecord entry, CatalogCommit commit) {
    return !entry.getId().startsWith(commit.getSummary().getId().getJob() + "-")
        ? Optional.of(entry.getId())
        : commit.getDroppedList().stream()
            .filter(dropped -> dropped.getName().equals(entry.getName()))
            .map(CatalogRecord::getId)
            .findFirst();
  }

  /** A commit whose copy is lost may have made any grant that no earlier one has. */
  void seeGap() {
    open.values().forEach(each -> each.forEach(search -> search.maker = ""));
  }

  /**
   * Makes the grants again in their order. One counts as passed on only if earlier ones let its
   * maker grant it, so that the result takes no right away.
   */
  TracedGrants result() {
    Map<String, Set<GrantRecord>> grants = new LinkedHashMap<>();
    for (Search search : searches) {
      grants
          .computeIfAbsent(
              search.entry.getId(), _ -> new LinkedHashSet<>(search.entry.getGrantsList()))
          .remove(search.grant);
    }
    Entries soFar = new Entries(searches.isEmpty() ? List.of() : entries.all());
    Set<String> stale = new HashSet<>(grants.keySet());
    CatalogView view = new CatalogView(soFar);
    for (Search search :
        searches.stream().sorted(Comparator.comparingLong(each -> each.sequence)).toList()) {
      if (!search.maker.isEmpty() && !stale.isEmpty()) {
        view = renewed(soFar, stale, grants);
      }
      GrantRecord grant = search.judgedBy(view);
      Objects.requireNonNull(grants.get(search.entry.getId())).add(grant);
      if (grant.getGrantOption() || grant.getPrivilege() == Right.MEMBER) {
        stale.add(search.entry.getId());
      }
    }
    searches.forEach(search -> nameLaterHolder(search, grants, soFar, stale));
    TracedGrants.Builder result = TracedGrants.newBuilder();
    grants.forEach(
        (id, all) -> {
          all.removeIf(grant -> !grant.getGrantOption() && all.contains(withOption(grant)));
          if (all.stream().anyMatch(grant -> !grant.getGrantor().isEmpty())) {
            result.addEntries(CatalogRecord.newBuilder().setId(id).addAllGrants(all));
          }
        });
    return result.build();
  }

  /**
   * A maker may hold the option by a later grant than the one that was used, as through a role.
   * That counts if it stands without the grant in question.
   */
  private void nameLaterHolder(
      Search search, Map<String, Set<GrantRecord>> grants, Entries soFar, Set<String> stale) {
    String id = search.entry.getId();
    Set<GrantRecord> all = Objects.requireNonNull(grants.get(id));
    if (search.judgedBy(asNow).equals(search.grant) || !all.remove(search.grant)) {
      return;
    }
    stale.add(id);
    all.add(search.judgedBy(renewed(soFar, stale, grants)));
    stale.add(id);
  }

  private CatalogView renewed(
      Entries soFar, Set<String> stale, Map<String, Set<GrantRecord>> grants) {
    soFar.apply(
        CatalogCommit.newBuilder()
            .addAllChanged(stale.stream().map(id -> with(id, grants)).toList())
            .build());
    stale.clear();
    return new CatalogView(soFar);
  }

  private CatalogRecord with(String id, Map<String, Set<GrantRecord>> grants) {
    return Objects.requireNonNull(entries.byId(id)).toBuilder()
        .clearGrants()
        .addAllGrants(Objects.requireNonNull(grants.get(id)))
        .build();
  }

  private static GrantRecord withOption(GrantRecord grant) {
    return grant.toBuilder().setGrantOption(true).build();
  }
}
