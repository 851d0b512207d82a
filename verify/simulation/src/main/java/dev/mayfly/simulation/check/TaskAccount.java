package dev.mayfly.simulation.check;

import dev.mayfly.proto.Blob;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.protocol.Layout;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the oracle knows of one task. */
final class TaskAccount {
  final JobAccount job;
  final int stage;
  final int index;
  final long start;
  final List<String> segments = new ArrayList<>();

  /** The segments that its bundles stand for. */
  final List<String> bundled = new ArrayList<>();

  long end;
  Blob payload = Blob.getDefaultInstance();
  @Nullable Checkpoint head;
  @Nullable MergeAccount merge;
  boolean finished;

  /** Whether the stages after its own came from its result. */
  boolean planned;

  /** The token of its live lease, or zero. */
  long holder;

  /** The token of the backup that runs beside the holder, or zero. */
  long backup;

  /** The grants since it last moved, and whether a fault may have hurt the first of them. */
  int fruitlessGrants;

  boolean fruitlessInStorm;

  TaskAccount(JobAccount job, int stage, int index, long start, long end) {
    this.job = job;
    this.stage = stage;
    this.index = index;
    this.start = start;
    this.end = end;
  }

  long position() {
    return head == null ? start : head.getPosition();
  }

  /** The objects that it would resume from. */
  List<String> stateKeys() {
    List<String> keys = new ArrayList<>();
    if (head != null) {
      head.getKeptList().forEach(kept -> keys.add(kept.getKey()));
      if (head.getState().hasStored()) {
        keys.add(Layout.jobFolder(job.id) + head.getState().getStored().getName());
      }
    }
    return keys;
  }

  boolean names(String key) {
    return segments.contains(key) || bundled.contains(key) || stateKeys().contains(key);
  }

  void reset() {
    head = null;
    finished = false;
    planned = false;
    holder = 0;
    backup = 0;
    segments.clear();
    bundled.clear();
  }

  @Override
  public String toString() {
    return "task " + index + " of stage " + stage + " of job " + job.id;
  }
}
