package dev.mayfly.scheduler.core.leader.context;

import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.core.FunctionSpec;
import dev.mayfly.scheduler.core.WorkerClass;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.scheduler.core.state.jobs.Task;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.TreeSet;

/**
 * The classes of worker that the functions give, and the one on which each task runs. Each function
 * gives its size at every level that the leader's release supports.
 */
public final class WorkerClasses {
  private final NavigableSet<WorkerClass> all = new TreeSet<>();
  private final NavigableSet<Integer> sizes = new TreeSet<>();
  private final Map<String, WorkerClass> byFunction = new LinkedHashMap<>();
  private final Release release;

  WorkerClasses(List<FunctionSpec> functions, Release release) {
    this.release = release;
    for (FunctionSpec function : functions) {
      sizes.add(function.workerClass().memoryMb());
      for (int level = release.oldestLevel(); level <= release.level(); level++) {
        FunctionSpec aliased = function.at(level);
        byFunction.put(
            level == release.level() ? function.name() : aliased.name(), aliased.workerClass());
      }
    }
    all.addAll(byFunction.values());
  }

  /** The level of a client or a worker. One that states none is of the leader's release. */
  public int level(int stated) {
    return stated == 0 ? release.level() : stated;
  }

  /** Whether a later release than the leader's planned the job, which then gets no worker. */
  public boolean isTooNew(Job job) {
    return job.planFormat() > release.level();
  }

  public List<FunctionSpec> functionsOf(WorkerClass workerClass) {
    return byFunction.entrySet().stream()
        .filter(function -> function.getValue().equals(workerClass))
        .map(function -> new FunctionSpec(function.getKey(), workerClass))
        .toList();
  }

  public WorkerClass ofFunction(String name) {
    return Objects.requireNonNull(byFunction.get(name));
  }

  /** The largest first. */
  public SequencedSet<WorkerClass> all() {
    return Collections.unmodifiableSequencedSet(all.reversed());
  }

  /** The one for a stage of the leader's own release that asks for no size. */
  public WorkerClass usual() {
    return askedFor(release.level(), 0);
  }

  /** The one on which a stage starts if it asks for so much memory. Zero asks for none. */
  public WorkerClass askedFor(int level, int memoryMb) {
    return withAtLeast(level, memoryMb == 0 ? WorkerClass.USUAL.memoryMb() : memoryMb);
  }

  /** That of a worker which says that it has so much memory, and whose function is not known. */
  public WorkerClass ofWorker(int level, int memoryMb) {
    return new WorkerClass(level, Objects.requireNonNullElse(sizes.floor(memoryMb), sizes.first()));
  }

  public Optional<WorkerClass> above(WorkerClass outgrown) {
    return Optional.ofNullable(sizes.higher(outgrown.memoryMb()))
        .map(memoryMb -> new WorkerClass(outgrown.level(), memoryMb));
  }

  /** The one on which a stage's tasks start. */
  public WorkerClass of(Stage stage) {
    // A merge takes the worker of a task that gives way to it, so it follows that task's stage.
    Stage followed = stage.spec().hasMerges() ? stage.job().stages().get(stage.index() - 1) : stage;
    WorkerClass asked = askedFor(stage.job().planFormat(), stage.spec().getMemoryMb());
    return withAtLeast(asked.level(), Math.max(asked.memoryMb(), followed.needsMemoryMb()));
  }

  public WorkerClass of(Task task) {
    int level = task.job().planFormat();
    int leastMb =
        Math.max(
            of(task.stage()).memoryMb(),
            Math.max(task.needsMemoryMb(), ofWorker(level, task.headMemoryMb()).memoryMb()));
    return withAtLeast(level, leastMb);
  }

  /** The smallest with so much memory, or else the largest. */
  private WorkerClass withAtLeast(int level, int memoryMb) {
    return new WorkerClass(
        level, Objects.requireNonNullElse(sizes.ceiling(memoryMb), sizes.last()));
  }
}
