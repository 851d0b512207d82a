package dev.mayfly.operators.exchange;

import dev.mayfly.api.task.TaskContext;
import dev.mayfly.operators.pipeline.Setup;
import java.io.IOException;
import java.io.Serializable;

/**
 * An exchange that a task reads beside its source.
 *
 * @param input which of the stage's inputs it is
 * @param broadcast whether the task reads all of it, or only what covers its {@link Share}
 */
public record Inlet(int input, boolean broadcast) implements Serializable {
  /** Fetches the task's rows. It may get others too, if this exchange has coarser buckets. */
  public Fetcher fetch(Setup setup, Fetcher.Cursor from) throws IOException {
    TaskContext context = setup.context();
    return new Fetcher(setup, Read.of(Contents.of(context, input), buckets(context)), from);
  }

  /** About the most rows that it may fetch. */
  public long mostRows(Setup setup) throws IOException {
    Buckets buckets = buckets(setup.context());
    long rows = 0;
    for (Contents segment : Contents.of(setup.context(), input)) {
      rows += segment.rowsOf(buckets);
    }
    return rows + rows / 7;
  }

  private Buckets buckets(TaskContext context) throws IOException {
    return broadcast ? Buckets.ALL : Share.decode(context.payload()).buckets();
  }
}
