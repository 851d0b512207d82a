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
import static java.util.stream.Collectors.toSet;

import dev.mayfly.protocol.Passage;
import dev.mayfly.scheduler.core.state.ColumnTrace.Step;
import dev.mayfly.scheduler.core.state.ColumnTrace.Way;
import dev.mayfly.scheduler.core.state.Lineage.Result;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Judges a job that takes rows from a table's newest version, and also from an input that was made
 * from an older one. It passes only if no other row can take the place of a current one, and no old
 * value that of a newer one.
 */
final class LostUpdates {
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
      return !passesByLevels(step, input, base, job.sources());
    }
    ColumnTrace held =
        ColumnTrace.TABLE.extend(
            lineage, version -> version.path.equals(newest.path), fromTheTable, Step.of(input));
    ColumnTrace old = held.extend(lineage, input::equals, steps, job);
    Optional<Result> earlier = steps.stream().filter(made -> made.sources.equals(step)).findFirst();
    if (earlier.isPresent()) {
      // A later step may drop rows by a column that the old input gave. A mere flag is not kept.
      ColumnTrace after = ColumnTrace.TABLE.extend(lineage, earlier.get()::equals, steps, job);
      Set<Integer> given = givenOnlyBy(input, Step.of(earlier.get()));
      if (passesByLevels(step, input, base, step)
          && after.all().map(Way::column).collect(toSet()).containsAll(given)
          && old.columns().stream().flatMap(old::returned).findAny().isEmpty()) {
        return false;
      }
      if (!given.isEmpty() && !after.all().map(Way::passage).allMatch(LostUpdates::keepsEveryRow)) {
        return true;
      }
    }
    boolean givesRows = step.takenFrom(input.number).compareTo(SOME_ROWS) >= 0;
    return !keepsCurrentRows()
        || old.columns().stream()
            .anyMatch(
                column ->
                    old.returned(column).anyMatch(back -> undoes(column, back, givesRows, base)))
        || (isOvertaken(input) && setsAChangedColumn(input, base));
  }

  /** The columns of a step that have values from an input, and not those of the newest version. */
  private Set<Integer> givenOnlyBy(Result input, Step step) {
    ColumnTrace given = ColumnTrace.TABLE.extend(lineage, input::equals, steps, step);
    ColumnTrace kept = ColumnTrace.TABLE.extend(lineage, newest::equals, steps, step);
    return given.columns().stream()
        .filter(column -> given.to(column).findAny().isPresent())
        .filter(column -> kept.kept(column).findAny().isEmpty())
        .collect(toSet());
  }

  /** Whether a step only joins the input, and every current row gets as far as the keeper. */
  private boolean passesByLevels(Sources step, Result input, Result base, Sources keeper) {
    return step.takenFrom(input.number) == UNKNOWN_ROWS
        && lineage.numbered(keeper.giving(CHANGED_ROWS)).stream()
            .anyMatch(lineage.offspring(List.of(newest), CHANGED_ROWS)::contains)
        && onlyItsRowsChanged(base);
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
    if (overwrites(column, back, base) && hasChanged(column, base)) {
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
    // Some current rows are dropped. A summary that is joined to others is a score for new rows.
    return givesRows
        || (!back.hasAny(SUMMARY)
            && kept.stream().anyMatch(way -> way.hasAny(RENEWED, FILTERED) && way.hasAny(UNITED)));
  }

  private static boolean keepsEveryRow(Passage way) {
    return !way.hasAny(FILTERED, EXPIRED, TESTED, SUMMARY);
  }

  /** Whether something that was staged from the table later has already gone into it. */
  private boolean isOvertaken(Result input) {
    return lineage.ancestry(newest.sources.numbers, input.number + 1).stream()
        .anyMatch(later -> fromTheTable.contains(later) && !later.path.equals(newest.path));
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
        .anyMatch(column -> overwrites(column, UNTOUCHED, base) && hasChanged(column, base));
  }

  /** A plain copy of an old value is never greater than one that has only grown since. */
  private boolean overwrites(int column, Passage back, Result base) {
    return current
        .kept(column)
        .allMatch(
            way ->
                way.hasAny(COMPUTED)
                    || (way.hasAny(EXTREME)
                        && (back.hasAny(COMBINED, COMPUTED) || !hasOnlyGrown(column, base))));
  }

  private boolean hasOnlyGrown(int column, Result base) {
    return since(base)
        .kept(column)
        .anyMatch(way -> keepsEveryRow(way) && !way.hasAny(COMBINED, COMPUTED));
  }

  /** Rows that were only added or deleted leave the others' values as they were. */
  private boolean hasChanged(int column, Result base) {
    List<Passage> ways = since(base).kept(column).toList();
    Predicate<Passage> changes = way -> way.hasAny(REPLACED, COMBINED, EXTREME, COMPUTED);
    return ways.stream().allMatch(changes)
        || (ways.stream().anyMatch(changes) && ways.stream().noneMatch(LostUpdates::keepsEveryRow));
  }

  private ColumnTrace since(Result base) {
    return since.computeIfAbsent(
        base,
        _ ->
            ColumnTrace.TABLE.extend(
                lineage, base::equals, lineage.offspring(List.of(base)), Step.of(newest)));
  }
}
