package dev.mayfly.operators.planner;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.exchange.ExchangeSource;
import dev.mayfly.operators.expression.Evaluator;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.PipelineTask;
import dev.mayfly.operators.pipeline.Sink;
import dev.mayfly.operators.pipeline.Source;
import dev.mayfly.operators.row.Project;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A stage that is still being built: a source and operators, with no sink yet. */
final class Flow {
  /** A task with this many even shares of an exchange has a hot key, and is cut if it may be. */
  private static final double HOT_SHARES = 1.25;

  private final Source.Spec source;
  private final int width;
  private final Supplier<List<TaskGraph.Task>> tasks;
  private final List<Operator.Spec> operators = new ArrayList<>();
  private final List<Integer> inputs = new ArrayList<>();
  private final List<Integer> consumed = new ArrayList<>();
  private final List<String> steps = new ArrayList<>();
  private List<Type> types;
  private long minSplit;
  private double leastPart;

  /** The columns whose hash, in this order, chose each row's task; empty if that is not known. */
  private List<Integer> partitionedBy = List.of();

  /** Starts a flow of about {@code width} tasks, which are made only if it becomes a new stage. */
  Flow(
      Source.Spec source,
      List<Type> types,
      int width,
      Supplier<List<TaskGraph.Task>> tasks,
      long minSplit) {
    this.width = width;
    this.source = source;
    this.types = types;
    this.tasks = tasks;
    this.minSplit = minSplit;
  }

  List<Type> types() {
    return types;
  }

  /** Its number of tasks. If that is one, no stage made from it starts with more. */
  int width() {
    return width;
  }

  /** The most tasks that its stage can start with, once hot ones are cut. */
  long mostTasks() {
    return readsAnExchange() ? width + (long) (width / HOT_SHARES) : width;
  }

  /** The stages whose rows it takes. */
  List<Integer> consumed() {
    return consumed;
  }

  /** The memory that its operators have set aside. */
  long reservedBytes() {
    return operators.stream().mapToLong(Operator.Spec::reservedBytes).sum();
  }

  List<Integer> partitionedBy() {
    return partitionedBy;
  }

  Flow partitionBy(List<Integer> columns) {
    partitionedBy = columns;
    return this;
  }

  /** Whether rows with equal values in these columns are sure to be in one task. */
  boolean isGroupedBy(List<Integer> columns) {
    return !partitionedBy.isEmpty() && columns.containsAll(partitionedBy);
  }

  /** Adds a word to the stage's name. */
  Flow named(String step) {
    steps.add(step);
    return this;
  }

  /** Makes an earlier stage an input, and returns its number among the inputs. */
  int read(int stage) {
    inputs.add(stage);
    return consuming(stage).inputs.size() - 1;
  }

  /**
   * Notes a stage whose segments its payloads name. The planning stage between them orders them.
   */
  Flow consuming(int stage) {
    consumed.add(stage);
    return this;
  }

  /** Whether its rows stream through, so that a checkpoint has little else to save. */
  boolean canBeSplit() {
    return minSplit > 0;
  }

  /** Forbids splits, because an operator must see all of its task's rows. */
  Flow unsplittable() {
    minSplit = 0;
    return this;
  }

  /**
   * Forbids splits into pieces of less than this part of a task, since each has a cost to start.
   */
  Flow splitsIntoAtLeast(double part) {
    leastPart = part;
    return this;
  }

  Flow then(Operator.Spec operator, List<Type> result) {
    operators.add(operator);
    types = result;
    return this;
  }

  Flow project(List<Expr> exprs) {
    if (exprs.equals(Plans.identity(types))) {
      return this;
    }
    exprs.forEach(Evaluator::check);
    List<Integer> moved =
        partitionedBy.stream()
            .map(column -> exprs.indexOf(new Expr.Column(column, types.get(column))))
            .toList();
    partitionedBy = moved.contains(-1) ? List.of() : moved;
    return then(new Project.Spec(List.copyOf(exprs)), exprs.stream().map(Expr::type).toList());
  }

  /** Appends those of the expressions that are not columns yet, and returns where each one is. */
  List<Integer> addColumns(List<Expr> exprs) {
    List<Expr> all =
        Stream.concat(Plans.identity(types).stream(), exprs.stream()).distinct().toList();
    project(all);
    return exprs.stream().map(all::indexOf).toList();
  }

  TaskGraph.Stage toStage(Sink.Spec sink) {
    return new TaskGraph.Stage(
        String.join(", ", steps),
        new PipelineTask(finalSource(), operators, sink),
        inputs,
        readsAnExchange() && minSplit > 0 ? cutHot(tasks.get()) : tasks.get(),
        minSplit == 0 ? 0 : Math.max(minSplit, (long) (leastPart * ExchangeSource.SPAN)));
  }

  /** A join's other side is divided by the payloads' buckets, so the tasks must keep to them. */
  private Source.Spec finalSource() {
    return source instanceof ExchangeSource.Spec(var read, int own, _) && inputs.size() > own
        ? new ExchangeSource.Spec(read, own, false)
        : source;
  }

  private boolean readsAnExchange() {
    return source instanceof ExchangeSource.Spec;
  }

  private List<TaskGraph.Task> cutHot(List<TaskGraph.Task> whole) {
    double even = whole.stream().mapToLong(TaskGraph.Task::weight).average().orElseThrow();
    List<TaskGraph.Task> cut = new ArrayList<>();
    for (TaskGraph.Task task : whole) {
      long span = task.end() - task.start();
      long pieces =
          Math.max(
              1, Math.min((long) ((double) task.weight() / (HOT_SHARES * even)), span / minSplit));
      for (long piece = 0; piece < pieces; piece++) {
        cut.add(
            new TaskGraph.Task(
                task.start() + span * piece / pieces,
                task.start() + span * (piece + 1) / pieces,
                task.weight() / pieces,
                task.payload()));
      }
    }
    return cut;
  }
}
