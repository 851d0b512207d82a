package dev.mayfly.fleetmodel.worker;

import com.google.protobuf.ByteString;
import dev.mayfly.fleetmodel.ground.Ground;
import dev.mayfly.fleetmodel.job.Work;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.Heartbeat;
import dev.mayfly.proto.NextTask;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.Usage;
import dev.mayfly.protocol.Layout;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.worker.lease.Action;
import dev.mayfly.worker.lease.Hindrance;
import dev.mayfly.worker.lease.LeaseKeeper;
import dev.mayfly.worker.lease.Saved;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One attempt, as the task thread runs it: it loads its code, computes what has come, and stands
 * still to pack each checkpoint, which then uploads beside it. Its state says how far it has read,
 * and how far its rows have been passed on.
 */
final class ModelledAttempt {
  private static final long READ_STALL_MS = 250;

  /** About how many steps a task takes while it computes for a second. */
  private static final double STEPS_PER_SECOND = 1000;

  /** What its threads and its host use for it, however few bytes come. */
  private static final double IDLING_CORES = 0.04;

  /** What the rig's hosts use to pace a link that is in use, however slow it is. */
  private static final double PACING_CORES = 0.06;

  /** A checkpoint that is being packed or uploaded. */
  private record Saving(
      Saved.Sequel sequel, Checkpoint checkpoint, Upload upload, long beganAtMs) {}

  /** A full segment leaves before the checkpoint that will name it. */
  private record Packed(@Nullable Saved saved, Upload upload) {}

  /** The input of the task that will probably follow. */
  record Ahead(NextTask task, Inflow inflow) {
    boolean isFor(Grant grant) {
      return !grant.hasHead()
          && task.getOrigin() == grant.getOrigin()
          && task.getStart() == grant.getStart()
          && task.getEnd() == grant.getEnd();
    }
  }

  private final Grant grant;
  private final ModelledWorker worker;
  private final Site site;
  private final Sandbox sandbox;
  private final long token;
  private final Work work;
  private final Work.Intake intake;
  private final Inflow inflow;
  private final long firstPosition;
  private final long fetchedAtMs;
  private final Deque<Packed> unsent = new ArrayDeque<>();
  private @Nullable Saving packing;
  private @Nullable Ahead ahead;
  private Saved.@Nullable Sequel askedFor;
  private List<Long> cutsAsked = List.of();
  private long end;
  private long passedOnTo;
  private int objects;
  private long bytesSentAhead;
  private boolean restored;
  private boolean stepping = true;
  private boolean askedForNext;

  /** What it must compute before it takes more input, in seconds. */
  private double owed;

  private double wantedSeconds;
  private double wantedCores;
  private double progress;
  private double usedSeconds;
  private double starvedSeconds;
  private long storageDelayMs;
  private double billedBytes;
  private long billedReads;

  ModelledAttempt(ModelledWorker worker, Grant grant, @Nullable Ahead opened) {
    this.worker = worker;
    this.grant = grant;
    site = worker.site;
    sandbox = worker.sandbox;
    token = grant.getLease().getToken();
    work = site.job().workOf(grant, sandbox.memoryMb);
    intake = work.intake();
    end = grant.getEnd();
    ByteBuffer state = grant.getHead().getState().getInline().asReadOnlyByteBuffer();
    firstPosition = grant.hasHead() ? state.getLong() : grant.getStart();
    passedOnTo = grant.hasHead() ? state.getLong() : grant.getStart();
    boolean isOpen = opened != null && opened.isFor(grant);
    inflow =
        opened != null && isOpen
            ? opened.inflow()
            : new Inflow(site, sandbox, work, end - firstPosition);
    fetchedAtMs = site.nowMs() + (isOpen ? 0 : site.store().readLatencyMs());
    owed = sandbox.load(work.code());
    if (grant.hasCommitAhead()) {
      // Another thread loads it, beside this task.
      sandbox.load(Work.Code.COMMIT);
    }
  }

  void save(Action.Save save) {
    askedFor =
        save.last() || askedFor == Saved.Sequel.STOPS ? Saved.Sequel.STOPS : Saved.Sequel.CONTINUES;
    cutsAsked = save.cuts().isEmpty() ? cutsAsked : save.cuts();
  }

  void takeTurn() {
    if (!unsent.isEmpty() && !unsent.element().upload().hasBegun()) {
      unsent.element().upload().begin();
    }
  }

  void openAhead(NextTask task) {
    ahead = new Ahead(task, new Inflow(site, sandbox, work, task.getEnd() - task.getStart()));
  }

  @Nullable Ahead ahead() {
    return ahead;
  }

  Work.Code code() {
    return work.code();
  }

  double bytesLeft() {
    return inflow.total - inflow.taken;
  }

  boolean isPackingWithNoCut() {
    return packing != null && packing.checkpoint().getCutsCount() == 0;
  }

  boolean isWritingItsLast() {
    return !stepping && !unsent.isEmpty();
  }

  private long position() {
    return inflow.taken >= inflow.total
        ? end
        : Math.min(end - 1, firstPosition + (long) (inflow.taken / intake.bytesPerPosition()));
  }

