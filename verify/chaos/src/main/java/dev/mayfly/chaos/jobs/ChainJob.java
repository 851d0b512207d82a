package dev.mayfly.chaos.jobs;

import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.api.task.TaskGraph;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;

/**
 * Hashes each task's values in order, and writes every step of the hash. A row that is applied
 * twice, skipped, or applied to the state of another checkpoint changes every line after it.
 */
public final class ChainJob {
  private ChainJob() {}

  /** The output is {@code id,hash}. */
  public static TaskGraph plan(Work work) {
    var stage =
        new TaskGraph.Stage("chain", new Chain(work), List.of(), ShuffleJob.ranges(work), 0);
    return new TaskGraph(List.of(stage), "csv", List.of());
  }

  private static final class Chain extends PacedTask {
    private static final long serialVersionUID = 1;

    /** Too much to travel inside a checkpoint, so that half the tasks keep state in storage. */
    private static final int PADDING = 16 << 10;

    private final Work work;
    private transient long hash;
    private transient int padding;

    Chain(Work work) {
      super("csv", Long.toString(work.seed()));
      this.work = work;
    }

    @Override
    public void restore(TaskContext context) throws IOException {
      super.restore(context);
      padding = context.origin() % 2 == 0 ? PADDING : 0;
      DataInputStream state = context.savedState().orElse(null);
      if (state != null) {
        state.readFully(new byte[padding]);
        hash = state.readLong();
      }
    }

    @Override
    String apply(long id) {
      hash = hash * 31 + work.value(id);
      return id + "," + hash;
    }

    @Override
    public void snapshot(Snapshot snapshot) throws IOException {
      super.snapshot(snapshot);
      snapshot.state().write(new byte[padding]);
      snapshot.state().writeLong(hash);
    }
  }
}
