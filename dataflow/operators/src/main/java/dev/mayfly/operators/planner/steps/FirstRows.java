package dev.mayfly.operators.planner.steps;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.api.task.Finding;
import dev.mayfly.formats.TableFiles;
import dev.mayfly.formats.file.UsedFields;
import dev.mayfly.operators.expression.Evaluator;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.operators.planner.estimates.Sizes;
import dev.mayfly.operators.planner.inputs.Scans;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.operators.planner.stages.Exchanges;
import dev.mayfly.operators.planner.stages.Flow;
import dev.mayfly.operators.planner.stages.Sent;
import dev.mayfly.operators.planner.stages.Stages;
import dev.mayfly.operators.row.Filter;
import dev.mayfly.operators.sort.Sort;
import dev.mayfly.operators.table.Head;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Plans a limit that takes a table's first rows. It scans the start of the table in short waves of
 * more and more tasks, and plans the next only if those before found too few rows. Each task stops
 * once it has enough by itself.
 */
public final class FirstRows {
  private static final int GROWTH = 32;

  /** A task of a wave reads this part of what is cheap enough to plan unmeasured. */
  private static final int PARTS_OF_A_GUESS = 32;

  private final Stages stages;
  private final Exchanges exchanges;
  private final Sizes sizes;
  private final long taskBytes;

  public FirstRows(Stages stages, Exchanges exchanges, Sizes sizes, Costs costs) {
    this.stages = stages;
    this.exchanges = exchanges;
    this.sizes = sizes;
    this.taskBytes = Math.max(TableFiles.MIN_SPLIT, costs.guessedBytes() / PARTS_OF_A_GUESS);
  }

  /** Compiles a sort that {@link Plan.Sort#keepsTableOrder}. */
  public Flow compile(Plan.Sort sort, Function<Plan.Scan, Scans.Reading> scans) {
    Plan.Scan scan = sort.input().streamedScan().orElseThrow();
    List<Type> types = sort.schema().types();
    Scans.Reading table = scans.apply(scan);
    boolean spelledRightly = table.showsEveryColumn();
    Flow flow = gather(sort, table, spelledRightly);
    List<SortKey> place =
        IntStream.range(types.size(), flow.types().size())
            .mapToObj(column -> new SortKey(column, false, false))
            .toList();
    flow.then(new Sort.Spec(flow.types(), place, sort.offset(), sort.end()), flow.types());
    // The tasks may stop before the row in which the client met a JSON key.
    List<Finding.ColumnFound> excused =
        Stream.concat(
                Plans.names(scan.schema()).stream(), UsedFields.of(Scans.unfiltered(scan)).stream())
            .filter(_ -> spelledRightly)
            .map(column -> new Finding.ColumnFound(scan.location(), column))
            .toList();
    return head(flow, new Head.Spec(sort.limit(), 0, excused))
        .project(Plans.identity(types))
        .named("limit")
        .unsplittable();
  }

  /**
   * Brings enough rows to one task, each with its place in the table. If a column may be
   * misspelled, any part of the table may be the only one that has it, so none is held back.
   */
  private Flow gather(Plan.Sort sort, Scans.Reading table, boolean spelledRightly) {
    List<Sent> waves = new ArrayList<>();
    long found = 0;
    for (int tasks = 1;
        spelledRightly && found < sort.end() && isWorthAWave(sort, table, tasks);
        tasks *= GROWTH) {
      Flow wave = firstOfEach(sort, table.front(tasks, taskBytes), waves.size());
      // Splits would spread it over every idle slot.
      Sent sent = exchanges.sendAnywhere(wave.unsplittable(), sizes.bytes(sort));
      waves.add(sent);
      found += stages.decide(() -> stages.measure(sent).rows());
    }
    if (waves.isEmpty() || found < sort.end()) {
      Flow rest =
          firstOfEach(
              sort, spelledRightly ? table.rest() : table.restUntilColumnsAreMet(), waves.size());
      if (waves.isEmpty() && rest.width() == 1) {
        return rest;
      }
      waves.add(exchanges.sendAnywhere(rest, sizes.bytes(sort)));
    }
    return exchanges.share(waves, 1);
  }

  private boolean isWorthAWave(Plan.Sort sort, Scans.Reading table, int tasks) {
    return sort.limit() != Plan.Sort.NO_LIMIT
        && tasks <= sizes.slots()
        && exchanges.measures(stages.decide(() -> table.canHoldBack(tasks * taskBytes)));
  }

  private static Flow firstOfEach(Plan.Sort sort, Flow scan, int wave) {
    return head(stream(sort.input(), scan), new Head.Spec(sort.end(), wave, List.of()))
        .named("first " + sort.end());
  }

  private static Flow head(Flow flow, Head.Spec spec) {
    return flow.then(spec, Stream.concat(flow.types().stream(), Head.PLACE.stream()).toList());
  }

  /** Adds the filters and projections of a plan to the flow of its one scan. */
  static Flow stream(Plan plan, Flow scan) {
    return switch (plan) {
      case Plan.Filter filter -> {
        Evaluator.check(filter.condition());
        Flow flow = stream(filter.input(), scan);
        yield flow.then(new Filter.Spec(filter.condition()), flow.types());
      }
      case Plan.Project project -> stream(project.input(), scan).project(project.exprs());
      default -> scan;
    };
  }
}
