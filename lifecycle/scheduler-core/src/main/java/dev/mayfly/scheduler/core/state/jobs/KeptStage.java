package dev.mayfly.scheduler.core.state.jobs;

import dev.mayfly.proto.SavedKeptStage;
import dev.mayfly.proto.SavedTask;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.TaskSpec;
import java.util.ArrayList;
import java.util.List;

/** The committed work of one stage of a failed job. It never changes. */
public record KeptStage(SavedKeptStage saved, List<SavedTask> tasks) {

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
