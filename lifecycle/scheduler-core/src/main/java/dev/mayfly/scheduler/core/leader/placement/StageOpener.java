package dev.mayfly.scheduler.core.leader.placement;

import dev.mayfly.proto.Blob;
import dev.mayfly.proto.ListedSegment;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.SegmentList;
import dev.mayfly.proto.Slice;
import dev.mayfly.protocol.Hashes;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.Limits;
import dev.mayfly.protocol.LoggedSegments;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.leader.context.Chores;
import dev.mayfly.scheduler.core.leader.sharing.FairQueue;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Merge;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.scheduler.core.state.jobs.Task;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Opens each stage once its inputs have finished and their segment lists can be read. A long list
 * goes to storage under its hash, so every leader writes the same object.
 */
public final class StageOpener {
  private static final int LIST_FORMAT = 1;

  /**
   * A list is encoded only while it is being stored, since that copies its notes. Past this many
   * bytes in all, long lists take turns.
   */
  private static final long STORING_BYTES = 64 << 20;

  private static final long SHORT_LIST_BYTES = 64 << 10;

  private static final class Listing {
    final Blob blob;

    /** Until the list is known to be in storage. */
    @Nullable SegmentList unstored;

    boolean storing;

    Listing(Blob blob, @Nullable SegmentList unstored) {
      this.blob = blob;
      this.unstored = unstored;
    }
  }

  private final FairQueue queue;
  private final Chores chores;
  private final LoggedInputs logged;
  private final Predicate<Stage> mayOpen;
  private final Map<Stage, Listing> listings = new HashMap<>();

  /** Each finished stage's list if it is short enough for a grant, where a reader has asked. */
  private final Map<Stage, Optional<Blob>> shortLists = new HashMap<>();

  /** The bytes in each finished stage's list, where a lone reader has asked. */
  private final Map<Stage, Integer> listBytes = new HashMap<>();

  private final Set<Stage> open = new HashSet<>();
  private final Set<Job> awaitingTurn = new LinkedHashSet<>();

  /** The jobs with a stage that is ready, and was not allowed to open. */
  private final Set<Job> heldBack = new LinkedHashSet<>();

  public StageOpener(FairQueue queue, Chores chores, Predicate<Stage> mayOpen) {
    this.mayOpen = mayOpen;
    this.queue = queue;
    this.chores = chores;
    logged = new LoggedInputs(chores);
  }

  /** Whether the task may be granted now. */
  boolean placeable(Task task) {
    return (task.merge() != null || open.contains(task.stage())) && task.runnable();
  }

  /** Queues the tasks of every stage that can now start. */
  public void advance(Job job) {
    if (job.state() != JobState.RUNNING) {
      return;
    }
    for (Stage stage : job.stages()) {
      if (open.contains(stage) || !stage.ready() || stage.finished()) {
        continue;
      }
      if (!mayOpen.test(stage)) {
        heldBack.add(job);
        continue;
      }
      boolean listed =
          carriesAllLists(stage)
              || stage.inputs().stream()
                  .filter(input -> inline(input, stage).isEmpty() && !store(input))
                  .toList()
                  .isEmpty();
      if (logged.areReadyFor(stage, () -> advance(job)) && listed) {
        open.add(stage);
        stage.tasks().stream()
            .filter(Task::runnable)
            .forEach(task -> queue.add(task, task.head() != null));
      }
    }
  }

  /** The jobs to advance again, since the event that they wait for may never come. */
  public List<Job> takeHeldBack() {
    List<Job> jobs = List.copyOf(heldBack);
    heldBack.clear();
    return jobs;
  }

  /** Forgets the lists of these stages, and queues the job's tasks anew. */
  public void reopen(Job job, List<Stage> changed) {
    changed.forEach(listings::remove);
    changed.forEach(shortLists::remove);
    changed.forEach(listBytes::remove);
    changed.forEach(logged::forget);
    changed.forEach(open::remove);
    job.stages().forEach(open::remove);
    queue.clear(job);
    advanceInTurn(job);
  }

  /** Call when a list may have left the ones that are being stored. */
  private void advanceInTurn(Job job) {
    awaitingTurn.add(job);
    List<Job> jobs = List.copyOf(awaitingTurn);
    awaitingTurn.clear();
    jobs.forEach(this::advance);
  }

  /** Writes a segment list again if it is the object that was lost. */
  public boolean rewriteIfList(Job job, String lostKey) {
    for (Stage stage : job.stages()) {
      Listing listing = listings.get(stage);
      if (listing != null && keyOf(stage, listing).equals(lostKey)) {
        if (!listing.storing) {
          reopen(job, List.of(stage));
        }
        return true;
      }
    }
    return false;
  }

