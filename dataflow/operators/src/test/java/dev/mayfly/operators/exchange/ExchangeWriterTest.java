package dev.mayfly.operators.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.pipeline.Sink;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ExchangeWriterTest {
  private static final List<Type> TYPES = List.of(Type.BIGINT);
  private static final int[] KEY = {0};

  private final List<Contents> segments = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aRehearsalLeavesNoRowsBehind() throws IOException {
    Sink writer = open(KEY);

    writer.rehearse(randomRows());
    writer.add(randomRows());
    writer.rehearse(randomRows());
    writer.finish();

    assertThat(segments).map(segment -> segment.object().rows()).containsExactly((long) Batch.ROWS);
  }

  @Test
  void aNoteHasAboutTheRowsOfEachBucket() {
    int[] rows = {0, 1, 15, 0, 1000, 123_456_789, 0};
    byte[] note = Contents.encode(0, new GroupSketch(), rows, rows);
    Contents segment = new Contents(new StoredObject("key", 0, 0, 0), ByteBuffer.wrap(note));

    for (int bucket = 0; bucket < rows.length; bucket++) {
      assertThat(segment.rowsOf(new Buckets(bucket, bucket + 1, rows.length)))
          .isBetween(rows[bucket] * 8L / 9, (long) rows[bucket]);
    }
  }

  private Batch randomRows() {
    Batch batch = new Batch(TYPES);
    random.longs(Batch.ROWS).forEach(batch.column(0)::appendLong);
    batch.setSize(Batch.ROWS);
    return batch;
  }

  private Sink open(int[] sortKeys) throws IOException {
    InvocationHandler keepsNotes =
        (_, method, arguments) -> {
          if (method.getName().equals("annotate")) {
            ByteBuffer note = ByteBuffer.wrap((byte[]) arguments[1]);
            segments.add(new Contents((StoredObject) arguments[0], note));
          }
          return new Discarded();
        };
    Class<?>[] types = {TaskContext.class};
    var context =
        (TaskContext) Proxy.newProxyInstance(getClass().getClassLoader(), types, keepsNotes);
    return new ExchangeWriter.Spec(TYPES, KEY, 16, KEY, sortKeys)
        .open(new Setup(context, null, 256 << 20));
  }

  private static final class Discarded extends ObjectWriter {
    @Override
    public String key() {
      return "key";
    }

    @Override
    public void write(int value) {}

    @Override
    public void write(byte[] bytes, int offset, int length) {}

    @Override
    public StoredObject finish(long rows) {
      return new StoredObject(key(), 0, 0, rows);
    }
  }
}
