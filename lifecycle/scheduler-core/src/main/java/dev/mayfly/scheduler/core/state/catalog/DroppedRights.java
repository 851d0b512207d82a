package dev.mayfly.scheduler.core.state.catalog;

import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.GrantRecord;
import dev.mayfly.proto.NameSpec;
import dev.mayfly.proto.WriteSpec;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The owners and grants that entries had when they were dropped, for the day that a backup brings
 * them back. Past its bound it forgets the oldest, which would then come back without grants.
 *
 * <p>A right that is taken from a later entry of the same name must not come back either. So it
 * also notes, for each name and user, the last commit that took one. Such a note is a record with
 * no name, whose version is that commit's number and whose origin is the line that it changed. It
 * is newer than the drops that it bears on, and so outlasts them.
 */
public final class DroppedRights {
  private static final int MOST_BYTES = 1 << 20;

  /** No job's id starts so. */
  private static final String TAKEN = "taken ";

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

  /** Whether, after some commit, a user has lost a right on another entry of this one's name. */
  public boolean wasTakenFromNamesake(CatalogRecord entry, String user, long after) {
    CatalogRecord note = byId.get(noteOf(entry.getName(), user));
    return note != null
        && note.getVersion() > after
        && !note.getOrigin().equals(Entries.lineOf(entry));
  }

  /** The commits of this history that the notes name. */
  public Stream<CommitId> takers() {
    return all().stream().filter(CatalogRecord::hasHeadFrom).map(CatalogRecord::getHeadFrom);
  }

  /** What a rebuilt catalog begins with. It keeps what a log knows to have been taken. */
  public List<CatalogRecord> afterLoss(Entries rebuilt, DroppedRights logged) {
    return Stream.concat(
            all().stream().filter(rights -> rebuilt.byId(rights.getId()) == null),
            logged.all().stream()
                .filter(note -> isNewerNote(note, byId(note.getId())))
                .map(note -> note.toBuilder().clearHeadFrom().build()))
        .toList();
  }

  public static boolean isNote(CatalogRecord record) {
    return record.getId().startsWith(TAKEN);
  }

  private static boolean isNewerNote(CatalogRecord note, @Nullable CatalogRecord own) {
    return isNote(note) && (own == null || own.getVersion() < note.getVersion());
  }

  /**
   * Follows a commit that is about to be sealed. The rights of a replaced entry live on in its
   * replacement, and to drop a role is to take it from its members.
   *
   * @param writes those of its transaction, or none if only its copy is left
   */
  public void follow(CatalogCommit commit, Entries before, List<WriteSpec> writes) {
    Set<NameSpec> replaced =
        commit.getChangedList().stream()
            .filter(entry -> before.byId(entry.getId()) == null)
            .map(CatalogRecord::getName)
            .collect(Collectors.toSet());
    Set<String> dropped =
        writes.stream()
            .filter(write -> write.getAction() == WriteSpec.Action.DROP)
            .map(WriteSpec::getId)
            .collect(Collectors.toSet());
    commit.getDroppedList().stream()
        .filter(entry -> entry.getKind() != WriteSpec.Kind.ROLE)
        .filter(entry -> dropped.contains(entry.getId()) || !replaced.contains(entry.getName()))
        .map(DroppedRights::rightsOf)
        .forEach(this::put);
    for (CatalogRecord entry : commit.getChangedList()) {
      CatalogRecord former = byName.remove(entry.getName());
      if (former != null) {
        put(withoutName(former));
      }
    }
    noteTakenRights(commit, before, writes);
    commit.getChangedList().stream()
        .flatMap(entry -> notesAfterRename(before.byId(entry.getId()), entry))
        .toList()
        .forEach(this::putNewest);
    while (bytes > MOST_BYTES) {
      CatalogRecord oldest = byId.pollFirstEntry().getValue();
      byName.remove(oldest.getName(), oldest);
      bytes -= oldest.getSerializedSize();
    }
  }

