package dev.mayfly.scheduler.core.state.jobs;

import dev.mayfly.proto.Blob;
import dev.mayfly.proto.ListedSegment;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.SavedStage;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.TaskSpec;
import dev.mayfly.proto.Usage;
import dev.mayfly.protocol.Limits;
import dev.mayfly.protocol.LoggedSegments;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tasks that run the same code, and may start once the stages that they read have finished. */
public final class Stage {
  private static final Comparator<Task> OUTPUT_ORDER =
      Comparator.comparingInt(Task::origin).thenComparingLong(Task::start);

  /** As much as a submitted name may have. One that a task planned has no limit of its own. */
  private static final int NAME_KEPT = 1000;

  private final Job job;
  private final int index;

  public StageSpec spec;
  public List<Task> tasks = new ArrayList<>();
  public final Set<Lease> leases = new LinkedHashSet<>();
  public final Set<Lease> backups = new LinkedHashSet<>();

  // These outlive the tasks, as the summary of an ended job.
  public int taskCount;
  public int finishedCount;
  public double weight;
  public double covered;
  public final long[] tallies = new long[Tally.values().length];
  public long startedAtMs;
  public long lastEndedAtMs;
  public boolean plannedTheRest;
  public int needsMemoryMb;

  /** A merging stage and the stage that it merges share this. */
  public @Nullable Merges merges;

  /** Of its tasks' segments, replaced or not. */
  long noteBytes;

  /** Of those of its tasks' segments that are in the log. */
  long loggedBytes;

  /** The {@link Footprint} of its tasks. */
  long taskBytes;

  public Stage(Job job, int index, StageSpec spec) {
    this.job = job;
    this.index = index;
    this.spec = withoutTasks(spec);
  }

  public Job job() {
    return job;
  }

  /** The memory that its tasks have turned out to need, or zero. */
  public int needsMemoryMb() {
    return needsMemoryMb;
  }

  public int index() {
    return index;
  }

  /** The specification without its tasks. */
  public StageSpec spec() {
    return spec;
  }

  /** Keeps of each planned task only what splits need, and nothing if they need nothing. */
  private static StageSpec withoutTasks(StageSpec spec) {
    StageSpec.Builder kept = spec.toBuilder().clearTasks();
    if (spec.getTasksList().stream().anyMatch(task -> task.getUncutCount() > 0)) {
      spec.getTasksList()
          .forEach(task -> kept.addTasks(TaskSpec.newBuilder().addAllUncut(task.getUncutList())));
    }
    return kept.build();
  }

  /** Planned tasks, then those made by splits. Empty once the job has ended. */
  public List<Task> tasks() {
    return Collections.unmodifiableList(tasks);
  }

  /** The live leases and their backups. */
  public Stream<Lease> attempts() {
    return Stream.concat(leases.stream(), backups.stream());
  }

  /** The live leases, without backups. */
  public Collection<Lease> leases() {
    return Collections.unmodifiableCollection(leases);
  }

  /** The merges of its segments, if a merging stage follows it. */
  public @Nullable Merges merges() {
    return spec.hasMerges() ? null : merges;
  }

  public Merges requireMerges() {
    return Objects.requireNonNull(merges);
  }

  /** Whether it is its job's commit stage. */
  public boolean commits() {
    return spec.getCommits() && taskCount == 1 && equals(job.stages.getLast());
  }

  public long noteBytes() {
    return noteBytes;
  }

  public long loggedBytes() {
    return loggedBytes;
  }

  /** Its segments that are in the log. Some of them may have been merged. */
  public List<ObjectRef> loggedSegments() {
    return tasks.stream()
        .flatMap(task -> task.segments.stream())
        .filter(ObjectRef::hasContent)
        .toList();
  }

  /**
   * The stages whose segments its tasks may read: its inputs, and those of the tasks that planned
   * it.
   */
  public List<Stage> sources() {
    return Stream.concat(
            Stream.of(this),
            job.stages.subList(0, index).stream().filter(earlier -> earlier.plannedTheRest))
        .flatMap(stage -> stage.inputs().stream())
        .distinct()
        .toList();
  }

  public int taskCount() {
    return taskCount;
  }

  public int finishedCount() {
    return finishedCount;
  }

  /** The total weight of the stage's tasks. */
  public double weight() {
    return weight;
  }

  /** The part of {@link #weight} that checkpoints cover. For reports only. */
  public double covered() {
    return covered;
  }

  /** Whether a task planned it while the job ran. */
  public boolean plannedAtRunTime() {
    // Only a transaction has later stages, and it has them from its start.
    int start =
        job.spec.getPhases().getStartsList().stream()
            .filter(each -> each <= index)
            .reduce(0, Math::max);
    return index - start < Limits.JOB_STAGES
        && job.stages.subList(start, Math.min(index, job.stages.size())).stream()
            .anyMatch(earlier -> earlier.plannedTheRest);
  }

