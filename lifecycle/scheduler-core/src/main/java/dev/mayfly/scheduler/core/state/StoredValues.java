package dev.mayfly.scheduler.core.state;

import static dev.mayfly.protocol.ColumnRecords.columnOf;
import static dev.mayfly.protocol.ColumnRecords.constantIn;
import static dev.mayfly.protocol.Passage.COMBINED;
import static dev.mayfly.protocol.Passage.COMPUTED;
import static dev.mayfly.protocol.Passage.EXTREME;
import static dev.mayfly.protocol.Passage.UNITED;

import dev.mayfly.proto.ColumnRecord;
import dev.mayfly.proto.ColumnSource;
import dev.mayfly.protocol.ColumnRecords;
import dev.mayfly.protocol.Passage;
import dev.mayfly.scheduler.core.state.Lineage.Result;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Columns that have one value in all of a result, such as the day of staged rows. A plan that picks
 * rows by such a value reads only the results that have it, as it would by a folder's name.
 */
final class StoredValues {
  private StoredValues() {}

  /**
   * The inputs that give a plan no row. Another must hold the value that it picks, which shows that
   * the plans spell values alike.
   */
  static Set<Result> passedOver(ColumnRecord plan, List<Result> inputs) {
    Set<Result> passedOver = new HashSet<>();
    bySource(plan, inputs)
        .forEach(
            (source, alike) ->
                source.getPicksList().forEach(pick -> passedOver.addAll(without(pick, alike))));
    return passedOver;
  }

  private static List<Result> without(long pick, List<Result> alike) {
    if (alike.stream().noneMatch(input -> input.columns.getConstantsList().contains(pick))) {
      return List.of();
    }
    return alike.stream()
        .filter(input -> constantIn(input.columns, columnOf(pick)).orElse(pick) != pick)
        .toList();
  }

  /** Whether two results have other constants, as two days' have. */
  static boolean differ(Result one, Result other) {
    return !Set.copyOf(one.columns.getConstantsList())
        .equals(Set.copyOf(other.columns.getConstantsList()));
  }

  /** A plan's record, with the constants that it copies from a table of one output. */
  static ColumnRecord withCopied(ColumnRecord plan, List<Result> inputs) {
    ColumnRecord.Builder result = plan.toBuilder();
    bySource(plan, inputs)
        .forEach(
            (source, alike) -> {
              for (int at = 0; alike.size() == 1 && at < source.getFromCount(); at++) {
                int to = plan.getNames(source.getTo(at));
                if (!new Passage(source.getPassage(at))
                    .hasAny(UNITED, COMBINED, EXTREME, COMPUTED)) {
                  constantIn(alike.getFirst().columns, source.getFrom(at))
                      .ifPresent(its -> result.addConstants(ColumnRecords.renamed(its, to)));
                }
              }
            });
    return result.build();
  }

  private static Map<ColumnSource, List<Result>> bySource(ColumnRecord plan, List<Result> inputs) {
    Map<ColumnSource, List<Result>> alike = new LinkedHashMap<>();
    for (Result input : inputs) {
      ColumnRecords.sourceAt(plan, input.path)
          .ifPresent(source -> alike.computeIfAbsent(source, _ -> new ArrayList<>()).add(input));
    }
    return alike;
  }
}
