package dev.mayfly.scheduler.core.state.catalog;

import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.CommitSummary;
import dev.mayfly.proto.EntryObjects;
import dev.mayfly.proto.LapsedGrants;
import dev.mayfly.proto.NameSpec;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.OutsideSpec;
import dev.mayfly.proto.ReadSpec;
import dev.mayfly.proto.SealCommit;
import dev.mayfly.proto.StagedCommit;
import dev.mayfly.proto.StagedTable;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.proto.WriteSpec.Kind;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.protocol.Layout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Works out the commit that a transaction makes of one state of the catalog, and changes nothing.
 */
public final class Draft {
  private static final int MOST_GRANTS = 10_000;
  private static final String DECLARES_UPKEEP = ".upkeep.metadata.json";

  private final Entries base;
  private final Proposal proposal;
  private final SealCommit seal;
  private final Iterator<StagedTable> stagedTables;

  /** The names whose meaning earlier writes have changed. */
  private final Map<NameSpec, Optional<CatalogRecord>> names = new HashMap<>();

  private final Map<String, CatalogRecord> changed = new LinkedHashMap<>();
  private final Set<String> given = new HashSet<>();
  private final CatalogCommit.Builder commit = CatalogCommit.newBuilder();
  private final CommitSummary.Builder summary;

  private Draft(Entries base, Proposal proposal, SealCommit seal, CommitId id, long atMs) {
    this.seal = seal;
    summary = proposal.summary().setId(id).setAtMs(atMs);
    this.base = base;
    this.proposal = proposal;
    stagedTables =
        Objects.requireNonNullElse(proposal.staged(), StagedCommit.getDefaultInstance())
            .getTablesList()
            .iterator();
  }

  /** Returns the commit of a job, and of the appends that its commit stage has taken along. */
  public static CatalogCommit of(
      Entries base,
      Proposal proposal,
      List<Proposal> riders,
      SealCommit seal,
      CommitId id,
      long atMs)
      throws Obstacle {
    return new Draft(base, proposal, seal, id, atMs).complete(riders);
  }

  /**
   * If the commit stage has no result yet, this shows only whether the names and versions still
   * hold.
   */
  public static Optional<Obstacle> obstacle(Entries base, Proposal proposal) {
    try {
      var _ =
          of(
              base,
              proposal,
              List.of(),
              SealCommit.getDefaultInstance(),
              CommitId.getDefaultInstance(),
              0);
      return Optional.empty();
    } catch (Obstacle obstacle) {
      return Optional.of(obstacle);
    }
  }

  private CatalogCommit complete(List<Proposal> riders) throws Obstacle {
    nameGrantors();
    removeLapsedGrants();
    TransactionSpec transaction = proposal.transaction();
    for (int index = 0; index < transaction.getWritesCount(); index++) {
      apply(
          transaction.getWrites(index),
          proposal.idOf(index),
          seal.getPassedOnList().contains(index) ? proposal.analyst() : "");
    }
    StagedCommit staged = proposal.staged();
    if (staged != null) {
      require(!hasConflict(), Obstacle.Kind.CONFLICT, staged.getConflict());
    }
    for (Proposal rider : riders) {
      takeAlong(rider);
    }
    return commit.setSummary(summary).addAllChanged(changed.values()).build();
  }

  private void nameGrantors() {
    commit.setNamesGrantors(seal.hasTraced());
    for (CatalogRecord traced : seal.getTraced().getEntriesList()) {
      CatalogRecord entry = base.byId(traced.getId());
      if (entry != null) {
        put(entry.toBuilder().clearGrants().addAllGrants(traced.getGrantsList()).build());
      }
    }
  }

  private void removeLapsedGrants() {
    Set<LapsedGrants> lapsed = Set.copyOf(seal.getLapsedList());
    seal.getLapsedList().stream()
        .map(LapsedGrants::getId)
        .distinct()
        .flatMap(
            id -> Stream.ofNullable(base.byId(id)).map(entry -> changed.getOrDefault(id, entry)))
        .forEach(entry -> put(GrantLists.without(entry, lapsed)));
  }

  private void takeAlong(Proposal rider) throws Obstacle {
    require(
        commit.getAddedCount() == 1,
        Obstacle.Kind.INVALID,
        "the commit stage took other jobs along, but made no head");
    EntryObjects.Builder added = commit.getAdded(0).toBuilder();
    for (ObjectRef object : rider.objects()) {
      added.addObjects(rider.segment(object.getKey()));
    }
    commit
        .setAdded(0, added)
        .addRiders(
            rider
                .summary()
                .setId(summary.getId())
                .setAtMs(summary.getAtMs())
                .setRider(rider.job())
                .addAllWritten(summary.getWrittenList()));
  }

