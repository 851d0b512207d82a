package dev.mayfly.scheduler.core.leader;

import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.Ending;
import dev.mayfly.proto.ExpireReservation;
import dev.mayfly.proto.ForgetJob;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.MarkSwept;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.MarkerKey;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.leader.context.Chores;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.history.Vouching;
import dev.mayfly.scheduler.core.state.cluster.Markers;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Tally;
import dev.mayfly.scheduler.core.state.rules.Answers;
import dev.mayfly.scheduler.core.state.rules.Change;
import dev.mayfly.scheduler.core.state.statements.FailedSends;
import dev.mayfly.scheduler.core.state.statements.StatementLine;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Deletes dead objects: now and then while a job runs, when it ends, and once more after its last
 * possible zombie. Also ends reservations that were never used and statements that nobody plans
 * again, and forgets old jobs.
 */
final class Janitor {
  private static final long ROUND_MS = 1000;
  private static final long RUNNING_SWEEP_MS = 120_000;

  /** A write that a worker began at the very end of its life may land this much later. */
  private static final Duration LATE_WRITE = Duration.ofMinutes(1);

  /** A small job's three sweeps take about ten trips to the store, so this serves 300 a second. */
  private static final int MOST_AT_ONCE = 128;

  /** Clean-up is never urgent, so large sweeps leave storage and the heap to running jobs. */
  private static final int MOST_LARGE = 8;

  private static final int LARGE_KEYS = 1000;

  /** A client repeats the request for its rows for two minutes, so even a flood leaves it those. */
  private static final long ANSWER_KEPT_MS = 180_000;

  /** A job's last worker may idle for this many timeouts, and is billed to it. */
  private static final int BILLED_TIMEOUTS = 6;

  /** How long a sweep that storage refuses keeps its place while others wait. */
  private static final long TURN_MS = 60_000;

  /** How long a job waits before it tries a scratch bucket again that was shut. */
  private static final long SHUT_MS = 300_000;

  private final LeaderContext context;
  private final Chores chores;
  private final Vouching vouching;
  private final MemoryWatch memory;
  private final Set<Job> busy = new HashSet<>();
  private final Set<Job> sweptSinceEnd = new HashSet<>();
  private final Set<Job> sweptWhileKept = new HashSet<>();
  private final Map<Job, Long> sweptWhileRunningAtMs = new HashMap<>();
  private final Map<Job, Long> sweepingSinceMs = new LinkedHashMap<>();

  /** Jobs whose sweeps lost their places, in the order in which they get them back. */
  private final Set<Job> putBack = new LinkedHashSet<>();

  /** The jobs whose last sweep has met a shut scratch bucket, and when it did. */
  private final Map<Job, Long> shutOutAtMs = new HashMap<>();

  /** Jobs whose listings have been large, and those among them that have a place. */
  private final Set<Job> large = new HashSet<>();

  private final Set<Job> largeInTurn = new HashSet<>();

  /** The queries for which this leader has seen that nobody wrote anything. */
  private final Set<Job> bare = new HashSet<>();

  /** The jobs that the last round found work for, and that have yet to get a place. */
  private final Deque<Job> due = new ArrayDeque<>();

  /** The jobs that the history had no room for at the last round. */
  private final Set<Job> overLimit = new HashSet<>();

  private long roundAtMs;
  private long walkAtMs;

  /** What a job needs next. */
  private enum Need {
    NOTHING,
    SWEEP,
    LAST_SWEEP,
    NO_SWEEP,
    FORGETTING
  }

  Janitor(LeaderContext context, Chores chores, Vouching vouching, MemoryWatch memory) {
    this.memory = memory;
    this.vouching = vouching;
    this.context = context;
    this.chores = chores;
  }

  /** Call when a job has started, or this leader has inherited it. */
  void begin(Job job) {
    if (Answers.suit(context.state, job) && job.tally(Tally.GRANTS) == 0 && !job.mayHaveUploads()) {
      bare.add(job);
    }
  }

  /**
   * Only an attempt that ends with its result has reported all that it wrote, and leaves no zombie.
   */
  void attemptEnded(Change.LeaseEnded end) {
    if (end.ending() != Ending.FINISHED) {
      bare.remove(end.job());
    }
  }

  void jobEnded(Job job) {
    if (chores.takeWrittenFor(job) || !JobHistory.isFleeting(job)) {
      bare.remove(job);
    }
  }

