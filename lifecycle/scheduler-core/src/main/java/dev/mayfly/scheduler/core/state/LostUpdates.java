package dev.mayfly.scheduler.core.state;

import static dev.mayfly.proto.RowsTaken.ALL_ROWS;
import static dev.mayfly.proto.RowsTaken.CHANGED_ROWS;
import static dev.mayfly.proto.RowsTaken.SOME_ROWS;
import static dev.mayfly.proto.RowsTaken.UNKNOWN_ROWS;
import static dev.mayfly.protocol.Passage.COMBINED;
import static dev.mayfly.protocol.Passage.COMPUTED;
import static dev.mayfly.protocol.Passage.EXPIRED;
import static dev.mayfly.protocol.Passage.EXTREME;
import static dev.mayfly.protocol.Passage.FILTERED;
import static dev.mayfly.protocol.Passage.RENEWED;
import static dev.mayfly.protocol.Passage.REPLACED;
import static dev.mayfly.protocol.Passage.SUMMARY;
import static dev.mayfly.protocol.Passage.TESTED;
import static dev.mayfly.protocol.Passage.UNITED;
import static dev.mayfly.protocol.Passage.UNTOUCHED;

import dev.mayfly.protocol.Passage;
import dev.mayfly.scheduler.core.state.ColumnTrace.Step;
import dev.mayfly.scheduler.core.state.Lineage.Result;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Judges a job that takes rows from a table's newest version, and also from an input that was made
 * from an older one. It passes only if no other row can take the place of a current one, and no old
 * value that of a newer one.
 */
final class LostUpdates {
  private static final Pattern NUMBERS = Pattern.compile("[0-9]+");

  private final Lineage lineage;
  private final Result newest;
  private final Step job;
  private final Set<Result> fromTheTable;

  /** All that has been made from the newest version. */
  private final Set<Result> steps;

  /** From the newest version to the job. */
  private final ColumnTrace current;

  /** From each older version to the newest. */
  private final Map<Result, ColumnTrace> since = new HashMap<>();

  LostUpdates(Lineage lineage, Result newest, Step job) {
    this.lineage = lineage;
    this.newest = newest;
    this.job = job;
    fromTheTable = lineage.offspring(lineage.at(newest.path));
    steps = lineage.offspring(List.of(newest));
    steps.remove(newest);
    current = ColumnTrace.TABLE.extend(lineage, newest::equals, steps, job);
  }

  /** Whether the job could undo a change by what a step takes from an input made from a version. */
  boolean mayComeFrom(Sources step, Result input, Result base) {
    if (job.columns().getNamesCount() == 0) {
      return !joinsItToEveryRow(step, input) || !onlyItsRowsChanged(base);
    }
    if (!keepsCurrentRows()) {
      return true;
    }
    ColumnTrace held =
        ColumnTrace.TABLE.extend(
            lineage, version -> version.path.equals(newest.path), fromTheTable, Step.of(input));
    ColumnTrace old = held.extend(lineage, input::equals, steps, job);
    boolean givesRows = step.takenFrom(input.number).compareTo(SOME_ROWS) >= 0;
    return old.columns().stream()
            .anyMatch(
                column ->
                    old.returned(column).anyMatch(back -> undoes(column, back, givesRows, base)))
        || (isOvertaken(input) && setsAChangedColumn(input, base));
  }

  /** What the levels alone can show. */
  private boolean joinsItToEveryRow(Sources step, Result input) {
    return step.takenFrom(input.number) == UNKNOWN_ROWS
        && lineage.numbered(job.sources().giving(CHANGED_ROWS)).stream()
            .anyMatch(lineage.offspring(List.of(newest), CHANGED_ROWS)::contains);
  }

