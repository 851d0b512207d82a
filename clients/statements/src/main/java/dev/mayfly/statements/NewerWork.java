package dev.mayfly.statements;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.input.StoreCatalog;
import dev.mayfly.client.submit.PlannedTransaction;
import dev.mayfly.client.submit.RecipeInSource;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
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
 * planned. That holds for every try of a resumed statement, and for any try that would replace rows
 * with an outdated reading of the clock. Each plan notes what it found under the names that it
 * writes.
 *
 * @param changes those of the statement or transaction
 */
record NewerWork(EarlierTry earlier, List<Statement.Change> changes, Session session) {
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
    // A job of 0.5.0 has noted nothing, so only the leader checks its resume.
    boolean hasNotes = earlier.origin().containsKey(RecipeInSource.TRY);
    // Unless it is resumed, a statement that reads its table works on the rows that it finds.
    Set<String> reread = new HashSet<>();
    if (!hasNotes || earlier.resumes().isEmpty()) {
      PlannedTransaction plain = planning.run(storage, step);
      if (!hasNotes || !isOutdated(storage.clockReadings())) {
        return plain.noting(notes(plain, Found::by));
      }
      plain.transaction().reads().forEach(read -> reread.add(read.id()));
    }
    PlannedTransaction planned =
        planning.run(
            storage,
            catalog -> {
              for (EntryName table : refilled()) {
                before(table)
                    .filter(found -> !reread.contains(found.id()))
                    .ifPresent(
                        found ->
                            catalog.spare(found.id(), found.version(), refusal(table, "written")));
              }
              return step.with(catalog);
            });
    firstWrites(planned).stream()
        .filter(write -> !reread.contains(write.id()))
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

  private void requireAsFound(Write write) {
    boolean replaces =
        (write.action() == Write.Action.CREATE && write.id() != null)
            || write.action() == Write.Action.DROP
            || write.rolledBackTo() != null;
    boolean refreshes =
        changes.stream().anyMatch(Statement.RefreshMaterializedView.class::isInstance);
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
        changes.stream()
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
    for (Statement.Change change : changes) {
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
    return changes.isEmpty()
        ? new BadInputException(refusal(name, how))
        : changes
            .getFirst()
            .target()
            .place()
            .error(SqlException.Code.TRANSACTION_CONFLICT, refusal(name, how));
  }

  private String refusal(EntryName name, String how) {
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
