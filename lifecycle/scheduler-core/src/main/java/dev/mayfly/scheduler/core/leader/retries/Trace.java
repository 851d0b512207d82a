package dev.mayfly.scheduler.core.leader.retries;

import dev.mayfly.scheduler.core.state.outputs.Lineage;
import dev.mayfly.scheduler.core.state.outputs.Result;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What was found by following some results back through their sources.
 *
 * @param met the wanted results, at which the search stopped
 * @param onTheWay the other results that were made from one of those, oldest first
 * @param passed all the other results that were reached, oldest first
 * @param unknown a result that may have been made from a wanted one, for all that the log knows
 * @param steps how many links were followed
 */
record Trace(
    Set<Result> met,
    Set<Result> onTheWay,
    List<Result> passed,
    Optional<Result> unknown,
    long steps) {
  /** No wanted result may have a number below {@code floor}. */
  static Trace back(
      Lineage lineage, Collection<Result> from, long floor, Predicate<Result> wanted) {
    return back(lineage, from, floor, wanted, Set.of());
  }

  /** The same, given some results that are known not to be made from a wanted one. */
  static Trace back(
      Lineage lineage,
      Collection<Result> from,
      long floor,
      Predicate<Result> wanted,
      Collection<Result> clear) {
    Set<Result> met = new LinkedHashSet<>();
    Set<Result> seen = new HashSet<>(clear);
    List<Result> passed = new ArrayList<>();
    long steps = 0;
    for (Deque<Result> next = new ArrayDeque<>(from); !next.isEmpty(); steps++) {
      Result result = next.remove();
      if (wanted.test(result)) {
        met.add(result);
      } else if (result.number() >= floor && seen.add(result)) {
        passed.add(result);
        next.addAll(lineage.sourcesOf(result));
      }
    }
    Optional<Result> unknown =
        passed.stream()
            .filter(each -> each.hasUnlistedSources() || lineage.hasDroppedSourceOf(each, floor))
            .findFirst();
    Trace trace = new Trace(met, new LinkedHashSet<>(), passed, unknown, steps);
    passed.sort(Comparator.comparingLong(Result::number));
    for (Result result : met.isEmpty() ? List.<Result>of() : passed) {
      if (lineage.sourcesOf(result).stream().anyMatch(trace::leadsBack)) {
        trace.onTheWay.add(result);
      }
    }
    return trace;
  }

  /** Whether a result is a wanted one, or is known to be made from one. */
  boolean leadsBack(Result result) {
    return met.contains(result) || onTheWay.contains(result);
  }

  /** Names a result in a message. */
  static String name(Result result) {
    return "%s of '%s'"
        .formatted(
            result.version() > 0 ? "version " + result.version() : "an earlier version",
            result.path());
  }
}
