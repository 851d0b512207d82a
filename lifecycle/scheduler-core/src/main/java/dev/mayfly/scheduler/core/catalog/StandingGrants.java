package dev.mayfly.scheduler.core.catalog;

import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.GrantRecord;
import dev.mayfly.proto.LapsedGrants;
import dev.mayfly.proto.NameSpec;
import dev.mayfly.proto.Right;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.scheduler.core.state.catalog.Names;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the grants that stand in one state of the catalog. One that a user has passed on stands
 * only while that user may grant it, by a chain that begins at an owner. So grants in a cycle
 * don't.
 */
final class StandingGrants {
  private static final String EVERYONE = "public";

  /** The right to pass on one privilege of one entry. */
  private record Option(String entry, Right privilege) {}

  private final Function<NameSpec, @Nullable CatalogRecord> byName;
  private final Supplier<List<CatalogRecord>> roles;
  private final Map<String, Set<GrantRecord>> standing = new HashMap<>();
  private final Map<String, Set<String>> members = new HashMap<>();
  private final Map<Option, Map<String, Boolean>> holders = new HashMap<>();

  StandingGrants(
      Function<NameSpec, @Nullable CatalogRecord> byName, Supplier<List<CatalogRecord>> roles) {
    this.byName = byName;
    this.roles = roles;
  }

  /** The entry with one grant for each grantee and privilege that stands, and no grantors. */
  CatalogRecord in(CatalogRecord entry) {
    if (!hasPassedOn(entry)) {
      return entry;
    }
    Map<GrantRecord, GrantRecord> widest = new LinkedHashMap<>();
    for (GrantRecord grant : on(entry)) {
      GrantRecord plain = grant.toBuilder().clearGrantor().build();
      widest.merge(
          plain.toBuilder().clearGrantOption().build(),
          plain,
          (one, other) -> one.getGrantOption() ? one : other);
    }
    return entry.toBuilder().clearGrants().addAllGrants(widest.values()).build();
  }

  Stream<LapsedGrants> lapsedOn(CatalogRecord entry) {
    return entry.getGrantsList().stream()
        .filter(grant -> !grant.getGrantor().isEmpty() && !settled(entry).contains(grant))
        .map(
            grant ->
                LapsedGrants.newBuilder()
                    .setId(entry.getId())
                    .setGrantor(grant.getGrantor())
                    .setPrivilege(grant.getPrivilege())
                    .build())
        .distinct();
  }

  static boolean hasPassedOn(CatalogRecord entry) {
    return entry.getGrantsCount() > 0
        && entry.getGrantsList().stream().anyMatch(grant -> !grant.getGrantor().isEmpty());
  }

  private Collection<GrantRecord> on(CatalogRecord entry) {
    return hasPassedOn(entry) ? settled(entry) : entry.getGrantsList();
  }

  private Set<GrantRecord> settled(CatalogRecord entry) {
    if (!standing.containsKey(entry.getId())) {
      // The membership of any role may rest on that of any other.
      settle(entry.getKind() == WriteSpec.Kind.ROLE ? roles.get() : List.of(entry));
    }
    return Objects.requireNonNull(standing.get(entry.getId()));
  }

  /** Begins with the owners' grants, and adds those that rest on them until there are no more. */
  private void settle(List<CatalogRecord> entries) {
    entries.forEach(entry -> standing.put(entry.getId(), new LinkedHashSet<>()));
    for (boolean grew = true; grew; ) {
      grew = false;
      for (CatalogRecord entry : entries) {
        Set<GrantRecord> known = settled(entry);
        if (known.addAll(
            entry.getGrantsList().stream()
                .filter(grant -> !known.contains(grant) && isBacked(grant, entry))
                .toList())) {
          grew = true;
          forgetWhatRestsOn(entry);
        }
      }
    }
  }

  private void forgetWhatRestsOn(CatalogRecord entry) {
    if (entry.getKind() == WriteSpec.Kind.ROLE) {
      members.clear();
      holders.clear();
    } else {
      Stream.of(Right.values()).forEach(each -> holders.remove(new Option(entry.getId(), each)));
    }
  }

  private boolean isBacked(GrantRecord grant, CatalogRecord entry) {
    if (grant.getGrantor().isEmpty() || mayPassOn(grant, entry)) {
      return true;
    }
    return Names.of(entry.getName()).containers().stream()
        .flatMap(name -> Stream.ofNullable(byName.apply(Names.logged(name))))
        .anyMatch(container -> mayPassOn(grant, container));
  }

  private boolean mayPassOn(GrantRecord grant, CatalogRecord entry) {
    var option = new Option(entry.getId(), grant.getPrivilege());
    Boolean may = holders.getOrDefault(option, Map.of()).get(grant.getGrantor());
    if (may == null) {
      Stream<String> grantees =
          on(entry).stream()
              .filter(held -> held.getGrantOption() && held.getPrivilege() == grant.getPrivilege())
              .map(GrantRecord::getGrantee);
      may =
          Stream.concat(Stream.of(entry.getOwner()), grantees)
              .map(this::membersOf)
              .anyMatch(all -> all.contains(grant.getGrantor()) || all.contains(EVERYONE));
      holders.computeIfAbsent(option, _ -> new HashMap<>()).put(grant.getGrantor(), may);
    }
    return may;
  }

  /** A name, and all who act as it through any number of roles. */
  private Set<String> membersOf(String name) {
    Set<String> all = members.get(name);
    if (all == null) {
      all = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
      for (Deque<String> pending = new ArrayDeque<>(List.of(name)); !pending.isEmpty(); ) {
        String next = pending.pop();
        CatalogRecord role =
            all.add(next) ? byName.apply(NameSpec.newBuilder().setName(next).build()) : null;
        if (role != null) {
          on(role).stream()
              .filter(grant -> grant.getPrivilege() == Right.MEMBER)
              .forEach(grant -> pending.push(grant.getGrantee()));
        }
      }
      members.put(name, all);
    }
    return all;
  }
}
