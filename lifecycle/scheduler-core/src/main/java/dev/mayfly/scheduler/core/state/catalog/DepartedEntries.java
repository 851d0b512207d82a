package dev.mayfly.scheduler.core.state.catalog;

import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.DepartedEntry;
import dev.mayfly.proto.NameSpec;
import dev.mayfly.proto.ReadSpec;
import dev.mayfly.proto.WriteSpec;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The owners and grants of dropped and replaced entries, for as long as jobs read them. A
 * revocation on an entry that has taken the place of one counts for it too.
 */
public final class DepartedEntries {
  private static final Set<WriteSpec.Action> CHANGES =
      Set.of(WriteSpec.Action.REVOKE, WriteSpec.Action.SET_OWNER, WriteSpec.Action.CREATE);

  private final SortedMap<String, DepartedEntry> byId = new TreeMap<>();

  public @Nullable DepartedEntry byId(String id) {
    return byId.get(id);
  }

  public Collection<DepartedEntry> save() {
    return Collections.unmodifiableCollection(byId.values());
  }

  public void load(List<DepartedEntry> saved) {
    saved.forEach(each -> byId.put(each.getEntry().getId(), each));
  }

  /**
   * Follows a commit that is about to be sealed.
   *
   * @param reads those of every job that has not ended
   * @param mostBytes beyond this an entry keeps only its owner, so that other readers are denied
   */
  public void follow(
      Proposal proposal,
      CatalogCommit commit,
      Catalog catalog,
      Stream<ReadSpec> reads,
      long mostBytes) {
    if (byId.isEmpty() && commit.getDroppedCount() == 0) {
      return;
    }
    Map<String, Set<NameSpec>> readAs =
        reads
            .filter(read -> byId.containsKey(read.getId()))
            .collect(
                Collectors.groupingBy(
                    ReadSpec::getId, Collectors.mapping(ReadSpec::getName, Collectors.toSet())));
    // A job may yet be admitted to read an entry that is still served.
    Set<String> needed = new HashSet<>();
    byId.forEach(
        (id, departed) -> {
          if (readAs.containsKey(id) || catalog.served().byId(id) != null) {
            needed.addAll(List.of(id, departed.getSchema()));
          }
        });
    byId.keySet().retainAll(needed);
    add(commit.getDroppedList(), catalog.sealed(), mostBytes);
    for (int index = 0; index < proposal.transaction().getWritesCount(); index++) {
      WriteSpec write = proposal.transaction().getWrites(index);
      String id = proposal.idOf(index);
      if (CHANGES.contains(write.getAction()) && !write.getId().isEmpty()) {
        byId.replaceAll(
            (each, departed) -> after(write, id, departed, readAs.getOrDefault(each, Set.of())));
      }
    }
  }

  private void add(List<CatalogRecord> dropped, Entries before, long mostBytes) {
    long bytes = byId.values().stream().mapToLong(DepartedEntry::getSerializedSize).sum();
    for (CatalogRecord entry : dropped) {
      CatalogRecord.Builder kept = entry.toBuilder().clearHead().clearUndone().clearRowSources();
      bytes += kept.build().getSerializedSize();
      CatalogRecord schema = before.byName(entry.getName().toBuilder().clearName().build());
      byId.put(
          entry.getId(),
          DepartedEntry.newBuilder()
              .setEntry(bytes > mostBytes ? kept.clearGrants().clearViewReads() : kept)
              .setSchema(schema == null ? "" : schema.getId())
              .setSuccessor(entry.getId())
              .build());
    }
  }

  /** Anyone may create a table of the same name, so nothing that is done to one adds a right. */
  private static DepartedEntry after(
      WriteSpec write, String newId, DepartedEntry departed, Set<NameSpec> readAs) {
    CatalogRecord entry = departed.getEntry();
    boolean ofSuccessor = write.getId().equals(departed.getSuccessor());
    if (write.getAction() == WriteSpec.Action.REVOKE
        && (ofSuccessor || readAs.contains(write.getName()))) {
      return departed.toBuilder()
          .setEntry(
              entry.toBuilder()
                  .clearGrants()
                  .addAllGrants(GrantLists.revoking(entry.getGrantsList(), write)))
          .build();
    } else if (write.getAction() == WriteSpec.Action.SET_OWNER && ofSuccessor) {
      return departed.toBuilder().setEntry(entry.toBuilder().setOwner(write.getUser())).build();
    } else if (write.getAction() == WriteSpec.Action.CREATE && ofSuccessor) {
      return departed.toBuilder().setSuccessor(newId).build();
    }
    return departed;
  }
}
