package dev.mayfly.cli.jobs;

import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.cli.text.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** A planned job, as {@code --explain} shows it. */
record Explanation(List<Stage> stages, List<TaskGraph.OutputColumn> columns) {
  /** One stage, and the numbers of those that it reads. */
  record Stage(int number, int tasks, List<Integer> reads, String work) {}

  static Explanation of(TaskGraph graph) {
    List<Stage> stages = new ArrayList<>();
    for (TaskGraph.Stage stage : graph.stages()) {
      stages.add(new Stage(stages.size(), stage.tasks().size(), stage.inputs(), stage.name()));
    }
    return new Explanation(stages, graph.columns());
  }

  List<String> lines() {
    Table table = new Table().row("STAGE", "TASKS", "READS", "WORK");
    for (Stage stage : stages) {
      String reads = stage.reads().stream().map(String::valueOf).collect(Collectors.joining(","));
      table.row(stage.number(), stage.tasks(), reads.isEmpty() ? "-" : reads, stage.work());
    }
    List<String> lines = new ArrayList<>(table.lines());
    lines.add(
        columns.stream()
            .map(column -> column.name() + " " + column.type())
            .collect(Collectors.joining(", ", "output: ", "")));
    return lines;
  }
}
