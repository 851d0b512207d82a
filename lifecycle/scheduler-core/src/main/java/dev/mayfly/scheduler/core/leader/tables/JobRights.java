package dev.mayfly.scheduler.core.leader.tables;

import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.CommitSummary;
import dev.mayfly.proto.DepartedEntry;
import dev.mayfly.proto.NameSpec;
import dev.mayfly.proto.ReadSpec;
import dev.mayfly.proto.RejectJob;
import dev.mayfly.proto.Rejection;
import dev.mayfly.proto.SealCommit;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.scheduler.api.catalog.Read;
import dev.mayfly.scheduler.api.catalog.Transaction;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.catalog.ApiForms;
import dev.mayfly.scheduler.core.catalog.CatalogView;
import dev.mayfly.scheduler.core.rights.Rights;
import dev.mayfly.scheduler.core.state.catalog.DepartedEntries;
import dev.mayfly.scheduler.core.state.catalog.Entries;
import dev.mayfly.scheduler.core.state.catalog.Obstacle;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Judges jobs by one state of the catalog. They share the work of going through its views. */
final class JobRights {
  private final Entries entries;
  private final CommitId last;
  private final DepartedEntries departed;
  private final CatalogView catalog;

  JobRights(Entries entries, CommitId last, DepartedEntries departed) {
    this.entries = entries;
    this.last = last;
    this.departed = departed;
    catalog = new CatalogView(entries);
  }

  /** This one, unless the catalog has moved on. */
  JobRights at(Entries now, CommitId lastNow) {
    return entries.equals(now) && last.equals(lastNow)
        ? this
        : new JobRights(now, lastNow, departed);
  }

  /** Why a job may not go on, if it may not. */
  Optional<RejectJob> rejectionOf(Job job) {
    Rights rights = catalog.rightsOf(userOf(job));
    Transaction transaction = ApiForms.of(job.transaction());
    Optional<String> denial = rights.denial(transaction);
    List<Read> remaining =
        transaction.reads().stream().filter(read -> entries.byId(read.id()) != null).toList();
    if (denial.isEmpty() && remaining.size() < transaction.reads().size()) {
      // A view that has gone no longer answers for what the job read through it.
      if (rights.denial(Transaction.reading(remaining)).isPresent()) {
        return Optional.of(
            new Obstacle(
                    Obstacle.Kind.CONFLICT, "a view that it reads has been dropped or replaced")
                .rejection());
      }
      // A job that also writes what has gone meets a conflict, and its next try is judged.
      Set<String> written =
          transaction.writes().stream()
              .flatMap(write -> Stream.ofNullable(write.id()))
              .collect(Collectors.toSet());
      List<Read> traceable =
          transaction.reads().stream()
              .filter(read -> read.name() != null || !read.indirect())
              .filter(read -> entries.byId(read.id()) != null || !written.contains(read.id()))
              .toList();
      denial =
          asItWasRead(job)
              .rightsOf(userOf(job))
              .denial(Transaction.reading(traceable))
              .or(
                  () ->
                      traceable.stream()
                          .flatMap(read -> Stream.ofNullable(departed.byId(read.id())))
                          .map(DepartedEntry::getEntry)
                          .filter(entry -> entry.getKind() == WriteSpec.Kind.MATERIALIZED_VIEW)
                          .flatMap(view -> rights.denialBehind(ApiForms.of(view)).stream())
                          .findFirst());
    }
    return denial.map(
        why -> RejectJob.newBuilder().setWhy(Rejection.DENIED).setMessage(why).build());
  }

  /** The entries that a job reads, with those that have gone, under the names that it used. */
  private CatalogView asItWasRead(Job job) {
    Map<NameSpec, CatalogRecord> named = new HashMap<>();
    for (ReadSpec read : job.transaction().getReadsList()) {
      CatalogRecord entry = entries.byId(read.getId());
      DepartedEntry gone = entry == null ? departed.byId(read.getId()) : null;
      if (gone != null) {
        entry = gone.getEntry();
        Optional.ofNullable(departed.byId(gone.getSchema()))
            .ifPresent(schema -> named.put(schema.getEntry().getName(), schema.getEntry()));
      }
      if (entry != null) {
        named.put(read.hasName() ? read.getName() : entry.getName(), withoutSources(entry));
      }
    }
    return catalog.holdingOnly(named);
  }

  /** A job does not read what is behind stored rows, so only the whole catalog can judge that. */
  private static CatalogRecord withoutSources(CatalogRecord entry) {
    return entry.getKind() == WriteSpec.Kind.MATERIALIZED_VIEW
        ? entry.toBuilder().setKind(WriteSpec.Kind.TABLE).clearViewReads().build()
        : entry;
  }

  boolean hidesSomethingFrom(Job job) {
    Transaction transaction = ApiForms.of(job.transaction());
    return catalog.rightsOf(userOf(job)).hidesSomethingIn(transaction)
        || (transaction.reads().stream().anyMatch(read -> entries.byId(read.id()) == null)
            && asItWasRead(job)
                .rightsOf(userOf(job))
                .hidesSomethingIn(Transaction.reading(transaction.reads())));
  }

  /** Whether a commit under a job's key is its user's or a colleague's, and not a stranger's. */
  boolean sharesWork(Job job, CommitSummary commit) {
    Rights spender = catalog.rightsOf(new Event.Caller(commit.getAnalyst(), false));
    Set<String> written =
        commit.getWrittenList().stream().map(ReadSpec::getId).collect(Collectors.toSet());
    return commit.getAnalyst().equals(job.analyst())
        || (!commit.getIdle()
            && commit.getStatementHash().equals(job.transaction().getStatementHash()))
        || ApiForms.of(job.transaction()).writes().stream()
            .anyMatch(write -> written.contains(write.id()) || spender.hasAPartIn(write));
  }

  /** Whether the commit of another job under a job's key would spend it for that job too. */
  boolean wouldBind(Job other, Job job) {
    CommitSummary.Builder commit =
        CommitSummary.newBuilder()
            .setAnalyst(other.analyst())
            .setStatementHash(other.transaction().getStatementHash());
    other
        .transaction()
        .getWritesList()
        .forEach(write -> commit.addWritten(ReadSpec.newBuilder().setId(write.getId())));
    return !other.transaction().getUntrusted() || sharesWork(job, commit.build());
  }

  /** Has a seal record who passes rights on, and remove what its writes could bring back. */
  void noteGrants(Job job, SealCommit.Builder seal) {
    List<Write> writes = ApiForms.of(job.transaction()).writes();
    Rights rights = catalog.rightsOf(userOf(job));
    IntStream.range(0, writes.size())
        .filter(at -> rights.passesOn(writes.get(at)))
        .forEach(seal::addPassedOn);
    if (writes.stream()
        .map(Write::action)
        .anyMatch(
            EnumSet.of(Write.Action.GRANT, Write.Action.SET_OWNER, Write.Action.RENAME)
                ::contains)) {
      seal.addAllLapsed(catalog.lapsedGrants());
    }
  }

  private static Event.Caller userOf(Job job) {
    return new Event.Caller(job.analyst(), job.byAdmin());
  }
}
