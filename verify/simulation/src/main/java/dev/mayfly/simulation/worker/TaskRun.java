package dev.mayfly.simulation.worker;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.Heartbeat;
import dev.mayfly.proto.LeaseRef;
import dev.mayfly.proto.Usage;
import dev.mayfly.simulation.job.StageCode;
import dev.mayfly.simulation.storage.StorageClient;
import dev.mayfly.simulation.world.Branch;
import dev.mayfly.simulation.world.Fault;
import dev.mayfly.simulation.world.World;
import dev.mayfly.worker.lease.Saved;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A worker's task thread for one attempt: restores, steps, and uploads in the background. */
final class TaskRun {
  private static final int STORAGE_TRIES = 3;
  private static final int LATEST_WRITE_MS = 6000;
  private static final long NOWHERE = -1;

  private final Worker worker;
  private final World world;
  private final StorageClient storage;
  private final TaskData data;
  private final long token;
  private long end;
  private final long throwsAt;
  private final long sticksAt;
  private final long blocksAt;

  /** Checkpoints that are not reported yet. Only the first is being uploaded. */
  private final Deque<Runnable> uploads = new ArrayDeque<>();

  /** The first of them, if it needs a turn. */
  private @Nullable Runnable largeUpload;

  private long position;
  private long savedPosition;
  private long progress;
  private List<Long> cutsAsked = List.of();
  private boolean saveAsked;
  private boolean stopAsked;
  private boolean stuck;
  private boolean over;

  TaskRun(Worker worker, Grant grant) {
    this.worker = worker;
    world = worker.platform.world;
    storage = new StorageClient(world, worker.node, Fault.LATE_WRITE, LATEST_WRITE_MS);
    data = new TaskData(worker.platform, grant, worker.id);
    token = grant.getLease().getToken();
    end = grant.getEnd();
    position = grant.hasHead() ? grant.getHead().getPosition() : grant.getStart();
    savedPosition = position;
    LeaseRef task = grant.getLease().toBuilder().clearToken().build();
    throwsAt =
        (world.isStormy() && worker.platform.throwing.contains(task))
            ? position
            : placeOf(Fault.THROWING_TASK);
    if (throwsAt != NOWHERE && world.strikes(Fault.RECURRING_THROW)) {
      worker.platform.throwing.add(task);
    }
    sticksAt = placeOf(Fault.STUCK_TASK);
    blocksAt = placeOf(Fault.BLOCKING_CALL);
    fetch(data::restore, this::restored, STORAGE_TRIES);
  }

  private long placeOf(Fault fault) {
    return position < end && world.strikes(fault)
        ? data.code.stride() * world.between(stepAt(position), stepAt(end) - 1)
        : NOWHERE;
  }

  private int stepAt(long place) {
    return (int) (place / data.code.stride());
  }

  void requestSave(boolean last, List<Long> cuts) {
    cutsAsked = cuts.isEmpty() ? cutsAsked : cuts;
    saveAsked |= !last;
    stopAsked |= last;
  }

  /** Stuck code does not always heed this, and then the keeper must end the worker. */
  void abandon() {
    if (stuck && world.chance(0.5)) {
      over = true;
    } else {
      stop();
    }
  }

  private void stop() {
    if (!over) {
      over = true;
      worker.node.after(
          world.between(1, 200), () -> worker.tell((keeper, now) -> keeper.stopped(token, now)));
    }
  }

  private void restored() {
    reportProgress(Heartbeat.Phase.RUNNING);
    worker.tell((keeper, now) -> keeper.restored(token, now));
    next();
  }

  private void next() {
    if (position < end) {
      int stepMs =
          position == blocksAt
              ? (int) worker.platform.profile.lifetime().toMillis() / 2
              : data.code.stepMs() * worker.slowness;
      int takesMs = world.between(stepMs / 2, stepMs);
      worker.platform.checks.stepping(token, takesMs, worker.platform.profile.lifetime());
      worker.node.after(takesMs, this::step);
    } else if (!uploads.isEmpty()
        && !over
        && data.code.holding() == StageCode.Holding.KEPT_OBJECTS) {
      // A kept object can be read only once it is stored.
      worker.node.after(data.code.stepMs(), this::next);
    } else {
      fetch(data::gather, () -> save(Saved.Sequel.FINISHES), STORAGE_TRIES);
    }
  }

