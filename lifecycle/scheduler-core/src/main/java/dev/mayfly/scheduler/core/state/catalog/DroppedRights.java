package dev.mayfly.scheduler.core.state.catalog;

import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.NameSpec;
import dev.mayfly.proto.WriteSpec;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The owners and grants that entries had when they were dropped, for the day that a backup brings
 * them back. Past its bound it forgets the oldest, which would then come back without grants.
 */
public final class DroppedRights {
  private static final int MOST_BYTES = 1 << 20;

  private final SequencedMap<String, CatalogRecord> byId = new LinkedHashMap<>();

  /** Only those whose names no entry has had since. The others keep only their schemas. */
  private final Map<NameSpec, CatalogRecord> byName = new HashMap<>();

  private long bytes;

  DroppedRights(List<CatalogRecord> saved) {
    saved.forEach(this::put);
  }

  public Collection<CatalogRecord> all() {
    return byId.values();
  }

  public @Nullable CatalogRecord byId(String id) {
    return byId.get(id);
  }

  public @Nullable CatalogRecord byName(NameSpec name) {
    return byName.get(name);
  }

  /**
   * Follows a commit that is about to be sealed. The rights of a replaced entry live on in its
   * replacement, and to drop a role is to take it from its members.
   */
  public void follow(CatalogCommit commit, Entries before) {
    Set<NameSpec> replaced =
        commit.getChangedList().stream()
            .filter(entry -> before.byId(entry.getId()) == null)
            .map(CatalogRecord::getName)
            .collect(Collectors.toSet());
    commit.getDroppedList().stream()
        .filter(
            entry -> entry.getKind() != WriteSpec.Kind.ROLE && !replaced.contains(entry.getName()))
        .map(DroppedRights::rightsOf)
        .forEach(this::put);
    for (CatalogRecord entry : commit.getChangedList()) {
      CatalogRecord former = byName.remove(entry.getName());
      if (former != null) {
        bytes -= former.getSerializedSize();
        put(withoutName(former));
      }
    }
    while (bytes > MOST_BYTES) {
      CatalogRecord oldest = byId.pollFirstEntry().getValue();
      byName.remove(oldest.getName(), oldest);
      bytes -= oldest.getSerializedSize();
    }
  }

  private static CatalogRecord withoutName(CatalogRecord rights) {
    CatalogRecord.Builder rest = rights.toBuilder().clearName();
    return rights.getKind() == WriteSpec.Kind.SCHEMA
        ? rest.build()
        : rest.setName(Entries.schemaNamed(rights.getName().getSchema())).build();
  }

  private static boolean hasItsName(CatalogRecord rights) {
    return rights.getKind() == WriteSpec.Kind.SCHEMA
        ? rights.hasName()
        : !rights.getName().getName().isEmpty();
  }

  /** Nothing would note it if a grant that was passed on lapsed after the drop. */
  private static CatalogRecord rightsOf(CatalogRecord entry) {
    return CatalogRecord.newBuilder()
        .setId(entry.getId())
        .setName(entry.getName())
        .setKind(entry.getKind())
        .setOrigin(entry.getOrigin())
        .setHandovers(entry.getHandovers())
        .setOwner(entry.getOwner())
        .addAllGrants(
            entry.getGrantsList().stream().filter(grant -> grant.getGrantor().isEmpty()).toList())
        .build();
  }

  private void put(CatalogRecord rights) {
    byId.put(rights.getId(), rights);
    if (hasItsName(rights)) {
      byName.put(rights.getName(), rights);
    }
    bytes += rights.getSerializedSize();
  }
}
