package dev.mayfly.operators.planner;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.formats.TableFiles;
import dev.mayfly.formats.TableFormat;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.operators.aggregate.FinalAggregation;
import dev.mayfly.operators.aggregate.Grouping;
import dev.mayfly.operators.exchange.Inlet;
import dev.mayfly.operators.expression.Evaluator;
import dev.mayfly.operators.join.JoinSpec;
import dev.mayfly.operators.row.Closures;
import dev.mayfly.operators.row.Filter;
import dev.mayfly.operators.row.FlatMap;
import dev.mayfly.operators.row.Fold;
import dev.mayfly.operators.sort.Sort;
import dev.mayfly.operators.state.Blocks;
import dev.mayfly.operators.table.TableSource;
import dev.mayfly.operators.table.ValuesSource;
import dev.mayfly.operators.window.Window;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Chooses operators for a plan, and cuts it into stages wherever rows must change tasks. */
final class Compiler {
  private final Sizes sizes;
  private final Stages stages;

  Compiler(Sizes sizes, Stages stages) {
    this.sizes = sizes;
    this.stages = stages;
  }

  Flow compile(Plan plan) {
    return compile(plan, List.of());
  }

  /** Compiles a plan whose consumer would be spared an exchange by these partitioning columns. */
  private Flow compile(Plan plan, List<Integer> preferred) {
    return switch (plan) {
      case Plan.Scan scan -> scan(scan);
      case Plan.Values values -> values(values);
      case Plan.Filter filter -> {
        Evaluator.check(filter.condition());
        Flow flow = compile(filter.input(), preferred);
        yield flow.then(new Filter.Spec(filter.condition()), flow.types());
      }
      case Plan.Project project ->
          compile(
                  project.input(),
                  plainColumns(preferred.stream().map(project.exprs()::get).toList()))
              .project(project.exprs());
      case Plan.FlatMap map -> {
        requireSerializable(map.function());
        yield compile(map.input())
            .then(
                new FlatMap.Spec(map.function(), map.input().schema(), map.schema()),
                map.schema().types())
            .partitionBy(List.of());
      }
      case Plan.Join join -> join(join);
      case Plan.Aggregate aggregate -> aggregate(aggregate, preferred);
      case Plan.UnionAll union -> union(union);
      case Plan.Sort sort -> sort(sort);
      case Plan.Fold fold -> fold(fold);
      case Plan.Window window -> window(window);
    };
  }

  private Flow scan(Plan.Scan scan) {
    TableFormat format =
        new TableFormat(
            scan.location(),
            scan.table(),
            Stages.toArray(scan.columns()),
            TableOptions.parse(scan.options()));
    return new Flow(
            new TableSource.Spec(format),
            scan.schema().types(),
            sizes.tasks(scan),
            TableFiles.MIN_SPLIT)
        .named("scan " + scan.location());
  }

  private static Flow values(Plan.Values values) {
    List<Type> types = values.schema().types();
    Batch rows = new Batch(types);
    values.rows().forEach(rows::append);
    TaskGraph.Task task = new TaskGraph.Task(0, 1, 0, new Blocks().encode(rows, 0));
    return new Flow(new ValuesSource.Spec(types), types, List.of(task), 0).named("values");
  }

  private Flow union(Plan.UnionAll union) {
    List<Stages.Written> inputs =
        branches(union)
            .map(
                input ->
                    stages.writeDirectly(
                        compile(input), Stages.Shuffle.unpartitioned(sizes.bytes(input))))
            .toList();
    return stages.share(inputs, sizes.partitions(sizes.bytes(union))).named("union");
  }

  /** A union of unions is one union, or each link of a chain would copy all rows before it. */
  private static Stream<Plan> branches(Plan plan) {
    return plan instanceof Plan.UnionAll union
        ? union.inputs().stream().flatMap(Compiler::branches)
        : Stream.of(plan);
  }

  private Flow aggregate(Plan.Aggregate aggregate, List<Integer> preferred) {
    List<Expr> keys = aggregate.keys().stream().map(Compiler::asKey).toList();
    List<Expr> inputs = new ArrayList<>(keys);
    aggregate.aggregations().forEach(each -> inputs.add(each.argument()));
    Flow flow = compile(aggregate.input()).project(inputs);
    Grouping grouping =
        new Grouping(keys.stream().map(Expr::type).toList(), aggregate.aggregations(), false);
    List<Integer> keyColumns = IntStream.range(0, keys.size()).boxed().toList();
    if (!sizes.staysInOneTask(flow) && !flow.isGroupedBy(keyColumns)) {
      long bytes = sizes.bytes(aggregate);
      List<Integer> by =
          !preferred.isEmpty() && keyColumns.containsAll(preferred) ? preferred : keyColumns;
      int partitions = keys.isEmpty() ? 1 : sizes.partitions(bytes);
      flow =
          stages.shuffle(
              flow.named("partial aggregate"), new Stages.Shuffle(by, partitions, bytes, grouping));
      grouping = grouping.ofStates();
    }
    return flow.partitionBy(flow.isGroupedBy(keyColumns) ? flow.partitionedBy() : List.of())
        .then(new FinalAggregation.Spec(grouping), aggregate.schema().types())
        .named("aggregate")
        .unsplittable();
  }

