package dev.mayfly.scheduler.core.state.catalog;

import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.EntryObjects;
import dev.mayfly.proto.EntryRelease;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What served commits have released, with one record for each entry however many objects that is.
 * The copies in the bucket name them.
 */
public final class Releases {
  private final SortedMap<String, EntryRelease> byId = new TreeMap<>();
  private final SortedMap<String, EntryRelease> pending = new TreeMap<>();
  final Shares dropped = new Shares();

  Releases(List<EntryRelease> saved) {
    saved.forEach(this::put);
  }

  /** All zeros if the entry has released nothing. */
  public EntryRelease of(String id) {
    return byId.getOrDefault(id, EntryRelease.getDefaultInstance());
  }

  /** Those with objects that are to be deleted. */
  public Collection<EntryRelease> pending() {
    return Collections.unmodifiableCollection(pending.values());
  }

  Collection<EntryRelease> all() {
    return byId.values();
  }

  /** As an accepted loss leaves them. Any of their deletions may have begun in the lost history. */
  public List<EntryRelease> cancelled() {
    return all().stream()
        .map(
            release ->
                release.toBuilder().setClosed(release.getReleased()).setCancelled(true).build())
        .toList();
  }

  /** A rebuild can't tell which deletions had ended, so it gives up the oldest of too many. */
  public void forgetDroppedBeyond(int most) {
    if (dropped.total() > most) {
      all().stream()
          .filter(EntryRelease::getDropped)
          .sorted(Comparator.comparingLong(release -> release.getBy().getSequence()))
          .limit(dropped.total() - most)
          .toList()
          .forEach(release -> remove(release.getId()));
    }
  }

  /** Whether objects may be deleted on account of a commit. */
  public static boolean areMadeBy(CatalogCommit commit) {
    return commit.getDroppedList().stream().anyMatch(CatalogRecord::hasHead)
        || commit.getAddedList().stream().anyMatch(added -> added.getReleaseListsCount() > 0);
  }

  void apply(CatalogCommit commit) {
    CommitId id = commit.getSummary().getId();
    List<EntryObjects> expiries =
        commit.getAddedList().stream().filter(added -> added.getReleaseListsCount() > 0).toList();
    for (EntryObjects expiry : expiries) {
      put(after(expiry, id));
    }
    // A dropped entry has no expiry of its own to wait for.
    if (!expiries.isEmpty() && dropped.total() > 0) {
      renewDropped();
    }
    for (CatalogRecord entry : commit.getDroppedList()) {
      if (entry.hasHead()) {
        put(
            renewed(entry.getId(), id)
                .setReleased(entry.getVersion() + 1)
                .setHeadFrom(entry.getHeadFrom())
                .setDropped(true)
                .setLastHead(entry.getHead().getKey())
                .setPayer(commit.getSummary().getAnalyst())
                .build());
      }
    }
  }

  /** Lets the cancelled deletions of dropped entries go on. */
  public void renewDropped() {
    all().stream()
        .filter(release -> release.getDropped() && release.getCancelled())
        .toList()
        .forEach(release -> put(release.toBuilder().setCancelled(false).build()));
  }

  private EntryRelease after(EntryObjects expiry, CommitId id) {
    EntryRelease before = of(expiry.getId());
    EntryRelease.Builder after =
        renewed(expiry.getId(), id).setReleased(expiry.getVersion()).setHeadFrom(id);
    if (expiry.hasSurvivors()) {
      long intactFrom = before.hasIntactFrom() ? before.getIntactFrom() : before.getReleased();
      after
          .setIntactFrom(Math.max(intactFrom, expiry.getSurvivors().getFromVersion()))
          .setErasedBelow(
              expiry.getSurvivors().getAllRows() ? erasedBelow(before) : expiry.getVersion());
    }
    return after.build();
  }

  /** What only the versions below this one need may hold rows that are to be erased. */
  public static long erasedBelow(EntryRelease release) {
    return release.hasErasedBelow() ? release.getErasedBelow() : release.getReleased();
  }

  private EntryRelease.Builder renewed(String entry, CommitId by) {
    return of(entry).toBuilder()
        .setId(entry)
        .setBy(by)
        .setCancelled(false)
        .clearIntactFrom()
        .clearErasedBelow();
  }

  /** Returns false if the versions below this one are not released. */
  public boolean close(String id, long version) {
    EntryRelease release = pending.get(id);
    if (release == null || version > release.getReleased()) {
      return false;
    }
    put(release.toBuilder().setClosed(Math.max(version, release.getClosed())).build());
    return true;
  }

  /** Returns false if the versions below this one are not closed. */
  public boolean deleted(String id, long version) {
    EntryRelease release = pending.get(id);
    if (release == null || version > release.getClosed()) {
      return false;
    }
    if (release.getDropped() && version == release.getReleased()) {
      remove(id);
    } else {
      put(release.toBuilder().setDeleted(Math.max(version, release.getDeleted())).build());
    }
    return true;
  }

  private void put(EntryRelease release) {
    remove(release.getId());
    byId.put(release.getId(), release);
    if (!release.getCancelled() && release.getDeleted() < release.getReleased()) {
      pending.put(release.getId(), release);
    }
    if (release.getDropped()) {
      dropped.add(release.getPayer(), 1);
    }
  }

  private void remove(String id) {
    pending.remove(id);
    EntryRelease release = byId.remove(id);
    if (release != null && release.getDropped()) {
      dropped.add(release.getPayer(), -1);
    }
  }
}
