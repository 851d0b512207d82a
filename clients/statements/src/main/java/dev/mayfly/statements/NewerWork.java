package dev.mayfly.statements;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.input.StoreCatalog;
import dev.mayfly.client.submit.PlannedTransaction;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.Read;
import dev.mayfly.scheduler.api.catalog.Transaction;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.sql.script.Target;
import dev.mayfly.statements.catalog.CatalogReader;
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
  private static final String FOUND = "found ";

  /** What a name meant. The id is empty if it was free. */
  private record Found(String id, long version) {
    static Found by(Write write) {
      return new Found(Objects.requireNonNullElse(write.id(), ""), write.version());
    }

    static Found parse(String text) {
      int space = text.indexOf(' ');
      return new Found(text.substring(0, space), Long.parseLong(text.substring(space + 1)));
    }

    String text() {
      return id + " " + version;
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
      return checked(planning.run(storage, sparing(step, Set.of())), Set.of());
    }
    PlannedTransaction plain = planning.run(storage, step);
    boolean isLate =
        earlier.retries().isPresent()
            || ((earlier.hasNotes() || earlier.isOnlyAClock())
                && isOutdated(storage.clockReadings()));
    if (!isLate) {
      return plain.noting(notes(plain, Found::by));
    }
    Set<EntryName> free = planning.run(storage.aside(), catalog -> freeToReplace(plain, catalog));
    NewerWork late = planning.run(storage.aside(), catalog -> withNotesOn(plain, catalog));
    return late.checked(
        free.containsAll(refilled()) ? plain : planning.run(storage, late.sparing(step, free)),
        free);
  }

  /** The id that a name had when a try was planned. */
  static Optional<String> idFound(EarlierTry earlier, EntryName name) {
    return Optional.ofNullable(earlier.origin().get(FOUND + name)).map(Found::parse).map(Found::id);
  }

  /** The tables whose newer rows a try may replace, unless it is resumed. */
  private Set<EntryName> freeToReplace(PlannedTransaction plain, CatalogReader catalog)
      throws IOException {
    // A statement that reads its table works on the rows that it finds.
    Set<String> read =
        plain.transaction().reads().stream().map(Read::id).collect(Collectors.toSet());
    Set<EntryName> free = new HashSet<>();
    firstWrites(plain).stream()
        .filter(write -> read.contains(write.id()))
        .forEach(write -> free.add(write.name()));
    // But the INSERT that follows a DELETE has not seen them.
    Set<EntryName> deleted = refilled();
    deleted.retainAll(
        text.changes().stream()
            .filter(Statement.Delete.class::isInstance)
            .map(NewerWork::nameOf)
            .toList());
    boolean isRetry = earlier.retries().isPresent();
    if (!deleted.isEmpty()
        && (isRetry
            || !text.onlyStamps(catalog, session.clock().instant(), session.sql().timeZone()))) {
      free.removeAll(deleted);
    }
    if (isRetry || earlier.isOnlyAClock()) {
      // A file stages its rows there, and any other run of it notices that they have been replaced.
      free.addAll(text.readLater(catalog));
    }
    return free;
  }

  /** Adds what the earlier try would have found under the names that it has no fitting note of. */
  private NewerWork withNotesOn(PlannedTransaction plain, CatalogReader catalog)
      throws IOException {
    Map<String, String> origin = new HashMap<>(earlier.origin());
    for (Write write : firstWrites(plain)) {
      Found now = Found.by(write);
      if (earlier.isOnlyAClock()) {
        origin.put(FOUND + write.name(), new Found(now.id(), versionThen(write, catalog)).text());
      } else if (earlier.retries().isPresent()
          && refilled().contains(write.name())
          && !idFound(earlier, write.name()).equals(Optional.of(now.id()))) {
        // The table may have been made again to mend the failure. All its rows are newer.
        origin.put(FOUND + write.name(), new Found(now.id(), 0).text());
      } else if (earlier.retries().isPresent()
          && replaces(write)
          && hasTheRowsFound(write, catalog)) {
        origin.put(FOUND + write.name(), now.text());
      }
    }
    return new NewerWork(new EarlierTry(origin), text, session);
  }

  /** Comments and upkeep raise a table's version too. */
  private boolean hasTheRowsFound(Write write, CatalogReader catalog) throws IOException {
    Found then = before(write.name()).orElse(null);
    if (then == null || !then.id().equals(write.id()) || then.version() >= write.version()) {
      return false;
    }
    CatalogEntry entry = entryOf(write, catalog).orElse(null);
    return entry != null
        && entry.kind() == EntryKind.TABLE
        && catalog.table(entry).hasTheRowsOf(then.version());
  }

  private static Optional<CatalogEntry> entryOf(Write write, CatalogReader catalog)
      throws IOException {
    return catalog.list(CatalogRequest.selecting(List.of(write.name()), List.of())).stream()
        .filter(entry -> entry.id().equals(write.id()))
        .findFirst();
  }

  private long versionThen(Write write, CatalogReader catalog) throws IOException {
    if (replaces(write) || refilled().contains(write.name())) {
      CatalogEntry entry = entryOf(write, catalog).orElse(null);
      if (entry != null && entry.kind().hasRows()) {
        return catalog
            .table(entry)
            .versionAt(earlier.clock().orElseThrow())
            .orElse(write.version());
      }
    }
    return write.version();
  }

  private Planning.Step<CatalogReader, PlannedTransaction> sparing(
      Planning.Step<CatalogReader, PlannedTransaction> step, Set<EntryName> free) {
    return catalog -> {
      for (EntryName table : refilled()) {
        before(table)
            .filter(_ -> !free.contains(table))
            .ifPresent(
                found -> catalog.spare(found.id(), found.version(), refusal(table, "written")));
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
    return Optional.ofNullable(earlier.origin().get(FOUND + name)).map(Found::parse);
  }

  private static Map<String, String> notes(
      PlannedTransaction planned, Function<Write, Found> found) {
    Map<String, String> notes = new HashMap<>();
    firstWrites(planned)
        .forEach(write -> notes.put(FOUND + write.name(), found.apply(write).text()));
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
    if (earlier.resumes().isEmpty() && earlier.retries().isPresent()) {
      return "%s has been %s since an earlier try of this key failed, so a retry could undo newer work. If it is still wanted, send it under a new key"
          .formatted(name, how);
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
