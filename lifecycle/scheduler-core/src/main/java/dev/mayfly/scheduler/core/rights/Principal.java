package dev.mayfly.scheduler.core.rights;

import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.Grant;
import dev.mayfly.scheduler.api.catalog.Privilege;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A user or a role, with what they own and were granted. Owning a schema or a catalog, or a grant
 * on it, counts for all that is in it. It remembers its answers, since it runs on the scheduler's
 * one thread.
 */
final class Principal {
  private static final String EVERYONE = "public";

  private final Rights.Catalog catalog;
  private final String name;
  private final boolean admin;
  private final Map<String, Boolean> actedAs = new HashMap<>();
  private final Map<String, List<Grant>> granted = new HashMap<>();

  Principal(Rights.Catalog catalog, String name, boolean admin) {
    this.catalog = catalog;
    this.name = name;
    this.admin = admin;
  }

  String name() {
    return name;
  }

  boolean admin() {
    return admin;
  }

  /** Whether this is that user, or a member of that role through any number of roles. */
  boolean actsAs(String other) {
    return actedAs.computeIfAbsent(other, this::isWithin);
  }

  private boolean isWithin(String other) {
    Set<String> seen = new HashSet<>();
    Deque<String> pending = new ArrayDeque<>(List.of(other));
    while (!pending.isEmpty()) {
      String next = pending.pop();
      // SQL folds the case of names, and the users file does not.
      if (next.equalsIgnoreCase(name) || next.equals(EVERYONE)) {
        return true;
      }
      CatalogEntry role = seen.add(next) ? catalog.byName(EntryName.ofRole(next)) : null;
      if (role != null) {
        role.grants().stream()
            .filter(grant -> grant.privilege() == Privilege.MEMBER)
            .forEach(grant -> pending.push(grant.grantee()));
      }
    }
    return false;
  }

  /** Whether this has an owner's rights on an entry. */
  boolean controls(CatalogEntry entry) {
    return admin || withContainers(entry).stream().anyMatch(each -> actsAs(each.owner()));
  }

  boolean has(Privilege privilege, CatalogEntry entry, boolean toGrant) {
    return holds(
        entry, grant -> grant.privilege() == privilege && (grant.grantOption() || !toGrant));
  }

  /** The right to create in a schema says nothing of what others have created there. */
  boolean hasAnyRightOn(CatalogEntry entry) {
    return holds(entry, grant -> grant.privilege() != Privilege.CREATE);
  }

  private boolean holds(CatalogEntry entry, Predicate<Grant> wanted) {
    return controls(entry)
        || withContainers(entry).stream()
            .flatMap(each -> grantedOn(each).stream())
            .anyMatch(wanted);
  }

  private List<Grant> grantedOn(CatalogEntry entry) {
    return granted.computeIfAbsent(
        entry.id(), _ -> entry.grants().stream().filter(grant -> actsAs(grant.grantee())).toList());
  }

  private List<CatalogEntry> withContainers(CatalogEntry entry) {
    return Stream.concat(
            Stream.of(entry),
            entry.name().containers().stream()
                .flatMap(name -> Stream.ofNullable(catalog.byName(name))))
        .toList();
  }
}
