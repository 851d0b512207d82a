package dev.mayfly.chaos.check;

import dev.mayfly.chaos.history.Event;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the log has said so far about one job. */
final class JobModel {
  /** The id of a task's start. */
  static final String START = "0.0";

  final Event.Planned plan;
  final List<List<Task>> stages = new ArrayList<>();
  final List<List<Integer>> inputs = new ArrayList<>();

  /** The merges that are open or done, oldest first. */
  final List<Merge> merges = new ArrayList<>();

  /** The ids of the checkpoints that counted. */
  final Set<String> committed = new HashSet<>();

  Phase phase = Phase.RESERVED;
  boolean submitted;

  /** The last stage's segments at the seal. */
  @Nullable List<String> files;

  long sealIndex;

  @Nullable Long sweptAt;

  enum Phase {
    RESERVED,
    RUNNING,
    SEALED,
    PUBLISHED,
    CANCELLED,
    FAILED;

    boolean holdsPath() {
      return compareTo(SEALED) <= 0;
    }
  }

  /** A merge of some segments of the stage {@code source}, which was planned {@code at}. */
  record Merge(int source, List<String> inputs, List<Task> tasks, long at) {
    boolean done() {
      return tasks.stream().allMatch(task -> task.finished);
    }
  }

  /** A task. It has a live lease while its token is not zero. */
  static final class Task {
    final long start;
    final List<String> segments = new ArrayList<>();
    final Set<Long> tokens = new HashSet<>();
    long end;
    long position;
    String head = START;
    boolean finished;
    boolean planned;
    long token;

    /** What its failures have cost since it last moved, in thousandths of its budget. */
    long charge;

    String worker = "";

    /** The grant of the backup that runs beside its holder. */
    @Nullable Line backup;

    /** The workers whose checkpoints lead up to the head. */
    final Set<String> contributors = new HashSet<>();

    Task(long start, long end) {
      this.start = start;
      this.end = end;
      position = start;
    }

    void reset() {
      segments.clear();
      contributors.clear();
      position = start;
      head = START;
      finished = false;
      planned = false;
      token = 0;
      backup = null;
    }
  }

  JobModel(Event.Planned plan) {
    this.plan = plan;
    plan.stages().forEach(this::add);
  }

  void add(Event.Stage stage) {
    List<Task> tasks = new ArrayList<>();
    stage.tasks().forEach(range -> tasks.add(new Task(range.start(), range.end())));
    stages.add(tasks);
    inputs.add(stage.inputs());
  }

  /** Drops the stages that a planning stage added. */
  void dropAfter(int stage) {
    stages.subList(stage + 1, stages.size()).clear();
    inputs.subList(stage + 1, inputs.size()).clear();
    merges.removeIf(merge -> merge.source() > stage);
  }

  @Nullable Task task(Line line) {
    long stage = line.number("stage");
    long task = line.number("task");
    return stage < stages.size() && task < stages.get((int) stage).size()
        ? stages.get((int) stage).get((int) task)
        : null;
  }

  Stream<Task> tasks() {
    return stages.stream().flatMap(List::stream);
  }

  boolean inputsFinished(int stage) {
    return inputs.get(stage).stream().allMatch(this::isFinished);
  }

  boolean isFinished(int stage) {
    return stages.get(stage).stream().allMatch(task -> task.finished)
        && mergesOf(stage).allMatch(Merge::done);
  }

  Stream<Merge> mergesOf(int source) {
    return merges.stream().filter(merge -> merge.source() == source);
  }

  void end(Phase how) {
    phase = how;
    tasks().forEach(task -> task.token = 0);
  }
}
