package dev.mayfly.operators.nested;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Members;
import dev.mayfly.api.data.NestedBuilder;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.operators.expression.Evaluator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Evaluates a call whose operands are an array or a map, for REDUCE its first state, then a lambda,
 * and then the values that the lambda captures. The lambda runs on batches of elements of many
 * rows.
 */
public final class LambdaCall implements Evaluator {
  /** What is made of the lambda's results. */
  public enum Use {
    TRANSFORM,
    FILTER,
    ANY_MATCH,
    TRANSFORM_KEYS,
    TRANSFORM_VALUES,
    REDUCE,
    ARRAY_SORT
  }

  /** Starts the name of each such call, which goes on with its {@link Use}. */
  public static final String PREFIX = "lambda ";

  private final Use use;
  private final List<Evaluator> operands = new ArrayList<>();
  private final Vector[] values;
  private final Evaluator body;
  private final int parameters;

  /** The members that make one element or entry. */
  private final int stride;

  /** The calls of the lambda that are yet to be made. */
  private final Batch pending;

  private final RepeatedRow captured;
  private final List<Members> members = new ArrayList<>();
  private final NestedBuilder built = new NestedBuilder();
  private final Vector answers;
  private final Vector result;

  public LambdaCall(Expr.Call call) {
    use = Use.valueOf(call.name().substring(PREFIX.length()));
    List<Expr> given = new ArrayList<>(call.arguments());
    int place = use == Use.REDUCE ? 2 : 1;
    Expr.Lambda lambda = (Expr.Lambda) given.remove(place);
    given.forEach(operand -> operands.add(Evaluator.of(operand)));
    List<Type> types = new ArrayList<>(lambda.parameters());
    given.subList(place, given.size()).forEach(value -> types.add(value.type()));
    values = new Vector[given.size()];
    body = Evaluator.of(lambda.body());
    parameters = lambda.parameters().size();
    stride = given.getFirst().type().fields().size();
    pending = new Batch(types);
    captured =
        new RepeatedRow(
            pending, parameters, given.size() - place, column -> values[place + column]);
    answers = new Vector(lambda.type());
    result = new Vector(call.type());
  }

  @Override
  public Vector evaluate(Batch input) {
    Arrays.setAll(values, operand -> operands.get(operand).evaluate(input));
    for (int row = 0; row < input.size(); row++) {
      if (row == members.size()) {
        members.add(new Members());
      }
      members.get(row).open(values[0], row);
    }
    captured.forget();
    pending.clear();
    answers.clear();
    result.clear();
    if (use == Use.REDUCE) {
      reduce(input.size());
    } else if (use == Use.ARRAY_SORT) {
      IntStream.range(0, input.size()).forEach(this::sort);
    } else if (use == Use.ANY_MATCH) {
      match(input.size());
    } else {
      callOnAll(input.size());
    }
    // Otherwise each would in time grow to the longest array.
    members.removeIf(each -> each.size() > Batch.ROWS);
    return result;
  }

  private void callOnAll(int rows) {
    for (int row = 0; row < rows; row++) {
      for (int member = 0; member < members.get(row).size(); member += stride) {
        turnTo(row);
        call(row, member);
      }
    }
    flush();
    for (int row = 0, first = 0; row < rows; first += members.get(row++).size() / stride) {
      if (values[0].isNull(row)) {
        result.appendNull();
      } else if (use == Use.ANY_MATCH) {
        appendAny(first, first + members.get(row).size());
      } else {
        appendCollection(members.get(row), first);
      }
    }
  }

  /**
   * An element after a row's first match must not fail it, so a batch that fails goes one by one.
   */
  private void match(int rows) {
    try {
      callOnAll(rows);
    } catch (ArithmeticException perhapsAfterAMatch) {
      pending.clear();
      IntStream.range(0, rows).forEach(this::matchInOrder);
    }
  }

  private void matchInOrder(int row) {
    if (values[0].isNull(row)) {
      result.appendNull();
      return;
    }
    answers.clear();
    boolean matched = false;
    for (int member = 0; !matched && member < members.get(row).size(); member++) {
      call(row, member);
      flush();
      matched = !answers.isNull(member) && answers.getLong(member) != 0;
    }
    appendAny(0, answers.size());
  }

  private void sort(int row) {
    if (values[0].isNull(row)) {
      result.appendNull();
      return;
    }
    Integer[] order = new Integer[members.get(row).size()];
    Arrays.setAll(order, member -> member);
    try {
      Arrays.sort(order, (left, right) -> compare(row, left, right));
    } catch (IllegalArgumentException e) {
      throw new ArithmeticException("A comparator contradicts itself");
    }
    built.clear();
    for (int member : order) {
      built.add(members.get(row), member);
    }
    built.appendTo(result);
  }

  private int compare(int row, int left, int right) {
    answers.clear();
    members.get(row).appendTo(left, pending.column(0));
    call(row, right);
    flush();
    if (answers.isNull(0) || answers.getLong(0) != Long.signum(answers.getLong(0))) {
      throw new ArithmeticException("A comparator must give -1, 0 or 1");
    }
    return (int) answers.getLong(0);
  }

  private void turnTo(int row) {
    if (captured.endsBefore(row)) {
      flush();
    }
  }

  /** Queues a call on an element or an entry, which are the last of its parameters. */
  private void call(int row, int member) {
    for (int part = 0; part < stride; part++) {
      members.get(row).appendTo(member + part, pending.column(parameters - stride + part));
    }
    captured.append(row);
    pending.setSize(pending.size() + 1);
    if (pending.size() == Batch.ROWS || captured.bytes() > Batch.BYTES) {
      flush();
    }
  }

  private void flush() {
    if (pending.size() > 0) {
      answers.appendRange(body.evaluate(pending), 0, pending.size());
      pending.clear();
    }
  }

  private void appendAny(int from, int to) {
    int decisive = -1;
    for (int answer = from; answer < to && (decisive < 0 || answers.isNull(decisive)); answer++) {
      decisive = answers.isNull(answer) || answers.getLong(answer) != 0 ? answer : decisive;
    }
    if (decisive < 0) {
      result.appendLong(0);
    } else {
      result.appendFrom(answers, decisive);
    }
  }

  private void appendCollection(Members given, int first) {
    built.clear();
    for (int member = 0; member < given.size(); member++) {
      int answer = first + member / stride;
      if (use != Use.FILTER && member % stride == (use == Use.TRANSFORM_VALUES ? 1 : 0)) {
        built.add(answers, answer);
      } else if (use != Use.FILTER || answers.getLong(answer) != 0) {
        built.add(given, member);
      }
    }
    if (use == Use.TRANSFORM_KEYS) {
      built.orderEntries(0, result.type());
    }
    built.appendTo(result);
  }

  /** Takes the first element of every row, then the second of those that have one, and so on. */
  private void reduce(int rows) {
    Vector states = new Vector(result.type());
    Vector finished = new Vector(result.type());
    int[] places = new int[rows];
    int[] open = IntStream.range(0, rows).toArray();
    states.appendRange(values[1], 0, rows);
    for (int member = 0; states.size() > 0; member++) {
      int stillOpen = 0;
      for (int state = 0; state < states.size(); state++) {
        int row = open[state];
        if (member < members.get(row).size()) {
          open[stillOpen++] = row;
          turnTo(row);
          pending.column(0).appendFrom(states, state);
          call(row, member);
        } else {
          places[row] = finished.size();
          finished.appendFrom(states, state);
        }
      }
      flush();
      states.clear();
      states.appendRange(answers, 0, stillOpen);
      answers.clear();
    }
    result.appendRows(finished, places, 0, rows);
  }
}
