package dev.mayfly.operators.planner.stages;

import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.exchange.ExchangeSource;
import dev.mayfly.operators.pipeline.Branches;
import dev.mayfly.operators.pipeline.Sink;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Makes one stage of several pipes. */
final class BranchedStages {
  private static final int MOST_NAMED = 4;

  private BranchedStages() {}

  static TaskGraph.Stage of(List<Pipe> pipes, Sink.Spec sink) {
    List<Integer> inputs =
        pipes.stream().flatMap(pipe -> pipe.inputs().stream()).distinct().toList();
    List<Branches.Branch> branches = new ArrayList<>();
    List<TaskGraph.Task> tasks = new ArrayList<>();
    for (Pipe pipe : pipes) {
      pipe.start().forEach(task -> tasks.add(Branches.taskOf(branches.size(), task)));
      int[] places = pipe.inputs().stream().mapToInt(inputs::indexOf).toArray();
      branches.add(new Branches.Branch(pipe.code(sink), places));
    }
    long minSplit = pipes.stream().mapToLong(Pipe::minSplit).min().orElseThrow();
    return new TaskGraph.Stage(
        name(pipes), new Branches(branches), inputs, weighedAlike(tasks), minSplit);
  }

  /** The reader of an unmeasured exchange would weigh as much as its span, which is a terabyte. */
  private static List<TaskGraph.Task> weighedAlike(List<TaskGraph.Task> tasks) {
    long usual =
        (long)
            tasks.stream()
                .mapToLong(TaskGraph.Task::weight)
                .filter(weight -> weight > 0)
                .average()
                .orElse(0);
    return tasks.stream()
        .map(
            task ->
                task.weight() == 0 && task.end() - task.start() > ExchangeSource.SPAN >> 16
                    ? new TaskGraph.Task(
                        task.start(), task.end(), usual, task.payload(), task.uncut())
                    : task)
        .toList();
  }

  /** The branches' own steps in brackets, and then those with which they all end. */
  private static String name(List<Pipe> pipes) {
    List<String> first = pipes.getFirst().steps();
    int shared = first.size();
    for (Pipe pipe : pipes) {
      List<String> steps = pipe.steps().reversed();
      int same = 0;
      while (same < Math.min(shared, steps.size() - 1)
          && steps.get(same).equals(first.reversed().get(same))) {
        same++;
      }
      shared = same;
    }
    int common = shared;
    List<String> own =
        pipes.stream()
            .map(pipe -> String.join(", ", pipe.steps().subList(0, pipe.steps().size() - common)))
            .filter(steps -> !steps.isEmpty())
            .toList();
    List<String> name = new ArrayList<>(first.subList(first.size() - common, first.size()));
    if (!own.isEmpty()) {
      String end = own.size() > MOST_NAMED ? " + " + (own.size() - MOST_NAMED) + " more)" : ")";
      name.addFirst(own.stream().limit(MOST_NAMED).collect(Collectors.joining(" + ", "(", end)));
    }
    return String.join(", ", name);
  }
}
