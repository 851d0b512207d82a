package dev.mayfly.scheduler.core.leader;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.FailJob;
import dev.mayfly.proto.ListedSegment;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.PublishJob;
import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.proto.Seal;
import dev.mayfly.proto.SealJob;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.leader.context.Chores;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.history.DoubleCheck;
import dev.mayfly.scheduler.core.leader.history.LostManifests;
import dev.mayfly.scheduler.core.leader.history.ReceiptShelf;
import dev.mayfly.scheduler.core.leader.history.Vouching;
import dev.mayfly.scheduler.core.leader.tables.Transactions;
import dev.mayfly.scheduler.core.state.bucket.LoggedVersions;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.scheduler.core.state.rules.Answers;
import dev.mayfly.scheduler.core.state.rules.Groups;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Takes a finished job through: check its output, seal, write the manifest, log success. The check
 * and the write each lie between a new marker and a listing, and are done again unless those show
 * the right bucket. A job that changes the catalog goes to {@link Transactions} after its check.
 */
public final class Publisher {
  private static final int MANIFEST_FORMAT = 1;

  /** The files of fewer tasks are checked on the connections that the leader has anyway. */
  private static final int TASKS_TO_REHEARSE = 32;

  private static final int REHEARSED_FILES = 1000;

  /** Its format is no manifest's, so a reader that knows of no tombstones refuses it. */
  public static final ByteString TOMBSTONE =
      ByteString.copyFromUtf8("{\"formatVersion\":2,\"removed\":true}");

  final Answering answering;

  private final LeaderContext context;
  private final Chores chores;
  private final Recovery recovery;
  private final Vouching vouching;
  private final LostManifests adoption;
  private final ReceiptShelf receipts;
  private final Transactions transactions;

  /** Jobs of earlier leaders. A log that went back by a moment may not know that one published. */
  private final Set<Job> inherited;

  /** Jobs whose seal is proposed. The marker before the check also comes before their manifest. */
  private final Map<Job, BooleanSupplier> checked = new HashMap<>();

  Publisher(
      LeaderContext context,
      Chores chores,
      Recovery recovery,
      Vouching vouching,
      LostManifests adoption,
      Transactions transactions) {
    this.transactions = transactions;
    this.vouching = vouching;
    this.adoption = adoption;
    inherited = new HashSet<>(context.state.activeJobs());
    inherited.removeIf(Job::changesCatalog);
    this.context = context;
    this.chores = chores;
    this.recovery = recovery;
    receipts = new ReceiptShelf(context, chores, vouching);
    answering = new Answering(context, vouching, transactions, this::advance);
  }

  /** Takes the next step, if there is one. Every step can be repeated. */
  void advance(Job job) {
    if (job.seal().getVersion() > ManifestKey.MAX_VERSION) {
      // Up to 0.3.0 the log sealed such versions.
      giveUp(job, "it has no version left");
    } else {
      vouching.whenTrusted(() -> context.serve(job, () -> step(job)));
    }
  }

  /**
   * Looks for a wide stage's files once nine tenths of its tasks have finished. The answer counts
   * for nothing, but the real check then finds its connections open and its code compiled.
   */
  void taskFinished(Stage stage) {
    if (stage.taskCount() >= TASKS_TO_REHEARSE
        && stage.finishedCount() == stage.taskCount() * 9 / 10
        && Grants.mayBePublished(stage)) {
      List<ObjectRef> files =
          stage.segments().stream()
              .map(ListedSegment::getObject)
              .filter(file -> !file.hasContent())
              .limit(REHEARSED_FILES)
              .toList();
      chores.run(stage.job(), new Effect.FindFiles(files), () -> false, _ -> {});
    }
  }

  /** Only for a manifest that no leader can have written, or can ever write. */
  private void giveUp(Job job, String why) {
    context.propose(
        LogRecord.newBuilder()
            .setFail(
                FailJob.newBuilder()
                    .setJob(job.id())
                    .setUnpublishable(true)
                    .setReason(
                        "nothing can be published at '%s': %s".formatted(job.output(), why))));
  }

  void jobEnded(Job job) {
    inherited.remove(job);
    checked.remove(job);
    answering.jobEnded(job);
  }

  private void step(Job job) {
    if (job.readyToSeal() && inherited.contains(job)) {
      adoption.find(
          job,
          () -> inherited.contains(job),
          version -> {
            if (version > 0) {
              vouching.mark(() -> adoption.adopt(job, version));
            } else {
              inherited.remove(job);
              advance(job);
            }
          });
    } else if (job.readyToSeal() && transactions.maySeal(job)) {
      if (Answers.canEnd(context.state, job)) {
        answering.end(job);
      } else {
        storeAndCheck(job);
      }
    } else if (job.state() == JobState.PUBLISHING && !job.changesCatalog()) {
      BooleanSupplier sinceCheck = checked.remove(job);
      if (sinceCheck != null && sinceCheck.getAsBoolean()) {
        receipts.write(job, () -> writeManifest(job, sinceCheck));
      } else {
        BooleanSupplier unbroken = vouching.unbroken();
        vouching.mark(
            () ->
                context.serve(job, () -> receipts.write(job, () -> writeManifest(job, unbroken))));
      }
    }
  }