  private boolean hasConflict() {
    StagedCommit staged = proposal.staged();
    return staged != null && !staged.getConflict().isEmpty();
  }

  private void apply(WriteSpec write, String id, String grantor) throws Obstacle {
    CatalogRecord before = named(write.getName()).orElse(CatalogRecord.getDefaultInstance());
    require(
        before.getId().equals(write.getId()),
        Obstacle.Kind.CONFLICT,
        spell(write.getName())
            + (write.getId().isEmpty()
                ? " already exists"
                : " has been dropped, renamed or replaced"));
    require(
        !isOvertaken(write, before),
        Obstacle.Kind.CONFLICT,
        spell(write.getName()) + " has changed");
    if (write.hasOutside()) {
      requireFit(write.getOutside(), before);
      return;
    }
    CatalogRecord.Builder after = before.toBuilder();
    switch (write.getAction()) {
      case CREATE -> after = create(write, id, before);
      case ALTER, COMMIT -> giveHead(after, write);
      case RENAME -> {
        require(
            named(write.getNewName()).isEmpty(),
            Obstacle.Kind.CONFLICT,
            spell(write.getNewName()) + " already exists");
        requireSchemaOf(write.getNewName());
        vacate(before);
        after.setName(write.getNewName());
      }
      case DROP -> {
        drop(before);
        if (before.getKind() == Kind.ROLE && seal.getClearsDroppedRoles()) {
          removeGrantsTo(before.getName().getName());
        } else if (before.getKind() == Kind.CATALOG) {
          dropEntriesOf(before.getName());
        }
        return;
      }
      case GRANT ->
          after
              .clearGrants()
              .addAllGrants(GrantLists.granting(before.getGrantsList(), write, grantor));
      case REVOKE ->
          after.clearGrants().addAllGrants(GrantLists.revoking(before.getGrantsList(), write));
      case SET_OWNER -> after.setOwner(write.getUser());
      case UNRECOGNIZED ->
          throw new Obstacle(Obstacle.Kind.INVALID, "a write is of an unknown kind");
    }
    require(
        after.getGrantsCount() <= MOST_GRANTS,
        Obstacle.Kind.INVALID,
        "an entry may have " + MOST_GRANTS + " grants; grant to a role instead");
    if (write.getAction() == WriteSpec.Action.CREATE
        || (!write.getStaged()
            && !write.hasHead()
            && after.build().getSerializedSize() > before.getSerializedSize())) {
      after.setPayer(proposal.analyst());
    }
    if (seal.getKeepsOrigins()) {
      continueLine(before, after, write.getAction());
    }
    if (seal.getDatesNames()
        && (write.getAction() == WriteSpec.Action.CREATE
            || write.getAction() == WriteSpec.Action.RENAME)) {
      after.setNamedAt(summary.getId().getSequence());
    }
    put(after.build());
  }

  /** A commit to another catalog changes no entry. The one that it names holds the rights to it. */
  private void requireFit(OutsideSpec table, CatalogRecord governing) throws Obstacle {
    require(
        governing.getKind() != Kind.ATTACHED_TABLE
            || governing.getAttachment().getUuid().equals(table.getUuid()),
        Obstacle.Kind.INVALID,
        "the grants on " + spell(table.getName()) + " were made on another table of that name");
    require(
        base.attachmentOf(table.getName()).getPrefixesList().stream()
            .anyMatch(table.getFolder()::startsWith),
        Obstacle.Kind.INVALID,
        table.getFolder() + " is under none of the prefixes of " + table.getName().getCatalog());
    StagedCommit staged = proposal.staged();
    if (staged != null && !hasConflict()) {
      require(
          staged.getTablesCount() == 1 && staged.getTables(0).getHead().isEmpty(),
          Obstacle.Kind.INVALID,
          "no commit stage made a request for " + spell(table.getName()));
      for (ObjectRef file : unseen(staged.getTables(0).getAddedList(), new HashSet<>())) {
        require(
            !file.getKey().startsWith(Layout.ROOT),
            Obstacle.Kind.INVALID,
            spell(table.getName())
                + " can't name "
                + file.getKey()
                + ", which is among the cluster's files");
      }
    }
  }

  /** A restore knows by these what has become of an entry, however often it was replaced. */
  private static void continueLine(
      CatalogRecord before, CatalogRecord.Builder after, WriteSpec.Action action) {
    if (action == WriteSpec.Action.CREATE) {
      after.setOrigin(Entries.lineOf(before)).setHandovers(before.getHandovers());
    } else if (!after.getOwner().equals(before.getOwner())) {
      after.setHandovers(before.getHandovers() + 1);
    }
  }

