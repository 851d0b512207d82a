package dev.mayfly.operators.aggregate;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.operators.expression.Selection;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes partial states of rows that each stand for many, because they were grouped before a join.
 * It only adds and merges, so every aggregate gets exactly the state that those rows would give it.
 */
public final class WeightedStates implements Operator {
  /**
   * Something that a row adds to an aggregate.
   *
   * @param column the first of the columns that hold it
   * @param times the BIGINT column that says how often it is added, or {@link #ONCE}
   */
  public record Term(int column, Form form, int times) implements Serializable {
    public static final int ONCE = -1;
  }

  /** What the columns of a term hold. */
  public sealed interface Form extends Serializable {
    /** One value. */
    record Value() implements Form {}

    /** A partial state. */
    record State() implements Form {}

    /**
     * The state of an exact sum, and then some exact numbers to multiply it by. No type need hold
     * that product, since others may cancel it.
     */
    record Multiple(int stateScale, int factors) implements Form {}
  }

  /** Rows start with their keys. It yields those, and a state from the terms of each aggregate. */
  public record Spec(Grouping grouping, List<List<Term>> terms) implements Operator.Spec {
    @Override
    public Operator open(Operator input, Setup setup) {
      return new WeightedStates(this, input);
    }
  }

  private final Spec spec;
  private final Operator input;
  private final Selection all = new Selection();
  private final Selection chosen = new Selection();

  private WeightedStates(Spec spec, Operator input) {
    this.spec = spec;
    this.input = input;
  }

  @Override
  public @Nullable Batch next(int wanted) throws Exception {
    Batch batch = input.next(wanted);
    if (batch == null || batch.size() == 0) {
      return batch;
    }
    all.selectRange(0, batch.size());
    List<Vector> columns = new ArrayList<>();
    take(batch, 0, spec.grouping().keyTypes().size(), columns);
    for (int index = 0; index < spec.terms().size(); index++) {
      Aggregation aggregation = spec.grouping().aggregations().get(index);
      List<Term> terms = spec.terms().get(index);
      Accumulator total = Accumulator.of(aggregation);
      int width = total.stateTypes().size();
      if (terms.size() == 1
          && terms.getFirst().form() instanceof Form.State
          && terms.getFirst().times() == Term.ONCE) {
        take(batch, terms.getFirst().column(), width, columns);
        continue;
      }
      total.grow(batch.size());
      for (Term term : terms) {
        if (term.times() == Term.ONCE) {
          add(term, batch, total);
        } else {
          addMany(term, batch, Accumulator.of(aggregation), total);
        }
      }
      take(statesOf(total, all), 0, width, columns);
    }
    return new Batch(columns.toArray(new Vector[0]), batch.size());
  }

  private static void take(Batch batch, int first, int count, List<Vector> columns) {
    for (int column = first; column < first + count; column++) {
      columns.add(batch.column(column));
    }
  }

  private void add(Term term, Batch batch, Accumulator target) {
    if (term.form() instanceof Form.Multiple multiple) {
      ((ExactSum) target)
          .addProducts(batch, term.column(), multiple.stateScale(), multiple.factors());
    } else if (term.form() instanceof Form.State) {
      target.merge(all.rows(), all.size(), batch, term.column());
    } else {
      target.add(all.rows(), all.size(), batch.column(term.column()));
    }
  }

  /** Multiplies by doubling, so a billion rows take thirty merges. */
  private void addMany(Term term, Batch batch, Accumulator power, Accumulator total) {
    power.grow(batch.size());
    add(term, batch, power);
    long[] times = Arrays.copyOf(batch.column(term.times()).longs(), batch.size());
    do {
      chosen.selectWhere(times, 1, times.length);
      total.merge(chosen.rows(), chosen.size(), statesOf(power, chosen), 0);
      chosen.clear(times.length);
      for (int row = 0; row < times.length; row++) {
        times[row] >>>= 1;
        if (times[row] != 0) {
          chosen.add(row);
        }
      }
      power.merge(chosen.rows(), chosen.size(), statesOf(power, chosen), 0);
    } while (chosen.size() > 0);
  }

  private static Batch statesOf(Accumulator accumulator, Selection groups) {
    Batch states = new Batch(accumulator.stateTypes());
    accumulator.writeStates(groups, states, 0);
    states.setSize(groups.size());
    return states;
  }

  @Override
  public long expectedGroups() {
    return input.expectedGroups();
  }

  @Override
  public String place(int row) {
    return input.place(row);
  }
}
