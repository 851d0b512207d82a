package dev.mayfly.scheduler.core.state.jobs;

import dev.mayfly.proto.Blob;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.CheckpointId;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.CommitMark;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.SavedTask;
import dev.mayfly.protocol.Bundles;
import dev.mayfly.scheduler.api.JobState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A range of positions, the checkpoint that says how much of it is covered, and its output. */
public final class Task {
  private final Stage stage;
  private final int index;
  private final int origin;
  private final long start;
  private final Blob payload;

  long end;
  double weight;
  public @Nullable Checkpoint head;
  public final List<ObjectRef> segments = new ArrayList<>(0);
  final List<CommitMark> marks = new ArrayList<>(0);
  public boolean finished;
  public @Nullable Lease lease;
  public @Nullable Lease backup;
  public @Nullable Merge merge;
  public int charge;
  public int rollbacks;
  public long stalledMs;
  public int needsMemoryMb;
  public int headMemoryMb;

  Task(Stage stage, int index, int origin, long start, long end, double weight, Blob payload) {
    this.stage = stage;
    this.index = index;
    this.origin = origin;
    this.start = start;
    this.end = end;
    this.weight = weight;
    this.payload = payload;
  }

  public Job job() {
    return stage.job();
  }

  public Stage stage() {
    return stage;
  }

  public int index() {
    return index;
  }

  /** The planned task that this one is, or was split from. */
  public int origin() {
    return origin;
  }

  public long start() {
    return start;
  }

  public long end() {
    return end;
  }

  public Blob payload() {
    return payload;
  }

  /** The last checkpoint, without its segments. */
  public @Nullable Checkpoint head() {
    return head;
  }

  public long position() {
    return head == null ? start : head.getPosition();
  }

  /** The cuts after a position that are nearest to the wanted ones, and leave its spans whole. */
  public List<Long> allowedCuts(long from, List<Long> wanted) {
    List<Long> uncut =
        origin < stage.spec.getTasksCount()
            ? stage.spec.getTasks(origin).getUncutList()
            : List.of();
    return Cuts.allowed(uncut, from, end, wanted);
  }

  /** Whether a split could share out what is left of it. */
  public boolean canBeCut() {
    return stage.spec.getMinSplit() > 0
        && !allowedCuts(position(), List.of(position() + (end - position()) / 2)).isEmpty();
  }

  /** The memory that it has turned out to need, or zero. */
  public int needsMemoryMb() {
    return needsMemoryMb;
  }

  /** The memory of the worker that wrote its head, whose state may fill as much. Or zero. */
  public int headMemoryMb() {
    return head == null ? 0 : headMemoryMb;
  }

  /** How often storage has lost what it wrote. */
  public int rollbacks() {
    return rollbacks;
  }

  public boolean finished() {
    return finished;
  }

  public @Nullable Lease lease() {
    return lease;
  }

  /** The attempt that runs from the head beside the holder. There is none without a holder. */
  public @Nullable Lease backup() {
    return backup;
  }

  /** The merge that it is a part of, if its stage merges. */
  public @Nullable Merge merge() {
    return merge;
  }

  /** The thousandths of its failure budget that the task has used since it last made progress. */
  public int charge() {
    return charge;
  }

  /** How long attempts have worked on it since a checkpoint last differed from the one before. */
  public Duration stalled() {
    return Duration.ofMillis(stalledMs);
  }

  /** Whether a grant would apply now. */
  public boolean runnable() {
    return !finished
        && lease == null
        && job().state == JobState.RUNNING
        && !stage.dropped()
        && stage.ready();
  }

  /** Whether a grant for a backup of the lease with this token would apply now. */
  public boolean canBackUp(long token) {
    return lease != null && lease.token() == token && backup == null;
  }

  /** The weight of this many of the task's positions. */
  public double weightOf(long positions) {
    return end == start ? 0 : weight * (double) positions / (double) (end - start);
  }

  /** The weight that no checkpoint covers. */
  public double weightLeft() {
    return finished ? 0 : weight - weightOf(position() - start);
  }

  /** Whether the attempt with this token ended itself with a checkpoint. */
  public boolean releasedBy(long token) {
    return marks.stream().anyMatch(mark -> mark.getReleased() && mark.getId().getToken() == token);
  }

  /** The keys of every object that the task's committed work names. */
  public Stream<String> objects() {
    return objects(_ -> true);
  }

  /** The same, but it may leave out those in folders that are not wanted. */
  Stream<String> objects(Predicate<String> wantedFolder) {
    Stream<String> output =
        Stream.concat(
            segments.stream().flatMap(segment -> Bundles.keys(segment, wantedFolder)),
            job().findings.listsOf(stage.index(), index).map(ObjectRef::getKey));
    return head == null ? output : Stream.concat(output, KeptFolders.objectsOf(head, job().id()));
  }

