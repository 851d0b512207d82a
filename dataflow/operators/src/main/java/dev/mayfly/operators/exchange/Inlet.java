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
    Buckets buckets = broadcast ? Buckets.ALL : Share.decode(context.payload()).buckets();
    return new Fetcher(setup, Read.of(Contents.of(context, input), buckets), from);
  }
}
