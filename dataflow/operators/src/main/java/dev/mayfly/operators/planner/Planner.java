package dev.mayfly.operators.planner;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.formats.OutputFormat;
import dev.mayfly.operators.pipeline.Sink;
import dev.mayfly.operators.table.TableSink;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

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
    try (Listings listings = new Listings(catalog)) {
      return plan(output, listings, catalog, costs);
    }
  }

  private static TaskGraph plan(Output output, Listings listings, Catalog catalog, Costs costs)
      throws IOException {
    Schema schema = output.plan().schema();
    OutputFormat format = OutputFormat.parse(output.format());
    format.check(schema, output.options());
    Scans scans = new Scans(listings, catalog.slots(), output.tuning());
    Sizes sizes = new Sizes(scans, output.tuning());
    Sink.Spec sink = new TableSink.Spec(schema, format, output.options());
    List<TaskGraph.Stage> stages;
    try {
      Plan plan = new Rewrites(sizes, costs, listings).apply(output.plan());
      stages = Round.first(new Round.Job(plan, sink, output.tuning(), costs, scans));
      TableUses.report(output.plan(), plan, catalog);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    List<TaskGraph.OutputColumn> columns =
        schema.columns().stream()
            .map(column -> new TaskGraph.OutputColumn(column.name(), column.type().toString()))
            .toList();
    return new TaskGraph(stages, format.extension(), columns);
  }
}
