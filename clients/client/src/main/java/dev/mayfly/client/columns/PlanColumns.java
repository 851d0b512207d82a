package dev.mayfly.client.columns;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.client.columns.Origins.Origin;
import dev.mayfly.operators.planner.Plans;
import dev.mayfly.protocol.ColumnRecords;
import dev.mayfly.protocol.Passage;
import dev.mayfly.scheduler.api.ColumnOrigins;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the {@link ColumnOrigins} of a plan. */
public final class PlanColumns {
  private final List<Set<Origin>> origins;

  /** By location, one for each of its scans. */
  private final Map<String, List<Set<Long>>> picks = new HashMap<>();

  private PlanColumns(Plan written, Plan rewritten, Set<String> locations) {
    origins = Origins.of(written, locations);
    for (Plan step : Plans.steps(rewritten)) {
      if (step instanceof Plan.Scan scan) {
        picks.computeIfAbsent(scan.location(), _ -> new ArrayList<>()).add(Constants.picked(scan));
      }
    }
  }

  /**
   * Empty for a plan that is too wide or too deep.
   *
   * @param written has its joins as they were written
   * @param rewritten has its filters on its scans
   * @param locations by the path of each output that is read, the locations that hold it
   */
  public static Optional<ColumnOrigins> of(
      Plan written, Plan rewritten, Map<String, Set<String>> locations) {
    if (written.schema().size() > ColumnRecords.MOST_BYTES / Long.BYTES) {
      return Optional.empty();
    }
    try {
      return Optional.of(find(written, rewritten, locations))
          .filter(columns -> columns.loggedBytes() <= ColumnRecords.MOST_BYTES);
    } catch (StackOverflowError _) {
      return Optional.empty();
    }
  }

  private static ColumnOrigins find(
      Plan written, Plan rewritten, Map<String, Set<String>> locations) {
    Set<String> all = new HashSet<>();
    locations.values().forEach(all::addAll);
    PlanColumns plan = new PlanColumns(written, rewritten, all);
    List<String> names = Plans.names(written.schema());
    List<Long> constants = new ArrayList<>();
    Constants.written(written)
        .forEach((at, value) -> constants.add(ColumnRecords.constant(names.get(at), value)));
    List<ColumnOrigins.Source> sources = new ArrayList<>();
    // The source with the most paths goes without them.
    locations.keySet().stream()
        .sorted()
        .collect(groupingBy(locations::get, toList()))
        .entrySet()
        .stream()
        .sorted(Comparator.comparingInt(alike -> -alike.getValue().size()))
        .forEach(
            alike ->
                sources.add(
                    plan.source(alike.getKey(), sources.isEmpty() ? List.of() : alike.getValue())));
    return new ColumnOrigins(names.stream().map(ColumnRecords::name).toList(), constants, sources);
  }

  private ColumnOrigins.Source source(Set<String> locations, List<String> paths) {
    // Code that resolves a location and has no scan of it may do anything with its rows.
    List<Origin> unscanned =
        locations.stream()
            .filter(location -> !picks.containsKey(location))
            .map(location -> new Origin(location, ColumnRecords.ANY, Passage.UNKNOWN))
            .toList();
    List<Origin> ways = new ArrayList<>();
    List<Integer> to = new ArrayList<>();
    for (int at = 0; at < origins.size(); at++) {
      for (Origin way : Stream.concat(origins.get(at).stream(), unscanned.stream()).toList()) {
        if (locations.contains(way.location())) {
          ways.add(way);
          to.add(at);
        }
      }
    }
    return new ColumnOrigins.Source(
        paths.stream().map(ColumnRecords::hash).toList(),
        pickedByEveryScan(locations),
        ways.stream().map(Origin::column).toList(),
        to,
        ways.stream().map(way -> way.passage().bits()).toList());
  }

  private List<Long> pickedByEveryScan(Set<String> locations) {
    List<Set<Long>> scans =
        locations.stream()
            .flatMap(at -> picks.getOrDefault(at, List.of(Set.of())).stream())
            .toList();
    return scans.getFirst().stream()
        .filter(pick -> scans.stream().allMatch(scan -> scan.contains(pick)))
        .limit(ColumnRecords.MOST_PICKS)
        .toList();
  }
}