  private void put(CatalogRecord entry) {
    names.put(entry.getName(), Optional.of(entry));
    changed.put(entry.getId(), entry);
  }

  /**
   * Only a commit stage can tell which rows have changed. With any other write, every change since
   * the transaction read the table counts.
   */
  private boolean isOvertaken(WriteSpec write, CatalogRecord entry) {
    return switch (write.getAction()) {
      case ALTER -> entry.getVersion() != write.getVersion();
      case COMMIT -> false;
      default -> {
        long version = Objects.requireNonNullElse(base.byId(entry.getId()), entry).getVersion();
        yield proposal.transaction().getReadsList().stream()
            .anyMatch(read -> read.getId().equals(entry.getId()) && read.getVersion() != version);
      }
    };
  }

  private CatalogRecord.Builder create(WriteSpec write, String id, CatalogRecord replaced)
      throws Obstacle {
    requireSchemaOf(write.getName());
    if (!replaced.getId().isEmpty()) {
      drop(replaced);
    }
    CatalogRecord.Builder entry =
        CatalogRecord.newBuilder()
            .setId(id)
            .setName(write.getName())
            .setKind(write.getKind())
            .setOwner(write.getUser().isEmpty() ? proposal.analyst() : write.getUser())
            .addAllGrants(replaced.getGrantsList())
            .addAllViewReads(write.getViewReadsList());
    if (write.hasAttachment()) {
      entry.setAttachment(write.getAttachment());
    }
    if (write.getKind() == Kind.ATTACHED_TABLE) {
      // The grants of the entry that it replaces were bound to another UUID.
      entry.clearGrants();
    }
    boolean onlyHoldsGrants =
        !write.getName().getCatalog().isEmpty()
            && write.getKind() != Kind.CATALOG
            && proposal.transaction().getWritesCount() > 1;
    if (onlyHoldsGrants) {
      entry.clearOwner();
    }
    giveHead(entry, write);
    return entry.setVersion(1);
  }

  private void giveHead(CatalogRecord.Builder entry, WriteSpec write) throws Obstacle {
    ObjectRef before = entry.getHead();
    EntryObjects.Builder added = EntryObjects.newBuilder().setId(entry.getId());
    if (write.hasHead()) {
      added.setReplacedHead(before.getKey());
      added.addObjects(entry.setHead(proposal.uploadOf(write)).getHead());
    }
    if (write.getStaged()) {
      require(
          entry.getKind() == Kind.TABLE || entry.getKind() == Kind.MATERIALIZED_VIEW,
          Obstacle.Kind.INVALID,
          spell(entry.getName()) + " is not a table");
      if (proposal.staged() != null) {
        takeStaged(entry, added);
      }
    }
    if (entry.getHead().equals(before)) {
      return;
    }
    long version = entry.getVersion();
    Spans.undo(
        entry,
        write.hasRolledBackTo() ? Math.min(write.getRolledBackTo(), version) : version,
        write.getSparedJobsList(),
        version + 1);
    // Dropping one entry would delete it under the other.
    require(
        CatalogObjects.allOf(added.build()).allMatch(object -> given.add(object.getKey())),
        Obstacle.Kind.INVALID,
        "the transaction gives one object to two entries");
    CatalogRecord earlier = base.byId(entry.getId());
    if (earlier != null && earlier.hasHeadFrom()) {
      added.setPrevious(earlier.getHeadFrom());
    }
    entry.setHeadFrom(summary.getId());
    if (!entry.getHead().getKey().endsWith(DECLARES_UPKEEP)) {
      entry.clearTendedBy();
    } else if (write.getPrivilegesCount() == 0 && !added.hasSurvivors()) {
      // Not its owner, which may be a role, or a user who never asked for it or its cost. Nor
      // whoever only expires its snapshots, as an accepted loss does.
      entry.setTendedBy(proposal.analyst());
    }
    if (entry.getKind() == Kind.MATERIALIZED_VIEW && refreshes(write)) {
      RowSources.renew(entry, proposal.transaction().getReadsList(), base, seal);
    }
    commit.addAdded(added.setVersion(entry.getVersion()));
    if (write.getStaged()) {
      summary.addWritten(ReadSpec.newBuilder().setId(entry.getId()).setVersion(entry.getVersion()));
    }
  }

