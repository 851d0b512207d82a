package dev.mayfly.statements;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.RefusedException;
import dev.mayfly.client.input.StoreCatalog;
import dev.mayfly.client.submit.PlannedTransaction;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.KeyTry;
import dev.mayfly.scheduler.api.catalog.Read;
import dev.mayfly.scheduler.api.catalog.Transaction;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.sql.script.Target;
import dev.mayfly.statements.catalog.CatalogReader;
import dev.mayfly.tables.RowSets;
import dev.mayfly.tables.commit.Commit;
import dev.mayfly.tables.scan.RowSet;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Keeps a later try of a change from undoing what has been written since an earlier one was
 * planned. That holds for every try of a statement that is resumed or retried under its key, and
 * for any try that would replace rows with an outdated reading of the clock. Each plan notes what
 * it found under the names that it writes.
 */
record NewerWork(EarlierTry earlier, StatementText text, Session session) {
  /** What a name meant. The id is empty if it was free. */
  private record Found(String id, long version) {
    static Found by(Write write) {
      return new Found(Objects.requireNonNullElse(write.id(), ""), write.version());
    }

    static Found parse(String text) {
      int at = text.indexOf('@');
      return new Found(text.substring(0, at), Long.parseLong(text.substring(at + 1)));
    }

    String text() {
      return id + "@" + version;
    }
  }

  /**
   * Plans a try.
   *
   * @throws BadInputException if it would undo newer work. Newer rows fail its commit instead,
   *     since only that knows which partitions it replaces
   */
  PlannedTransaction plan(
      Planning planning,
      StoreCatalog storage,
      Planning.Step<CatalogReader, PlannedTransaction> step)
      throws IOException {
    // Only the leader checks the resume of a job with no notes.
    if (earlier.hasNotes() && earlier.resumes().isPresent()) {
      return checked(planning.run(storage, sparing(step, Map.of())), Set.of());
    }
    PlannedTransaction plain = planning.run(storage, step);
    boolean isOutdated =
        (earlier.hasNotes() || earlier.isOnlyAClock()) && isOutdated(storage.clockReadings());
    if (!earlier.isRetried() && !isOutdated) {
      return plain.noting(notes(plain, Found::by));
    }
    Map<EntryName, RowSet> free =
        planning.run(storage.aside(), catalog -> freeToReplace(plain, catalog));
    Set<EntryName> wholly =
        free.entrySet().stream()
            .filter(rows -> rows.getValue().isAll())
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    NewerWork late =
        planning.run(storage.aside(), catalog -> withNotesOn(plain, free, isOutdated, catalog));
    return late.checked(
        wholly.containsAll(refilled()) ? plain : planning.run(storage, late.sparing(step, free)),
        wholly);
  }

  /** The id that a name had when a try was planned. */
  static Optional<String> idFound(EarlierTry earlier, EntryName name) {
    return Optional.ofNullable(earlier.origin().get(noteOf(name))).map(Found::parse).map(Found::id);
  }

  /** The notes of a try that could not be planned. One that is denied a look notes the time. */
  static Map<String, String> notesOn(List<EntryName> names, MayflyClient client)
      throws IOException {
    List<CatalogEntry> entries;
    try {
      entries = client.api().catalog().read(CatalogRequest.named(names)).entries();
    } catch (RefusedException hidden) {
      return names.stream().collect(Collectors.toMap(NewerWork::noteOf, _ -> KeyTry.asOf(0)));
    }
    Map<String, String> notes = new HashMap<>();
    names.forEach(name -> notes.put(noteOf(name), new Found("", 0).text()));
    for (CatalogEntry entry : entries) {
      notes.replace(noteOf(entry.name()), new Found(entry.id(), entry.version()).text());
    }
    return notes;
  }

  private static String noteOf(EntryName name) {
    return KeyTry.FOUND + KeyTry.tagOf(name);
  }

  /** The newer rows of each table that a try may replace, unless it is resumed. */
  private Map<EntryName, RowSet> freeToReplace(PlannedTransaction plain, CatalogReader catalog)
      throws IOException {
    // The INSERT that follows a DELETE has not seen the rows.
    Set<EntryName> deleted = refilled();
    deleted.retainAll(
        text.changes().stream()
            .filter(Statement.Delete.class::isInstance)
            .map(NewerWork::nameOf)
            .toList());
    boolean onlyStamps =
        !deleted.isEmpty()
            && !earlier.isRetried()
            && text.onlyStamps(catalog, session.clock().instant(), session.sql().timeZone());
    Set<String> read =
        plain.transaction().reads().stream().map(Read::id).collect(Collectors.toSet());
    Map<EntryName, RowSet> free = new HashMap<>();
    for (Write write : firstWrites(plain)) {
      if (!replaces(write) && !refilled().contains(write.name())) {
        continue;
      }
      RowSet rows = RowSet.NONE;
      if (deleted.contains(write.name())) {
        rows = onlyStamps ? RowSet.ALL : rows;
      } else if (read.contains(write.id())) {
        // A statement works on the rows that it finds.
        List<Plan> queries = text.queries(catalog);
        rows =
            catalog
                .tableNamed(write.name())
                .map(table -> RowSets.partitionsReadBy(queries, table))
                .orElse(RowSet.ALL);
      }
      if (earlier.isRetried() || earlier.isOnlyAClock()) {
        // Any other run of a file that stages its rows there notices that they have been replaced.
        rows = rows.plus(text.removedLater(write.name(), catalog));
      }
      free.put(write.name(), rows);
    }
    return free;
  }

