package dev.mayfly.operators.planner;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.api.task.PlanningTask;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.Speeds;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.exchange.Contents;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.operators.planner.estimates.Levels;
import dev.mayfly.operators.planner.estimates.Sizes;
import dev.mayfly.operators.planner.inputs.Forecast;
import dev.mayfly.operators.planner.inputs.Scans;
import dev.mayfly.operators.planner.joins.HotKeys;
import dev.mayfly.operators.planner.joins.Joins;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.operators.planner.stages.Exchanges;
import dev.mayfly.operators.planner.stages.Flow;
import dev.mayfly.operators.planner.stages.Stages;
import dev.mayfly.operators.planner.stages.WorkerSize;
import dev.mayfly.operators.planner.steps.FirstRows;
import dev.mayfly.operators.planner.steps.RangeSort;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One round of planning, with all that it needs from the rounds before. The client runs the first,
 * and each later one is the task of a stage whose inputs are the exchanges to measure.
 */
final class Round implements PlanningTask {
  private static final long serialVersionUID = 1;

  /** What an operator gets of a task's memory, with two others and room to grow. */
  private static final int OPERATOR_PARTS = 9;

  /** A job whose plans have been rewritten and whose inputs are pinned. */
  record Job(
      List<Result> results, Destination.LastStage last, Tuning tuning, Costs costs, Scans scans)
      implements Serializable {}

  /**
   * One plan, and where its rows go.
   *
   * @param steps those of the plan, inputs first, or serializing a long plan would overflow a stack
   */
  record Result(List<Plan> steps, Destination destination) implements Serializable {
    Plan plan() {
      return steps.getLast();
    }
  }

  private final Job job;
  private final Stages.History history;
  private final int[] inputs;
  private final int expectedWidth;

  /** How many stages the whole plan has if nothing is measured. */
  private final int plainStages;

  private transient @Nullable TaskContext context;

  private Round(
      Job job, Stages.History history, List<Integer> inputs, int expectedWidth, int plainStages) {
    this.plainStages = plainStages;
    this.expectedWidth = expectedWidth;
    this.job = job;
    this.history = history;
    this.inputs = Plans.toArray(inputs);
  }

  /** Plans a job as far as it can be planned before it runs. */
  static List<TaskGraph.Stage> first(Job job) {
    WorkerSize size = new WorkerSize(job.costs(), job.scans().slots());
    // Compiling it all from estimates pins every scan, and finds every mistake before the submit.
    List<TaskGraph.Stage> trial =
        new Round(job, new Stages.History(size), List.of(), 0, 0)
            .run(Map.of(), Integer.MAX_VALUE, 0, () -> false);
    int width = trial.stream().mapToInt(stage -> stage.tasks().size()).max().orElse(0);
    Forecast.note(trial, job.scans()::inputs);
    job.scans().pin();
    return new Round(job, new Stages.History(size.settle()), List.of(), width, trial.size())
        .run(Map.of(), Integer.MAX_VALUE, 0, job.scans()::canWait);
  }

  @Override
  public List<TaskGraph.Stage> stages() {
    TaskContext task = Objects.requireNonNull(context);
    Map<Integer, List<Contents>> measured = new HashMap<>();
    for (int input = 0; input < inputs.length; input++) {
      measured.put(inputs[input], Contents.withDiverted(task, input));
    }
    return run(measured, MOST_TASKS, task.memoryBudget(), () -> true);
  }

  private List<TaskGraph.Stage> run(
      Map<Integer, List<Contents>> measured,
      int mostTasks,
      long taskMemory,
      BooleanSupplier mayPause) {
    Stages stages = new Stages(history, measured, mostTasks);
    Sizes sizes = new Sizes(job.scans(), job.tuning());
    // Only decisions that later rounds remember may depend on the load of the moment.
    Speeds speeds = context == null ? Speeds.CLOUD : context.speeds();
    Costs loaded = job.costs().sharing(speeds.share(), history.size().cores());
    double storeRate = speeds.storeBytesPerSecond() * speeds.share();
    Levels levels = new Levels(loaded, sizes.slots(), taskMemory / OPERATOR_PARTS, storeRate);
    Exchanges exchanges =
        new Exchanges(
            stages,
            sizes,
            job.costs(),
            levels,
            () -> mayPause.getAsBoolean() && stages.hasRoomBeside(plainStages));
    HotKeys hotKeys = new HotKeys(stages, exchanges, sizes, job.costs(), taskMemory);
    Joins joins = new Joins(stages, exchanges, hotKeys, sizes, job.costs(), taskMemory);
    FirstRows firstRows = new FirstRows(stages, exchanges, sizes, job.costs());
    BiFunction<Integer, Plan.Scan, Scans.Reading> scans = job.scans().inOrder();
    try {
      job.last().beside().forEach(stages::addBeside);
      List<Integer> writers = new ArrayList<>();
      for (int index = 0; index < job.results().size(); index++) {
        int number = index;
        Result result = job.results().get(index);
        RangeSort rangeSort = new RangeSort(result.plan(), stages, exchanges, sizes, job.costs());
        Compiler compiler =
            new Compiler(
                scan -> scans.apply(number, scan), sizes, exchanges, joins, firstRows, rangeSort);
        for (Destination.Branch branch : result.destination().branches(result.plan())) {
          Flow flow = compiler.compile(branch.rows());
          if (flow.isForked()) {
            throw new IllegalStateException("The last stage lacks the rows that left its flow");
          }
          writers.add(
              new Writers(stages, exchanges, sizes).close(flow, branch.rows(), branch.to()));
        }
      }

      job.last().after(writers, stages.keepers()).ifPresent(stages::add);
    } catch (Stages.Pause pause) {
      stages.handOver(unread -> new Round(job, history, unread, expectedWidth, plainStages));
    }
    return stages.planned();
  }

  @Override
  public int expectedWidth() {
    return expectedWidth;
  }

  @Override
  public void restore(TaskContext restored) {
    context = restored;
  }

  @Override
  public boolean step() {
    return false;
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