  /** The history may hold tens of thousands of jobs, so few rounds go through them all. */
  void tick() {
    if (context.since(roundAtMs) >= ROUND_MS) {
      roundAtMs = context.nowMs();
      expireReservations();
      if (vouching.trusted()) {
        findDue();
      }
    }
    sweepingSinceMs.keySet().retainAll(busy);
    largeInTurn.retainAll(busy);
    while (vouching.trusted() && !due.isEmpty() && busy.size() < MOST_AT_ONCE) {
      Job job = due.remove();
      if (!large.contains(job) || largeInTurn.size() < MOST_LARGE) {
        context.serve(job, () -> tend(job));
      }
    }
  }

  private void findDue() {
    if (busy.size() >= MOST_AT_ONCE || largeInTurn.size() >= MOST_LARGE) {
      endFailingTurns();
    }
    boolean walks = context.since(walkAtMs) >= JobHistory.pauseMs(context.state);
    if (walks) {
      walkAtMs = context.nowMs();
      new OverdueTries(context).review();
      overLimit.clear();
      overLimit.addAll(JobHistory.beyond(context.settings.maxHistory(), context.state.jobs()));
      overLimit.addAll(memory.crowdedOut());
    }
    due.removeIf(job -> walks || !job.swept() || putBack.contains(job));
    for (Job job : walks ? context.state.jobs() : context.state.unsweptJobs()) {
      context.serve(
          job,
          () -> {
            if (!putBack.contains(job) && needOf(job) != Need.NOTHING) {
              due.add(job);
            }
          });
    }
    due.addAll(putBack);
  }

  /** Takes a place for the job. The result says whether it still has that place. */
  private BooleanSupplier beginTurn(Job job) {
    Long began = context.nowMs();
    busy.add(job);
    sweepingSinceMs.put(job, began);
    if (large.contains(job)) {
      largeInTurn.add(job);
    }
    return () -> began.equals(sweepingSinceMs.get(job));
  }

  private void endFailingTurns() {
    for (Map.Entry<Job, Long> turn : new LinkedHashMap<>(sweepingSinceMs).entrySet()) {
      Job job = turn.getKey();
      if (context.since(turn.getValue()) > TURN_MS && chores.problem(job).isPresent()) {
        putBack(job);
      }
    }
  }

  /** Ends a sweep, which starts again when its turn comes. */
  private void putBack(Job job) {
    sweepingSinceMs.remove(job);
    busy.remove(job);
    largeInTurn.remove(job);
    sweptSinceEnd.remove(job);
    sweptWhileKept.remove(job);
    putBack.add(job);
  }

  /** This needs no storage, so it does not wait behind sweeps that keep failing. */
  private void expireReservations() {
    for (Job job : context.state.activeJobs()) {
      if (job.state() == JobState.RESERVED
          && context.wallMs() > job.reservationExpiresAtMs()
          && busy.add(job)) {
        context.propose(
            LogRecord.newBuilder().setExpire(ExpireReservation.newBuilder().setJob(job.id())));
      }
    }
  }

  private Need needOf(Job job) {
    long now = context.wallMs();
    if (busy.contains(job) || !job.equals(context.state.job(job.id()))) {
      return Need.NOTHING;
    } else if (job.state() == JobState.RUNNING) {
      long sweptAtMs = sweptWhileRunningAtMs.computeIfAbsent(job, _ -> context.nowMs());
      return context.since(sweptAtMs) > RUNNING_SWEEP_MS ? Need.SWEEP : Need.NOTHING;
    } else if (job.swept()) {
      return mayBeForgotten(job) ? Need.FORGETTING : Need.NOTHING;
    } else if (job.resumableWork().isPresent()) {
      return now > job.endedAtMs() + zombieMs() && !sweptWhileKept.contains(job)
          ? Need.SWEEP
          : Need.NOTHING;
    } else if (!job.state().ended()) {
      return Need.NOTHING;
    } else if (bare.contains(job)) {
      long billedMs = BILLED_TIMEOUTS * context.settings.idleTimeout().toMillis();
      return now > job.endedAtMs() + Math.min(billedMs, zombieMs()) ? Need.NO_SWEEP : Need.NOTHING;
    } else if (now > job.closedAtMs() + zombieMs()) {
      Long shutAtMs = shutOutAtMs.get(job);
      return shutAtMs != null && context.since(shutAtMs) < SHUT_MS && mayWait(job)
          ? Need.NOTHING
          : Need.LAST_SWEEP;
    }
    return sweptSinceEnd.contains(job) ? Need.NOTHING : Need.SWEEP;
  }

