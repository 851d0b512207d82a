package dev.mayfly.client.columns;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.client.columns.Origins.Origin;
import dev.mayfly.operators.planner.Plans;
import dev.mayfly.proto.ColumnRecord;
import dev.mayfly.proto.ColumnSource;
import dev.mayfly.protocol.ColumnRecords;
import dev.mayfly.protocol.Passage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Writes the {@link ColumnRecord} of a plan. */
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
   * It says nothing of a plan that is too wide or too deep.
   *
   * @param written has its joins as they were written
   * @param rewritten has its filters on its scans
   * @param locations by the path of each output that is read, the locations that hold it
   */
  public static ColumnRecord of(Plan written, Plan rewritten, Map<String, Set<String>> locations) {
    if (written.schema().size() > ColumnRecords.MOST_BYTES / Long.BYTES) {
      return ColumnRecord.getDefaultInstance();
    }
    try {
      ColumnRecord record = record(written, rewritten, locations);
      return ColumnRecords.isValid(record) ? record : ColumnRecord.getDefaultInstance();
    } catch (StackOverflowError _) {
      return ColumnRecord.getDefaultInstance();
    }
  }

  private static ColumnRecord record(
      Plan written, Plan rewritten, Map<String, Set<String>> locations) {
    Set<String> all = new HashSet<>();
    locations.values().forEach(all::addAll);
    PlanColumns plan = new PlanColumns(written, rewritten, all);
    List<String> names = Plans.names(written.schema());
    ColumnRecord.Builder record = ColumnRecord.newBuilder();
    names.forEach(name -> record.addNames(ColumnRecords.name(name)));
    Constants.written(written)
        .forEach((at, value) -> record.addConstants(ColumnRecords.constant(names.get(at), value)));
    locations.keySet().stream()
        .sorted()
        .collect(groupingBy(locations::get, toList()))
        .entrySet()
        .stream()
        .sorted(Comparator.comparingInt(alike -> -alike.getValue().size()))
        .forEach(
            alike -> {
              ColumnSource.Builder source = plan.source(alike.getKey());
              // The source with the most paths goes without them.
              if (record.getSourcesCount() > 0) {
                alike.getValue().forEach(path -> source.addPaths(ColumnRecords.hash(path)));
              }
              record.addSources(source);
            });
    return record.build();
  }

  private ColumnSource.Builder source(Set<String> locations) {
    ColumnSource.Builder source = ColumnSource.newBuilder();
    List<Set<Long>> scans =
        locations.stream()
            .flatMap(at -> picks.getOrDefault(at, List.of(Set.of())).stream())
            .toList();
    scans.getFirst().stream()
        .filter(pick -> scans.stream().allMatch(scan -> scan.contains(pick)))
        .limit(ColumnRecords.MOST_PICKS)
        .forEach(source::addPicks);
    // Code that resolves a location and has no scan of it may do anything with its rows.
    List<Origin> unscanned =
        locations.stream()
            .filter(location -> !picks.containsKey(location))
            .map(location -> new Origin(location, ColumnRecords.ANY, Passage.UNKNOWN))
            .toList();
    for (int to = 0; to < origins.size(); to++) {
      for (Origin way : Stream.concat(origins.get(to).stream(), unscanned.stream()).toList()) {
        if (locations.contains(way.location())) {
          source.addFrom(way.column()).addTo(to).addPassage(way.passage().bits());
        }
      }
    }
    return source;
  }
}