  /** A refresh that finds the rows unchanged has no stage. Unlike a comment, it reads entries. */
  private boolean refreshes(WriteSpec write) {
    TransactionSpec transaction = proposal.transaction();
    return write.getStaged()
        || (transaction.getWritesCount() == 1 && transaction.getReadsCount() > 0);
  }

  private void takeStaged(CatalogRecord.Builder entry, EntryObjects.Builder added) throws Obstacle {
    require(
        stagedTables.hasNext(),
        Obstacle.Kind.INVALID,
        "no commit stage gave a head to " + spell(entry.getName()));
    StagedTable table = stagedTables.next();
    // A conflict with some commit stands, however many have followed that.
    if (hasConflict() && table.getBaseVersion() <= entry.getVersion()) {
      return;
    }
    require(
        table.getBaseVersion() == entry.getVersion(),
        Obstacle.Kind.MOVED,
        spell(entry.getName()) + " has moved");
    boolean newHead = !entry.hasHead() || !table.getHead().equals(entry.getHead().getKey());
    require(
        newHead || table.getReleaseListsCount() == 0,
        Obstacle.Kind.INVALID,
        spell(entry.getName()) + " can release objects only with a new head");
    Set<String> seen = new HashSet<>();
    if (newHead) {
      added.setReplacedHead(entry.getHead().getKey());
      entry.setHead(proposal.segment(table.getHead()));
      added.addAllObjects(unseen(List.of(table.getHead()), seen));
    }
    added
        .addAllReleaseLists(unseen(table.getReleaseListsList(), seen))
        .addAllObjects(unseen(table.getAddedList(), seen))
        .addAllCached(unseen(table.getCachedList(), seen));
    if (table.hasSurvivors()) {
      added.setSurvivors(table.getSurvivors());
    }
  }

  private List<ObjectRef> unseen(List<String> keys, Set<String> seen) throws Obstacle {
    List<ObjectRef> objects = new ArrayList<>();
    for (String key : keys) {
      if (seen.add(key)) {
        objects.add(proposal.segment(key));
      }
    }
    return objects;
  }

  private void drop(CatalogRecord entry) throws Obstacle {
    vacate(entry);
    changed.remove(entry.getId());
    commit.addDropped(entry);
  }

  private void dropEntriesOf(NameSpec catalog) throws Obstacle {
    for (NameSpec name :
        Stream.concat(base.inCatalog(catalog).map(CatalogRecord::getName), names.keySet().stream())
            .distinct()
            .toList()) {
      Optional<CatalogRecord> entry = named(name);
      if (entry.isPresent() && name.getCatalog().equals(catalog.getCatalog())) {
        drop(entry.get());
      }
    }
  }

  private void removeGrantsTo(String role) {
    Stream.concat(base.all().stream(), changed.values().stream())
        .flatMap(entry -> named(entry.getName()).stream())
        .flatMap(entry -> GrantLists.withoutGrantee(entry, role).stream())
        .toList()
        .forEach(this::put);
  }

  private void vacate(CatalogRecord entry) throws Obstacle {
    names.put(entry.getName(), Optional.empty());
    if (entry.getKind() == Kind.SCHEMA) {
      String schema = entry.getName().getSchema();
      boolean empty =
          Stream.concat(base.in(schema).map(CatalogRecord::getName), names.keySet().stream())
              .noneMatch(
                  name ->
                      name.getCatalog().isEmpty()
                          && name.getSchema().equals(schema)
                          && named(name).isPresent());
      require(empty, Obstacle.Kind.INVALID, "the schema " + schema + " is not empty");
    }
  }

  private void requireSchemaOf(NameSpec name) throws Obstacle {
    if (!name.getCatalog().isEmpty()) {
      require(
          name.getSchema().isEmpty()
              || named(name.toBuilder().clearSchema().clearName().build()).isPresent(),
          Obstacle.Kind.CONFLICT,
          "there is no catalog " + name.getCatalog());
      return;
    }
    require(
        name.getSchema().isEmpty()
            || name.getName().isEmpty()
            || named(Entries.schemaNamed(name.getSchema())).isPresent(),
        Obstacle.Kind.CONFLICT,
        "there is no schema " + name.getSchema());
  }

  private Optional<CatalogRecord> named(NameSpec name) {
    return names.getOrDefault(name, Optional.ofNullable(base.byName(name)));
  }

  private static String spell(NameSpec name) {
    return Names.of(name).toString();
  }

  private static void require(boolean holds, Obstacle.Kind kind, String otherwise) throws Obstacle {
    if (!holds) {
      throw new Obstacle(kind, otherwise);
    }
  }
}
