package dev.mayfly.scheduler.core.state.catalog;

import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.SavedCatalog;
import dev.mayfly.proto.Span;
import dev.mayfly.proto.UnfiledCommit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * The catalog at two places in the log. Transactions are compared with all that is sealed, and
 * users are shown only what the bucket has a copy of.
 */
public final class Catalog {
  private final Entries served;
  private final Entries sealed;
  private final Deque<CatalogCommit> pending = new ArrayDeque<>();
  private final List<UnfiledCommit> unfiled;
  private final List<Span> earlierEras;
  private final long era;
  private final Releases releases;
  private final DroppedRights dropped;
  private CommitId lastServed;
  private long rightsChanged;
  private boolean grantorsKnown;

  public Catalog(SavedCatalog saved) {
    served = new Entries(saved.getEntriesList());
    sealed = new Entries(saved.getEntriesList());
    saved.getLedgersList().forEach(served.ledgers()::put);
    saved.getLedgersList().forEach(sealed.ledgers()::put);
    lastServed = saved.getLast();
    unfiled = new ArrayList<>(saved.getUnfiledList());
    earlierEras = saved.getEarlierErasList();
    era = saved.getEra();
    releases = new Releases(saved.getReleasesList());
    dropped = new DroppedRights(saved.getDroppedRightsList());
    saved.getPendingList().forEach(this::seal);
    rightsChanged = saved.getRightsChanged();
    grantorsKnown = saved.getGrantorsKnown();
  }

  public SavedCatalog save() {
    return SavedCatalog.newBuilder()
        .addAllEntries(served.all())
        .setLast(lastServed)
        .addAllPending(pending)
        .addAllUnfiled(unfiled)
        .addAllLedgers(served.ledgers().all())
        .addAllEarlierEras(earlierEras)
        .setEra(era)
        .addAllReleases(releases.all())
        .addAllDroppedRights(dropped.all())
        .setRightsChanged(rightsChanged)
        .setGrantorsKnown(grantorsKnown)
        .build();
  }

  public Entries served() {
    return served;
  }

  public Entries sealed() {
    return sealed;
  }

  /** Whether a table of another catalog has no request, either sealed or still served. */
  public boolean isSettled(String uuid) {
    return !sealed.ledgers().of(uuid).hasUnsettled() && !served.ledgers().of(uuid).hasUnsettled();
  }

  public Releases releases() {
    return releases;
  }

  public DroppedRights dropped() {
    return dropped;
  }

  public CommitId lastServed() {
    return lastServed;
  }

  public CommitId lastSealed() {
    return pending.isEmpty() ? lastServed : pending.getLast().getSummary().getId();
  }

  /** The commits that are sealed and not yet served, in order. */
  public List<CatalogCommit> pending() {
    return List.copyOf(pending);
  }

  /** The served commits that the bucket may have only in their rounds, in order. */
  public List<UnfiledCommit> unfiled() {
    return Collections.unmodifiableList(unfiled);
  }

  /** Whether a served commit, and each before it, has its own copy and its keys' marks. */
  public boolean isFiled(CommitId commit) {
    return unfiled.isEmpty() || commit.getSequence() < idOf(unfiled.getFirst()).getSequence();
  }

  /** Call when the commit has just been served. */
  public void awaitFiling(CatalogCommit commit, long round) {
    unfiled.add(UnfiledCommit.newBuilder().setCommit(commit).setRound(round).build());
  }

  /** Notes that the commits up to this one are filed, and returns whether it was not. */
  public boolean file(CommitId last) {
    int count = unfiled.stream().map(Catalog::idOf).toList().indexOf(last) + 1;
    unfiled.subList(0, count).clear();
    return count > 0;
  }

  private static CommitId idOf(UnfiledCommit unfiled) {
    return unfiled.getCommit().getSummary().getId();
  }

  /** The number of the last commit that may have taken a right away. */
  public long rightsChanged() {
    return rightsChanged;
  }

  /** Whether a seal has said who passed on the grants that were made before level 6. */
  public boolean grantorsKnown() {
    return grantorsKnown || pending.stream().anyMatch(CatalogCommit::getNamesGrantors);
  }

  /** The number of the commit that accepted the last loss, or zero. */
  public long era() {
    return era;
  }

  /** The numbers of the commits that have been served and still count, the present era's last. */
  public List<Span> eras() {
    return Stream.concat(earlierEras.stream(), Stream.of(Spans.of(era, lastServed.getSequence())))
        .toList();
  }

  /** The era in which a commit of this number was served, unless none that still counts was. */
  public OptionalLong eraOf(long sequence) {
    return eras().stream()
        .filter(each -> Spans.holds(each, sequence))
        .mapToLong(Span::getFirst)
        .findAny();
  }

  public void seal(CatalogCommit commit) {
    if (commit.getDroppedCount() > 0
        || commit.getChangedList().stream().anyMatch(this::mayTakeRights)) {
      rightsChanged = commit.getSummary().getId().getSequence();
    }
    pending.add(commit);
    sealed.apply(commit);
  }

  private boolean mayTakeRights(CatalogRecord after) {
    CatalogRecord before = sealed.byId(after.getId());
    return before != null
        && !(before.getName().equals(after.getName())
            && before.getOwner().equals(after.getOwner())
            && before.getGrantsList().equals(after.getGrantsList()));
  }

  /** Serves the next commit and returns it, if it is this job's. */
  public Optional<CatalogCommit> serve(String job) {
    CatalogCommit next = pending.peekFirst();
    if (next == null || !next.getSummary().getId().getJob().equals(job)) {
      return Optional.empty();
    }
    served.apply(pending.removeFirst());
    releases.apply(next);
    grantorsKnown |= next.getNamesGrantors();
    lastServed = next.getSummary().getId();
    return Optional.of(next);
  }
}