  /** Adds what the earlier try would have found under the names that it has no fitting note of. */
  private NewerWork withNotesOn(
      PlannedTransaction plain,
      Map<EntryName, RowSet> free,
      boolean isOutdated,
      CatalogReader catalog)
      throws IOException {
    Map<String, String> origin = new HashMap<>(earlier.origin());
    for (Write write : firstWrites(plain)) {
      Found now = Found.by(write);
      Found then = before(write.name()).orElse(null);
      if (then == null && (earlier.isOnlyAClock() || isNewlyWritten(write.name()))) {
        then = isOutdated ? foundAt(earlier.clock().orElseThrow(), write, catalog) : now;
      } else if (then != null && then.id().equals(KeyTry.AS_OF)) {
        then = foundAt(Instant.ofEpochMilli(then.version()), write, catalog);
      } else if (then != null && earlier.isRetried() && !then.id().equals(now.id())) {
        // The table may have been made again to mend the failure. All its rows are newer.
        then = refilled().contains(write.name()) ? new Found(now.id(), 0) : then;
      }
      if (then != null) {
        RowSet rows = free.getOrDefault(write.name(), RowSet.NONE);
        boolean losesNothing = replaces(write) && hasTheRowsFound(then, write, rows, catalog);
        origin.put(noteOf(write.name()), (losesNothing ? now : then).text());
      }
    }
    return new NewerWork(new EarlierTry(origin), text, session);
  }

  /**
   * Whether a retry that has no note of a name must have been mended to write it. A DROP leaves no
   * note of what was not there.
   */
  private boolean isNewlyWritten(EntryName name) {
    return earlier.isRetried()
        && text.changes().stream()
            .noneMatch(
                change -> change instanceof Statement.Drop && OwnDrops.concerns(change, name));
  }

  /** Comments, upkeep and a restore raise an entry's version too. */
  private static boolean hasTheRowsFound(
      Found then, Write write, RowSet butFor, CatalogReader catalog) throws IOException {
    CatalogEntry entry =
        then.id().equals(write.id()) && then.version() < write.version()
            ? entryOf(write, catalog).orElse(null)
            : null;
    return entry != null
        && (!entry.kind().hasRows()
            || (entry.kind() == EntryKind.TABLE
                && catalog.table(entry).hasTheRowsOf(then.version(), butFor)));
  }

  private static Optional<CatalogEntry> entryOf(Write write, CatalogReader catalog)
      throws IOException {
    return catalog.list(CatalogRequest.selecting(List.of(write.name()), List.of())).stream()
        .filter(entry -> entry.id().equals(write.id()))
        .findFirst();
  }

  private Found foundAt(Instant time, Write write, CatalogReader catalog) throws IOException {
    Found now = Found.by(write);
    if (replaces(write) || refilled().contains(write.name())) {
      CatalogEntry entry = entryOf(write, catalog).orElse(null);
      if (entry != null && entry.kind().hasRows()) {
        return new Found(now.id(), catalog.table(entry).versionAt(time).orElse(now.version()));
      }
    }
    return now;
  }

  private Planning.Step<CatalogReader, PlannedTransaction> sparing(
      Planning.Step<CatalogReader, PlannedTransaction> step, Map<EntryName, RowSet> free) {
    return catalog -> {
      for (EntryName name : refilled()) {
        RowSet rows = free.getOrDefault(name, RowSet.NONE);
        before(name)
            .filter(_ -> !rows.isAll())
            .map(
                found ->
                    new Commit.Spared(
                        found.version(),
                        text.versionsWrittenOf(found.id()),
                        rows,
                        refusal(name, "written")))
            .ifPresent(spared -> catalog.guard(name, table -> table.sparing(spared)));
      }
      return step.with(catalog);
    };
  }

  private PlannedTransaction checked(PlannedTransaction planned, Set<EntryName> free) {
    firstWrites(planned).stream()
        .filter(write -> !free.contains(write.name()))
        .forEach(this::requireAsFound);
    return conflictingWithNewRows(planned)
        .noting(notes(planned, write -> before(write.name()).orElse(Found.by(write))));
  }

  /**
   * A resumed job's path is free between its tries. Call this once the next try has reserved it.
   */
  static void requireNoneAtItsPath(MayflyClient client, JobStatus ended, EarlierTry earlier)
      throws IOException {
    String failed = earlier.resumes().orElse(null);
    if (failed != null
        && !ended.output().equals(Submission.NO_OUTPUT)
        && client.api().jobs().stream()
            .filter(job -> job.output().equals(ended.output()) && job.state() == JobState.SUCCEEDED)
            .anyMatch(job -> job.reservedAt() >= ended.endedAt())) {
      throw new BadInputException(
          "job %s can't be resumed: '%s' has been written since".formatted(failed, ended.output()));
    }
  }

