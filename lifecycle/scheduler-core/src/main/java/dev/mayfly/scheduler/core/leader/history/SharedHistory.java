package dev.mayfly.scheduler.core.leader.history;

import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.CommitSummary;
import dev.mayfly.proto.NameSpec;
import dev.mayfly.proto.Span;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.catalog.Catalog;
import dev.mayfly.scheduler.core.state.catalog.Entries;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the last commit that the log and a rebuilt catalog share. Two histories part at an accepted
 * loss, or unnoticed if the log and the bucket went back together. Then only the commits that the
 * log can still name show where.
 */
final class SharedHistory {
  private final Entries rebuilt;
  private final Map<Long, CommitId> loggedIds = new HashMap<>();
  private final Map<Long, Long> loggedAtMs = new HashMap<>();
  private final List<CommitSummary> ofJobs;
  private final Map<String, CatalogRecord> entriesById = new HashMap<>();
  private final Map<NameSpec, CatalogRecord> entriesByName = new HashMap<>();
  private long last;
  private boolean forked;
  private boolean seekingMatch;
  private boolean hasAllEntries;

  SharedHistory(State log, Catalog catalog) {
    rebuilt = catalog.served();
    Catalog logged = log.catalog();
    ofJobs =
        log.jobs().stream()
            .filter(job -> job.state() == JobState.SUCCEEDED || job.state() == JobState.PUBLISHING)
            .map(Job::commit)
            .filter(CommitSummary::hasId)
            .toList();
    ofJobs.forEach(commit -> loggedAtMs.put(commit.getId().getSequence(), commit.getAtMs()));
    Consumer<CommitId> note = id -> loggedIds.put(id.getSequence(), id);
    logged.dropped().takers().forEach(note);
    ofJobs.stream().map(CommitSummary::getId).forEach(note);
    logged.sealed().all().stream().map(CatalogRecord::getHeadFrom).forEach(note);
    note.accept(logged.lastServed());
    for (Span own : logged.eras()) {
      long end = own.getFirst() == logged.era() ? logged.lastSealed().getSequence() : own.getLast();
      catalog.eras().stream()
          .filter(stored -> stored.getFirst() == own.getFirst())
          .forEach(stored -> last = Math.min(end, stored.getLast()));
    }
  }

  /** Takes the rebuilt catalog's commits, newest first. */
  void see(Ancestry.Commit ancestor) {
    long number = ancestor.id().getSequence();
    CommitId logged = loggedIds.get(number);
    if (logged != null
        && (seekingMatch || number <= last)
        && !ancestor.id().getJob().equals(Ancestry.ANY_JOB)) {
      // One job can commit under one number in both histories, with different files.
      Long atMs = loggedAtMs.get(number);
      boolean differs =
          !logged.equals(ancestor.id())
              || (atMs != null
                  && ancestor
                      .copy()
                      .filter(copy -> copy.getSummary().getAtMs() != atMs)
                      .isPresent());
      if (differs) {
        forked = true;
        last = 0;
        entriesById.clear();
        entriesByName.clear();
        hasAllEntries = false;
      } else if (seekingMatch) {
        last = number;
      }
      seekingMatch = differs;
    }
    if ((seekingMatch || number <= last) && !hasAllEntries) {
      noteEntries(ancestor.copy());
    }
  }

  /** A copy that can't be read may have made any entry. */
  private void noteEntries(Optional<CatalogCommit> copy) {
    hasAllEntries = copy.isEmpty() || copy.get().hasAfterLoss();
    Collection<CatalogRecord> entries =
        copy.isEmpty()
            ? rebuilt.all()
            : hasAllEntries
                ? copy.get().getAfterLoss().getEntriesList()
                : copy.get().getChangedList();
    for (CatalogRecord entry : entries) {
      if (rebuilt.byId(entry.getId()) != null) {
        entriesById.putIfAbsent(entry.getId(), entry);
      }
      if (rebuilt.byName(entry.getName()) != null) {
        entriesByName.putIfAbsent(entry.getName(), entry);
      }
    }
  }

  /** The number of the last commit that both are known to have. */
  long last() {
    return last;
  }

  /** Whether the two have different commits of one number. */
  boolean forked() {
    return forked;
  }

  /** The shared commits of the log's jobs, whether or not their copies are there. */
  Stream<CommitSummary> ofJobs() {
    return ofJobs.stream().filter(commit -> commit.getId().getSequence() <= last);
  }

  /**
   * What a rebuilt entry, or the one that it replaced, was at the last commit that may be shared.
   */
  @Nullable CatalogRecord stateOf(CatalogRecord entry) {
    return entriesById.getOrDefault(entry.getId(), entriesByName.get(entry.getName()));
  }
}
