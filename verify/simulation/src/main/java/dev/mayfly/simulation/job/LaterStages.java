package dev.mayfly.simulation.job;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.TaskSpec;
import dev.mayfly.simulation.world.World;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** The stages that a planning task adds. They travel as its payload. */
public final class LaterStages {
  private LaterStages() {}

  /** Leaves the stages after each planning stage to that stage's task. */
  static List<StageSpec> fold(List<StageSpec> stages) {
    for (int index = 0; index + 1 < stages.size(); index++) {
      StageSpec stage = stages.get(index);
      if (plans(stage)) {
        JobSpec later =
            JobSpec.newBuilder()
                .addAllStages(fold(stages.subList(index + 1, stages.size())))
                .build();
        Blob payload = Blob.newBuilder().setInline(later.toByteString()).build();
        List<StageSpec> folded = new ArrayList<>(stages.subList(0, index));
        folded.add(
            stage.toBuilder()
                .setTasks(0, stage.getTasks(0).toBuilder().setPayload(payload))
                .build());
        return folded;
      }
    }
    return stages;
  }

  static boolean plans(StageSpec stage) {
    return stage.getTasksCount() == 1 && stage.getMinSplit() == 0;
  }

  /**
   * The stages in a payload. Each run cuts their first tasks anew, so work from two plans can't be
   * mixed unseen, and gives the new tasks a payload that storage can lose.
   */
  public static List<StageSpec> plan(World world, ByteString payload, Blob stored, Blob mended) {
    List<StageSpec> planned = new ArrayList<>();
    for (StageSpec stage : parse(payload).getStagesList()) {
      StageSpec.Builder cut = stage.toBuilder();
      for (int task = 0; task < stage.getTasksCount(); task++) {
        if (Plan.isMended(stage.getTasks(task).getPayload())) {
          cut.setTasks(task, stage.getTasks(task).toBuilder().setPayload(mended));
        }
      }
      if (stage.getTasksCount() > 1) {
        TaskSpec first = stage.getTasks(0);
        int at = world.between((int) first.getStart(), (int) first.getEnd());
        cut.setTasks(0, first.toBuilder().setEnd(at));
        cut.addTasks(1, first.toBuilder().setStart(at).setPayload(stored));
      }
      planned.add(cut.build());
    }
    return planned;
  }

  private static JobSpec parse(ByteString payload) {
    try {
      return JobSpec.parseFrom(payload);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