  private long shownPosition() {
    long position = position();
    return position == end ? end : Math.max(grant.getStart(), work.shown(position));
  }

  private double secondsPerByte() {
    double cold = inflow.isInput() ? sandbox.coldNanosPerByte() : 0;
    return Math.max(1e-12, (intake.nanosPerByte() + cold) * 1e-9);
  }

  /** A task that passes on its rows has room for the next segment while one is sent. */
  private boolean takesInput() {
    return stepping && (work.segmentBytes() == 0 || unsent.size() < 2);
  }

  /** Asks for this round's share of the host and the store. */
  void ask() {
    wantedSeconds = 0;
    wantedCores = 0;
    if (site.nowMs() < fetchedAtMs) {
      return;
    }
    double most = sandbox.secondsInARound();
    double appetite = takesInput() ? Math.max(0, most - owed) / secondsPerByte() : 0;
    double coming = current().ask(appetite, packing != null || !current().equals(inflow));
    double ready = Math.min(inflow.total, inflow.fetched + coming) - inflow.taken;
    wantedSeconds = Math.min(most, owed) + Math.min(appetite, ready) * secondsPerByte();
    double relaying = inflow.isInput() ? relaySecondsFor(coming) : 0;
    wantedCores =
        (wantedSeconds + relaying + Ground.ROUND_SECONDS * IDLING_CORES) * sandbox.host.slowness();
    sandbox.host.cores.ask(wantedCores);
    if (!unsent.isEmpty()) {
      unsent.element().upload().ask();
    }
  }

  private double relaySecondsFor(double bytes) {
    double byBytes = bytes * site.ground().relayNanosPerByte() * 1e-9;
    return byBytes == 0 ? 0 : byBytes + Ground.ROUND_SECONDS * PACING_CORES;
  }

  /** The link serves the next task once this one has all its input. */
  private Inflow current() {
    return ahead != null && inflow.fetched >= inflow.total ? ahead.inflow() : inflow;
  }

  /** Uses what the host and the store have given it. */
  void advance() {
    if (site.nowMs() < fetchedAtMs) {
      return;
    }
    double part = sandbox.host.cores.partOf(wantedCores);
    Inflow fed = current();
    double received = fed.receive(part);
    progress += fed.equals(inflow) ? received : 0;
    compute(wantedSeconds * part);
    upload();
    if (owed <= 0 && sandbox.health > 0) {
      decide();
    }
  }

  private void compute(double seconds) {
    double paid = Math.min(owed, seconds);
    owed -= paid;
    double ready = Math.min(inflow.total, inflow.fetched) - inflow.taken;
    double bytes =
        takesInput() ? Math.clamp((seconds - paid) / secondsPerByte(), 0, Math.max(0, ready)) : 0;
    double stepped = bytes * secondsPerByte();
    inflow.taken = inflow.total - inflow.taken - bytes < 0.5 ? inflow.total : inflow.taken + bytes;
    if (inflow.isInput()) {
      sandbox.scanned(bytes);
    }
    sandbox.packed(packing == null ? 0 : paid);
    // A task's last groups are packed in steps, and those of a snapshot in one call.
    boolean packsInSteps = packing != null && packing.sequel() == Saved.Sequel.FINISHES;
    progress += Math.ceil(STEPS_PER_SECOND * (stepped + (packsInSteps ? paid : 0)));
    double ran = (paid + stepped) * sandbox.host.slowness();
    usedSeconds += ran;
    if (ran > 0) {
      starvedSeconds +=
          Math.clamp(Ground.ROUND_SECONDS - ran, 0, Ground.ROUND_SECONDS * sandbox.host.queued());
    }
  }

  private void upload() {
    Packed first = unsent.peek();
    if (first == null) {
      return;
    }
    Upload upload = first.upload();
    progress += upload.advance();
    storageDelayMs += upload.isLate(grant.getFastestBytesPerSecond()) ? Ground.ROUND_MS : 0;
    if (upload.isDone() && sandbox.health > 0) {
      unsent.remove();
      progress += (double) upload.bytes + 1;
      Saved saved = first.saved();
      if (saved != null) {
        for (ObjectRef segment : saved.checkpoint().getSegmentsList()) {
          site.bucket().put(segment.getKey(), ByteString.EMPTY);
        }
      }
      worker.tell(
          (keeper, now) -> {
            if (upload.needsATurn()) {
              keeper.writeEnded(token, upload.bytes, now);
            }
            if (saved != null) {
              keeper.saved(token, saved, now);
            }
          });
      queueUpload();
    }
  }

  /** What the task thread does between two steps. */
  private void decide() {
    if (!restored) {
      restored = true;
      worker.tell((keeper, now) -> keeper.restored(token, now));
    }
    if (packing != null) {
      packed(packing);
      packing = null;
    }
    if (!askedForNext && inflow.isInput() && inflow.isNearlyFetched()) {
      askedForNext = true;
      worker.tell((keeper, _) -> keeper.wantsNext(token));
    }
    sendAFullSegment();
    if (stepping && inflow.taken >= inflow.total) {
      pack(Saved.Sequel.FINISHES);
    } else if (stepping && askedFor != null) {
      pack(askedFor);
      askedFor = null;
    }
  }