  /** Some of a query's result may be in the log, although the rest has proved too large. */
  private void storeAndCheck(Job job) {
    int epoch = job.epoch();
    chores.store(
        job,
        job.changesCatalog() ? List.of() : job.outputSegments(),
        () -> job.readyToSeal() && job.epoch() == epoch,
        () -> check(job));
  }

  private void check(Job job) {
    int epoch = job.epoch();
    BooleanSupplier wanted = () -> job.readyToSeal() && job.epoch() == epoch;
    BooleanSupplier unbroken = vouching.unbroken();
    Consumer<Event.Checked> judge =
        found -> {
          if (wanted.getAsBoolean()) {
            seal(job, found, unbroken);
          }
        };
    List<ObjectRef> files = groupOf(job).flatMap(member -> member.toPublish().stream()).toList();
    DoubleCheck.Look whole =
        look(
            job, new Effect.CheckOutput(job.output(), job.analyst(), job.removes(), files), wanted);
    if (job.changesCatalog()) {
      DoubleCheck.run(
          vouching,
          whole,
          look(job, new Effect.FindFiles(files), wanted),
          found -> context.serve(job, () -> found.ifPresentOrElse(judge, () -> advance(job))));
    } else {
      // The look at a path takes several trips, so doing it twice would save none.
      vouching.markBefore(whole, found -> vouching.look(() -> judge.accept(found)));
    }
  }

  private DoubleCheck.Look look(Job job, Effect.StorageWork work, BooleanSupplier wanted) {
    return done -> {
      if (wanted.getAsBoolean()) {
        chores.run(job, work, wanted, result -> done.accept((Event.Checked) result));
      }
    };
  }

  private Stream<Job> groupOf(Job job) {
    return Stream.concat(
        Stream.of(job), Groups.ridersOf(job, context.state).stream().flatMap(List::stream));
  }

  private void seal(Job job, Event.Checked found, BooleanSupplier unbroken) {
    if (!unbroken.getAsBoolean()) {
      advance(job);
    } else if (!found.lostKeys().isEmpty()) {
      recover(job, found.lostKeys());
    } else if (job.changesCatalog()) {
      transactions.seal(job, unbroken);
    } else if (!transactions.rejectIfDenied(job)) {
      checked.put(job, unbroken);
      PublishedVersion seen = found.seen();
      context.propose(
          LogRecord.newBuilder()
              .setSeal(
                  SealJob.newBuilder()
                      .setJob(job.id())
                      .setEpoch(job.epoch())
                      .setSeen(
                          job.removes()
                              ? new LoggedVersions(context.state).toRemove(job.output(), seen)
                              : seen)
                      .setOwner(seen.hasFolderOwner() ? seen.getFolderOwner() : seen.getOwner())
                      .setManifestFormat(MANIFEST_FORMAT)));
    }
  }

  private void recover(Job job, List<String> lost) {
    if (job.intent().uploads().map(ObjectRef::getKey).anyMatch(lost::contains)) {
      context.failJob(
          job, "storage lacks a definition that the client was to upload; submit it again");
    } else {
      groupOf(job).forEach(member -> recovery.found(member, lost));
      if (job.staged().getRidersCount() > 0) {
        transactions.stageAgain(job);
      }
    }
  }

  /** The second marker shows a later return to a disk that has the first, but not the manifest. */
  private void writeManifest(Job job, BooleanSupplier unbroken) {
    chores.run(
        job,
        job.removes() ? new Effect.Put(job.manifest().toString(), TOMBSTONE) : manifestOf(job),
        () -> job.state() == JobState.PUBLISHING,
        result -> {
          if (result instanceof Event.Unstorable(String reason)) {
            giveUp(job, reason);
          } else {
            publish(job, unbroken);
          }
        });
  }

  /** What the seal of a job that is publishing a result has fixed. */
  public static Effect.WriteManifest manifestOf(Job job) {
    Seal seal = job.seal();
    return new Effect.WriteManifest(
        seal.getManifestFormat(),
        job.output(),
        seal.getVersion(),
        job.id(),
        job.owner(),
        seal.getAtMs(),
        job.spec().getOutput(),
        job.outputSegments(),
        job.setAside());
  }

  /** No marker shows a disk that was there for the write alone, so the manifest is asked for. */
  private void publish(Job job, BooleanSupplier unbroken) {
    Effect.FindKey question = new Effect.FindKey(job.manifest().toString());
    BooleanSupplier wanted = () -> job.state() == JobState.PUBLISHING;
    Consumer<Consumer<Event.ChoreResult>> ask = done -> chores.run(job, question, wanted, done);
    Consumer<Event.ChoreResult> conclude =
        result -> {
          if (!wanted.getAsBoolean()) {
            return;
          }
          if (unbroken.getAsBoolean() && !((Event.Listed) result).keys().isEmpty()) {
            context.propose(
                LogRecord.newBuilder().setPublish(PublishJob.newBuilder().setJob(job.id())));
          } else {
            advance(job);
          }
        };
    vouching.markAhead(ask, conclude);
  }
}
