package dev.mayfly.scheduler.core.state;

import static dev.mayfly.proto.RowsTaken.ALL_ROWS;
import static dev.mayfly.proto.RowsTaken.CHANGED_ROWS;
import static dev.mayfly.proto.RowsTaken.NO_ROWS;
import static dev.mayfly.proto.RowsTaken.SOME_ROWS;
import static dev.mayfly.proto.RowsTaken.UNKNOWN_ROWS;
import static java.util.function.Predicate.not;

import dev.mayfly.proto.RowsTaken;
import dev.mayfly.scheduler.core.state.Lineage.Result;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the inputs through which a job could put an older version of a path over the newest.
 *
 * <p>Every step on the way to the job is asked the same question, and an input that was made from
 * an older version is stale unless something proves it harmless. So a plan of which nothing is
 * known is guarded: to have read the newest version proves nothing.
 */
final class StaleInputs {
  private final Lineage lineage;
  private final Result newest;
  private final Set<Result> current;
  private final Set<Result> withItsRows;
  private final Set<Result> withThePathsRows;
  private final Set<Result> behindIt;
  private final List<Result> fedBack;
  private final boolean readsTheSamePaths;
  private final List<Sources> steps = new ArrayList<>();

  StaleInputs(Lineage lineage, Result newest, Sources job) {
    this.lineage = lineage;
    this.newest = newest;
    current = lineage.offspring(List.of(newest));
    withItsRows = lineage.offspring(List.of(newest), UNKNOWN_ROWS);
    withThePathsRows = lineage.offspring(lineage.at(newest.path), UNKNOWN_ROWS);
    behindIt = lineage.ancestry(newest.sources.numbers, 0);
    Set<Result> fromThePath = lineage.offspring(lineage.at(newest.path));
    fedBack =
        lineage.numbered(newest.sources.numbers).stream().filter(fromThePath::contains).toList();
    readsTheSamePaths = paths(job).equals(paths(newest.sources));
    // A job that keeps every row of the newest version loses none, whatever else went into it.
    // That an earlier step did so is not enough, since a later one may drop just those.
    if (!takes(job, ALL_ROWS, lineage.offspring(List.of(newest), ALL_ROWS))) {
      addSteps(job);
    }
  }

  private void addSteps(Sources job) {
    Set<Result> met = new HashSet<>(List.of(newest));
    for (Deque<Sources> next = new ArrayDeque<>(List.of(job)); !next.isEmpty(); ) {
      Sources step = next.pop();
      steps.add(step);
      RowsTaken matters = takes(step, UNKNOWN_ROWS, withItsRows) ? UNKNOWN_ROWS : NO_ROWS;
      lineage.numbered(step.giving(matters)).stream()
          .filter(input -> current.contains(input) && met.add(input))
          .forEach(input -> next.push(input.sources));
    }
  }

  private Set<String> paths(Sources read) {
    return lineage.numbered(read.numbers).stream()
        .map(input -> input.path)
        .collect(Collectors.toSet());
  }

  /** The newest version's inputs that were made from its own path. */
  List<Result> fedBack() {
    return fedBack;
  }

  /**
   * Whether the newest version got nothing from the path that these results did not get too. If it
   * got nothing at all, it may be a rebuild, unless the job makes it anew from the same tables.
   */
  boolean lacksNothing(long[] results) {
    List<Result> needed =
        fedBack.isEmpty() && readsTheSamePaths ? lineage.numbered(newest.sources.numbers) : fedBack;
    return !needed.isEmpty()
        && needed.stream().noneMatch(source -> source.path.equals(newest.path))
        && lineage.ancestry(results, needed.getFirst().number).containsAll(needed);
  }

  /** An old input that a step reads beside one that was made from the newest version. */
  Optional<Result> besideACurrentOne() {
    return steps.stream()
        .filter(step -> takes(step, NO_ROWS, current))
        .flatMap(this::suspectsIn)
        .filter(input -> !lacksNothing(new long[] {input.number}))
        .findFirst();
  }

  private Stream<Result> suspectsIn(Sources step) {
    if (!takes(step, UNKNOWN_ROWS, withItsRows)) {
      // It only consults the newest version, so it must read what that was made from itself.
      Set<Result> lastRound = lastRound();
      return old(step.numbers).stream().filter(not(lastRound::contains));
    }
    return old(step.giving(UNKNOWN_ROWS)).stream()
        .filter(input -> !behindIt.contains(input) && !isLookup(step, input));
  }

  /** The inputs of the steps that led from the version before to the newest. */
  private Set<Result> lastRound() {
    return lineage.base(newest.sources.numbers, newest.path).map(this::readSince).orElse(Set.of());
  }

  /** Whether an old input is only joined, and nothing that it has missed was staged as it was. */
  private boolean isLookup(Sources step, Result input) {
    if (step.takenFrom(input.number) != UNKNOWN_ROWS || input.path.equals(newest.path)) {
      return false;
    }
    return lineage
        .base(new long[] {input.number}, newest.path)
        .filter(
            base ->
                isNewEdition(input, base)
                    || (takes(step, CHANGED_ROWS, withItsRows) && wasNotUpdatedInSteps(base)))
        .isPresent();
  }

