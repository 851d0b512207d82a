package dev.mayfly.scheduler.core.state.jobs;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.SavedKeptStage;
import dev.mayfly.proto.SavedTask;
import dev.mayfly.proto.SegmentList;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.TaskSpec;
import dev.mayfly.protocol.Hashes;
import dev.mayfly.scheduler.core.state.Snapshots;
import dev.mayfly.scheduler.core.state.rules.PhaseRules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** The committed work of one stage of a failed job. It never changes. */
public record KeptStage(SavedKeptStage saved, List<SavedTask> tasks) {
  /** Takes it from a stage that has no live lease. */
  static KeptStage of(Stage stage, Function<Stage, ByteString> listHash) {
    SavedKeptStage.Builder saved =
        SavedKeptStage.newBuilder().setNumber(stage.index()).setStage(Snapshots.save(stage));
    if (stage.ready()) {
      stage.inputs().stream().map(listHash).forEach(saved::addInputHashes);
    }
    if (stage.plannedTheRest) {
      List<Stage> all = PhaseRules.restOfPhase(stage);
      Stage last =
          all.stream()
              .skip(1)
              .filter(later -> later.plannedTheRest)
              .findFirst()
              .orElse(all.getLast());
      saved.setPlanned(last.index() - stage.index());
    }
    return new KeptStage(saved.build(), stage.tasks.stream().map(Snapshots::save).toList());
  }

  /** Identifies what a finished stage's readers get. Each stage is hashed once. */
  static Function<Stage, ByteString> listHashes() {
    Map<Stage, ByteString> known = new HashMap<>();
    return stage ->
        known.computeIfAbsent(
            stage,
            _ ->
                Hashes.sliceOf(SegmentList.newBuilder().addAllSegments(stage.segments()).build())
                    .getSha256());
  }

  int number() {
    return saved.getNumber();
  }

  StageSpec spec() {
    return saved.getStage().getSpec();
  }

  /** Its tasks as they were planned, before any split. */
  List<TaskSpec> plannedTasks() {
    List<TaskSpec.Builder> planned = new ArrayList<>();
    for (SavedTask task : spec().hasMerges() ? List.<SavedTask>of() : tasks) {
      int origin = task.getOrigin();
      if (origin == planned.size()) {
        TaskSpec known =
            origin < spec().getTasksCount()
                ? spec().getTasks(origin)
                : TaskSpec.getDefaultInstance();
        planned.add(known.toBuilder().setStart(task.getStart()).setPayload(task.getPayload()));
      }
      TaskSpec.Builder whole = planned.get(origin);
      whole.setEnd(Math.max(whole.getEnd(), task.getEnd()));
      whole.setWeight(Math.round((double) whole.getWeight() + task.getWeight()));
    }
    return planned.stream().map(TaskSpec.Builder::build).toList();
  }

  StageSpec asPlanned() {
    return spec().toBuilder().clearTasks().addAllTasks(plannedTasks()).build();
  }
}