  /** The lists that a grant for this task carries. Its inputs have finished. */
  public List<Blob> inputsOf(Task task) {
    Merge merge = task.merge();
    if (merge != null) {
      List<ListedSegment> segments =
          merge.inputs().stream()
              .map(input -> ListedSegment.newBuilder().setObject(input).build())
              .toList();
      return List.of(blobOf(listOf(segments)));
    }
    if (carriesAllLists(task.stage())) {
      return task.stage().inputs().stream().map(input -> blobOf(listOf(input.segments()))).toList();
    }
    return task.stage().inputs().stream()
        .map(input -> inline(input, task.stage()).orElseGet(() -> listing(input).blob))
        .toList();
  }

  /** The segments in the log that a grant for this task carries. */
  public List<ObjectRef> loggedFor(Task task) {
    Merge merge = task.merge();
    return merge == null
        ? logged.of(task.stage())
        : merge.inputs().stream().filter(ObjectRef::hasContent).map(LoggedInputs::bare).toList();
  }

  /**
   * A whole fleet may wait for the one task that plans or commits. Its grant can use the room for
   * logged segments for its lists, which spares it a write and a read.
   */
  private boolean carriesAllLists(Stage reader) {
    if (reader.taskCount() > 1 || reader.spec().getMinSplit() > 0) {
      return false;
    }
    long bytes = logged.of(reader).stream().mapToLong(ObjectRef::getSerializedSize).sum();
    for (Stage input : reader.inputs()) {
      bytes += listBytes.computeIfAbsent(input, _ -> listOf(input.segments()).getSerializedSize());
    }
    return bytes <= Limits.INLINE_LISTS + LoggedInputs.GRANT_BYTES;
  }

  private static Blob blobOf(SegmentList list) {
    return Blob.newBuilder().setInline(list.toByteString()).build();
  }

  /** The list itself, if the reader's grants have room for it beside those of its other inputs. */
  private Optional<Blob> inline(Stage input, Stage reader) {
    int room = Limits.INLINE_LISTS / reader.spec().getInputsCount();
    return shortLists
        .computeIfAbsent(input, StageOpener::shortList)
        .filter(blob -> blob.getInline().size() <= room);
  }

  private static Optional<Blob> shortList(Stage stage) {
    SegmentList list = listOf(stage.segments());
    return list.getSerializedSize() <= Limits.INLINE_BLOB
        ? Optional.of(blobOf(list))
        : Optional.empty();
  }

  private Listing listing(Stage stage) {
    return listings.computeIfAbsent(stage, StageOpener::list);
  }

  private static SegmentList listOf(List<ListedSegment> segments) {
    SegmentList.Builder list = SegmentList.newBuilder().setFormatVersion(LIST_FORMAT);
    for (ListedSegment each : segments) {
      list.addSegments(
          each.getObject().hasContent()
              ? each.toBuilder().setObject(LoggedSegments.withoutContent(each.getObject())).build()
              : each);
    }
    return list.build();
  }

  private static Listing list(Stage stage) {
    SegmentList list = listOf(stage.segments());

    Slice.Builder slice = Hashes.sliceOf(list);
    slice.setName(
        Layout.listName(stage.index(), HexFormat.of().formatHex(slice.getSha256().toByteArray())));
    return new Listing(Blob.newBuilder().setStored(slice).build(), list);
  }

  /** Returns whether workers can read the stage's list, and starts to store it if not. */
  private boolean store(Stage stage) {
    Listing listing = listing(stage);
    if (listing.unstored == null) {
      return true;
    }
    if (!listing.storing && !hasTurn(listing)) {
      awaitingTurn.add(stage.job());
    } else if (!listing.storing) {
      listing.storing = true;
      chores.run(
          stage.job(),
          new Effect.Put(keyOf(stage, listing), listing.unstored.toByteString()),
          () -> listing.equals(listings.get(stage)),
          _ -> {
            listing.unstored = null;
            listing.storing = false;
            advanceInTurn(stage.job());
          });
    }
    return false;
  }

  private boolean hasTurn(Listing next) {
    long bytes = next.blob.getStored().getLength();
    long storing =
        listings.values().stream()
            .filter(each -> each.storing)
            .mapToLong(each -> each.blob.getStored().getLength())
            .sum();
    return bytes <= SHORT_LIST_BYTES || storing == 0 || storing + bytes <= STORING_BYTES;
  }

  private static String keyOf(Stage stage, Listing listing) {
    return Layout.jobFolder(stage.job().id()) + listing.blob.getStored().getName();
  }
}