  private boolean isNewEdition(Result input, Result base) {
    return readSince(base).stream()
        .anyMatch(read -> read.path.equals(input.path) && read.number < input.number);
  }

  /** Whether the newest version only adds rows to this one, or was made from it in place. */
  private boolean wasNotUpdatedInSteps(Result base) {
    Set<Result> since = lineage.offspring(List.of(base), UNKNOWN_ROWS);
    return lineage.offspring(List.of(base), ALL_ROWS).contains(newest)
        || (since.contains(newest)
            && since.stream()
                .filter(behindIt::contains)
                .allMatch(step -> step.path.equals(newest.path)));
  }

  private Set<Result> readSince(Result base) {
    Set<Result> read = new HashSet<>(lineage.numbered(newest.sources.numbers));
    lineage.offspring(List.of(base)).stream()
        .filter(step -> !step.equals(base) && behindIt.contains(step))
        .forEach(step -> read.addAll(lineage.numbered(step.sources.numbers)));
    return read;
  }

  /**
   * Two copies of one old version, among which a step has picked rows or picks them now, if a step
   * picks from either. That both were read does not show whose rows arrived.
   */
  List<Result> rivals() {
    Map<Result, Result> originals = originals();
    Set<Result> whole = lineage.offspring(lineage.at(newest.path), ALL_ROWS);
    List<Sources> history =
        Stream.concat(behindIt.stream(), Stream.of(newest)).map(made -> made.sources).toList();
    Map<Result, Result> rivals = new HashMap<>();
    Stream.concat(history.stream(), steps.stream())
        .forEach(step -> pair(pickedBy(step).filter(whole::contains), originals, rivals));
    // Changed copies that are joined, or added to the table itself, may all be of one day.
    Set<Result> everyRow = lineage.offspring(lineage.at(newest.path), CHANGED_ROWS);
    Set<Result> versions = Set.copyOf(lineage.at(newest.path));
    if (steps.stream().limit(1).noneMatch(job -> takes(job, UNKNOWN_ROWS, versions))) {
      Stream.concat(history.stream(), steps.stream())
          .filter(step -> !takes(step, UNKNOWN_ROWS, versions))
          .forEach(step -> pair(filteredBy(step).filter(everyRow::contains), originals, rivals));
    }
    // Copies of a part may be the parts of one day. The next day then reads a current input too.
    steps.stream()
        .filter(step -> !takes(step, NO_ROWS, current))
        .forEach(step -> pair(filteredBy(step), originals, rivals));
    return steps.stream()
        .flatMap(this::pickedBy)
        .flatMap(copy -> Stream.ofNullable(rivals.get(copy)).map(rival -> List.of(copy, rival)))
        .findFirst()
        .orElse(List.of());
  }

  private Stream<Result> pickedBy(Sources step) {
    return old(step.giving(UNKNOWN_ROWS)).stream()
        .filter(copy -> !copy.path.equals(newest.path))
        .filter(copy -> step.takenFrom(copy.number).compareTo(SOME_ROWS) <= 0);
  }

  private Stream<Result> filteredBy(Sources step) {
    return pickedBy(step).filter(copy -> step.takenFrom(copy.number) == SOME_ROWS);
  }

  private static void pair(
      Stream<Result> copies, Map<Result, Result> originals, Map<Result, Result> rivals) {
    Map<Result, Result> firsts = new HashMap<>();
    for (Result copy : copies.filter(originals::containsKey).toList()) {
      Result first = firsts.putIfAbsent(originals.get(copy), copy);
      if (first != null) {
        rivals.put(first, copy);
        rivals.put(copy, first);
      }
    }
  }

  /** For each result whose rows are those of a version at the path, the newest such version. */
  private Map<Result, Result> originals() {
    Map<Result, Result> originals = new HashMap<>();
    List<Result> versions = lineage.at(newest.path);
    versions.forEach(version -> originals.put(version, version));
    for (Result copy : lineage.offspring(versions, SOME_ROWS)) {
      lineage.numbered(copy.sources.giving(SOME_ROWS)).stream()
          .flatMap(source -> Optional.ofNullable(originals.get(source)).stream())
          .max(Comparator.comparingLong(version -> version.number))
          .ifPresent(version -> originals.putIfAbsent(copy, version));
    }
    return originals;
  }

  /** Those that may hold rows of an older version, and nothing of the newest. */
  private List<Result> old(long[] numbers) {
    return lineage.numbered(numbers).stream()
        .filter(input -> withThePathsRows.contains(input) && !current.contains(input))
        .toList();
  }

  private boolean takes(Sources step, RowsTaken least, Set<Result> from) {
    return lineage.numbered(step.giving(least)).stream().anyMatch(from::contains);
  }
}