  private void noteTakenRights(CatalogCommit commit, Entries before, List<WriteSpec> writes) {
    CommitId id = commit.getSummary().getId();
    for (CatalogRecord entry : commit.getChangedList()) {
      losersOf(Objects.requireNonNullElse(before.byId(entry.getId()), entry), entry)
          .forEach(user -> note(entry.getName(), user, Entries.lineOf(entry), id));
    }
    // A revocation holds even if it found nothing to take.
    for (WriteSpec write : writes) {
      if (write.getAction() == WriteSpec.Action.REVOKE) {
        CatalogRecord entry = before.byId(write.getId());
        String line = entry == null ? write.getId() : Entries.lineOf(entry);
        note(write.getName(), write.getUser(), line, id);
      }
    }
  }

  /** An entry brings its notes to the name that it takes. */
  private Stream<CatalogRecord> notesAfterRename(
      @Nullable CatalogRecord before, CatalogRecord after) {
    if (before == null || before.getName().equals(after.getName())) {
      return Stream.empty();
    }
    String line = Entries.lineOf(after);
    String oldEnd = endOfNotes(before.getName());
    return all().stream()
        .filter(note -> isNote(note) && note.getOrigin().equals(line))
        .filter(note -> note.getId().endsWith(oldEnd))
        .map(
            note -> {
              String start = note.getId().substring(0, note.getId().length() - oldEnd.length());
              String id = start + endOfNotes(after.getName());
              CatalogRecord there = byId.getOrDefault(id, note);
              CatalogRecord newer = isNewerNote(note, there) ? note : there;
              return newer.toBuilder().setId(id).setOrigin(line).build();
            });
  }

  private static Stream<String> losersOf(CatalogRecord before, CatalogRecord after) {
    if (before.getOwner().equals(after.getOwner())
        && before.getGrantsList().equals(after.getGrantsList())) {
      return Stream.empty();
    }
    Set<GrantRecord> kept = new HashSet<>(after.getGrantsList());
    return Stream.concat(
        Stream.of(before.getOwner()).filter(owner -> !owner.equals(after.getOwner())),
        before.getGrantsList().stream()
            .filter(grant -> !kept.contains(grant))
            .map(GrantRecord::getGrantee));
  }

  private void note(NameSpec name, String user, String line, CommitId commit) {
    putNewest(
        CatalogRecord.newBuilder()
            .setId(noteOf(name, user))
            .setOrigin(line)
            .setVersion(commit.getSequence())
            .setHeadFrom(commit)
            .build());
  }

  private void putNewest(CatalogRecord note) {
    put(note);
    byId.putLast(note.getId(), note);
  }

  /** A grant counts for its name in any case. */
  private static String noteOf(NameSpec name, String user) {
    return TAKEN + user.toLowerCase(Locale.ROOT) + endOfNotes(name);
  }

  private static String endOfNotes(NameSpec name) {
    String catalog = name.getCatalog().isEmpty() ? "" : " in " + name.getCatalog();
    return " " + name.getSchema() + " " + name.getName() + catalog;
  }

  private static CatalogRecord withoutName(CatalogRecord rights) {
    CatalogRecord.Builder rest = rights.toBuilder().clearName();
    return goesByItself(rights)
        ? rest.build()
        : rest.setName(Entries.schemaNamed(rights.getName().getSchema())).build();
  }

  private static boolean hasItsName(CatalogRecord rights) {
    return goesByItself(rights) ? rights.hasName() : !rights.getName().getName().isEmpty();
  }

  /** Whether it is in none of the cluster's schemas. */
  private static boolean goesByItself(CatalogRecord rights) {
    return rights.getKind() == WriteSpec.Kind.SCHEMA || !rights.getName().getCatalog().isEmpty();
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
    CatalogRecord former = byId.put(rights.getId(), rights);
    if (former != null) {
      byName.remove(former.getName(), former);
      bytes -= former.getSerializedSize();
    }
    if (hasItsName(rights)) {
      byName.put(rights.getName(), rights);
    }
    bytes += rights.getSerializedSize();
  }
}
