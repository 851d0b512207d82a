package dev.mayfly.worker.task;

import dev.mayfly.api.task.CommitTask;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.MergeSpec;
import dev.mayfly.proto.StageSpec;

/** Planned stages as the scheduler holds them. */
public final class StageSpecs {
  private StageSpecs() {}

  /** All of a stage but its tasks. */
  public static StageSpec.Builder withoutTasks(TaskGraph.Stage stage, Blob code) {
    StageSpec.Builder spec =
        StageSpec.newBuilder()
            .setName(stage.name())
            .setCode(code)
            .setCommits(stage.code() instanceof CommitTask)
            .addAllInputs(stage.inputs())
            .setMinSplit(stage.minSplit())
            .setMemoryMb(stage.memoryMb());
    TaskGraph.Merging merges = stage.merges();
    if (merges != null) {
      spec.setMerges(
          MergeSpec.newBuilder().setMostParts(merges.mostParts()).setShrinks(merges.shrinks()));
    }
    return spec;
  }
}