  private void step() {
    stuck = position == sticksAt;
    if (over || stuck) {
      return;
    }
    if (stepAt(position) == data.code.badPosition()) {
      fail(failure(Failure.Cause.BAD_INPUT));
      return;
    }
    if (position == throwsAt) {
      fail(failure(world.chance(0.3) ? Failure.Cause.OUT_OF_MEMORY : Failure.Cause.JOB_CODE));
      return;
    }
    data.step(stepAt(position));
    position += data.code.stride();
    reportProgress(Heartbeat.Phase.RUNNING);
    if (position == end - data.code.stride()) {
      worker.tell((keeper, _) -> keeper.wantsNext(token));
    }
    if (stopAsked) {
      save(Saved.Sequel.STOPS);
      return;
    }
    if (saveAsked) {
      saveAsked = false;
      // Some job code can't narrow its range.
      boolean stops = !cuts().isEmpty() && world.chance(0.3);
      save(stops ? Saved.Sequel.STOPS : Saved.Sequel.CONTINUES);
      if (stops) {
        return;
      }
    }
    next();
  }

  private void reportProgress(Heartbeat.Phase phase) {
    worker.tell((keeper, _) -> keeper.progressed(token, phase, position, ++progress));
  }

  private List<Long> cuts() {
    return cutsAsked.stream().filter(cut -> position < cut && cut < end).toList();
  }

  private void save(Saved.Sequel sequel) {
    TaskData.Snapshot snapshot = data.snapshot(position, sequel == Saved.Sequel.FINISHES);
    Checkpoint checkpoint = snapshot.checkpoint().toBuilder().addAllCuts(cuts()).build();
    end = checkpoint.getCutsCount() > 0 ? checkpoint.getCuts(0) : end;
    worker.platform.checks.saved(token, savedPosition, checkpoint);
    savedPosition = position;
    Saved saved =
        new Saved(
            sequel,
            checkpoint,
            Usage.newBuilder().setStorageWrites(snapshot.objects().size()).build(),
            Duration.ofMillis(1),
            snapshot.objects().values().stream().mapToLong(ByteString::size).sum(),
            snapshot.objects().size());
    uploads.add(() -> beginUpload(snapshot.objects(), saved));
    if (uploads.size() == 1) {
      uploads.element().run();
    }
  }

  /** Some uploads count as large, and wait for a turn. */
  private void beginUpload(Map<String, ByteString> objects, Saved saved) {
    Runnable upload = () -> upload(objects, saved, STORAGE_TRIES);
    if (objects.size() % 2 == 0) {
      upload.run();
    } else {
      largeUpload = upload;
      worker.tell((keeper, now) -> keeper.writeQueued(token, saved.bytes(), now));
    }
  }

  void allowWrite() {
    world.reach(Branch.WRITE_GIVEN_ITS_TURN);
    worker.node.after(0, Objects.requireNonNull(largeUpload));
  }

  private void upload(Map<String, ByteString> objects, Saved saved, int tries) {
    if (isRefused()) {
      return;
    }
    storage.write(
        () -> objects.forEach(worker.platform.bucket::put),
        () -> uploaded(saved),
        () -> retry(tries, () -> upload(objects, saved, tries - 1)));
  }

  private void uploaded(Saved saved) {
    uploads.remove();
    if (largeUpload != null) {
      largeUpload = null;
      worker.tell((keeper, now) -> keeper.writeEnded(token, saved.bytes(), now));
    }
    // As in production, an upload that was under way is reported even if the attempt is over.
    worker.tell((keeper, now) -> keeper.saved(token, saved, now));
    if (saved.sequel() != Saved.Sequel.CONTINUES) {
      stop();
    } else if (!uploads.isEmpty()) {
      uploads.element().run();
    }
  }

  private void fetch(Runnable reads, Runnable then, int tries) {
    if (isRefused()) {
      return;
    }
    storage.read(
        () -> lostKeyIn(reads),
        lost -> {
          if (lost.isPresent()) {
            fail(failure(Failure.Cause.LOST_OBJECT).setLostKey(lost.get()));
          } else if (!over) {
            then.run();
          }
        },
        () -> retry(tries, () -> fetch(reads, then, tries - 1)));
  }

  /** Fails the attempt if storage refuses its host's key, which no retry would change. */
  private boolean isRefused() {
    boolean refused = worker.platform.isRefused(worker.host);
    if (refused) {
      worker.node.after(world.latencyMs(), () -> fail(failure(Failure.Cause.STORAGE)));
    }
    return refused;
  }

  private static Optional<String> lostKeyIn(Runnable reads) {
    try {
      reads.run();
      return Optional.empty();
    } catch (TaskData.LostObject lost) {
      return Optional.of(lost.key);
    }
  }

  private void retry(int tries, Runnable again) {
    if (tries > 1) {
      again.run();
    } else {
      fail(failure(Failure.Cause.STORAGE));
    }
  }

  private Failure.Builder failure(Failure.Cause cause) {
    return Failure.newBuilder().setCause(cause).setMessage(cause.name()).setPosition(position);
  }

  private void fail(Failure.Builder failure) {
    if (!over) {
      stop();
      worker.tell((keeper, now) -> keeper.failed(token, failure.build(), now));
    }
  }
}
