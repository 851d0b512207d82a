package dev.mayfly.operators.sort;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.operators.expression.Selection;
import dev.mayfly.operators.hash.Hasher;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Keeps rows at random, for a step whose answer does not depend on which. */
public final class Sample implements Operator {
  /** Keeps one row in about {@code gap}. */
  public record Spec(List<Type> types, long gap) implements Operator.Spec {
    @Override
    public Operator open(Operator input, Setup setup) {
      return new Sample(this, input, setup);
    }
  }

  private final Operator input;
  private final long gap;
  private final SplittableRandom random;
  private final Selection chosen = new Selection();
  private final Batch output;

  /** The next row to keep, counted from the start of the next batch. */
  private long next;

  private Sample(Spec spec, Operator input, Setup setup) {
    this.input = input;
    this.gap = spec.gap();
    this.random =
        new SplittableRandom(Hasher.mix(setup.context().origin()) + setup.context().position());
    this.output = new Batch(spec.types());
    this.next = random.nextLong(gap);
  }

  @Override
  public @Nullable Batch next(int wanted) throws Exception {
    Batch batch = input.next(wanted);
    if (batch == null || batch.size() == 0) {
      return batch;
    }
    chosen.clear(batch.size());
    for (; next < batch.size(); next += random.nextLong(1, 2 * gap)) {
      chosen.add((int) next);
    }
    next -= batch.size();
    return chosen.copy(batch, output);
  }

  @Override
  public String place(int row) {
    return input.place(chosen.rows()[row]);
  }
}