  private boolean isOutdated(List<String> clockReadings) {
    Instant now = session.clock().instant();
    Instant then = earlier.clock().orElse(now);
    boolean sameDay = session.dayAt(then).equals(session.dayAt(now));
    return !then.equals(now)
        && clockReadings.stream()
            .anyMatch(reading -> !(sameDay && reading.startsWith("current_date")));
  }

  private static boolean replaces(Write write) {
    return (write.action() == Write.Action.CREATE && write.id() != null)
        || write.action() == Write.Action.DROP
        || write.rolledBackTo() != null;
  }

  private void requireAsFound(Write write) {
    boolean replaces = replaces(write);
    boolean refreshes =
        text.changes().stream().anyMatch(Statement.RefreshMaterializedView.class::isInstance);
    if (earlier.resumes().isEmpty() && !replaces && !refilled().contains(write.name())) {
      return;
    }
    Found now = Found.by(write);
    Found then = before(write.name()).orElse(null);
    if (then == null || !then.id().equals(now.id())) {
      throw refused(write.name(), "created, replaced or dropped");
    } else if ((replaces || refreshes) && then.version() != now.version()) {
      throw refused(write.name(), "written");
    }
  }

  /**
   * A job that drops or replaces a table conflicts with a later write only if it reads that table.
   */
  private PlannedTransaction conflictingWithNewRows(PlannedTransaction planned) {
    Transaction plain = planned.transaction();
    List<Read> reads = new ArrayList<>(plain.reads());
    Set<EntryName> tables =
        text.changes().stream()
            .filter(change -> change.target().kind() == Target.Kind.TABLE)
            .map(NewerWork::nameOf)
            .collect(Collectors.toSet());
    for (Write write : firstWrites(planned)) {
      String id = write.id();
      boolean takesAway =
          write.action() == Write.Action.CREATE || write.action() == Write.Action.DROP;
      if (id != null
          && takesAway
          && tables.contains(write.name())
          && reads.stream().noneMatch(read -> read.id().equals(id))) {
        reads.add(new Read(id, write.version(), false));
      }
    }
    return new PlannedTransaction(
        planned.graph(),
        new Transaction(reads, plain.writes(), plain.key()),
        planned.uploads(),
        planned.notes());
  }

  /**
   * The tables whose rows it replaces whatever they are. Other changes work on the rows that they
   * find.
   */
  private Set<EntryName> refilled() {
    Set<EntryName> emptied = new HashSet<>();
    Set<EntryName> refilled = new HashSet<>();
    for (Statement.Change change : text.changes()) {
      switch (change) {
        case Statement.Delete delete when delete.where() != null -> emptied.add(nameOf(change));
        case Statement.Delete _, Statement.Truncate _ -> refilled.add(nameOf(change));
        case Statement.Insert insert when insert.overwrites() || emptied.contains(nameOf(change)) ->
            refilled.add(nameOf(change));
        default -> {}
      }
    }
    return refilled;
  }

  private static EntryName nameOf(Statement.Change change) {
    return SqlFile.nameOf(change.target());
  }

  private Optional<Found> before(EntryName name) {
    return Optional.ofNullable(earlier.origin().get(noteOf(name))).map(Found::parse);
  }

  private static Map<String, String> notes(
      PlannedTransaction planned, Function<Write, Found> found) {
    Map<String, String> notes = new HashMap<>();
    firstWrites(planned)
        .forEach(write -> notes.put(noteOf(write.name()), found.apply(write).text()));
    return notes;
  }

  /** Only the first write of a name says what the catalog held. */
  private static List<Write> firstWrites(PlannedTransaction planned) {
    Set<EntryName> written = new HashSet<>();
    return planned.transaction().writes().stream()
        .filter(write -> written.add(write.name()))
        .toList();
  }

  private RuntimeException refused(EntryName name, String how) {
    return text.changes().isEmpty()
        ? new BadInputException(refusal(name, how))
        : text.changes()
            .getFirst()
            .target()
            .place()
            .error(SqlException.Code.TRANSACTION_CONFLICT, refusal(name, how));
  }

  private String refusal(EntryName name, String how) {
    if (earlier.resumes().isEmpty() && earlier.isRetried()) {
      return session.key() == null
          ? "%s has been %s since its client has gone, so another try could undo newer work. If it is still wanted, send it again"
              .formatted(name, how)
          : "%s has been %s since an earlier try of this key failed, so a retry could undo newer work. If it is still wanted, send it%s under a new key"
              .formatted(name, how, text.later().isEmpty() ? "" : " and the rest of its file");
    }
    return earlier
        .resumes()
        .map(
            job ->
                "job %s can't be resumed: %s has been %s since. Submit it anew only if its rows are still missing"
                    .formatted(job, name, how))
        .orElseGet(
            () ->
                "%s has been %s since the statement read the clock, so another try could undo newer work. If it is still wanted, send it again, under a new key if it had one"
                    .formatted(name, how));
  }
}
