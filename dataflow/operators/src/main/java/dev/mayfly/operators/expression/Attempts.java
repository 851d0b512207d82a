package dev.mayfly.operators.expression;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.ValueException;
import dev.mayfly.api.data.ValueException.Reason;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Computes values for rows that may never be asked for them. Where one fails it is null, and a note
 * goes with the row, so that the job fails only if a later step does read that value.
 */
public final class Attempts {
  /** Takes a value and a number for it, and gives the value, or null where it fails. */
  private static final String ATTEMPT = "attempt";

  /** Takes attempts, and gives a line for each that failed, or null. */
  private static final String NOTES = "notes of attempts";

  /** Takes what those two gave and the number, and gives the value or fails. */
  public static final String RESULT = "result of attempt";

  /** Takes a value, and gives it, or null where it fails. It can be any part of an expression. */
  public static final String OR_NULL = "value or null";

  /** Takes a value, and gives a note for {@link #unless} where it fails, or else null. Likewise. */
  public static final String FAILURE = "failure of value";

  /** A failure that says where it arose. The row that carried its note would only mislead. */
  static final class NotedFailure extends ValueException {
    private static final long serialVersionUID = 1;

    /** A note is a reason, a space and a message. */
    NotedFailure(String note) {
      super(
          Reason.valueOf(note.substring(0, note.indexOf(' '))),
          note.substring(note.indexOf(' ') + 1));
    }
  }

  private final Map<Expr, Attempt> attempts = new LinkedHashMap<>();
  private final Supplier<@Nullable String> file;

  /** Starts on the expressions of one projection, whose rows come from a file if that is known. */
  public Attempts(Supplier<@Nullable String> file) {
    this.file = file;
  }

  public static Expr attempt(Expr value, int number) {
    return new Expr.Call(ATTEMPT, List.of(value, Exprs.literal(number)), value.type());
  }

  public static Expr notes(List<Expr> attempts) {
    return new Expr.Call(NOTES, attempts, Type.VARCHAR);
  }

  public static Expr result(Expr attempted, Expr notes, int number) {
    return new Expr.Call(
        RESULT, List.of(attempted, notes, Exprs.literal(number)), attempted.type());
  }

  /** A value that fails where it has a {@link #FAILURE}'s note beside it. */
  public static Expr unless(Expr failure, Expr value) {
    return result(value, failure, 0);
  }

  /** Whether this is a call of {@link #OR_NULL} or {@link #FAILURE}. */
  public static boolean catches(Expr expr) {
    return expr instanceof Expr.Call call
        && (call.name().equals(OR_NULL) || call.name().equals(FAILURE));
  }

  /** Compiles a call that {@link #catches}. */
  static Evaluator catching(Expr.Call call) {
    Attempt attempt = new Attempt(List.of(call.arguments().getFirst(), Exprs.literal(0)));
    boolean givesValue = call.name().equals(OR_NULL);
    Vector notes = new Vector(Type.VARCHAR);
    return input -> {
      attempt.run(input);
      return givesValue ? attempt.values : writeNotes(List.of(attempt), null, input.size(), notes);
    };
  }

  public static boolean isAttempt(Expr expr) {
    return expr instanceof Expr.Call call && call.name().equals(ATTEMPT);
  }

  public static boolean isNotes(Expr expr) {
    return expr instanceof Expr.Call call && call.name().equals(NOTES);
  }

  /** Compiles any expression. Attempts and their notes give what the last {@link #run} found. */
  public Evaluator compile(Expr expr) {
    if (isAttempt(expr)) {
      Attempt attempt = attemptOf(expr);
      return _ -> attempt.values;
    } else if (!isNotes(expr)) {
      return Evaluator.of(expr);
    }
    List<Attempt> noted = ((Expr.Call) expr).arguments().stream().map(this::attemptOf).toList();
    Vector notes = new Vector(Type.VARCHAR);
    return input -> writeNotes(noted, file.get(), input.size(), notes);
  }

  private Attempt attemptOf(Expr call) {
    return attempts.computeIfAbsent(call, _ -> new Attempt(((Expr.Call) call).arguments()));
  }

  public void run(Batch input) {
    for (Attempt attempt : attempts.values()) {
      attempt.run(input);
    }
  }

  private static Vector writeNotes(
      List<Attempt> noted, @Nullable String file, int rows, Vector notes) {
    List<Attempt> failed = noted.stream().filter(attempt -> !attempt.problems.isEmpty()).toList();
    String where = failed.isEmpty() || file == null ? "" : ", in " + file;
    notes.clear();
    for (int row = 0; row < rows; row++) {
      String lines = "";
      for (Attempt attempt : failed) {
        String problem = attempt.problems.get(row);
        lines +=
            problem == null ? "" : label(attempt.number) + (problem + where).replace('\n', ' ');
      }
      notes.append(lines.isEmpty() ? null : lines);
    }
    return notes;
  }

  /** A value over a batch of only these columns. */
  public static Expr narrowed(Expr value, List<Integer> read) {
    return Exprs.mapColumns(
        value, column -> new Expr.Column(read.indexOf(column.index()), column.type()));
  }

  private static String label(long number) {
    return "\n" + number + ":";
  }

  /** The code of {@link #RESULT}. */
  public static void takeResults(Vector[] in, int rows, Vector out) {
    for (int row = 0; row < rows; row++) {
      if (!in[1].isNull(row)) {
        String label = label(in[2].getLong(row));
        String notes = in[1].getString(row);
        if (notes.contains(label)) {
          throw new NotedFailure(
              notes.substring(notes.indexOf(label) + label.length()).split("\n", 2)[0]);
        }
      }
    }
    out.appendRange(in[0], 0, rows);
  }

  private static final class Attempt {
    private final Evaluator evaluator;
    private final int number;
    private final int[] columns;
    private final Vector byRow;
    private final Map<Integer, String> problems = new HashMap<>();
    private Vector values;

    Attempt(List<Expr> arguments) {
      Expr value = arguments.getFirst();
      List<Integer> read = Exprs.columns(List.of(value)).stream().boxed().toList();
      columns = read.stream().mapToInt(Integer::intValue).toArray();
      evaluator = Evaluator.of(narrowed(value, read));
      number = (Integer) Objects.requireNonNull(((Expr.Literal) arguments.getLast()).value());
      byRow = new Vector(value.type());
      values = byRow;
    }

    void run(Batch whole) {
      Batch input = whole.select(columns);
      problems.clear();
      try {
        values = evaluator.evaluate(input);
      } catch (ArithmeticException e) {
        runByRow(input);
      }
    }

    private void runByRow(Batch input) {
      values = byRow;
      byRow.clear();
      Batch single = input.emptyCopy();
      for (int row = 0; row < input.size(); row++) {
        single.clear();
        single.appendRange(input, row, row + 1);
        try {
          byRow.appendFrom(evaluator.evaluate(single), 0);
        } catch (ArithmeticException e) {
          byRow.appendNull();
          problems.put(row, Reason.of(e) + " " + e.getMessage());
        }
      }
    }
  }
}
