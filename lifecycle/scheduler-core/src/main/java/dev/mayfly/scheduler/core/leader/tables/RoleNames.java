package dev.mayfly.scheduler.core.leader.tables;

import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.NameSpec;
import dev.mayfly.proto.SealCommit;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.scheduler.core.state.catalog.Draft;
import dev.mayfly.scheduler.core.state.catalog.Entries;
import dev.mayfly.scheduler.core.state.catalog.Names;
import dev.mayfly.scheduler.core.state.catalog.Obstacle;
import dev.mayfly.scheduler.core.state.catalog.Proposal;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Rights go by name, so a role neither takes a name that has any, nor leaves any under its own. */
record RoleNames(Entries sealed, Job job) {
  private static final Set<WriteSpec.Action> NAMING =
      Set.of(WriteSpec.Action.CREATE, WriteSpec.Action.DROP, WriteSpec.Action.RENAME);

  Optional<Obstacle> obstacle() {
    for (int index = 0; index < job.transaction().getWritesCount(); index++) {
      WriteSpec write = job.transaction().getWrites(index);
      if (Names.of(write.getName()).namesARole() && NAMING.contains(write.getAction())) {
        Optional<String> problem = before(index).flatMap(entries -> problemOf(write, entries));
        if (problem.isPresent()) {
          return Optional.of(new Obstacle(Obstacle.Kind.INVALID, problem.get()));
        }
      }
    }
    return Optional.empty();
  }

  /**
   * What the transaction's earlier writes make of the catalog, unless the seal will fail on one.
   */
  private Optional<Entries> before(int index) {
    if (index == 0) {
      return Optional.of(sealed);
    }
    TransactionSpec earlier =
        job.transaction().toBuilder()
            .clearWrites()
            .addAllWrites(job.transaction().getWritesList().subList(0, index))
            .build();
    try {
      var entries = new Entries(sealed.all());
      entries.apply(
          Draft.of(
              sealed,
              new Proposal(job.id(), job.analyst(), earlier, null, Map.of()),
              List.of(),
              SealCommit.newBuilder().setClearsDroppedRoles(true).build(),
              CommitId.getDefaultInstance(),
              0));
      return Optional.of(entries);
    } catch (Obstacle ofTheSealToo) {
      return Optional.empty();
    }
  }

  private Optional<String> problemOf(WriteSpec write, Entries entries) {
    return switch (write.getAction()) {
      case CREATE -> toTake(write.getName(), entries);
      case DROP -> toLeave(write.getName(), false, entries);
      default ->
          toLeave(write.getName(), true, entries).or(() -> toTake(write.getNewName(), entries));
    };
  }

  /** A name that is a role's already is a conflict instead. */
  private Optional<String> toTake(NameSpec name, Entries entries) {
    return entries.byName(name) != null
        ? Optional.empty()
        : holding(name, true, entries)
            .map(
                held -> "no role can take the name %s while it %s".formatted(name.getName(), held));
  }

  private Optional<String> toLeave(NameSpec name, boolean withGrants, Entries entries) {
    return holding(name, withGrants, entries)
        .map(held -> "the role %s must stay while it %s".formatted(name.getName(), held));
  }

  private Optional<String> holding(NameSpec role, boolean withGrants, Entries entries) {
    String name = role.getName();
    for (CatalogRecord entry : entries.all()) {
      if (entry.getName().equals(role)) {
        continue;
      }
      if (entry.getOwner().equalsIgnoreCase(name)) {
        return Optional.of("owns " + spell(entry) + "; give that to another owner first");
      }
      if (withGrants
          && entry.getGrantsList().stream()
              .anyMatch(grant -> grant.getGrantee().equalsIgnoreCase(name))) {
        return Optional.of("has a grant on " + spell(entry) + "; revoke that first");
      }
    }
    return Optional.empty();
  }

  private String spell(CatalogRecord entry) {
    return job.byAdmin()
        ? Names.of(entry.getName()).toString()
        : "something that an administrator's try would name";
  }
}
