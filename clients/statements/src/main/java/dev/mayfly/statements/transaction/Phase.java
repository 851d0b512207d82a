package dev.mayfly.statements.transaction;

import dev.mayfly.catalogs.AttachedChanges;
import dev.mayfly.catalogs.reading.CatalogReader;
import dev.mayfly.client.input.StoreCatalog;
import dev.mayfly.client.submit.PlannedTransaction;
import dev.mayfly.scheduler.api.PhaseStatus;
import dev.mayfly.scheduler.api.SubmitRequest;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.Read;
import dev.mayfly.sql.script.Place;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.sql.script.Target;
import dev.mayfly.statements.plan.Draft;
import dev.mayfly.statements.plan.Located;
import dev.mayfly.statements.plan.RetryGuard;
import dev.mayfly.statements.plan.StatementPlanner;
import dev.mayfly.statements.plan.UsedNames;
import dev.mayfly.tables.TableWrites;
import dev.mayfly.tables.commit.PrivateCommit;
import dev.mayfly.tables.outside.OutsideTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One planning of one phase of a transaction. It takes steps until one needs the rows that an
 * earlier one of the same phase writes, so independent steps run side by side, and most
 * transactions that read nothing of their own have one phase.
 */
public final class Phase {

  private final Outline outline;
  private final CatalogReader cluster;
  private final int number;
  private PrivateCatalog catalog;

  /** The place of its next move. */
  private int place;

  private long earlierRows;
  private final Map<String, Read> reads = new LinkedHashMap<>();
  private final Set<String> clockReadings = new HashSet<>();

  /** What a ROLLBACK goes back to. */
  private @Nullable Saved saved;

  private final List<TableWrites.Rows> rows = new ArrayList<>();

  /** The ids of the tables that get those rows. */
  private final Set<String> written = new LinkedHashSet<>();

  private record Saved(PrivateCatalog catalog, long rows) {}

  private Phase(Outline outline, CatalogReader cluster, int number, PrivateCatalog catalog) {
    this.outline = outline;
    this.cluster = cluster;
    this.number = number;
    this.catalog = catalog;
  }

  /**
   * The first of a transaction. It reads all the transaction's names as of one place in the log.
   */
  public static Phase first(
      Script transaction, @Nullable CommitKey key, RetryGuard guard, CatalogReader cluster)
      throws IOException {
    AttachedChanges.requireSupported((Statement.Change) transaction.statement());
    List<Outline.Move> moves = Outline.movesOf(transaction);
    List<UsedNames> steps = Outline.stepsIn(moves);
    CatalogRequest request = UsedNames.requestFor(steps, cluster.system());
    var catalog = new PrivateCatalog(cluster, request);
    Map<List<?>, OutsideTable> versions = new ConcurrentHashMap<>();
    List<EntryName> selected =
        Located.at(
            transaction.place(),
            () -> cluster.attached().keeping(versions).governorsOf(request, cluster.list(request)));
    var outline =
        new Outline(
            moves,
            Outline.pins(steps, selected, request, catalog, key),
            guard,
            guard.newNotesOn(UsedNames.writtenBy(transaction), cluster),
            cluster.level(),
            UUID.randomUUID().toString(),
            versions);
    return new Phase(outline, cluster, 0, catalog);
  }

  /** The one that follows, given what this one's job has made. It leaves this one as it is. */
  Phase next(PrivateCommit.Made made, CatalogReader later) {
    var next = new Phase(outline, later, number + 1, new PrivateCatalog(catalog, later));
    next.place = place;
    next.earlierRows = earlierRows + made.rows();
    next.reads.putAll(reads);
    next.clockReadings.addAll(clockReadings);
    next.saved = saved;
    Iterator<byte[]> heads = made.heads().iterator();
    for (String id : written) {
      PrivateEntry entry = next.catalog.withId(id).orElseThrow();
      next.catalog.put(
          entry.with(Objects.requireNonNull(entry.table()).at(heads.next(), later.storage())));
    }
    return next;
  }

  String sender() {
    return outline.sender();
  }

  int number() {
    return number;
  }

  StoreCatalog storage() {
    return cluster.storage();
  }

