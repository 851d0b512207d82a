package dev.mayfly.tables.write;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.operators.expression.Selection;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.pipeline.Sink;
import dev.mayfly.operators.state.StateWriter;
import java.io.DataOutputStream;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rows that are {@linkplain Tally tallies} as segments of their own, and the rest as
 * data.
 */
public final class TallySink implements Sink {
  /** What the planner ships. */
  public record Spec(DataFileSink.Spec data) implements Sink.Spec {
    @Override
    public Sink open(Setup setup) throws IOException {
      return new TallySink(data, setup);
    }
  }

  private final FileLayout layout;
  private final TaskContext context;
  private final Sink data;
  private final Batch kept;
  private final Selection chosen = new Selection();
  private @Nullable ObjectWriter tallies;

  private TallySink(DataFileSink.Spec spec, Setup setup) throws IOException {
    layout = spec.layout();
    context = setup.context();
    data = spec.open(setup);
    kept = new Batch(layout.arranged(spec.rows()));
  }

  @Override
  public boolean prepare() throws IOException {
    return data.prepare();
  }

  @Override
  public void add(Batch rows) throws IOException {
    int first = layout.columns().size();
    Vector changes = rows.column(first + 1);
    chosen.clear(rows.size());
    for (int row = 0; row < rows.size(); row++) {
      if (changes.isNull(row)) {
        chosen.add(row);
      } else {
        write(
            new Tally(rows.column(first).getString(row), changes.getLong(row)),
            rows.column(first + 2).getLong(row));
      }
    }
    if (chosen.size() == rows.size()) {
      data.add(rows);
    } else if (chosen.size() > 0) {
      kept.clear();
      kept.appendRows(rows, chosen.rows(), 0, chosen.size());
      data.add(kept);
    }
  }

  private void write(Tally tally, long differentRows) throws IOException {
    if (!tally.path().isEmpty() && tally.rows() != differentRows) {
      throw new BadInputException(
          "A row of %s matches more than one source row. Make the source's rows unique in what they are matched on."
              .formatted(layout.table()));
    }
    if (tallies == null) {
      tallies = context.createSegment(Tally.EXTENSION);
    }
    tally.write(new DataOutputStream(tallies));
  }

  private void endSegment() throws IOException {
    if (tallies != null) {
      tallies.finish(0);
      tallies = null;
    }
  }

  @Override
  public boolean finish() throws IOException {
    endSegment();
    return data.finish();
  }

  @Override
  public void save(StateWriter out) throws IOException {
    endSegment();
    data.save(out);
  }
}
