package dev.mayfly.scheduler.core.leader.tables;

import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.NameSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.catalog.Entries;
import dev.mayfly.scheduler.core.state.catalog.Obstacle;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Rights go by name, so a role neither takes a name that has any, nor leaves any under its own.
 *
 * @param clearsGrants whether a seal takes away the grants to a role that it drops
 */
record RoleNames(Entries entries, Job job, boolean clearsGrants) {
  Optional<Obstacle> obstacle() {
    return job.transaction().getWritesList().stream()
        .flatMap(this::problems)
        .findFirst()
        .map(problem -> new Obstacle(Obstacle.Kind.INVALID, problem));
  }

  private Stream<String> problems(WriteSpec write) {
    NameSpec name = write.getName();
    if (!name.getSchema().isEmpty()) {
      return Stream.empty();
    }
    return switch (write.getAction()) {
      case CREATE -> toTake(name);
      case DROP -> toLeave(name, !clearsGrants);
      case RENAME -> Stream.concat(toLeave(name, true), toTake(write.getNewName()));
      default -> Stream.empty();
    };
  }

  /** A name that is a role's already is a conflict instead. */
  private Stream<String> toTake(NameSpec name) {
    return entries.byName(name) != null
        ? Stream.empty()
        : holdings(name, true)
            .map(
                held -> "no role can take the name %s while it %s".formatted(name.getName(), held));
  }

  private Stream<String> toLeave(NameSpec name, boolean withGrants) {
    return holdings(name, withGrants)
        .map(held -> "the role %s must stay while it %s".formatted(name.getName(), held));
  }

  private Stream<String> holdings(NameSpec role, boolean withGrants) {
    String name = role.getName();
    return entries.all().stream()
        .filter(entry -> !entry.getName().equals(role))
        .mapMulti(
            (entry, found) -> {
              if (entry.getOwner().equalsIgnoreCase(name)) {
                found.accept("owns " + spell(entry) + "; give that to another owner first");
              } else if (withGrants
                  && entry.getGrantsList().stream()
                      .anyMatch(grant -> grant.getGrantee().equalsIgnoreCase(name))) {
                found.accept("has a grant on " + spell(entry) + "; revoke that first");
              }
            });
  }

  private String spell(CatalogRecord entry) {
    return job.byAdmin()
        ? new EntryName(entry.getName().getSchema(), entry.getName().getName()).toString()
        : "something that an administrator's try would name";
  }
}