  /** Call this once. The result has no {@code phase} if it is the whole transaction. */
  public PlannedTransaction plan() throws IOException {
    for (; place < outline.moves().size() && !mustWait(outline.moves().get(place)); place++) {
      switch (outline.moves().get(place)) {
        case Outline.Step(UsedNames step) -> take(step.script());
        case Outline.Begin _ ->
            saved = new Saved(new PrivateCatalog(catalog, cluster), earlierRows);
        case Outline.RollBack _ -> {
          catalog = new PrivateCatalog(Objects.requireNonNull(saved).catalog(), cluster);
          earlierRows = saved.rows();
        }
      }
    }
    clockReadings.addAll(storage().clockReadings());
    // This also refuses a late try as soon as that can be known.
    var ending =
        new Ending(outline, catalog, cluster, written, reads.values(), List.copyOf(clockReadings));
    boolean isLast =
        place == outline.moves().size() && written.stream().allMatch(this::canCommitAtOnce);
    if (!isLast && outline.level() < PhaseStatus.LEVEL) {
      throw placeOfNext()
          .error(
              SqlException.Code.NOT_SUPPORTED,
              "A transaction can use what it has written only once the cluster is at level %d. Put this statement after COMMIT"
                  .formatted(PhaseStatus.LEVEL));
    }
    PlannedTransaction planned =
        (isLast
                ? ending.plan(rows, earlierRows)
                : new PlannedTransaction(
                    TableWrites.planPrivately(rows, storage()), outline.pinned(), List.of()))
            .noting(outline.notes());
    boolean readsOutputs = !storage().outputsRead().isEmpty() || storage().readsMoreOutputs();
    return isLast && number == 0
        ? planned
        : planned.as(new SubmitRequest.Phase(sender(), number, !isLast, readsOutputs));
  }

  private Place placeOfNext() {
    List<UsedNames> before =
        Outline.stepsIn(outline.moves().subList(0, Math.min(place + 1, outline.moves().size())));
    return before.getLast().script().place();
  }

  private boolean canCommitAtOnce(String id) {
    PrivateEntry entry = catalog.withId(id).orElseThrow();
    return !entry.isTemporary() && Objects.requireNonNull(entry.table()).isUntouched();
  }

  /**
   * Whether a move needs this phase's rows to have been written. An append to their table does not.
   */
  private boolean mustWait(Outline.Move move) {
    if (written.isEmpty() || !(move instanceof Outline.Step(UsedNames step))) {
      return !written.isEmpty();
    }
    Statement statement = step.script().statement();
    List<PrivateEntry> used =
        new ArrayList<>(catalog.reachedFrom(step.entriesRead(cluster.system())));
    if (!(statement instanceof Statement.Insert insert && !insert.overwrites())) {
      UsedNames.targetsOf(statement).stream()
          .flatMap(target -> Stream.ofNullable(catalog.named(UsedNames.nameOf(target))))
          .forEach(used::add);
    }
    return used.stream().anyMatch(entry -> written.contains(entry.id()))
        || (statement instanceof Statement.Drop drop && drop.target().kind() == Target.Kind.SCHEMA);
  }

  private void take(Script script) throws IOException {
    var reader = new CatalogReader(cluster, catalog, outline.outsideTables(), outline.level());
    StatementPlanner.Step step =
        new StatementPlanner(script, reader, storage()::columns, List::of).step();
    Draft draft = step.draft();
    for (Read read : step.reads()) {
      reads.merge(read.id(), read, Read::and);
      PrivateEntry entry = catalog.withId(read.id()).orElseThrow();
      // A write tells the commit stage itself what it has read of its own table.
      if (step.query() != null
          && entry.now().kind() == EntryKind.TABLE
          && !read.id().equals(draft.writes().getFirst().id())) {
        catalog.put(entry.with(catalog.opened(entry).readBy(step.query())));
      }
    }
    catalog.apply(script, draft);
    for (TableWrites.Rows each : draft.rows()) {
      if (each.write().alterations().isEmpty()) {
        rows.add(each);
        written.add(Objects.requireNonNull(catalog.named(draft.writes().getFirst().name())).id());
      }
    }
  }
}
