package dev.mayfly.operators.table;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.pipeline.Source;
import dev.mayfly.operators.state.Blocks;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Yields one block of constant rows, which is position 0 of a range that ends at 1. */
public final class ValuesSource implements Source {
  /** Reads the block that is the task's payload. */
  public record Spec(List<Type> types) implements Source.Spec {
    @Override
    public Source open(Setup setup) {
      Batch rows = new Batch(types);
      new Blocks().decode(setup.context().payload(), rows);
      return new ValuesSource(rows, setup.context().position());
    }
  }

  private final Batch rows;
  private long position;

  private ValuesSource(Batch rows, long position) {
    this.rows = rows;
    this.position = position;
  }

  @Override
  public @Nullable Batch next(int wanted) {
    Batch next = position == 0 ? rows : null;
    position = 1;
    return next;
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public String place(int row) {
    return "constant row " + (row + 1);
  }
}
