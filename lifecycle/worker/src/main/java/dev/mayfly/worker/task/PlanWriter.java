package dev.mayfly.worker.task;

import com.google.protobuf.ByteString;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.PlanningTask;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.row.Closures;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.Slice;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.TaskSpec;
import dev.mayfly.protocol.Hashes;
import dev.mayfly.protocol.Limits;
import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Puts the stages that a task planned into its last checkpoint. Their bulk goes to one object. */
final class PlanWriter {
  /**
   * The log holds inline bytes on every member. But they spare each task a request, and if all fit,
   * the waiting fleet a write.
   */
  private static final int INLINE_TOTAL = 1 << 20;

  private final Writes writes;
  private final String jobFolder;
  private final IdentityHashMap<byte[], Blob> placed = new IdentityHashMap<>();
  private int inlineRoom = INLINE_TOTAL;
  private @Nullable ObjectWriter pack;
  private long packed;

  PlanWriter(Writes writes, String jobFolder) {
    this.writes = writes;
    this.jobFolder = jobFolder;
  }

  void write(List<TaskGraph.Stage> stages, Checkpoint.Builder checkpoint) throws IOException {
    long tasks = stages.stream().mapToLong(stage -> stage.tasks().size()).sum();
    if (tasks > PlanningTask.MOST_TASKS) {
      throw new BadInputException(
          "a task planned %d tasks, and may plan %d".formatted(tasks, PlanningTask.MOST_TASKS));
    }
    // Code goes first, since all of a stage's tasks would read one range of the pack for it.
    for (TaskGraph.Stage stage : stages) {
      byte[] code = Closures.serialize(stage.code(), "The code of stage '" + stage.name() + "'");
      checkpoint.addPlan(StageSpecs.withoutTasks(stage, place(code)));
    }
    for (int index = 0; index < stages.size(); index++) {
      StageSpec.Builder spec = checkpoint.getPlan(index).toBuilder();
      for (TaskGraph.Task task : stages.get(index).tasks()) {
        spec.addTasks(
            TaskSpec.newBuilder()
                .setStart(task.start())
                .setEnd(task.end())
                .setWeight(task.weight())
                .addAllUncut(task.uncut())
                .setPayload(place(task.payload())));
      }
      checkpoint.setPlan(index, spec);
    }
    if (pack != null) {
      checkpoint.addKept(ObjectRefs.toRef(pack.finish(0)));
    }
  }

  private Blob place(byte[] bytes) throws IOException {
    if (bytes.length <= Math.min(Limits.INLINE_BLOB, inlineRoom)) {
      inlineRoom -= bytes.length;
      return Blob.newBuilder().setInline(ByteString.copyFrom(bytes)).build();
    }
    Blob blob = placed.get(bytes);
    if (blob == null) {
      blob = Blob.newBuilder().setStored(store(bytes)).build();
      placed.put(bytes, blob);
    }
    return blob;
  }

  private Slice store(byte[] bytes) throws IOException {
    if (pack == null) {
      pack = writes.createState();
    }
    pack.write(bytes);
    packed += bytes.length;
    return Hashes.sliceOf(bytes)
        .setName(pack.key().substring(jobFolder.length()))
        .setOffset(packed - bytes.length)
        .build();
  }
}
