package dev.mayfly.dataflow;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Folder;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.SortKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws plans over given tables, from every kind of node. */
final class RandomPlans {
  private static final int MOST_JOINED_ROWS = 30_000;

  private final Random random;
  private final Tables tables;
  private final List<Plan> leaves;

  RandomPlans(Random random, Tables tables, List<Plan> leaves) {
    this.random = random;
    this.tables = tables;
    this.leaves = leaves;
  }

  /** Numbers each key's rows, and adds a row that counts them. */
  static final class Numbering implements Folder<Long> {
    private static final long serialVersionUID = 1;
    static final Schema RESULT = Schema.parse("number BIGINT, row VARCHAR");

    @Override
    public Long start(Row key) {
      return 0L;
    }

    @Override
    public Long add(Long count, Row row, Consumer<Row> output) {
      output.accept(Row.of(count, row.toString()));
      return count + 1;
    }

    @Override
    public void finish(Row key, Long count, Consumer<Row> output) {
      output.accept(Row.of(-count, key.toString()));
    }
  }

  Plan plan(int depth) {
    if (depth == 0) {
      return pick(leaves);
    }
    Plan input = plan(depth - 1);
    Schema schema = input.schema();
    return switch (random.nextInt(11)) {
      case 0 -> new Plan.Filter(input, condition(schema, 2));
      case 1 -> project(input, some(1, 4, () -> value(schema)));
      case 2, 3, 4 -> join(input, plan(random.nextInt(depth)));
      case 5, 6 -> aggregate(input);
      case 7 -> new Plan.UnionAll(List.of(input, new Plan.Filter(input, condition(schema, 1))));
      case 8 -> sort(input);
      case 9 ->
          new Plan.Fold(
              input,
              some(0, 2, () -> random.nextInt(schema.size())),
              keys(schema),
              new Numbering(),
              Numbering.RESULT);
      default ->
          new Plan.FlatMap(
              input,
              (row, output) ->
                  Collections.nCopies(Math.floorMod(row.toString().hashCode(), 3), row)
                      .forEach(output),
              schema);
    };
  }

  /** A limit's ties are broken by the columns that are kept, so every column is a key. */
  private Plan sort(Plan input) {
    List<SortKey> keys = new ArrayList<>(keys(input.schema()));
    IntStream.range(0, input.schema().size())
        .forEach(column -> keys.add(new SortKey(column, false, false)));
    return new Plan.Sort(
        input,
        keys,
        pick(List.of(0, 0, 7)),
        pick(List.of(0L, 5L, 900L, Plan.Sort.NO_LIMIT, Plan.Sort.NO_LIMIT)));
  }

  private Plan project(Plan input, List<Expr> exprs) {
    return new Plan.Project(input, exprs, Collections.nCopies(exprs.size(), "c"));
  }

  private Plan aggregate(Plan input) {
    Schema schema = input.schema();
    List<Expr> keys = some(0, 3, () -> value(schema));
    List<Aggregation> aggregations =
        some(
            keys.isEmpty() ? 1 : 0,
            3,
            () -> {
              Expr argument = value(schema);
              Aggregation.Function function =
                  pick(
                      List.of(
                          Aggregation.Function.COUNT,
                          Aggregation.Function.SUM,
                          Aggregation.Function.MIN,
                          Aggregation.Function.MAX,
                          Aggregation.Function.AVG));
              boolean adds =
                  function == Aggregation.Function.SUM || function == Aggregation.Function.AVG;
              return Aggregation.of(
                  adds && !argument.type().isNumeric() ? Aggregation.Function.MAX : function,
                  argument);
            });
    return new Plan.Aggregate(
        input, keys, aggregations, Collections.nCopies(keys.size() + aggregations.size(), "a"));
  }

  private Plan join(Plan left, Plan right) {
    List<Plan.JoinKey> keys = new ArrayList<>();
    int wanted = pick(List.of(0, 1, 1, 1, 2));
    for (int tries = 0; tries < 40 && keys.size() < wanted; tries++) {
      Expr first = value(left.schema());
      Expr second = value(right.schema());
      if (first.type().equals(second.type())) {
        keys.add(new Plan.JoinKey(first, second, random.nextInt(4) == 0));
      }
    }
    if (candidatePairs(left, right, keys) > MOST_JOINED_ROWS) {
      return left;
    }
    Expr condition =
        random.nextBoolean() ? Exprs.TRUE : condition(left.schema().concat(right.schema()), 1);
    return new Plan.Join(
        left,
        right,
        pick(List.of(Plan.JoinKind.values())),
        keys,
        condition,
        pick(List.of(Plan.JoinStrategy.values())));
  }

  private long candidatePairs(Plan left, Plan right, List<Plan.JoinKey> keys) {
    Map<Row, Long> counts =
        tables.expected(project(right, keys.stream().map(Plan.JoinKey::right).toList())).stream()
            .collect(Collectors.groupingBy(row -> row, Collectors.counting()));
    return tables.expected(project(left, keys.stream().map(Plan.JoinKey::left).toList())).stream()
        .mapToLong(key -> counts.getOrDefault(key, 0L))
        .sum();
  }

  private List<SortKey> keys(Schema schema) {
    return some(
        0,
        2,
        () ->
            new SortKey(random.nextInt(schema.size()), random.nextBoolean(), random.nextBoolean()));
  }

  private Expr column(Schema schema) {
    return Exprs.column(schema, random.nextInt(schema.size()));
  }

  private Expr value(Schema schema) {
    Expr first = column(schema);
    Expr second = column(schema);
    int choice = random.nextInt(8);
    if (choice == 0) {
      return new Expr.Case(condition(schema, 1), first, new Expr.Literal(null, first.type()));
    }
    if (choice == 1 && first.type().isExact()) {
      return Exprs.arithmetic(
          pick(List.of(Expr.Operator.DIVIDE, Expr.Operator.MODULO)), first, Exprs.literal(7));
    }
    if (choice == 2
        && first.type().isExact()
        && second.type().isExact()
        && first.type().precision() + second.type().precision() <= 30) {
      return Exprs.arithmetic(
          pick(List.of(Expr.Operator.ADD, Expr.Operator.SUBTRACT, Expr.Operator.MULTIPLY)),
          first,
          second);
    }
    return first;
  }

  private Expr condition(Schema schema, int depth) {
    Expr first = column(schema);
    Expr second = column(schema);
    Expr.Comparison comparison = pick(List.of(Expr.Comparison.values()));
    if (depth > 0 && random.nextBoolean()) {
      Expr logic =
          new Expr.Logic(
              pick(List.of(Expr.Connective.values())),
              some(2, 3, () -> condition(schema, depth - 1)));
      return random.nextInt(3) == 0 ? new Expr.Not(logic) : logic;
    }
    if (first.type().equals(second.type()) || (first.type().isExact() && second.type().isExact())) {
      return Exprs.compare(comparison, first, second);
    }
    return random.nextInt(4) == 0
        ? new Expr.Not(new Expr.IsNull(first))
        : Exprs.compare(
            comparison, first, Exprs.literal(first.type().isNumeric() ? (Object) 3 : "b"));
  }

  private <T> List<T> some(int least, int most, Supplier<T> supplier) {
    return Stream.generate(supplier).limit(random.nextInt(least, most + 1)).toList();
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
