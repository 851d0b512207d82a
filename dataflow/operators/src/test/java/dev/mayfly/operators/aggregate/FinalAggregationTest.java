package dev.mayfly.operators.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.StateWriter;
import java.io.DataOutputStream;
import java.io.OutputStream;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class FinalAggregationTest {
  /** A join keeps its left batch over several steps, and so over a checkpoint. */
  @Test
  void aCheckpointLeavesTheStatesThatItHasYieldedAsTheyAre() throws Exception {
    Grouping grouping = new Grouping(List.of(Type.BIGINT), List.of(), false);
    Operator groups =
        new FinalAggregation.Spec(grouping, true)
            .open(new Numbers(), new Setup(null, null, 1 << 30));
    Batch states = Operator.NOTHING;
    while (states.size() == 0) {
      states = groups.next(3);
    }

    groups.save(new StateWriter(discarding()));

    assertThat(states.size()).isEqualTo(3);
  }

  private static Snapshot discarding() {
    return (Snapshot)
        Proxy.newProxyInstance(
            Snapshot.class.getClassLoader(),
            new Class<?>[] {Snapshot.class},
            (_, _, _) -> new DataOutputStream(OutputStream.nullOutputStream()));
  }

  private static final class Numbers implements Operator {
    private final Batch batch = new Batch(List.of(Type.BIGINT));

    @Override
    public Batch next(int wanted) {
      if (batch.size() > 0) {
        return null;
      }
      LongStream.range(0, 10).forEach(number -> batch.append(Row.of(number)));
      return batch;
    }

    @Override
    public String place(int row) {
      return "the row";
    }
  }
}
