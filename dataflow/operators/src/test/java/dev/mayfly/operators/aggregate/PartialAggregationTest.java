package dev.mayfly.operators.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.operators.pipeline.PipelineTask;
import dev.mayfly.operators.pipeline.Sink;
import dev.mayfly.operators.pipeline.Source;
import dev.mayfly.operators.state.StateWriter;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartialAggregationTest {
  private static final List<Type> TYPES = List.of(Type.BIGINT);
  private static final long START = 5_000_000;

  private final List<Long> rehearsedAt = new ArrayList<>();
  private long rows;

  @ParameterizedTest
  @CsvSource({"3000000, 1200000", "900000000, 10000000"})
  void rehearsalsWaitUntilTheTaskIsWellUnderWay(long allRows, long first) throws Exception {
    var sink = new PartialAggregation.Spec(new Grouping(TYPES, List.of(), false), _ -> new Next());
    PipelineTask task = new PipelineTask(_ -> new Keys(), List.of(), sink);
    task.restore(context(START + allRows));
    while (rows < first + 100_000) {
      assertThat(task.step()).isTrue();
    }
    assertThat(rehearsedAt).hasSizeGreaterThan(1);
    assertThat(rehearsedAt.getFirst()).isBetween(first, first + 3 * Batch.ROWS);
  }

  private static TaskContext context(long end) {
    InvocationHandler worker =
        (_, method, _) ->
            switch (method.getName()) {
              case "memoryBudget", "bytesInALife" -> 1L << 30;
              case "position" -> START;
              case "end" -> end;
              case "rowsOf" -> (LongConsumer) _ -> {};
              default -> Optional.empty();
            };
    Class<?>[] types = {TaskContext.class};
    return (TaskContext) Proxy.newProxyInstance(TaskContext.class.getClassLoader(), types, worker);
  }

  /** Enough different ones for a rehearsal to pay, with a position for each row. */
  private final class Keys implements Source {
    private final SplittableRandom random = new SplittableRandom(1);

    @Override
    public Batch next(int wanted) {
      Batch batch = new Batch(TYPES);
      random.longs(Batch.ROWS, 0, 400_000).forEach(batch.column(0)::appendLong);
      batch.setSize(Batch.ROWS);
      rows += Batch.ROWS;
      return batch;
    }

    @Override
    public long position() {
      return START + rows;
    }

    @Override
    public String place(int row) {
      return "a key";
    }
  }

  private final class Next implements Sink {
    @Override
    public void add(Batch batch) {}

    @Override
    public void rehearse(Batch sample) {
      rehearsedAt.add(rows);
    }

    @Override
    public boolean finish() {
      return true;
    }

    @Override
    public void save(StateWriter out) {}
  }
}
