package dev.mayfly.alternatives.stragglers;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.Heartbeat;
import dev.mayfly.proto.ListedSegment;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.SegmentList;
import dev.mayfly.proto.Usage;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.Limits;
import dev.mayfly.worker.lease.Action;
import dev.mayfly.worker.lease.LeaseKeeper;
import dev.mayfly.worker.lease.Saved;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One attempt. Its offset in the input is its state, so that it can differ from the position. */
final class ModelledAttempt {
  private static final int STEP_MS = 100;
  private static final int WRITE_MS = 40;
  private static final int STALL_NOTICED_MS = 4000;
  private static final int LARGE_WRITE_BYTES = 1 << 20;

  /** What a worker can merge. One core takes 100 ns for a group. */
  static final double MERGED_BYTES_PER_MS =
      10_000 * NightlyKeys.BYTES_PER_GROUP * Math.min(1, ModelledWorker.MEMORY_MB / 1769.0);

  private final ModelledWorker worker;
  private final LeaseKeeper keeper;
  private final ModelledJob run;
  private final Grant grant;
  private final long token;
  private final JobShape.Work work;

  /**
   * The segments that a merge reads. Their checksums stand for the milliseconds of scan in them.
   */
  private final List<ObjectRef> inputs;

  private final Deque<Saved> unsent = new ArrayDeque<>();
  private List<Long> cutsAsked = List.of();
  private long end;
  private long offset;
  private long savedOffset;
  private long progress;
  private int segments;
  private boolean called;
  private boolean stopped;
  private Saved.@Nullable Sequel askedFor;

  ModelledAttempt(ModelledWorker worker, ModelledJob run, Grant grant) {
    this.worker = worker;
    this.run = run;
    this.grant = grant;
    keeper = worker.keeper;
    token = grant.getLease().getToken();
    work = run.shape.stages.get(run.shape.nightly() ? 0 : grant.getLease().getStage());
    inputs = run.shape.nightly() && grant.getInputsCount() > 0 ? listed(grant) : List.of();
    end = grant.getEnd();
    offset =
        grant.hasHead()
            ? Long.parseLong(grant.getHead().getState().getInline().toStringUtf8())
            : grant.getStart();
    savedOffset = offset;
    run.began(worker, grant);
    run.store.requests += inputs.size();
    worker.after(
        worker.fetchMs + (inputs.isEmpty() ? 0 : STEP_MS),
        () -> {
          keeper.restored(token, worker.now());
          step();
        });
  }

