package dev.mayfly.fleetmodel.job;

import dev.mayfly.api.task.ResumableTask;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.StagedCommit;
import dev.mayfly.proto.StagedTable;
import java.util.List;
import java.util.function.UnaryOperator;

/** The task that makes a table's new head from the files that the job has written. */
record CommitWork(Grant grant, List<StoredObject> files) implements Work {
  /** A manifest, a list of them and the view's parts come before the head. */
  private static final int EARLIER_REQUESTS = 3;

  private static final int HEAD_BYTES = 50_000;

  /** Stands for the stage's code in a plan, and never runs. */
  record Marker() implements ResumableTask {
    @Override
    public void restore(TaskContext context) {}

    @Override
    public boolean step() {
      return false;
    }

    @Override
    public long position() {
      return 0;
    }

    @Override
    public void snapshot(Snapshot snapshot) {}
  }

  @Override
  public Code code() {
    return Code.COMMIT;
  }

  @Override
  public Intake intake() {
    return Intake.NONE;
  }

  @Override
  public Flush flush(
      long from, long to, boolean last, Checkpoint.Builder into, UnaryOperator<String> newKey) {
    if (!last) {
      return new Flush(0, 0, false, 0);
    }
    String head = newKey.apply("metadata.json");
    into.addSegments(ObjectRef.newBuilder().setKey(head).setSize(HEAD_BYTES))
        .setStaged(
            StagedCommit.newBuilder()
                .setRows(files.stream().mapToLong(StoredObject::rows).sum())
                .addTables(
                    StagedTable.newBuilder()
                        .setBaseVersion(grant.getBases(0).getVersion())
                        .setHead(head)
                        .addAllAdded(files.stream().map(StoredObject::key).toList())));
    return new Flush(0, 0, true, EARLIER_REQUESTS);
  }
}
