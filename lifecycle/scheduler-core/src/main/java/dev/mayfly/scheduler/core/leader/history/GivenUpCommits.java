package dev.mayfly.scheduler.core.leader.history;

import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.CommitSummary;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.catalog.Entries;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Gathers the commits that a rebuild does not keep, from whatever still names them. */
final class GivenUpCommits {
  private final Set<CommitSummary> described = new LinkedHashSet<>();
  private final Set<CommitId> named = new LinkedHashSet<>();

  /** Without its copy, a commit has only its name. */
  static List<CommitSummary> summariesOf(CommitId id, Optional<CatalogCommit> copy) {
    return copy.map(CatalogObjects::summariesOf)
        .orElseGet(() -> List.of(CommitSummary.newBuilder().setId(id).build()));
  }

  void add(CommitSummary commit) {
    described.add(commit);
  }

  void add(CommitId commit) {
    named.add(commit);
  }

  /**
   * @param kept those commits of the log's jobs that count
   * @param onlyLogged how many commits the log has served that the rebuilt catalog lacks
   */
  void tell(
      LossReport report, State log, Entries rebuilt, Set<CommitSummary> kept, long onlyLogged) {
    Set<CommitSummary> lost = new LinkedHashSet<>(described);
    log.jobs().stream()
        .filter(job -> job.state() == JobState.SUCCEEDED && job.hasOwnCommit())
        .map(Job::commit)
        .filter(commit -> !kept.contains(commit))
        .forEach(lost::add);
    Set<CommitId> known = lost.stream().map(CommitSummary::getId).collect(Collectors.toSet());
    named.stream()
        .filter(id -> !known.contains(id))
        .forEach(id -> lost.addAll(summariesOf(id, Optional.empty())));
    lost.stream()
        .sorted(Comparator.comparingLong(commit -> commit.getId().getSequence()))
        .forEach(
            commit ->
                report.commit(
                    commit,
                    log.job(CatalogObjects.jobOf(commit)),
                    tablesOf(commit, rebuilt, log.catalog().sealed())));
    long logged =
        lost.stream()
            .mapToLong(commit -> commit.getId().getSequence())
            .filter(number -> log.catalog().eraOf(number).isPresent())
            .distinct()
            .count();
    report.unnamedCommits(onlyLogged - logged);
  }

  private static List<CatalogRecord> tablesOf(
      CommitSummary commit, Entries rebuilt, Entries logged) {
    return commit.getWrittenList().stream()
        .flatMap(
            table ->
                Stream.of(rebuilt, logged)
                    .flatMap(entries -> Stream.ofNullable(entries.byId(table.getId())))
                    .limit(1))
        .toList();
  }
}