  public CheckpointId headId() {
    return head == null ? CheckpointId.getDefaultInstance() : head.getId();
  }

  public boolean hasCommitted(CheckpointId id) {
    for (CommitMark mark : marks) {
      if (mark.getId().getToken() == id.getToken()) {
        return id.getSequence() <= mark.getId().getSequence();
      }
    }
    return false;
  }

  /** Whether its stage allows splits, and the cuts ascend strictly from a position to its end. */
  public boolean takesCuts(long from, List<Long> cuts) {
    long previous = from;
    for (long cut : cuts) {
      if (stage.spec.getMinSplit() == 0 || cut <= previous || cut >= end) {
        return false;
      }
      previous = cut;
    }
    return true;
  }

  /** Ends it at the first cut, and returns the tasks that start at each. */
  @ForRules
  public List<Task> cut(List<Long> cuts) {
    List<Task> children = new ArrayList<>();
    for (int i = 0; i < cuts.size(); i++) {
      long from = cuts.get(i);
      long to = i + 1 < cuts.size() ? cuts.get(i + 1) : end;
      children.add(stage.add(origin(), from, to, weightOf(to - from), payload()));
      children.getLast().needsMemoryMb = needsMemoryMb;
    }
    if (!cuts.isEmpty()) {
      weight = weightOf(cuts.getFirst() - start());
      end = cuts.getFirst();
      job().count(Tally.SPLITS, cuts.size());
    }
    return children;
  }

  @ForRules
  public void advance(Checkpoint checkpoint, Commit.Kind kind) {
    mark(
        CommitMark.newBuilder()
            .setId(checkpoint.getId())
            .setReleased(kind != Commit.Kind.PERIODIC)
            .build());
    moveTo(
        checkpoint.toBuilder().clearSegments().clearPlan().clearFindings().clearCuts().build(),
        checkpoint.getSegmentsList(),
        kind == Commit.Kind.FINISHED);
  }

  /** Takes the committed work of the same task in a failed job, but none of its failures. */
  void inherit(SavedTask saved) {
    needsMemoryMb = saved.getNeedsMemoryMb();
    if (saved.hasHead()) {
      headMemoryMb = saved.getHeadMemoryMb();
      moveTo(saved.getHead(), saved.getSegmentsList(), saved.getFinished());
      stage.count(Tally.INHERITED, 1);
    }
  }

  private void moveTo(Checkpoint next, List<ObjectRef> written, boolean isLast) {
    double before = weightLeft();
    setHead(next);
    segments.addAll(written);
    stage.countOutput(written, 1);
    if (isLast) {
      finished = true;
      stage.finishedCount++;
    }
    stage.covered += before - weightLeft();
    if (stage.merges != null) {
      stage.merges.committed(this, written);
    }
  }

  @ForRules
  public void setHead(@Nullable Checkpoint next) {
    stage.taskBytes += HeapBytes.ofHead(next) - HeapBytes.ofHead(head);
    head = next;
  }

  /** Takes the place of the same attempt's earlier mark. */
  @ForRules
  public void mark(CommitMark mark) {
    if (!marks.removeIf(earlier -> earlier.getId().getToken() == mark.getId().getToken())) {
      stage.taskBytes += HeapBytes.MESSAGE;
    }
    marks.add(mark);
  }

  /** Ends a task of a dropped merge, which leaves nothing and never runs again. */
  @ForRules
  public void giveUp() {
    reset();
    stage.covered += weight;
    stage.finishedCount++;
    finished = true;
  }

  /** Discards all committed work. The range stays as it is, because its splits still stand. */
  @ForRules
  public void reset() {
    stage.covered -= weight - weightLeft();
    if (finished) {
      stage.finishedCount--;
    }
    finished = false;
    setHead(null);
    stage.countOutput(segments, -1);
    segments.clear();
    stalledMs = 0;
  }

  public SavedTask save() {
    SavedTask.Builder saved =
        SavedTask.newBuilder()
            .setOrigin(origin())
            .setStart(start())
            .setEnd(end)
            .setWeight(weight)
            .setPayload(payload())
            .addAllSegments(segments)
            .setFinished(finished)
            .addAllMarks(marks)
            .setCharge(charge)
            .setNeedsMemoryMb(needsMemoryMb)
            .setHeadMemoryMb(headMemoryMb)
            .setRollbacks(rollbacks)
            .setStalledMs(stalledMs);
    if (head != null) {
      saved.setHead(head);
    }
    if (lease != null) {
      saved.setLease(lease.save());
    }
    if (backup != null) {
      saved.setBackup(backup.save());
    }
    return saved.build();
  }
}
