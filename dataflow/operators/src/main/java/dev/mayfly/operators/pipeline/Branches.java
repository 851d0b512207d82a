package dev.mayfly.operators.pipeline;

import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.api.task.TaskGraph;
import java.io.IOException;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The code of a stage whose tasks run different pipelines, such as the branches of a union. A
 * payload starts with the number of its task's branch.
 */
public final class Branches implements ResumableTask {
  private static final long serialVersionUID = 1;

  /**
   * One pipeline.
   *
   * @param inputs for each of its inputs, the number of that among the stage's
   */
  public record Branch(PipelineTask code, int[] inputs) implements Serializable {}

  private final Branch[] branches;
  private transient @Nullable PipelineTask running;

  public Branches(List<Branch> branches) {
    this.branches = branches.toArray(new Branch[0]);
  }

  /** Makes a task of one branch into a task of the stage. */
  public static TaskGraph.Task taskOf(int branch, TaskGraph.Task task) {
    ByteBuffer payload = ByteBuffer.allocate(Integer.BYTES + task.payload().length);
    payload.putInt(branch).put(task.payload());
    return new TaskGraph.Task(
        task.start(), task.end(), task.weight(), payload.array(), task.uncut());
  }

  @Override
  public void restore(TaskContext context) throws Exception {
    int number = BranchContext.branchOf(context);
    running = branches[number].code();
    running.restore(new BranchContext(context, branches[number].inputs()).entered());
  }

  @Override
  public boolean step() throws Exception {
    return Objects.requireNonNull(running).step();
  }

  @Override
  public long position() {
    return Objects.requireNonNull(running).position();
  }

  @Override
  public void snapshot(Snapshot snapshot) throws IOException {
    Objects.requireNonNull(running).snapshot(snapshot);
  }

  @Override
  public boolean narrow(long end) {
    return Objects.requireNonNull(running).narrow(end);
  }

  @Override
  public void close() throws IOException {
    if (running != null) {
      running.close();
    }
  }
}
