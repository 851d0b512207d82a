package dev.mayfly.scheduler.core.leader.context;

import dev.mayfly.scheduler.core.FunctionSpec;
import dev.mayfly.scheduler.core.WorkerClass;
import dev.mayfly.scheduler.core.state.Stage;
import dev.mayfly.scheduler.core.state.Task;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.TreeSet;

/** The classes of worker that the functions give, and the one on which each task runs. */
public final class WorkerClasses {
  private final NavigableSet<WorkerClass> all = new TreeSet<>();
  private final Map<String, WorkerClass> byFunction = new HashMap<>();

  WorkerClasses(List<FunctionSpec> functions) {
    functions.forEach(function -> byFunction.put(function.name(), function.workerClass()));
    all.addAll(byFunction.values());
  }

  public WorkerClass ofFunction(String name) {
    return Objects.requireNonNull(byFunction.get(name));
  }

  /** The largest first. */
  public SequencedSet<WorkerClass> all() {
    return Collections.unmodifiableSequencedSet(all.reversed());
  }

  /** The one for a stage that asks for no size. */
  public WorkerClass usual() {
    return withAtLeast(WorkerClass.USUAL.memoryMb());
  }

  /** The one on which a stage starts if it asks for so much memory. Zero asks for none. */
  public WorkerClass askedFor(int memoryMb) {
    return memoryMb == 0 ? usual() : withAtLeast(memoryMb);
  }

  /** That of a worker which says that it has so much memory, and whose function is not known. */
  public WorkerClass ofWorker(int memoryMb) {
    return Objects.requireNonNullElse(all.floor(sized(memoryMb)), all.first());
  }

  public Optional<WorkerClass> above(WorkerClass outgrown) {
    return Optional.ofNullable(all.higher(outgrown));
  }

  /** No function gives it if another release planned the task's job. */
  public WorkerClass of(Task task) {
    Stage stage = task.stage();
    // A merge takes the worker of a task that gives way to it, so it follows that task's stage.
    Stage followed = task.merge() == null ? stage : task.job().stages().get(stage.index() - 1);
    int leastMb =
        Collections.max(
            List.of(
                askedFor(stage.spec().getMemoryMb()).memoryMb(),
                task.needsMemoryMb(),
                followed.needsMemoryMb(),
                ofWorker(task.headMemoryMb()).memoryMb()));
    return new WorkerClass(task.job().planFormat(), withAtLeast(leastMb).memoryMb());
  }

  /** The smallest with so much memory, or else the largest. */
  private WorkerClass withAtLeast(int memoryMb) {
    return Objects.requireNonNullElse(all.ceiling(sized(memoryMb)), all.last());
  }

  /** An operator can so far name only functions of the scheduler's own release. */
  private WorkerClass sized(int memoryMb) {
    return new WorkerClass(all.last().level(), memoryMb);
  }
}