  /** Whether a roll-back has taken it out of its job. */
  boolean dropped() {
    return index >= job.stages.size() || !job.stages.get(index).equals(this);
  }

  /** What its attempts have used, and its tasks have committed. */
  public long tally(Tally tally) {
    return tallies[tally.ordinal()];
  }

  /** Its first grant, or zero. */
  public long startedAtMs() {
    return startedAtMs;
  }

  /** When an attempt of it last ended, or zero. */
  public long lastEndedAtMs() {
    return lastEndedAtMs;
  }

  public List<Stage> inputs() {
    return spec.getInputsList().stream().map(job.stages::get).toList();
  }

  /** Whether every stage that this one reads has finished. */
  public boolean ready() {
    // An empty stage stands for its own inputs. Recursion would visit one once for each path to it.
    BitSet awaited = new BitSet();
    spec.getInputsList().forEach(awaited::set);
    for (int at = awaited.length() - 1; at >= 0; at = awaited.previousSetBit(at - 1)) {
      Stage input = job.stages.get(at);
      if (input.taskCount == 0) {
        input.spec.getInputsList().forEach(awaited::set);
      } else if (!input.finished()) {
        return false;
      }
    }
    return true;
  }

  /** Whether its segments are final. Only a roll-back can undo that. */
  public boolean finished() {
    // A finished task implies finished inputs, since a roll-back resets everything downstream.
    return taskCount == 0
        ? ready()
        : finishedCount == taskCount && (merges == null || merges.open.isEmpty());
  }

  /**
   * The segments that hold its rows. Those that no merge wrote come first, in an order that does
   * not depend on when tasks ran.
   */
  public List<ListedSegment> segments() {
    if (spec.hasMerges()) {
      return List.of();
    }
    List<ListedSegment> segments = new ArrayList<>();
    for (Task task : tasks.stream().sorted(OUTPUT_ORDER).toList()) {
      for (ObjectRef segment : task.segments) {
        segments.add(
            ListedSegment.newBuilder().setObject(segment).setOrigin(task.origin()).build());
      }
    }
    return merges == null ? segments : merges.applyTo(segments);
  }

  @ForRules
  public Task add(int origin, long start, long end, double taskWeight, Blob payload) {
    Task task = new Task(this, tasks.size(), origin, start, end, taskWeight, payload);
    tasks.add(task);
    taskCount = tasks.size();
    taskBytes += HeapBytes.TASK + HeapBytes.ofPayload(payload);
    return task;
  }

  /** Counts for the job as well. */
  @ForRules
  public void count(Tally tally, long amount) {
    tallies[tally.ordinal()] += amount;
    job.count(tally, amount);
  }

  @ForRules
  public void count(Usage usage) {
    count(Tally.STORAGE_READS, usage.getStorageReads());
    count(Tally.STORAGE_WRITES, usage.getStorageWrites());
    count(Tally.INPUT_BYTES, usage.getInputBytes());
  }

  /** Adds segments to its output, or with a sign of -1 takes them away. */
  void countOutput(List<ObjectRef> segments, int sign) {
    for (ObjectRef segment : segments) {
      tallies[Tally.ROWS.ordinal()] += sign * segment.getRows();
      tallies[Tally.BYTES.ordinal()] += sign * segment.getSize();
    }
    weigh(segments, sign);
  }

  @ForRules
  public void weigh(List<ObjectRef> segments, int sign) {
    segments.forEach(segment -> noteBytes += (long) sign * segment.getNote().size());
    taskBytes += sign * HeapBytes.of(segments);
    loggedBytes += sign * LoggedSegments.bytesOf(segments);
  }

  @ForRules
  public void dropTasks() {
    tasks = List.of();
    taskBytes = 0;
    merges = null;
    loggedBytes = 0;
    String name = spec.getName();
    int kept = Math.min(NAME_KEPT, name.codePointCount(0, name.length()));
    spec =
        StageSpec.newBuilder().setName(name.substring(0, name.offsetByCodePoints(0, kept))).build();
  }

  public SavedStage save() {
    return SavedStage.newBuilder()
        .setSpec(spec)
        .setTasks(taskCount)
        .setFinished(finishedCount)
        .setWeight(weight)
        .setCovered(covered)
        .addAllTallies(Arrays.stream(tallies).boxed().toList())
        .setStartedAtMs(startedAtMs)
        .setLastEndedAtMs(lastEndedAtMs)
        .addAllMerges(spec.hasMerges() ? requireMerges().save() : List.of())
        .setPlannedTheRest(plannedTheRest)
        .setNeedsMemoryMb(needsMemoryMb)
        .build();
  }
}
