package dev.mayfly.operators.planner.stages;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.aggregate.PartialAggregation;
import dev.mayfly.operators.exchange.Inlet;
import dev.mayfly.operators.exchange.PartKeeper;
import dev.mayfly.operators.expression.Evaluator;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Sink;
import dev.mayfly.operators.pipeline.Source;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.operators.row.Filter;
import dev.mayfly.operators.row.FlatMap;
import dev.mayfly.operators.row.Project;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stage that is still being built, with no sink yet. It is usually one {@link Pipe}. After a
 * union it has several, and each of them gets whatever is added.
 */
public final class Flow {
  /**
   * Where some rows left a flow, to be joined in a later stage.
   *
   * @param at how far the flow was once its own rows were joined
   * @param reservedBytes what that later join may set aside
   * @param rest starts the flow of those rows, joined, given the number of the stage that they left
   */
  private record Fork(Pipe.Mark at, long reservedBytes, IntFunction<Flow> rest) {}

  private final List<Pipe> pipes;
  private @Nullable Fork fork;

  /** Rows that are equal in these columns are in one pipe. It is empty if that is not known. */
  private List<Integer> apartBy = List.of();

  /** Starts a flow of about {@code width} tasks, which are made only if it becomes a new stage. */
  public Flow(
      Source.Spec source,
      List<Type> types,
      int width,
      Supplier<List<TaskGraph.Task>> tasks,
      long minSplit) {
    this(List.of(new Pipe(source, types, width, tasks, minSplit)));
  }

  private Flow(List<Pipe> pipes) {
    this.pipes = pipes;
  }

  /** One stage with the tasks of all these flows, in turn. It can be split only if all can. */
  public static Flow together(List<Flow> flows) {
    if (flows.stream().anyMatch(Flow::isForked)) {
      throw new IllegalStateException("A stage's diverted rows must all be of one flow");
    }
    return new Flow(flows.stream().flatMap(flow -> flow.pipes.stream()).toList());
  }

  /** A flow for each of its pipes. */
  public List<Flow> branches() {
    return pipes.stream().map(pipe -> new Flow(List.of(pipe))).toList();
  }

  /** Notes that rows which are equal in these columns are all in the same branch. */
  public Flow apartBy(List<Integer> columns) {
    apartBy = columns;
    return this;
  }

  /** Whether it has several branches, which a step that works on these keys can take one by one. */
  public boolean isApartBy(List<Integer> keys) {
    return pipes.size() > 1 && !apartBy.isEmpty() && keys.containsAll(apartBy);
  }

  /** Has a step take each branch alone. It must leave the columns that part them where they are. */
  public Flow eachBranch(UnaryOperator<Flow> step) {
    List<Flow> results = branches().stream().map(step).toList();
    return together(results)
        .apartBy(
            Stream.concat(apartBy.stream(), results.stream().flatMap(each -> each.apartBy.stream()))
                .distinct()
                .toList());
  }

  /** Another flow whose tasks compute the same rows. It leaves its inputs to be measured. */
  public Flow copy() {
    return new Flow(List.of(only().copy()));
  }

  private Pipe only() {
    if (pipes.size() > 1) {
      throw new IllegalStateException("The flow has several branches");
    }
    return pipes.getFirst();
  }

  public List<Type> types() {
    return pipes.getFirst().types();
  }

  /** Its number of tasks. If that is one, no stage made from it starts with more. */
  public int width() {
    return pipes.stream().mapToInt(Pipe::width).sum();
  }

  /** The most tasks that its stage can start with, once hot ones are cut. */
  public long mostTasks() {
    return pipes.stream().mapToLong(Pipe::mostTasks).sum();
  }

  /** The stages whose rows it takes. */
  List<Integer> consumed() {
    return pipes.stream().flatMap(pipe -> pipe.consumed().stream()).toList();
  }

  /** The most memory that the operators of one of its tasks have set aside. */
  public long reservedBytes() {
    long own = pipes.stream().mapToLong(pipe -> pipe.reservedFrom(0)).max().orElseThrow();
    return fork == null
        ? own
        : Math.max(own, fork.reservedBytes() + only().reservedFrom(fork.at().operators()));
  }

  /** Notes that its source is all of this table. */
  public Flow scanning(WholeTable reading) {
    only().scan(reading);
    return this;
  }

  /** Has its scan read only the files whose paths an exchange holds. */
  public void chooseFiles(String pathColumn, Inlet paths) {
    only().chooseFiles(pathColumn, paths);
  }

  /** The table that its one source reads whole. */
  Optional<WholeTable> scanned() {
    return pipes.size() == 1 ? only().scanned() : Optional.empty();
  }

  /** Whether each of its sources reads a table whole. */
  boolean onlyScans() {
    return pipes.stream().allMatch(pipe -> pipe.scanned().isPresent());
  }

  private Stream<Operator.Spec> operators() {
    return pipes.stream().flatMap(pipe -> pipe.operators().stream());
  }

  /** Whether it filters or totals its rows, with no table of its own and none of a job's code. */
  boolean onlyReduces(Sink.Spec sink) {
    return operators()
            .noneMatch(
                spec ->
                    spec.needsMemory() || spec.reservedBytes() > 0 || spec instanceof FlatMap.Spec)
        && (sink instanceof PartialAggregation.Spec
            || operators().anyMatch(Filter.Spec.class::isInstance));
  }

  /** The table that streams through it, unless some of those rows have left it. */
  public Optional<WholeTable> table() {
    return fork == null && canBeSplit() ? scanned() : Optional.empty();
  }

  /** Does to the rows of another flow, which has no inputs, all that it does to its source's. */
  public Flow repeatOn(Flow other) {
    return repeatOn(other, new Pipe.Mark(0, 0, only().steps().size()));
  }

