package dev.mayfly.scheduler.server.http;

import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.scheduler.core.state.State;
import java.util.Set;
import java.util.TreeSet;

/** The users who own something, were granted something, or have a job in the history. */
final class NamedUsers {
  private NamedUsers() {}

  static Set<String> in(State state) {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    state.jobs().forEach(job -> names.add(job.analyst()));
    for (CatalogRecord entry : state.catalog().sealed().all()) {
      names.add(entry.getOwner());
      entry.getGrantsList().forEach(grant -> names.add(grant.getGrantee()));
    }
    state.catalog().sealed().in("").forEach(role -> names.remove(role.getName().getName()));
    names.removeIf(name -> name.equals("public") || !name.matches("\\S+"));
    return names;
  }
}