  private boolean hasOutstayed(Job job) {
    return context.wallMs() - job.endedAtMs() > context.settings.history().toMillis()
        || overLimit.contains(job);
  }

  /** A bucket may be shut for good, and a job that waits for it takes room. */
  private boolean mayWait(Job job) {
    return !hasOutstayed(job) && memory.spareBytes() > context.settings.maxHeldBytes() / 4;
  }

  private boolean mayBeForgotten(Job job) {
    long now = context.wallMs();
    // A job that a retry has brought back stays for as long as that client may ask about it.
    boolean asked =
        job.stages().isEmpty()
            && job.state() == JobState.SUCCEEDED
            && now < job.reservationExpiresAtMs();
    return hasOutstayed(job)
        && !asked
        && (job.answer().isEmpty() || now > job.endedAtMs() + Math.min(ANSWER_KEPT_MS, zombieMs()))
        && now > job.firstTriedAtMs()
        && !StatementLine.endsAnEarlierTry(context.state, job);
  }

  private void tend(Job job) {
    putBack.remove(job);
    switch (needOf(job)) {
      case NOTHING -> {}
      case SWEEP -> {
        if (job.state() == JobState.RUNNING) {
          sweptWhileRunningAtMs.put(job, context.nowMs());
        } else {
          (job.resumableWork().isPresent() ? sweptWhileKept : sweptSinceEnd).add(job);
        }
        sweep(job, () -> busy.remove(job));
      }
      case LAST_SWEEP -> {
        shutOutAtMs.remove(job);
        sweep(
            job,
            () -> {
              if (shutOutAtMs.containsKey(job) && mayWait(job)) {
                busy.remove(job);
              } else {
                markSwept(job);
              }
            });
      }
      case NO_SWEEP -> {
        busy.add(job);
        markSwept(job);
      }
      case FORGETTING -> forget(job);
    }
  }

  private long zombieMs() {
    long lifetimeMs = context.settings.workerLifetime().toMillis();
    return lifetimeMs + Math.min(lifetimeMs, LATE_WRITE.toMillis());
  }

  /** The log has decided on a record of this janitor's about the job. */
  void decided(String jobId) {
    for (Job job : busy.stream().filter(each -> each.id().equals(jobId)).toList()) {
      busy.remove(job);
      if (job.swept()) {
        sweptSinceEnd.remove(job);
        sweptWhileKept.remove(job);
        sweptWhileRunningAtMs.remove(job);
        shutOutAtMs.remove(job);
        large.remove(job);
        bare.remove(job);
      }
    }
  }

  /** No listing shows the parts of an unfinished upload, but they can fill a store all the same. */
  private void sweep(Job job, Runnable then) {
    if (!job.ownsFolder()) {
      busy.add(job);
      then.run();
      return;
    }
    sweepFrom(job, beginTurn(job), 0, then);
  }

  /** Takes the buckets in turn. The cluster's own has the number zero. */
  private void sweepFrom(Job job, BooleanSupplier turn, int bucket, Runnable then) {
    if (bucket > job.scratchBuckets()) {
      then.run();
      return;
    }
    String folder = Layout.jobFolder(job.id());
    deleteUnder(
        job,
        turn,
        bucket,
        new Effect.ListPage(folder, ""),
        keys -> wasPruned(job) ? keys : job.deadAmong(keys, context.state.lastToken()),
        () ->
            runIn(
                job,
                bucket,
                new Effect.AbortUploads(folder, job.writerHasEnded(context.state.lastToken())),
                turn,
                _ -> sweepFrom(job, turn, bucket + 1, then)));
  }

  /** A shut bucket is passed over as if it were empty, so that the later ones are swept. */
  private void runIn(
      Job job,
      int bucket,
      Effect.StorageWork work,
      BooleanSupplier turn,
      Consumer<Event.ChoreResult> then) {
    chores.run(
        job,
        bucket == 0 ? work : new Effect.InScratch(bucket, work),
        turn,
        result -> {
          if (result instanceof Event.Shut) {
            shutOutAtMs.put(job, context.nowMs());
            then.accept(new Event.Listed(List.of()));
          } else {
            then.accept(result);
          }
        });
  }

  /**
   * A late write may have put back a file that a prune has deleted. An accepted loss also marks
   * jobs as pruned, though nobody has asked for their files to go.
   */
  private boolean wasPruned(Job job) {
    return job.pruned() && job.state() == JobState.SUCCEEDED && context.state.markers().era() == 0;
  }

  private void markSwept(Job job) {
    context.propose(LogRecord.newBuilder().setSwept(MarkSwept.newBuilder().setJob(job.id())));
  }

