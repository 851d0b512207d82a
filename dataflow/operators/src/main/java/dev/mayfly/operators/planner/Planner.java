package dev.mayfly.operators.planner;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.formats.OutputFormat;
import dev.mayfly.operators.table.TableSink;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Turns a logical plan into stages of resumable tasks. */
public final class Planner {
  private Planner() {}

  /**
   * Pins the inputs, rewrites the plan and sizes its tasks.
   *
   * @throws BadInputException if an input is missing or a function will not serialize
   * @throws IllegalArgumentException if the engine lacks a function or a cast that the plan needs
   */
  public static TaskGraph plan(Output output, Catalog catalog) throws IOException {
    Schema schema = output.plan().schema();
    OutputFormat format = OutputFormat.parse(output.format());
    format.check(schema, output.options());
    Sizes sizes = new Sizes(catalog, output.tuning());
    Stages stages = new Stages(sizes);
    try {
      Plan plan = new JoinOrder(sizes).apply(FilterPushdown.apply(output.plan()));
      plan = new JoinRewrites(sizes).apply(ColumnPruning.apply(plan));
      Flow flow = new Compiler(sizes, stages).compile(ColumnPruning.apply(plan));
      stages.close(flow.named("write"), new TableSink.Spec(schema, format, output.options()));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    List<TaskGraph.OutputColumn> columns =
        schema.columns().stream()
            .map(column -> new TaskGraph.OutputColumn(column.name(), column.type().toString()))
            .toList();
    return new TaskGraph(stages.all(), format.extension(), columns);
  }
}
