package dev.mayfly.tables;

import dev.mayfly.api.task.PlanningTask;
import dev.mayfly.api.task.Segment;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.planner.Destination;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.tables.commit.Rewritten;
import dev.mayfly.tables.commit.StatementsCommit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What follows the writers of a job's statements. If some change single rows, only their tallies
 * show which files must be written again, so a task plans that, and the commit after it.
 *
 * @param statements for each, what becomes of the files that it changes, or null if it changes none
 */
record Ending(StatementsCommit commit, List<@Nullable ChangedFiles> statements)
    implements Destination.LastStage {
  @Override
  public List<Supplier<TaskGraph.Stage>> beside() {
    return commit.stagesBeside();
  }

  @Override
  public Optional<TaskGraph.Stage> after(List<Integer> writers, List<Integer> keepers) {
    if (statements.stream().allMatch(Objects::isNull)) {
      return new IntoTable.Committing(commit).after(writers, keepers);
    }
    return Optional.of(
        new TaskGraph.Stage(
            "choose the files to rewrite",
            new Choice(this, writers, keepers),
            writers,
            List.of(new TaskGraph.Task(0, 1)),
            0));
  }

  private List<TaskGraph.Stage> stagesAfter(
      List<Integer> writers, List<Integer> keepers, TaskContext context) throws IOException {
    int ownNumber = Collections.max(writers) + 1;
    List<TaskGraph.Stage> stages = new ArrayList<>();
    List<Integer> firsts = new ArrayList<>();
    List<Integer> others = new ArrayList<>();
    List<Rewritten> byStatement = new ArrayList<>();
    int input = 0;
    for (ChangedFiles changed : statements) {
      int earlier = others.size();
      firsts.add(writers.get(input));
      List<String> absorbed = List.of();
      if (changed != null) {
        List<Segment> segments = new ArrayList<>(context.input(input));
        for (int branch = 1; branch < changed.branches(); branch++) {
          others.add(writers.get(++input));
          segments.addAll(context.input(input));
        }
        ChangedFiles.Rewrite rewrite = changed.rewrite(context, segments).orElse(null);
        if (rewrite != null) {
          stages.add(rewrite.stage());
          others.add(ownNumber + stages.size());
          absorbed = rewrite.absorbed();
        }
      }
      input++;
      byStatement.add(
          new Rewritten(
              IntStream.range(earlier, others.size())
                  .mapToObj(at -> statements.size() + at)
                  .toList(),
              absorbed));
    }
    stages.add(
        commit.with(byStatement).asStage(Plans.concat(firsts, Plans.concat(others, keepers))));
    return stages;
  }

  private static final class Choice implements PlanningTask {
    private static final long serialVersionUID = 1;

    private final Ending ending;
    private final int[] writers;
    private final ArrayList<Integer> keepers;
    private transient @Nullable TaskContext context;
    private transient @Nullable List<TaskGraph.Stage> stages;

    Choice(Ending ending, List<Integer> writers, List<Integer> keepers) {
      this.keepers = new ArrayList<>(keepers);
      this.ending = ending;
      this.writers = writers.stream().mapToInt(Integer::intValue).toArray();
    }

    @Override
    public void restore(TaskContext attempt) {
      context = attempt;
    }

    @Override
    public boolean step() throws IOException {
      stages =
          ending.stagesAfter(
              IntStream.of(writers).boxed().toList(), keepers, Objects.requireNonNull(context));
      return false;
    }

    @Override
    public List<TaskGraph.Stage> stages() {
      return Objects.requireNonNull(stages);
    }

    @Override
    public long position() {
      return 0;
    }

    @Override
    public void snapshot(Snapshot snapshot) {
      // It finishes in its first step, and has nothing to save before that.
    }
  }
}
