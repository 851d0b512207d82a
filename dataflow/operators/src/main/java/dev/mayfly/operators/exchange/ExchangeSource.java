package dev.mayfly.operators.exchange;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.task.Segment;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.pipeline.Source;
import dev.mayfly.operators.state.Blocks;
import dev.mayfly.operators.state.StateReader;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads earlier stages' segments. A position is a producer, counted through all the inlets. The
 * position passes a producer as soon as reading it starts, so that no split can cut through one.
 */
public final class ExchangeSource implements Source {
  /** Reads inlets that have the same number of partitions. */
  public record Spec(List<Type> types, List<Inlet> inlets) implements Source.Spec {
    @Override
    public Source open(Setup setup) throws IOException {
      return new ExchangeSource(this, setup);
    }
  }

  private final List<Integer> producerOfSegment = new ArrayList<>();
  private final Fetcher fetcher;
  private final Blocks codec = new Blocks();
  private final Batch batch;
  private final long end;
  private long position;

  private ExchangeSource(Spec spec, Setup setup) throws IOException {
    TaskContext context = setup.context();
    List<StoredObject> objects = new ArrayList<>();
    int first = 0;
    for (Inlet inlet : spec.inlets()) {
      for (Segment segment : context.input(inlet.input())) {
        int producer = first + segment.origin();
        if (producer >= context.start() && producer < context.end()) {
          objects.add(segment.object());
          producerOfSegment.add(producer);
        }
      }
      first += inlet.producers();
    }
    Inlet any = spec.inlets().getFirst();
    StateReader saved = setup.saved();
    Fetcher.Cursor from = saved == null ? Fetcher.Cursor.START : Fetcher.Cursor.read(saved);
    fetcher = new Fetcher(setup, objects, any.partition(context), any.partitions(), from);
    batch = new Batch(spec.types());
    position = context.position();
    end = context.end();
  }

  @Override
  public @Nullable Batch next(int wanted) throws Exception {
    if (fetcher.isDone()) {
      position = end;
      return null;
    }
    position = producerOfSegment.get(fetcher.cursor().segment()) + 1L;
    byte[] block = fetcher.poll();
    if (block == null) {
      return NOTHING;
    }
    codec.decode(block, batch);
    return batch;
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public String place(int row) {
    return "the output of an earlier stage";
  }

  @Override
  public void save(StateWriter out) throws IOException {
    fetcher.cursor().save(out);
  }

  @Override
  public void close() throws IOException {
    fetcher.close();
  }
}
