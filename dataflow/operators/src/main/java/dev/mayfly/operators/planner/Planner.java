package dev.mayfly.operators.planner;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.formats.OutputFormat;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.operators.planner.estimates.Sizes;
import dev.mayfly.operators.planner.inputs.FolderFilters;
import dev.mayfly.operators.planner.inputs.Listings;
import dev.mayfly.operators.planner.inputs.Previews;
import dev.mayfly.operators.planner.inputs.Scans;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.operators.planner.rewrites.ColumnPruning;
import dev.mayfly.operators.planner.rewrites.ImpliedFilters;
import dev.mayfly.operators.planner.rewrites.NestedKeys;
import dev.mayfly.operators.planner.rewrites.Repeats;
import dev.mayfly.operators.planner.rewrites.Rewrites;
import dev.mayfly.operators.planner.stages.Stages;
import dev.mayfly.operators.table.TableSink;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns a logical plan into stages of resumable tasks. */
public final class Planner {
  private Planner() {}

  /**
   * Pins the inputs, rewrites the plan and sizes its tasks. Where a size is worth measuring, the
   * last stage is one that plans the rest.
   *
   * @throws BadInputException if an input is missing or a function will not serialize
   * @throws IllegalArgumentException if the engine lacks a function or a cast that the plan needs
   */
  public static TaskGraph plan(Output output, Catalog catalog) throws IOException {
    return plan(output, catalog, Costs.of(catalog.speeds()));
  }

  /** Plans for workers and a store with other costs. */
  public static TaskGraph plan(Output output, Catalog catalog, Costs costs) throws IOException {
    return planFirstThatFits(Stream.of(output), catalog, costs);
  }

  /**
   * Plans the first of several ways to write one job that stays within the limits on a job's
   * stages, tasks and depth, or else the last. All of them see the same files.
   */
  public static TaskGraph planFirstThatFits(Stream<Output> ways, Catalog catalog, Costs costs)
      throws IOException {
    return planDelivery(ways.map(way -> new Delivery(way, filesOf(way))), catalog, costs);
  }

  /** What to compute, and where its rows go. */
  public record Delivery(Output output, Destination destination) {}

  /** The same, for rows that go elsewhere than to an output's files. */
  public static TaskGraph planDelivery(Stream<Delivery> ways, Catalog catalog, Costs costs)
      throws IOException {
    return firstThatFits(ways.map(way -> List.of(wayOf(way))), null, catalog, costs);
  }

  /** Plans one job for several results. It has the first one's tuning. */
  public static TaskGraph planTogether(
      List<Delivery> results, Destination.LastStage last, Catalog catalog, Costs costs)
      throws IOException {
    return firstThatFits(
        Stream.of(results.stream().map(Planner::wayOf).toList()), last, catalog, costs);
  }

  private static Way wayOf(Delivery result) {
    return new Way(
        result.output(), true, (plan, _) -> new LastRewrite.Result(plan, result.destination()));
  }

  /** Plans one result, with a last pass that also says where the rows go. */
  public static TaskGraph planRewriting(
      Stream<Output> ways, LastRewrite last, Catalog catalog, Costs costs) throws IOException {
    return firstThatFits(ways.map(way -> List.of(new Way(way, false, last))), null, catalog, costs);
  }

  private record Way(Output output, boolean groupsFirst, LastRewrite last) {}

  private static TaskGraph firstThatFits(
      Stream<List<Way>> ways, Destination.@Nullable LastStage shared, Catalog catalog, Costs costs)
      throws IOException {
    try (Listings listings = new Listings(catalog)) {
      Iterator<List<Way>> rest = ways.iterator();
      while (true) {
        try {
          Planned planned = plan(rest.next(), shared, listings, catalog.slots(), costs);
          if (Stages.fit(planned.graph().stages()) || !rest.hasNext()) {
            planned.rewritten().forEach(result -> reportScans(result.plan(), catalog));
            return planned.graph();
          }
        } catch (StackOverflowError tooDeep) {
          if (!rest.hasNext()) {
            throw tooDeep;
          }
        }
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } catch (StackOverflowError e) {
      throw new BadInputException(
          "the job has too many steps, one above another, to be planned. Divide it into two jobs.");
    }
  }

  /** Says which folders the plan reads, so that a change in another does not stop a retry. */
  private static void reportScans(Plan rewritten, Catalog catalog) {
    for (Plan step : Plans.steps(rewritten)) {
      if (step instanceof Plan.Scan scan && scan.index() == null) {
        catalog.willScan(
            scan.location(), FolderFilters.of(scan, TableOptions.parse(scan.options())));
      }
    }
  }

  private record Planned(List<Round.Result> rewritten, TaskGraph graph) {}

  private static Planned plan(
      List<Way> ways,
      Destination.@Nullable LastStage shared,
      Listings listings,
      int slots,
      Costs costs)
      throws IOException {
    Output output = ways.getFirst().output();
    Schema schema = output.plan().schema();
    OutputFormat format = OutputFormat.parse(output.format());
    List<Previews> previews = new ArrayList<>();
    List<Plan> typed = new ArrayList<>();
    for (Way way : ways) {
      previews.add(listings.newPreviews());
      typed.add(Rewrites.typed(NestedKeys.apply(way.output().plan()), previews.getLast()));
    }
    listings.start(typed.stream().map(Rewrites::withFiltersOnScans).toList());
    Scans scans = new Scans(listings, previews, slots, output.tuning());
    Sizes sizes = new Sizes(scans, output.tuning());
    List<Round.Result> results = new ArrayList<>();
    for (int index = 0; index < ways.size(); index++) {
      Way way = ways.get(index);
      Plan plan =
          new Rewrites(way.groupsFirst() ? sizes : sizes.forKeptParts(), costs, listings)
              .apply(typed.get(index));
      LastRewrite.Result result =
          way.last().apply(plan, new PlanInputs(listings, previews.get(index), sizes));
      results.add(new Round.Result(Plans.steps(result.plan()), result.destination()));
    }
    Destination.LastStage last = shared == null ? results.getFirst().destination().last() : shared;
    List<TaskGraph.Stage> stages =
        Round.first(new Round.Job(results, last, output.tuning(), costs, scans));
    List<TaskGraph.OutputColumn> columns =
        schema.columns().stream()
            .map(column -> new TaskGraph.OutputColumn(column.name(), column.type().toString()))
            .toList();
    return new Planned(results, new TaskGraph(stages, format.extension(), columns));
  }

  private static Destination filesOf(Output output) {
    Schema schema = output.plan().schema();
    OutputFormat format = OutputFormat.parse(output.format());
    format.check(schema, output.options());
    return new Destination.Files(new TableSink.Spec(schema, format, output.options()));
  }

  /** A plan's scans. No row that fails the conditions of each can change its result. */
  public static List<Plan.Scan> scansOf(Plan plan) {
    return Plans.scans(withConditionsOnScans(plan)).stream()
        .map(scan -> scan.withConditions(scan.conditions().stream().distinct().toList()))
        .toList();
  }

  /** The same plan, with such scans. */
  public static Plan withConditionsOnScans(Plan plan) {
    return Rewrites.withFiltersOnScans(ImpliedFilters.apply(Repeats.apply(plan)));
  }

  /** A plan's scans, each with only the columns that can change its result. */
  public static List<Plan.Scan> prunedScansOf(Plan plan) {
    return Plans.scans(ColumnPruning.apply(Repeats.apply(plan)));
  }

  /** The same rows, which are computed once however many steps read them. */
  public static Plan computedOnce(Plan plan) {
    return new Plan.Shared(Repeats.apply(NestedKeys.apply(plan)));
  }
}
