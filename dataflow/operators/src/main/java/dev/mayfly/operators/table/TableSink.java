package dev.mayfly.operators.table;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.formats.BatchWriter;
import dev.mayfly.formats.OutputFormat;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.pipeline.Sink;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes the job's output. A checkpoint has to end an open file, so the first rows of each file are
 * held back as state: a trickle of rows then makes one file, not one for each checkpoint.
 */
public final class TableSink implements Sink {
  private static final long MAX_HELD_BYTES = 256 << 10;

  /** What the planner ships. */
  public record Spec(Schema schema, OutputFormat format, Map<String, String> options)
      implements Sink.Spec {
    @Override
    public Sink open(Setup setup) throws IOException {
      return new TableSink(this, setup);
    }
  }

  private record OpenFile(ObjectWriter object, BatchWriter writer) {}

  private final Spec spec;
  private final TaskContext context;
  private final long heldLimit;
  private final Batch held;
  private @Nullable OpenFile file;

  /** The first task writes a file even with no rows, so that an empty result has its header. */
  private boolean owesFile;

  private TableSink(Spec spec, Setup setup) throws IOException {
    this.spec = spec;
    this.context = setup.context();
    this.heldLimit = Math.min(MAX_HELD_BYTES, setup.memory());
    this.held = setup.rows(spec.schema().types());
    this.owesFile =
        setup.saved() == null
            ? context.origin() == 0 && context.start() == 0
            : setup.saved().readBoolean();
  }

  @Override
  public void add(Batch batch) throws IOException {
    if (file != null) {
      file.writer().write(batch);
      return;
    }
    held.appendRange(batch, 0, batch.size());
    if (held.usedBytes() > heldLimit) {
      startFile();
    }
  }

  private void startFile() throws IOException {
    ObjectWriter object = context.createSegment(spec.format().extension());
    file = new OpenFile(object, spec.format().open(spec.schema(), spec.options(), object));
    file.writer().write(held);
    held.clear();
    owesFile = false;
  }

  private void endFile() throws IOException {
    if (file != null) {
      file.writer().finish();
      file.object().finish(file.writer().rows());
      file = null;
    }
  }

  @Override
  public boolean finish() throws IOException {
    if (owesFile || held.size() > 0) {
      startFile();
    }
    endFile();
    return true;
  }

  @Override
  public void save(StateWriter out) throws IOException {
    endFile();
    out.writeRows(held, 0);
    out.writeBoolean(owesFile);
  }
}