  private static List<ObjectRef> listed(Grant grant) {
    try {
      return SegmentList.parseFrom(grant.getInputs(0).getInline()).getSegmentsList().stream()
          .map(ListedSegment::getObject)
          .toList();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }

  void ask(Action.Save save) {
    askedFor = save.last() ? Saved.Sequel.STOPS : Saved.Sequel.CONTINUES;
    cutsAsked = save.cuts();
  }

  void stop() {
    stopped = true;
  }

  private long position() {
    return work.input() == JobShape.Input.GZIP && offset < end ? grant.getStart() : offset;
  }

  private void step() {
    if (stopped) {
      return;
    }
    double pace =
        worker.speed * run.inputSpeed(grant, offset) * run.random.nextDouble(0.5, 1.5) * STEP_MS;
    long advance = inputs.isEmpty() ? (long) (JobShape.BYTES_PER_MS * pace) : merge(pace);
    advance = Math.min(end - offset, advance);
    long callMs = run.callMs(grant, offset, offset + advance);
    if (callMs > 0 && !called) {
      called = true;
      worker.after(callMs, this::step);
      return;
    }
    offset += advance;
    progress += advance;
    keeper.progressed(token, Heartbeat.Phase.RUNNING, position(), progress);
    Saved.Sequel sequel =
        offset == end ? Saved.Sequel.FINISHES : worker.speed == 0 ? null : askedFor;
    long pauseMs = 0;
    if (sequel != null) {
      askedFor = null;
      pauseMs = save(sequel);
    }
    if (sequel == null || sequel == Saved.Sequel.CONTINUES) {
      worker.quietlyAfter(STEP_MS + pauseMs, this::step);
    }
  }

  /** Reads a merge's inputs for so many milliseconds, and returns the positions that it passes. */
  private long merge(double millis) {
    double bytes = (double) inputs.stream().mapToLong(ObjectRef::getSize).sum();
    double read = (double) run.store.read((long) (MERGED_BYTES_PER_MS * millis));
    return (long) (read / bytes * (double) Limits.MERGE_POSITIONS);
  }

  /** Returns how long stepping pauses. */
  private long save(Saved.Sequel sequel) {
    Checkpoint.Builder checkpoint =
        Checkpoint.newBuilder()
            .setPosition(position())
            .setState(Blob.newBuilder().setInline(ByteString.copyFromUtf8("" + offset)))
            .addAllCuts(cutsAsked.stream().filter(cut -> position() < cut && cut < end).toList());
    end = checkpoint.getCutsCount() > 0 ? checkpoint.getCuts(0) : end;
    // The table fills in the first ten seconds of input.
    long bytes = Math.min(work.flushMegabytes() * 1_000_000L, (offset - savedOffset) / 8);
    if (run.shape.nightly()) {
      bytes = checkpoint.addSegments(segment()).getSegments(0).getSize();
    }
    savedOffset = offset;
    long pauseMs = (long) ((double) bytes / (4 * JobShape.BYTES_PER_MS) / worker.speed);
    if (run.shape.nightly() && sequel != Saved.Sequel.CONTINUES) {
      // Packing a group takes as long as merging it. A task that goes on reads ahead meanwhile.
      pauseMs = (long) ((double) bytes / MERGED_BYTES_PER_MS);
    }
    if (sequel == Saved.Sequel.FINISHES) {
      run.beganLastWrite(worker, grant);
    }
    unsent.add(
        new Saved(
            sequel,
            checkpoint.build(),
            Usage.getDefaultInstance(),
            Duration.ofMillis(pauseMs),
            bytes,
            1));
    if (unsent.size() == 1) {
      worker.after(pauseMs, this::queueWrite);
    }
    return pauseMs;
  }

  /** The groups of the rows since the last save. A part of a merge has only some of the keys. */
  private ObjectRef segment() {
    double share = inputs.isEmpty() ? 1 : (double) (offset - savedOffset) / Limits.MERGE_POSITIONS;
    long scanMs =
        inputs.isEmpty()
            ? (offset - savedOffset) / JobShape.BYTES_PER_MS
            : inputs.stream().mapToLong(ObjectRef::getCrc32C).sum();
    String folder =
        Layout.jobFolder(grant.getLease().getJob()) + Layout.attemptFolder(token, worker.id);
    return ObjectRef.newBuilder()
        .setKey(folder + segments++)
        .setSize((long) (share * NightlyKeys.groupsIn(scanMs) * NightlyKeys.BYTES_PER_GROUP))
        .setRows((long) (share * NightlyKeys.groupsIn(scanMs)))
        .setCrc32C((int) (share * (double) scanMs))
        .setNote(NightlyKeys.note(share))
        .build();
  }

  private void queueWrite() {
    if (stopped || unsent.isEmpty()) {
      return;
    }
    if (unsent.element().bytes() > LARGE_WRITE_BYTES) {
      keeper.writeQueued(token, unsent.element().bytes(), worker.now());
    } else {
      beginWrite();
    }
  }

  void beginWrite() {
    run.store.requests++;
    long beganAtMs = run.agenda.nowMs();
    if (run.store.hangs()) {
      worker.after(STALL_NOTICED_MS, () -> keeper.stalledOn(token, "a segment"));
    } else {
      worker.after(WRITE_MS, () -> write(unsent.element().bytes(), beganAtMs));
    }
  }

  private void write(long bytesLeft, long beganAtMs) {
    if (stopped) {
      return;
    }
    if (bytesLeft > 0 || worker.speed == 0) {
      long most = (long) (STEP_MS * JobShape.BYTES_PER_MS * worker.speed);
      long taken = run.store.write(Math.min(bytesLeft, most));
      progress += taken;
      keeper.progressed(token, Heartbeat.Phase.RUNNING, position(), progress);
      worker.after(STEP_MS, () -> write(bytesLeft - taken, beganAtMs));
    } else if (run.store.loses(run.agenda.nowMs() - beganAtMs, run.random)) {
      keeper.failed(
          token, Failure.newBuilder().setCause(Failure.Cause.STORAGE).build(), worker.now());
    } else {
      if (unsent.element().bytes() > LARGE_WRITE_BYTES) {
        keeper.writeEnded(token, unsent.element().bytes(), worker.now());
      }
      keeper.saved(token, unsent.remove(), worker.now());
      queueWrite();
    }
  }
}