  private Flow repeatOn(Flow other, Pipe.Mark from) {
    other.pipes.forEach(pipe -> only().repeatOn(pipe, from));
    return other.apartBy(List.of());
  }

  /** Notes that rows have left it, which must also get whatever it is given from now on. */
  public Flow forked(long reservedBytes, IntFunction<Flow> rest) {
    fork = new Fork(only().mark(), reservedBytes, rest);
    return this;
  }

  public boolean keepsParts() {
    return operators().anyMatch(PartKeeper.Spec.class::isInstance);
  }

  public boolean isForked() {
    return fork != null;
  }

  /** Once it is this stage, the flow of the rows that left it, which needs the same sink. */
  Flow rest(int stage) {
    Fork left = Objects.requireNonNull(fork);
    return repeatOn(left.rest().apply(stage), left.at());
  }

  /** The columns whose hash, in this order, chose each row's task; empty if that is not known. */
  public List<Integer> partitionedBy() {
    return pipes.size() == 1 ? only().partitionedBy() : List.of();
  }

  /** Says so of one pipe. Rows of several are never partitioned. */
  public Flow partitionBy(List<Integer> columns) {
    pipes.forEach(pipe -> pipe.partitionBy(pipes.size() == 1 ? columns : List.of()));
    return this;
  }

  /** Whether rows with equal values in these columns are sure to be in one task. */
  public boolean isGroupedBy(List<Integer> columns) {
    return !partitionedBy().isEmpty() && columns.containsAll(partitionedBy());
  }

  /** Notes that a hot key has the rows of several tasks, which only a split can share out. */
  public Flow skewed() {
    pipes.forEach(Pipe::markSkewed);
    return this;
  }

  /** Whether a step that can't be split may take each group where it is. */
  public boolean holdsEachGroup(List<Integer> columns) {
    return isGroupedBy(columns) && !only().isSkewed();
  }

  /** The order of each task's rows, as far as it is known. */
  public Pipe.Order order() {
    return pipes.size() == 1 ? only().order() : Pipe.Order.NONE;
  }

  public Flow inOrder(Pipe.Order order) {
    only().order(order);
    return this;
  }

  /** Adds a word to the stage's name. */
  public Flow named(String step) {
    pipes.forEach(pipe -> pipe.steps().add(step));
    return this;
  }

  /** Makes earlier stages inputs, and returns the first one's number among the inputs. */
  int read(List<Integer> stages) {
    return consuming(stages).readBesideOthers(stages);
  }

  /** The same, where another flow takes their rows, and may need them measured until then. */
  public int readBesideOthers(List<Integer> stages) {
    int first = pipes.stream().mapToInt(pipe -> pipe.inputs().size()).max().orElseThrow();
    for (Pipe pipe : pipes) {
      // All get the same operator, so the stages must have the same numbers in each.
      pipe.inputs().addAll(Collections.nCopies(first - pipe.inputs().size(), stages.getFirst()));
      pipe.inputs().addAll(stages);
    }
    return first;
  }

  /** Notes stages whose segments its payloads name. The planning stage between them orders them. */
  Flow consuming(List<Integer> stages) {
    pipes.forEach(pipe -> pipe.consumed().addAll(stages));
    return this;
  }

  /** Whether its rows stream through, so that a checkpoint has little else to save. */
  public boolean canBeSplit() {
    return pipes.stream().allMatch(pipe -> pipe.minSplit() > 0);
  }

  /** Forbids splits, because an operator must see all of its task's rows. */
  public Flow unsplittable() {
    pipes.forEach(pipe -> pipe.forbidSplits(false));
    return this;
  }

  /** Forbids splits because they cost too much, though hot tasks still start in pieces. */
  Flow unsplittableOnceCut() {
    pipes.forEach(pipe -> pipe.forbidSplits(true));
    return this;
  }

  /**
   * Forbids splits into pieces of less than this part of a task, since each has a cost to start.
   */
  public Flow splitsIntoAtLeast(double part) {
    pipes.forEach(pipe -> pipe.splitIntoAtLeast(part));
    return this;
  }

  /**
   * Has hot keys cut so as to keep this many tasks busy, though not in pieces of less than a
   * weight.
   */
  public Flow spreadOver(int slots, long leastWeight) {
    pipes.forEach(pipe -> pipe.spreadOver(slots, leastWeight));
    return this;
  }

  public Flow then(Operator.Spec operator, List<Type> result) {
    pipes.forEach(pipe -> pipe.add(operator, result));
    return apartBy(operator instanceof Filter.Spec ? apartBy : List.of());
  }

  public Flow project(List<Expr> exprs) {
    if (exprs.equals(Plans.identity(types()))) {
      return this;
    }
    exprs.forEach(Evaluator::check);
    Project.Spec project = new Project.Spec(List.copyOf(types()), List.copyOf(exprs));
    pipes.forEach(pipe -> pipe.project(project));
    return apartBy(Pipe.moved(apartBy, project));
  }

  /** Appends those of the expressions that are not columns yet, and returns where each one is. */
  public List<Integer> addColumns(List<Expr> exprs) {
    List<Expr> all =
        Stream.concat(Plans.identity(types()).stream(), exprs.stream()).distinct().toList();
    project(all);
    return exprs.stream().map(all::indexOf).toList();
  }

  TaskGraph.Stage toStage(Sink.Spec sink) {
    if (pipes.size() > 1) {
      return BranchedStages.of(pipes, sink);
    }
    Pipe pipe = only();
    return new TaskGraph.Stage(
        String.join(", ", pipe.steps()),
        pipe.code(sink),
        pipe.inputs(),
        pipe.start(),
        pipe.minSplit());
  }
}