  private void forget(Job job) {
    if (JobHistory.isFleeting(job)) {
      busy.add(job);
      markForgotten(job);
      return;
    }
    BooleanSupplier turn = beginTurn(job);
    FailedSends.of(context.state, job)
        .ifPresentOrElse(
            send ->
                chores.run(
                    job,
                    new Effect.Put(send.key(), send.bytes()),
                    turn,
                    _ -> deleteAndForget(job, turn)),
            () -> deleteAndForget(job, turn));
  }

  /** A job that was never submitted printed nothing, but its client may have uploaded very late. */
  private void deleteAndForget(Job job, BooleanSupplier turn) {
    deleteUnder(
        job,
        turn,
        0,
        new Effect.ListPage(
            job.stages().isEmpty()
                    && job.state() != JobState.SUCCEEDED
                    && !job.hasOwnCommit()
                    && job.ownsFolder()
                ? Layout.jobFolder(job.id())
                : Layout.logFolder(job.id()),
            ""),
        keys -> keys,
        () -> markForgotten(job));
  }

  private void markForgotten(Job job) {
    context.propose(LogRecord.newBuilder().setForget(ForgetJob.newBuilder().setJob(job.id())));
  }

  private void deleteUnder(
      Job job,
      BooleanSupplier turn,
      int bucket,
      Effect.ListPage page,
      Function<List<String>, List<String>> dead,
      Runnable then) {
    runIn(
        job,
        bucket,
        page,
        turn,
        listed -> {
          List<String> found = ((Event.Listed) listed).keys();
          if (found.size() >= LARGE_KEYS && !admitAsLarge(job)) {
            putBack(job);
            return;
          }
          Runnable next =
              found.size() < Effect.ListPage.KEYS
                  ? then
                  : () ->
                      deleteUnder(
                          job,
                          turn,
                          bucket,
                          new Effect.ListPage(page.prefix(), found.getLast()),
                          dead,
                          then);
          List<String> keys = dead.apply(found);
          if (keys.isEmpty()) {
            next.run();
          } else if (bucket > 0) {
            // Nothing there is ever published.
            vouching.mark(() -> runIn(job, bucket, new Effect.Delete(keys), turn, _ -> next.run()));
          } else {
            vouching.mark(() -> deleteUnpublished(job, turn, keys, next));
          }
        });
  }

  private boolean admitAsLarge(Job job) {
    large.add(job);
    if (largeInTurn.size() < MOST_LARGE) {
      largeInTurn.add(job);
    }
    return largeInTurn.contains(job);
  }

  /** An object that a manifest or a commit's copy names is not dead, whatever the log says. */
  private void deleteUnpublished(Job job, BooleanSupplier turn, List<String> keys, Runnable then) {
    Markers markers = context.state.markers();
    MarkerKey witness = markers.era() == 0 ? null : markers.confirmed();
    findPublished(
        job,
        turn,
        keys,
        published -> {
          List<String> dead = keys.stream().filter(key -> !published.contains(key)).toList();
          // Once a loss has been accepted, what is dead on this disk may be published on another.
          Effect.Delete delete = new Effect.Delete(dead);
          chores.run(
              job,
              witness == null ? delete : new Effect.BesideWitness(witness.toString(), delete),
              turn,
              result -> {
                if (result instanceof Event.OtherDisk) {
                  putBack(job);
                } else {
                  then.run();
                }
              });
        });
  }

  private void findPublished(
      Job job, BooleanSupplier turn, List<String> keys, Consumer<Set<String>> then) {
    if (!job.changesCatalog()) {
      chores.run(
          job,
          new Effect.FindManifest(job.output(), job.id()),
          turn,
          found -> then.accept(((Event.Found) found).files()));
    } else if (job.hasOwnCommit() && job.seal().getAtMs() == 0) {
      // The log has this commit only from an accepted loss. A copy that can't be read may name
      // anything.
      CommitId commit = job.commit().getId();
      chores.run(
          job,
          new Effect.Get(CatalogObjects.copyKey(commit), CatalogObjects.MOST_BYTES),
          turn,
          got ->
              then.accept(
                  Set.copyOf(
                      CatalogObjects.copy(commit, ((Event.Got) got).bytes())
                          .map(
                              copy ->
                                  CatalogObjects.addedBy(copy).stream()
                                      .map(ObjectRef::getKey)
                                      .toList())
                          .orElse(keys))));
    } else {
      then.accept(Set.of());
    }
  }
}