  private Flow join(Plan.Join join) {
    boolean broadcast = sizes.broadcasts(join);
    List<Expr> leftExprs = join.keys().stream().map(key -> asKey(key.left())).toList();
    List<Expr> rightExprs = join.keys().stream().map(key -> asKey(key.right())).toList();
    Flow right = compile(join.right());
    List<Integer> rightKeys = right.addColumns(rightExprs);
    Flow left = compile(join.left(), broadcast ? List.of() : plainColumns(leftExprs));
    List<Integer> leftKeys = left.addColumns(leftExprs);
    Stages.Shuffle shuffle = Stages.Shuffle.unpartitioned(sizes.bytes(join.right()));
    if (!broadcast) {
      if (!left.isGroupedBy(leftKeys)) {
        int partitions = sizes.partitions(sizes.bytes(join.left()) + shuffle.bytes());
        left =
            stages.shuffle(
                left, new Stages.Shuffle(leftKeys, partitions, sizes.bytes(join.left()), null));
      }
      List<Integer> by =
          left.partitionedBy().stream().map(leftKeys::indexOf).map(rightKeys::get).toList();
      shuffle = new Stages.Shuffle(by, left.tasks().size(), shuffle.bytes(), null);
    }
    Inlet inlet = stages.write(right, shuffle, left.tasks().size()).inletOf(left);
    JoinSpec.Side leftSide = new JoinSpec.Side(left.types(), Stages.toArray(leftKeys));
    JoinSpec.Side rightSide = new JoinSpec.Side(right.types(), Stages.toArray(rightKeys));
    return probe(
        join,
        left.named(broadcast ? "broadcast join" : "partitioned join"),
        leftSide,
        rightSide,
        inlet);
  }

  /** Adds the join itself, and then drops the key columns that were computed for it. */
  private static Flow probe(
      Plan.Join join, Flow flow, JoinSpec.Side left, JoinSpec.Side right, Inlet inlet) {
    int width = join.left().schema().size();
    IntUnaryOperator moved = index -> index < width ? index : index - width + left.types().size();
    Expr condition = Plans.renumber(join.condition(), moved);
    Evaluator.check(condition);
    boolean[] nullSafe = new boolean[join.keys().size()];
    for (int key = 0; key < nullSafe.length; key++) {
      nullSafe[key] = join.keys().get(key).nullSafe();
    }
    List<Type> types = new ArrayList<>(left.types());
    types.addAll(join.kind().yieldsRight() ? right.types() : List.of());
    return flow.then(
            new JoinSpec(
                join.kind(),
                left,
                right,
                nullSafe,
                condition.equals(Exprs.TRUE) ? null : condition,
                inlet),
            types)
        .project(
            Plans.identity(join.schema().types()).stream()
                .map(each -> Plans.renumber(each, moved))
                .toList());
  }

  private Flow sort(Plan.Sort sort) {
    Flow flow = compile(sort.input());
    List<Type> types = flow.types();
    long end = sort.offset() + Math.min(sort.limit(), Plan.Sort.NO_LIMIT - sort.offset());
    if (flow.tasks().size() > 1) {
      if (end != Plan.Sort.NO_LIMIT) {
        flow.then(new Sort.Spec(types, sort.keys(), 0, end), types).named("first " + end);
      }
      flow = stages.shuffle(flow, Stages.Shuffle.unpartitioned(sizes.bytes(sort)));
    }
    return flow.then(new Sort.Spec(types, sort.keys(), sort.offset(), end), types)
        .named("sort")
        .unsplittable();
  }

  private Flow fold(Plan.Fold fold) {
    requireSerializable(fold.folder());
    return sortedByKeys(fold.input(), fold.keys(), fold.order())
        .then(
            new Fold.Spec(fold.folder(), fold.keys(), fold.input().schema(), fold.schema()),
            fold.schema().types())
        .partitionBy(List.of())
        .named("fold");
  }

  private Flow window(Plan.Window window) {
    List<SortKey> order = Stream.concat(window.order().stream(), window.ties().stream()).toList();
    Flow flow = sortedByKeys(window.input(), window.keys(), order);
    return flow.then(
            new Window.Spec(flow.types(), window.keys(), window.order(), window.calls()),
            window.schema().types())
        .named("window");
  }

  /** Brings the rows of each key to one task, where they follow one another in an order. */
  private Flow sortedByKeys(Plan input, List<Integer> keys, List<SortKey> within) {
    List<Expr> columns = new ArrayList<>(Plans.identity(input.schema().types()));
    keys.stream().distinct().forEach(key -> columns.set(key, asKey(columns.get(key))));
    Flow flow = compile(input, keys).project(columns);
    if (!sizes.staysInOneTask(flow) && !flow.isGroupedBy(keys)) {
      long bytes = sizes.bytes(input);
      int partitions = keys.isEmpty() ? 1 : sizes.partitions(bytes);
      flow = stages.shuffle(flow, new Stages.Shuffle(keys, partitions, bytes, null));
    }
    List<SortKey> order =
        Stream.concat(keys.stream().map(key -> new SortKey(key, false, false)), within.stream())
            .toList();
    return flow.then(new Sort.Spec(flow.types(), order, 0, Plan.Sort.NO_LIMIT), flow.types())
        .unsplittable();
  }

  /** Keys are hashed by their bits, and adding zero gives equal doubles equal bits. */
  private static Expr asKey(Expr key) {
    return key.type().equals(Type.DOUBLE)
        ? Exprs.arithmetic(Expr.Operator.ADD, key, Exprs.literal(0.0))
        : key;
  }

  /** The columns that the expressions are, or none unless all are plain columns. */
  private static List<Integer> plainColumns(List<Expr> exprs) {
    return exprs.stream().allMatch(Expr.Column.class::isInstance)
        ? exprs.stream().map(expr -> ((Expr.Column) expr).index()).toList()
        : List.of();
  }

  private static void requireSerializable(Serializable function) {
    try {
      Closures.serialize(function, "The job's function");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
