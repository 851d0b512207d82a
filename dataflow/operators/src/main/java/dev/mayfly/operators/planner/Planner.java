package dev.mayfly.operators.planner;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.formats.OutputFormat;
import dev.mayfly.operators.pipeline.Sink;
import dev.mayfly.operators.table.TableSink;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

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
    try (Listings listings = new Listings(catalog)) {
      Iterator<Output> rest = ways.iterator();
      while (true) {
        try {
          Planned planned = plan(rest.next(), listings, catalog.slots(), costs);
          if (Stages.fit(planned.graph().stages()) || !rest.hasNext()) {
            TableUses.report(planned.written(), planned.rewritten(), catalog);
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

  private record Planned(Plan written, Plan rewritten, TaskGraph graph) {}

  private static Planned plan(Output output, Listings listings, int slots, Costs costs)
      throws IOException {
    Schema schema = output.plan().schema();
    OutputFormat format = OutputFormat.parse(output.format());
    format.check(schema, output.options());
    Scans scans = new Scans(listings, slots, output.tuning());
    Sizes sizes = new Sizes(scans, output.tuning());
    Sink.Spec sink = new TableSink.Spec(schema, format, output.options());
    Plan plan = new Rewrites(sizes, costs, listings).apply(output.plan());
    List<TaskGraph.Stage> stages =
        Round.first(new Round.Job(plan, sink, output.tuning(), costs, scans));
    List<TaskGraph.OutputColumn> columns =
        schema.columns().stream()
            .map(column -> new TaskGraph.OutputColumn(column.name(), column.type().toString()))
            .toList();
    return new Planned(output.plan(), plan, new TaskGraph(stages, format.extension(), columns));
  }
}
