package dev.mayfly.operators.join;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.exchange.Inlet;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import java.io.IOException;
import java.io.Serializable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A join of a pipeline's rows, on the left, with an earlier stage's output, on the right.
 *
 * @param nullSafe for each key, whether null matches null
 * @param condition over the left and then the right columns, or null if there is none
 * @param reservedBytes what the right side was measured to need, or zero to take a share of memory
 */
public record JoinSpec(
    Plan.JoinKind kind,
    Side left,
    Side right,
    boolean[] nullSafe,
    @Nullable Expr condition,
    Inlet inlet,
    long reservedBytes)
    implements Operator.Spec {
  /** One side's columns, and which of them are the keys. */
  public record Side(List<Type> types, int[] keys) implements Serializable {}

  /** The most that a right side takes in a table, given what its rows take alone. */
  public static long tableBytes(Side right, long rows, long heapBytes) {
    long keyBytes = 0;
    for (int key : right.keys()) {
      keyBytes += right.types().get(key).variesInSize() ? heapBytes : Long.BYTES * rows;
    }
    return heapBytes + Math.min(keyBytes, heapBytes) + JoinTable.BYTES_PER_ROW * rows;
  }

  /** The same join, in a stage where its right side comes this much later among the inputs. */
  public JoinSpec movedBy(int places) {
    return new JoinSpec(
        kind, left, right, nullSafe, condition, inlet.movedBy(places), reservedBytes);
  }

  @Override
  public Operator open(Operator input, Setup setup) throws IOException {
    return new HashJoin(this, input, setup);
  }

  @Override
  public boolean reloads() {
    return true;
  }

  @Override
  public boolean needsMemory() {
    return reservedBytes == 0;
  }
}
