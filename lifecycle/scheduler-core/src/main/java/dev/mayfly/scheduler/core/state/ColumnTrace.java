package dev.mayfly.scheduler.core.state;

import static dev.mayfly.proto.RowsTaken.UNKNOWN_ROWS;
import static dev.mayfly.protocol.ColumnRecords.ANY;

import dev.mayfly.proto.ColumnRecord;
import dev.mayfly.proto.ColumnSource;
import dev.mayfly.protocol.ColumnRecords;
import dev.mayfly.protocol.Passage;
import dev.mayfly.scheduler.core.state.Lineage.Result;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The ways from a table's columns to those of a result, through any number of jobs. */
final class ColumnTrace {
  /** One way from a column of the table. */
  record Way(int column, Passage passage) {
    Way then(Passage next) {
      return new Way(column, passage.then(next));
    }
  }

  /** A job, or the result that it made. */
  record Step(Sources sources, ColumnRecord columns) {
    static Step of(Result result) {
      return new Step(result.sources, result.columns);
    }
  }

  /** Further ways to one column count as unknown, which bounds the work. */
  private static final int MOST_WAYS = 64;

  private static final Way UNKNOWN = new Way(ANY, Passage.UNKNOWN);

  /** From the table to itself. */
  static final ColumnTrace TABLE = new ColumnTrace();

  /** By the name of the result's column. A result with no record has the one column ANY. */
  private final Map<Integer, Set<Way>> ways = new LinkedHashMap<>();

  private final Set<Way> toAny = new LinkedHashSet<>();

  private ColumnTrace() {}

  /**
   * Extends this trace from the results for which it holds to a later step.
   *
   * @param between the results through which a way may lead
   */
  ColumnTrace extend(Lineage lineage, Predicate<Result> holds, Set<Result> between, Step end) {
    Map<Result, ColumnTrace> traces = new HashMap<>();
    SortedSet<Result> steps = new TreeSet<>(Comparator.comparingLong(result -> result.number));
    for (Deque<Sources> next = new ArrayDeque<>(List.of(end.sources())); !next.isEmpty(); ) {
      for (Result input : lineage.numbered(next.pop().giving(UNKNOWN_ROWS))) {
        if (holds.test(input)) {
          traces.put(input, this);
        } else if (between.contains(input) && steps.add(input)) {
          next.push(input.sources);
        }
      }
    }
    steps.forEach(step -> traces.put(step, through(lineage, Step.of(step), traces)));
    return through(lineage, end, traces);
  }

  private static ColumnTrace through(Lineage lineage, Step step, Map<Result, ColumnTrace> inputs) {
    ColumnTrace made = new ColumnTrace();
    List<Integer> names = step.columns().getNamesList();
    (names.isEmpty() ? List.of(ANY) : names)
        .forEach(name -> made.ways.put(name, new LinkedHashSet<>()));
    for (Result input : lineage.numbered(step.sources().giving(UNKNOWN_ROWS))) {
      ColumnTrace read = inputs.get(input);
      if (read != null) {
        made.take(read, ColumnRecords.sourceAt(step.columns(), input.path), names);
      }
    }
    made.all().forEach(way -> add(new Way(way.column(), Passage.UNKNOWN), made.toAny));
    return made;
  }

  private void take(ColumnTrace input, Optional<ColumnSource> how, List<Integer> names) {
    if (how.isEmpty()) {
      if (input.to(ANY).findAny().isPresent()) {
        ways.values().forEach(column -> column.add(UNKNOWN));
      }
      return;
    }
    ColumnSource source = how.get();
    for (int at = 0; at < source.getFromCount(); at++) {
      Passage passage = new Passage(source.getPassage(at));
      Set<Way> column = Objects.requireNonNull(ways.get(names.get(source.getTo(at))));
      input.to(source.getFrom(at)).forEach(way -> add(way.then(passage), column));
    }
  }

  private static void add(Way way, Set<Way> ways) {
    ways.add(ways.size() < MOST_WAYS ? way : UNKNOWN);
  }

  Set<Integer> columns() {
    return ways.keySet();
  }

  /** A column that the result is not known to have may be any, as in a file with no header. */
  Stream<Way> to(int column) {
    if (ways.isEmpty()) {
      return Stream.of(new Way(column, Passage.UNTOUCHED));
    }
    return ways.getOrDefault(column, toAny).stream();
  }

  Stream<Way> all() {
    return ways.values().stream().flatMap(Set::stream);
  }

  /** What happens to the table's own column of this name on its ways to the result's. */
  Stream<Passage> kept(int column) {
    return to(column).filter(way -> way.column() == column).map(Way::passage);
  }

  /** The same, with the ways from any column that may have been that one. */
  Stream<Passage> returned(int column) {
    return to(column)
        .filter(way -> way.column() == column || !ways.containsKey(way.column()))
        .map(Way::passage);
  }
}
