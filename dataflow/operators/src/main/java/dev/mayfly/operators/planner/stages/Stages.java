package dev.mayfly.operators.planner.stages;

import dev.mayfly.api.task.PlanningTask;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.exchange.Contents;
import dev.mayfly.operators.pipeline.Sink;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects the stages of one round of planning.
 *
 * <p>A round compiles the whole plan from its start, and ends early, with {@link Pause}, where a
 * decision needs the size of something that has not run. The next round takes the earlier rounds'
 * decisions from their {@link History}, so it comes to the same stages in the same order. It skips
 * those, and goes on.
 */
public final class Stages {
  /** What earlier rounds have fixed. */
  public static final class History implements Serializable {
    private static final long serialVersionUID = 1;

    /** The job's number for each stage, in the order of closing. Planning stages lie between. */
    private final ArrayList<Integer> numbers = new ArrayList<>();

    private final ArrayList<Serializable> decisions = new ArrayList<>();
    private final WorkerSize size;
    private int jobStages;

    public History(WorkerSize size) {
      this.size = size;
    }

    public WorkerSize size() {
      return size;
    }
  }

  /** Ends a round. */
  public static final class Pause extends RuntimeException {
    private static final long serialVersionUID = 1;

    private Pause() {
      super(null, null, false, false);
    }
  }

  /** Merges are optional, so they must leave room for the stages that a job needs. */
  private static final int LAST_MERGING_STAGE = 32;

  // The scheduler's limits for one job.
  private static final int MOST_STAGES = 256;
  private static final int MOST_JOB_TASKS = 250_000;

  /**
   * One choice to measure can add this many, for hot keys, levels of mergers and their planning.
   */
  private static final int MOST_STAGES_TO_MEASURE = 32;

  private final History history;
  private final Map<Integer, List<Contents>> measured;
  private final int mostTasks;
  private final List<TaskGraph.Stage> planned = new ArrayList<>();
  private final Set<Integer> unread = new LinkedHashSet<>();
  private final List<Integer> keepers = new ArrayList<>();
  private int tasks;
  private int closed;
  private int decided;

  /** Starts a round that knows the sizes of these stages, and may plan this many tasks. */
  public Stages(History history, Map<Integer, List<Contents>> measured, int mostTasks) {
    this.history = history;
    this.measured = measured;
    this.mostTasks = mostTasks;
  }

  /** Whether a job may start with these. A round pauses only where the rest will fit too. */
  public static boolean fit(List<TaskGraph.Stage> first) {
    return first.size() <= MOST_STAGES
        && first.stream().mapToLong(stage -> stage.tasks().size()).sum() <= MOST_JOB_TASKS;
  }

  /** Whether measuring once more is sure to leave room for this many further stages. */
  public boolean hasRoomBeside(int needed) {
    return history.jobStages + MOST_STAGES_TO_MEASURE + needed <= MOST_STAGES;
  }

  /** The stages that are new in this round. */
  public List<TaskGraph.Stage> planned() {
    return planned;
  }

  /** The closed stages that store parts of a materialized view, or the record of a load. */
  public List<Integer> keepers() {
    return List.copyOf(keepers);
  }

  /** Ends a flow with a sink, and returns the stage's number. */
  public int close(Flow flow, Sink.Spec sink) {
    return close(flow, sink, null);
  }

  /** The same, with a stage that may merge what the flow writes. */
  int close(Flow flow, Sink.Spec sink, TaskGraph.@Nullable Stage merging) {
    if (closed == history.numbers.size()) {
      if (tasks > 0 && tasks + flow.mostTasks() >= mostTasks) {
        throw new Pause();
      }
      flow.branches().forEach(branch -> history.size.note(branch, sink));
      planned.add(history.size.appliedTo(flow.toStage(sink), flow.onlyScans()));
      tasks += planned.getLast().tasks().size();
      history.numbers.add(history.jobStages++);
      if (merging != null && history.jobStages < LAST_MERGING_STAGE) {
        // A merge takes the worker of a task that gives way to it.
        planned.add(merging.withMemoryMb(planned.getLast().memoryMb()));
        history.jobStages++;
      }
    }
    int number = history.numbers.get(closed++);
    flow.consumed().forEach(unread::remove);
    unread.add(number);
    if (flow.keepsParts()) {
      keepers.add(number);
    }
    return number;
  }

  /** Adds a keeper that reads no stage. Only the first round makes it. */
  public void addBeside(Supplier<TaskGraph.Stage> stage) {
    if (closed == history.numbers.size()) {
      planned.add(stage.get());
      history.numbers.add(history.jobStages++);
    }
    keepers.add(history.numbers.get(closed++));
  }

  /** Ends the round with a stage that is no flow's. */
  public void add(TaskGraph.Stage last) {
    planned.add(history.size.appliedTo(last, false));
  }

  /** Makes a decision once, and returns the same in every later round. It must close no stage. */
  @SuppressWarnings("unchecked")
  public // Each round asks for the same decisions in the same order.
  <T extends Serializable> T decide(Supplier<T> decision) {
    if (decided == history.decisions.size()) {
      history.decisions.add(decision.get());
    }
    return (T) history.decisions.get(decided++);
  }

  /**
   * What an exchange holds, which no closed stage reads yet. It pauses if that has still to run.
   */
  public Measured measure(Sent sent) {
    List<Contents> segments = new ArrayList<>(sent.stored());
    for (int stage : sent.stages()) {
      List<Contents> known = measured.get(stage);
      if (known == null) {
        throw new Pause();
      }
      known.stream().filter(each -> each.isDiverted() == sent.diverted()).forEach(segments::add);
    }
    return new Measured(segments, sent.part());
  }

  /** Tells later rounds that a stage has written files, and no exchange. */
  public void neverMeasure(int stage) {
    unread.remove(stage);
  }

  /** Lets later rounds measure these stages, although a closed one has read them. */
  public void keepMeasuring(List<Integer> stages) {
    unread.addAll(stages);
  }

  /** After a pause, adds the stage that will plan the next round from all that is still unread. */
  public void handOver(Function<List<Integer>, PlanningTask> nextRound) {
    List<Integer> inputs = List.copyOf(unread);
    if (planned.isEmpty() && measured.keySet().containsAll(inputs)) {
      throw new IllegalStateException(
          "A round of planning added no stage, and the next would know no more. This is a bug.");
    }
    history.jobStages++;
    add(
        new TaskGraph.Stage(
            "plan the rest from measured sizes",
            nextRound.apply(inputs),
            inputs,
            List.of(new TaskGraph.Task(0, 1)),
            0));
  }
}