  /** Whether the levels show that rows were only added since, or added and dropped in place. */
  private boolean onlyItsRowsChanged(Result base) {
    Set<Result> made = lineage.offspring(List.of(base), UNKNOWN_ROWS);
    Set<Result> behindIt = lineage.ancestry(new long[] {newest.number}, base.number + 1);
    return lineage.offspring(List.of(base), ALL_ROWS).contains(newest)
        || (made.contains(newest)
            && made.stream()
                .filter(behindIt::contains)
                .allMatch(
                    step ->
                        step.path.equals(newest.path)
                            && !step.sources.taken().contains(CHANGED_ROWS)));
  }

  /** Whether the newest version's rows arrive, or are dropped only for their own values. */
  private boolean keepsCurrentRows() {
    return current.all().anyMatch(way -> !way.passage().hasAny(SUMMARY))
        && current.columns().stream()
            .filter(column -> current.returned(column).noneMatch(LostUpdates::keepsEveryRow))
            .flatMap(current::returned)
            .noneMatch(way -> way.hasAny(TESTED, REPLACED));
  }

  /** Whether an old value that comes back to its column may take the place of a newer one. */
  private boolean undoes(int column, Passage back, boolean givesRows, Result base) {
    List<Passage> kept = current.kept(column).toList();
    if (kept.isEmpty()) {
      return givesRows
          || hasChanged(column, base)
          || since(base).kept(column).anyMatch(way -> way.hasAny(UNITED));
    }
    if (overwrites(column, back) && hasChanged(column, base)) {
      return true;
    }
    if (givesRows
        && !back.hasAny(SUMMARY)
        && since(base).kept(column).noneMatch(LostUpdates::keepsEveryRow)) {
      // It would bring back rows that have been deleted.
      return true;
    }
    if (kept.stream().anyMatch(LostUpdates::keepsEveryRow)) {
      return false;
    }
    // Some current rows are dropped. A summary beside them is most often a score for new rows.
    if (back.hasAny(SUMMARY)) {
      return givesRows && hasChanged(column, base);
    }
    return givesRows
        || kept.stream().anyMatch(way -> way.hasAny(RENEWED, FILTERED) && way.hasAny(UNITED));
  }

  private static boolean keepsEveryRow(Passage way) {
    return !way.hasAny(FILTERED, EXPIRED, TESTED, SUMMARY);
  }

  /** Whether a later day's input, whose path differs only in its numbers, is in the table. */
  private boolean isOvertaken(Result input) {
    String series = NUMBERS.matcher(input.path).replaceAll("");
    return lineage.ancestry(newest.sources.numbers, input.number + 1).stream()
        .anyMatch(later -> NUMBERS.matcher(later.path).replaceAll("").equals(series));
  }

  /**
   * Its values need not come from the table to be older than those that they replace. A column that
   * is computed anew for every row does not count, or no day could be added late.
   */
  private boolean setsAChangedColumn(Result input, Result base) {
    ColumnTrace given = ColumnTrace.TABLE.extend(lineage, input::equals, steps, job);
    return given.columns().stream()
        .filter(column -> given.to(column).findAny().isPresent())
        .filter(column -> current.kept(column).findAny().isPresent())
        .anyMatch(column -> overwrites(column, UNTOUCHED) && hasChanged(column, base));
  }

  /** The greater of a current value and a plain copy of an old one undoes nothing. */
  private boolean overwrites(int column, Passage back) {
    return current
        .kept(column)
        .allMatch(
            way ->
                way.hasAny(COMPUTED) || (way.hasAny(EXTREME) && back.hasAny(COMBINED, COMPUTED)));
  }

  /** Rows that were only added or deleted leave the others' values as they were. */
  private boolean hasChanged(int column, Result base) {
    return since(base)
        .kept(column)
        .allMatch(way -> way.hasAny(REPLACED, COMBINED, EXTREME, COMPUTED));
  }

  private ColumnTrace since(Result base) {
    return since.computeIfAbsent(
        base,
        _ ->
            ColumnTrace.TABLE.extend(
                lineage, base::equals, lineage.offspring(List.of(base)), Step.of(newest)));
  }
}
