package dev.mayfly.scheduler.core.state.catalog;

import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.GrantRecord;
import dev.mayfly.proto.LapsedGrants;
import dev.mayfly.proto.Right;
import dev.mayfly.proto.WriteSpec;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Changes of the grants on one entry. It has at most one for each grantee, privilege and grantor.
 */
public final class GrantLists {
  private GrantLists() {}

  /** A grant without the option does not take away an earlier one's. */
  static List<GrantRecord> granting(List<GrantRecord> before, WriteSpec grant, String grantor) {
    Set<GrantRecord> after = new LinkedHashSet<>(before);
    for (Right privilege : grant.getPrivilegesList()) {
      GrantRecord plain =
          GrantRecord.newBuilder()
              .setGrantee(grant.getUser())
              .setPrivilege(privilege)
              .setGrantor(grantor)
              .build();
      if (!after.contains(withOption(plain, true))) {
        after.remove(plain);
        after.add(withOption(plain, grant.getGrantOption()));
      }
    }
    return List.copyOf(after);
  }

  static List<GrantRecord> revoking(List<GrantRecord> before, WriteSpec revoke) {
    List<GrantRecord> after = new ArrayList<>();
    for (GrantRecord grant : before) {
      // A grant counts for its name in any case, so a revocation must too.
      if (!grant.getGrantee().equalsIgnoreCase(revoke.getUser())
          || !revoke.getPrivilegesList().contains(grant.getPrivilege())) {
        after.add(grant);
      } else if (revoke.getGrantOption()) {
        after.add(withOption(grant, false));
      }
    }
    return after;
  }

  /** Empty if the entry has no grant to that name. */
  static Optional<CatalogRecord> withoutGrantee(CatalogRecord entry, String name) {
    List<GrantRecord> kept =
        entry.getGrantsList().stream()
            .filter(grant -> !grant.getGrantee().equalsIgnoreCase(name))
            .toList();
    return kept.size() == entry.getGrantsCount()
        ? Optional.empty()
        : Optional.of(entry.toBuilder().clearGrants().addAllGrants(kept).build());
  }

  static CatalogRecord without(CatalogRecord entry, Set<LapsedGrants> lapsed) {
    LapsedGrants.Builder kind = LapsedGrants.newBuilder().setId(entry.getId());
    return entry.toBuilder()
        .clearGrants()
        .addAllGrants(
            entry.getGrantsList().stream()
                .filter(
                    grant ->
                        !lapsed.contains(
                            kind.setGrantor(grant.getGrantor())
                                .setPrivilege(grant.getPrivilege())
                                .build()))
                .toList())
        .build();
  }

  /**
   * Returns an entry with no right that a later state of it lacks.
   *
   * @param later null if it has been dropped, when nothing shows which grants stood until then
   */
  public static CatalogRecord narrowed(CatalogRecord entry, @Nullable CatalogRecord later) {
    if (entry.equals(later)) {
      return entry;
    }
    CatalogRecord.Builder narrow = entry.toBuilder().clearGrants();
    if (later != null) {
      narrow.setOwner(later.getOwner());
      // A right may since have been granted directly, or have had its grantor traced.
      Map<GrantRecord, Boolean> before = new LinkedHashMap<>();
      optionsIn(entry)
          .forEach(
              (grant, option) ->
                  before.merge(
                      grant.toBuilder().clearGrantor().build(), option, Boolean::logicalOr));
      optionsIn(later)
          .forEach(
              (grant, option) -> {
                Boolean earlierOption = before.get(grant.toBuilder().clearGrantor().build());
                if (earlierOption != null) {
                  narrow.addGrants(withOption(grant, option && earlierOption));
                }
              });
    }
    return narrow.build();
  }

  /** For each grant without its option, whether it has that. */
  private static Map<GrantRecord, Boolean> optionsIn(CatalogRecord entry) {
    Map<GrantRecord, Boolean> options = new LinkedHashMap<>();
    entry
        .getGrantsList()
        .forEach(
            grant ->
                options.merge(
                    withOption(grant, false), grant.getGrantOption(), Boolean::logicalOr));
    return options;
  }

  private static GrantRecord withOption(GrantRecord grant, boolean option) {
    return grant.toBuilder().setGrantOption(option).build();
  }
}
