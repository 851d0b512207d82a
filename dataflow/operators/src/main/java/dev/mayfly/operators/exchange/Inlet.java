package dev.mayfly.operators.exchange;

import dev.mayfly.api.task.Segment;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.operators.pipeline.Setup;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;

/**
 * The segments of one earlier stage, as a consumer sees them.
 *
 * @param input which of the stage's inputs it is
 * @param producers the number of tasks planned for that stage
 * @param partitions if more than one, a task reads the partition of its own index
 */
public record Inlet(int input, int producers, int partitions) implements Serializable {
  /** The partition that a task reads. */
  public int partition(TaskContext context) {
    return partitions == 1 ? 0 : context.origin();
  }

  /** Fetches the task's partition of every segment. */
  public Fetcher fetchAll(Setup setup, Fetcher.Cursor from) {
    List<StoredObject> objects = new ArrayList<>();
    for (Segment segment : setup.context().input(input)) {
      objects.add(segment.object());
    }
    return new Fetcher(setup, objects, partition(setup.context()), partitions, from);
  }
}