  private void sendAFullSegment() {
    long size = work.segmentBytes();
    double held = (double) (position() - passedOnTo) * intake.bytesPerPosition();
    if (stepping && size > 0 && held > (double) (bytesSentAhead + size)) {
      bytesSentAhead += size;
      send(new Packed(null, new Upload(site, sandbox, size, Upload.requestsFor(size), 0)));
    }
  }

  private void send(Packed packed) {
    unsent.add(packed);
    if (unsent.size() == 1) {
      queueUpload();
    }
  }

  private void pack(Saved.Sequel asked) {
    long position = position();
    boolean last = asked == Saved.Sequel.FINISHES;
    Checkpoint.Builder checkpoint = Checkpoint.newBuilder().setPosition(shownPosition());
    Work.Flush flush = work.flush(passedOnTo, position, last, checkpoint, this::newKey);
    passedOnTo = flush.passesOn() ? position : passedOnTo;
    Saved.Sequel sequel = asked;
    if (!last) {
      byte[] state =
          ByteBuffer.allocate(2 * Long.BYTES).putLong(position).putLong(passedOnTo).array();
      checkpoint
          .setState(Blob.newBuilder().setInline(ByteString.copyFrom(state)))
          .addAllCuts(cutsAsked.stream().filter(cut -> position < cut && cut < end).toList());
      if (checkpoint.getCutsCount() > 0) {
        end = checkpoint.getCuts(0);
        inflow.total = (double) (end - firstPosition) * intake.bytesPerPosition();
        sequel = inflow.isInput() ? asked : Saved.Sequel.STOPS;
      }
    }
    stepping = sequel == Saved.Sequel.CONTINUES;
    long bytes =
        flush.stateBytes()
            + checkpoint.getSegmentsList().stream().mapToLong(ObjectRef::getSize).sum()
            - bytesSentAhead;
    int written = checkpoint.getSegmentsCount() + (flush.stateBytes() > 0 ? 1 : 0);
    int requests =
        work.segmentBytes() > 0
            ? Upload.requestsFor(bytes)
            : written + flush.requestsInTurn() + (int) (bytes / ObjectStore.Upload.PART_BYTES);
    Upload upload = new Upload(site, sandbox, bytes, requests, flush.requestsInTurn());
    packing = new Saving(sequel, checkpoint.build(), upload, site.nowMs());
    owed = flush.seconds();
  }

  private String newKey(String extension) {
    return Layout.jobFolder(grant.getLease().getJob())
        + Layout.attemptFolder(token, worker.id)
        + objects++
        + "."
        + extension;
  }

  private void packed(Saving saving) {
    Upload upload = saving.upload();
    long reads = (long) Math.ceil(inflow.requests());
    Usage usage =
        Usage.newBuilder()
            .setStorageReads(reads - billedReads)
            .setStorageWrites(upload.requests)
            .setInputBytes(inflow.isInput() ? (long) (inflow.fetched - billedBytes) : 0)
            .build();
    billedReads = reads;
    billedBytes = inflow.fetched;
    Duration pause = Duration.ofMillis(site.nowMs() - saving.beganAtMs());
    Saved saved =
        new Saved(
            saving.sequel(), saving.checkpoint(), usage, pause, upload.bytes, upload.requests);
    bytesSentAhead = 0;
    send(new Packed(saved, upload));
  }

  private void queueUpload() {
    Packed next = unsent.peek();
    if (next != null && next.upload().needsATurn()) {
      worker.tell((keeper, now) -> keeper.writeQueued(token, next.upload().bytes, now));
    } else if (next != null) {
      next.upload().begin();
    }
  }

  /** The process has been frozen for so long. */
  void overslept(long millis) {
    starvedSeconds += (double) millis / 1000;
  }

  /** Tells the keeper what a real session tells it before any news. */
  void report(LeaseKeeper keeper, Duration now) {
    keeper.hindered(
        token,
        new Hindrance(
            Duration.ofMillis(storageDelayMs), Duration.ofMillis((long) (1000 * starvedSeconds))),
        now);
    keeper.progressed(token, phase(), shownPosition(), (long) progress);
    boolean stalled =
        (!unsent.isEmpty() && unsent.element().upload().isStalled())
            || (restored && stepping && inflow.waitedMs() > READ_STALL_MS && sandbox.health > 0);
    keeper.stalledOn(token, stalled ? "an object" : null);
    keeper.usedProcessor(Duration.ofMillis((long) (1000 * usedSeconds)));
    keeper.sentReads((long) sandbox.reads, (long) sandbox.throttledReads);
  }

  private Heartbeat.Phase phase() {
    if (site.nowMs() < fetchedAtMs) {
      return Heartbeat.Phase.FETCHING;
    }
    return packing != null && packing.sequel() != Saved.Sequel.FINISHES
        ? Heartbeat.Phase.SAVING
        : Heartbeat.Phase.RUNNING;
  }
}
