package dev.mayfly.operators.planner.stages;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.exchange.ExchangeSource;
import dev.mayfly.operators.exchange.Inlet;
import dev.mayfly.operators.expression.Comparing;
import dev.mayfly.operators.join.JoinSpec;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.PipelineTask;
import dev.mayfly.operators.pipeline.Sink;
import dev.mayfly.operators.pipeline.Source;
import dev.mayfly.operators.planner.estimates.Levels;
import dev.mayfly.operators.row.Filter;
import dev.mayfly.operators.row.Project;
import dev.mayfly.operators.sort.Ranges;
import dev.mayfly.operators.table.ChosenFiles;
import dev.mayfly.operators.table.TableSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One branch of a {@link Flow}: a source, its tasks and their operators. */
public final class Pipe {
  /** A task with this many even shares of an exchange has a hot key, and is cut if it may be. */
  private static final double HOT_SHARES = 1.25;

  /** How far a pipe had been built. */
  record Mark(int operators, int inputs, int steps) {}

  /** Whether each task has one range of an order. */
  public enum Ranging {
    NONE,
    /** Rows that tie in it may be in several. */
    PARTS_PEERS,
    KEEPS_PEERS
  }

  /** The order of each task's rows. */
  public record Order(List<SortKey> keys, Ranging ranging) {
    static final Order NONE = new Order(List.of(), Ranging.NONE);
  }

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
  private boolean skewed;
  private Order order = Order.NONE;

  /** The least piece into which a hot task is cut before it starts, or zero. */
  private long minCut;

  /** No filter is combined with one before this place. */
  private int marked;

  private @Nullable WholeTable table;

  /** The columns whose hash, in this order, chose each row's task; empty if that is not known. */
  private List<Integer> partitionedBy = List.of();

  Pipe(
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
    this.minCut = minSplit;
  }

  /** One whose tasks compute the same rows. Its tasks must be those of an exchange. */
  Pipe copy() {
    Pipe copy = new Pipe(source, types, width, tasks, minSplit);
    copy.minCut = minCut;
    copy.operators.addAll(operators);
    copy.inputs.addAll(inputs);
    copy.steps.addAll(steps);
    return copy;
  }

  List<Type> types() {
    return types;
  }

  int width() {
    return width;
  }

  long mostTasks() {
    return readsAnExchange() ? width + (long) (Math.max(width, spreadTasks) / HOT_SHARES) : width;
  }

  List<Integer> inputs() {
    return inputs;
  }

  List<Integer> consumed() {
    return consumed;
  }

  List<String> steps() {
    return steps;
  }

  List<Operator.Spec> operators() {
    return List.copyOf(operators);
  }

  /** The memory that its operators have set aside, from one on. */
  long reservedFrom(int operator) {
    return operators.stream().skip(operator).mapToLong(Operator.Spec::reservedBytes).sum();
  }

  void scan(WholeTable reading) {
    table = reading;
  }

  void chooseFiles(String pathColumn, Inlet paths) {
    source = new ChosenFiles((TableSource.Spec) source, pathColumn, paths);
    table = null;
  }

  Optional<WholeTable> scanned() {
    return Optional.ofNullable(table);
  }

  Mark mark() {
    marked = operators.size();
    return new Mark(marked, inputs.size(), steps.size());
  }

  /** Does to another pipe's rows all that it has done since a mark. */
  void repeatOn(Pipe other, Mark from) {
    int places = other.inputs.size() - from.inputs();
    List<Integer> repeated = inputs.subList(from.inputs(), inputs.size());
    other.inputs.addAll(repeated);
    other.consumed.addAll(repeated.stream().filter(consumed::contains).toList());
    other.steps.addAll(steps.subList(from.steps(), steps.size()));
    for (Operator.Spec spec : operators.subList(from.operators(), operators.size())) {
      other.operators.add(
          switch (spec) {
            case JoinSpec join -> join.movedBy(places);
            case Ranges ranges -> ranges.movedBy(places);
            default -> spec;
          });
    }
    other.types = types;
    other.order = Order.NONE;
  }

  List<Integer> partitionedBy() {
    return partitionedBy;
  }

  void partitionBy(List<Integer> columns) {
    partitionedBy = columns;
  }

  boolean isSkewed() {
    return skewed;
  }

  void markSkewed() {
    skewed = true;
  }

  Order order() {
    return order;
  }

  void order(Order known) {
    order = known;
  }

  /** The narrowest range that a split may leave, or zero. */
  long minSplit() {
    return minSplit == 0 ? 0 : Math.max(minSplit, (long) (leastPart * ExchangeSource.SPAN));
  }

  void forbidSplits(boolean cutsFirst) {
    minSplit = 0;
    minCut = cutsFirst ? minCut : 0;
  }

  void splitIntoAtLeast(double part) {
    leastPart = part;
  }

  void spreadOver(int slots, long leastWeight) {
    spreadTasks = Math.min(slots, Levels.MOST_TASKS);
    leastSpreadWeight = leastWeight;
  }

  /** Only a filter is taken to keep the order. */
  void add(Operator.Spec operator, List<Type> result) {
    if (operator instanceof Filter.Spec(Expr next)
        && operators.size() > marked
        && operators.getLast() instanceof Filter.Spec(Expr last)
        && goTogether(last, next)) {
      operators.set(operators.size() - 1, new Filter.Spec(Exprs.and(List.of(last, next))));
    } else {
      operators.add(operator);
    }
    order = operator instanceof Filter.Spec ? order : Order.NONE;
    types = result;
  }

  /** Such as the two ends of a range, which one pass can test. */
  private static boolean goTogether(Expr first, Expr second) {
    return Comparing.isPlain(first)
        && Comparing.isPlain(second)
        && Exprs.columns(List.of(first, second)).cardinality() == 1;
  }

  void project(Project.Spec project) {
    partitionedBy = moved(partitionedBy, project);
    Order before = order;
    List<SortKey> kept =
        before.keys().stream()
            .map(key -> moved(List.of(key.column()), project).stream().map(key::of).findAny())
            .takeWhile(Optional::isPresent)
            .map(Optional::orElseThrow)
            .toList();
    add(project, project.exprs().stream().map(Expr::type).toList());
    order = new Order(kept, kept.size() == before.keys().size() ? before.ranging() : Ranging.NONE);
  }

  /** Where some columns are after a projection, or none if it drops any. */
  static List<Integer> moved(List<Integer> columns, Project.Spec project) {
    List<Integer> moved =
        columns.stream()
            .map(at -> project.exprs().indexOf(new Expr.Column(at, project.types().get(at))))
            .toList();
    return moved.contains(-1) ? List.of() : moved;
  }

  PipelineTask code(Sink.Spec sink) {
    return new PipelineTask(finalSource(), operators, sink);
  }

  /** Makes its tasks, which a scan can do only once. */
  List<TaskGraph.Task> start() {
    return readsAnExchange() && minCut > 0 ? cutHot(tasks.get()) : tasks.get();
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
              1, Math.min((long) ((double) task.weight() / (HOT_SHARES * even)), span / minCut));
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
