package dev.mayfly.operators.planner;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.aggregate.PartialAggregation;
import dev.mayfly.operators.exchange.Buckets;
import dev.mayfly.operators.exchange.ExchangeSource;
import dev.mayfly.operators.exchange.Inlet;
import dev.mayfly.operators.exchange.PartKeeper;
import dev.mayfly.operators.expression.Comparing;
import dev.mayfly.operators.expression.Evaluator;
import dev.mayfly.operators.join.JoinSpec;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.PipelineTask;
import dev.mayfly.operators.pipeline.Sink;
import dev.mayfly.operators.pipeline.Source;
import dev.mayfly.operators.row.Filter;
import dev.mayfly.operators.row.FlatMap;
import dev.mayfly.operators.row.Project;
import dev.mayfly.operators.table.ChosenFiles;
import dev.mayfly.operators.table.TableSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A stage that is still being built: a source and operators, with no sink yet. */
final class Flow {
  /** A task with this many even shares of an exchange has a hot key, and is cut if it may be. */
  private static final double HOT_SHARES = 1.25;

  /**
   * Where some rows left a flow, to be joined in a later stage.
   *
   * @param operators how many the flow had once its own rows were joined
   * @param reservedBytes what that later join may set aside
   * @param rest starts the flow of those rows, joined, given the number of the stage that they left
   */
  private record Fork(
      int operators, int inputs, int steps, long reservedBytes, IntFunction<Flow> rest) {}

  private Source.Spec source;
  private final int width;
  private final Supplier<List<TaskGraph.Task>> tasks;
  private final List<Operator.Spec> operators = new ArrayList<>();
  private final List<Integer> inputs = new ArrayList<>();
  private final List<Integer> consumed = new ArrayList<>();
  private final List<String> steps = new ArrayList<>();
  private List<Type> types;
  private long minSplit;
  private double leastPart;
  private int spreadTasks;
  private long leastSpreadWeight;
  private @Nullable Fork fork;
  private Scans.@Nullable Reading table;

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
    return readsAnExchange() ? width + (long) (Math.max(width, spreadTasks) / HOT_SHARES) : width;
  }

  /** The stages whose rows it takes. */
  List<Integer> consumed() {
    return consumed;
  }

  /** The memory that its operators have set aside. */
  long reservedBytes() {
    long own = reservedFrom(0);
    return fork == null
        ? own
        : Math.max(own, fork.reservedBytes() + reservedFrom(fork.operators()));
  }

  private long reservedFrom(int operator) {
    return operators.stream().skip(operator).mapToLong(Operator.Spec::reservedBytes).sum();
  }

  /** Notes that its source is all of this table. */
  Flow scanning(Scans.Reading reading) {
    table = reading;
    return this;
  }

  /** Has its scan read only the files whose paths an exchange holds. */
  void chooseFiles(String pathColumn, Inlet paths) {
    source = new ChosenFiles((TableSource.Spec) source, pathColumn, paths);
    table = null;
  }

  /** The table that its source reads whole. */
  Optional<Scans.Reading> scanned() {
    return Optional.ofNullable(table);
  }

  /** Whether it filters or totals its rows, with no table of its own and none of a job's code. */
  boolean onlyReduces(Sink.Spec sink) {
    return operators.stream()
            .noneMatch(
                spec ->
                    spec.needsMemory() || spec.reservedBytes() > 0 || spec instanceof FlatMap.Spec)
        && (sink instanceof PartialAggregation.Spec
            || operators.stream().anyMatch(Filter.Spec.class::isInstance));
  }

  /** The table that streams through it, unless some of those rows have left it. */
  Optional<Scans.Reading> table() {
    return Optional.ofNullable(fork == null && canBeSplit() ? table : null);
  }

  /** Does to the rows of another flow, which has no inputs, all that it does to its source's. */
  Flow repeatOn(Flow other) {
    return repeatOn(other, 0, 0, steps.size());
  }

  private Flow repeatOn(Flow other, int firstOperator, int firstInput, int firstStep) {
    int places = other.inputs.size() - firstInput;
    List<Integer> repeated = inputs.subList(firstInput, inputs.size());
    other.readBesideOthers(repeated);
    other.consuming(repeated.stream().filter(consumed::contains).toList());
    other.steps.addAll(steps.subList(firstStep, steps.size()));
    for (Operator.Spec spec : operators.subList(firstOperator, operators.size())) {
      other.operators.add(spec instanceof JoinSpec join ? join.movedBy(places) : spec);
    }
    other.types = types;
    return other;
  }

  /** Notes that rows have left it, which must also get whatever it is given from now on. */
  Flow forked(long reservedBytes, IntFunction<Flow> rest) {
    fork = new Fork(operators.size(), inputs.size(), steps.size(), reservedBytes, rest);
    return this;
  }

  boolean keepsParts() {
    return operators.stream().anyMatch(PartKeeper.Spec.class::isInstance);
  }

  boolean isForked() {
    return fork != null;
  }

  /** Once it is this stage, the flow of the rows that left it, which needs the same sink. */
  Flow rest(int stage) {
    Fork at = Objects.requireNonNull(fork);
    return repeatOn(at.rest().apply(stage), at.operators(), at.inputs(), at.steps());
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

  /** Makes earlier stages inputs, and returns the first one's number among the inputs. */
  int read(List<Integer> stages) {
    return consuming(stages).readBesideOthers(stages);
  }

  /** The same, where another flow takes their rows, and may need them measured until then. */
  int readBesideOthers(List<Integer> stages) {
    inputs.addAll(stages);
    return inputs.size() - stages.size();
  }

  /** Notes stages whose segments its payloads name. The planning stage between them orders them. */
  Flow consuming(List<Integer> stages) {
    consumed.addAll(stages);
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

  /**
   * Has hot keys cut so as to keep this many tasks busy, though not in pieces of less than a
   * weight.
   */
  Flow spreadOver(int slots, long leastWeight) {
    spreadTasks = Math.min(slots, Buckets.MOST);
    leastSpreadWeight = leastWeight;
    return this;
  }

  Flow then(Operator.Spec operator, List<Type> result) {
    if (operator instanceof Filter.Spec(Expr next)
        && operators.size() > (fork == null ? 0 : fork.operators())
        && operators.getLast() instanceof Filter.Spec(Expr last)
        && goTogether(last, next)) {
      operators.set(operators.size() - 1, new Filter.Spec(Exprs.and(List.of(last, next))));
    } else {
      operators.add(operator);
    }
    types = result;
    return this;
  }

  /** Such as the two ends of a range, which one pass can test. */
  private static boolean goTogether(Expr first, Expr second) {
    return Comparing.isPlain(first)
        && Comparing.isPlain(second)
        && Exprs.columns(List.of(first, second)).cardinality() == 1;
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
    return then(
        new Project.Spec(List.copyOf(types), List.copyOf(exprs)),
        exprs.stream().map(Expr::type).toList());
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
    if (spreadTasks > 0) {
      even =
          Math.max(
              (double) leastSpreadWeight, even * Math.min(1, (double) whole.size() / spreadTasks));
    }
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
