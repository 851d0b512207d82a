package dev.mayfly.scheduler.core.leader.context;

import dev.mayfly.proto.ObjectRef;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Effect.StorageWork;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.Event.ChoreResult;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Has work done in storage, and asks again with a growing pause for as long as it is wanted. */
public final class Chores {
  private static final long FIRST_PAUSE_MS = 100;
  private static final long LONGEST_PAUSE_MS = 5000;

  /** Less than a request for a status waits for storage, so that the first one already says so. */
  private static final long SILENCE_MS = 1500;

  /** A store that is known to be slow gets this many times its slowest listing, up to a limit. */
  private static final long SLOWEST_TIMES = 3;

  private static final long LONGEST_SILENCE_MS = 15_000;
  private static final long SLOWEST_KEPT_MS = 600_000;

  private static final class Chore {
    final @Nullable Job job;
    final StorageWork work;
    final BooleanSupplier wanted;
    final Consumer<ChoreResult> then;
    long pauseMs = FIRST_PAUSE_MS;
    long dueAtMs;
    long askedAtMs = -1;
    @Nullable String problem;

    Chore(@Nullable Job job, StorageWork work, BooleanSupplier wanted, Consumer<ChoreResult> then) {
      this.job = job;
      this.work = work;
      this.wanted = wanted;
      this.then = then;
    }
  }

  private final LeaderContext context;
  private final Map<Long, Chore> running = new LinkedHashMap<>();
  private final List<Chore> paused = new ArrayList<>();

  /** Those of either kind that can explain a wait, which is asked about every job. */
  private final Set<Chore> telling = new LinkedHashSet<>();

  /** The running jobs for which this leader has written something. */
  private final Set<Job> writtenFor = new HashSet<>();

  private long lastListingMs;
  private long slowestListingMs;
  private long slowestListingAtMs;

  public Chores(LeaderContext context) {
    this.context = context;
  }

  /** Calls {@code then} with the first success, unless the work is no longer wanted by then. */
  public void run(Job job, StorageWork work, BooleanSupplier wanted, Consumer<ChoreResult> then) {
    if (work instanceof Effect.Put && !job.state().ended()) {
      writtenFor.add(job);
    }
    context.serve(
        job,
        () ->
            start(
                new Chore(
                    job, work, wanted, result -> context.serve(job, () -> then.accept(result)))));
  }

  /** Call once, when a job has ended. Returns whether this leader has stored anything for it. */
  public boolean takeWrittenFor(Job job) {
    return writtenFor.remove(job);
  }

  /** Stores those of some segments that are in the log, under their own keys. */
  public void store(Job job, List<ObjectRef> segments, BooleanSupplier wanted, Runnable then) {
    List<ObjectRef> logged = segments.stream().filter(ObjectRef::hasContent).toList();
    int[] left = {logged.size()};
    for (ObjectRef segment : logged) {
      run(
          job,
          new Effect.Put(segment.getKey(), segment.getContent()),
          wanted,
          _ -> {
            if (--left[0] == 0) {
              then.run();
            }
          });
    }
    if (logged.isEmpty()) {
      then.run();
    }
  }

  /** As {@link #run}, for work that is always wanted, and that any job may be waiting for. */
  public void runForAll(StorageWork work, Consumer<ChoreResult> then) {
    runForAll(work, () -> true, then);
  }

  /** As {@link #run}, for work that any job may be waiting for. */
  public void runForAll(StorageWork work, BooleanSupplier wanted, Consumer<ChoreResult> then) {
    start(new Chore(null, work, wanted, then));
  }

  private void start(Chore chore) {
    long number = context.uniqueNumber();
    running.put(number, chore);
    if (chore.work instanceof Effect.ListMarkers) {
      telling.add(chore);
    }
    if (chore.askedAtMs < 0) {
      chore.askedAtMs = context.nowMs();
    }
    context.emit(new Effect.Chore(number, chore.work));
  }

  public void ended(long number, ChoreResult result) {
    Chore chore = running.remove(number);
    telling.remove(chore);
    if (chore == null || !chore.wanted.getAsBoolean()) {
      return;
    }
    if (result instanceof Event.Failed(String reason)) {
      chore.problem = reason;
      chore.dueAtMs = context.nowMs() + chore.pauseMs;
      chore.pauseMs = Math.min(LONGEST_PAUSE_MS, chore.pauseMs * 2);
      paused.add(chore);
      telling.add(chore);
    } else {
      if (chore.work instanceof Effect.ListMarkers && chore.problem == null) {
        listedIn(context.since(chore.askedAtMs));
      }
      boolean repeated = chore.problem != null && result instanceof Event.Done;
      chore.then.accept(repeated ? new Event.DoneOnRetry() : result);
    }
  }

  /** One slow listing may have been an outage, so only two in a row show the store's speed. */
  private void listedIn(long tookMs) {
    context.answeredIn(tookMs);
    long millis = Math.min(tookMs, lastListingMs);
    lastListingMs = tookMs;
    if (millis >= slowestListingMs || context.since(slowestListingAtMs) > SLOWEST_KEPT_MS) {
      slowestListingMs = millis;
      slowestListingAtMs = context.nowMs();
    }
  }

  public void tick() {
    List<Chore> due = paused.stream().filter(chore -> chore.dueAtMs <= context.nowMs()).toList();
    paused.removeIf(chore -> chore.dueAtMs <= context.nowMs());
    for (Chore chore : due) {
      if (chore.wanted.getAsBoolean()) {
        start(chore);
      } else {
        telling.remove(chore);
      }
    }
  }

  /** Why storage is of no use at all, going by the one chore that is always quick when it is. */
  public Optional<String> outage() {
    long patienceMs =
        Math.clamp(
            SLOWEST_TIMES * Math.max(slowestListingMs, lastListingMs),
            SILENCE_MS,
            LONGEST_SILENCE_MS);
    return telling.stream()
        .filter(chore -> chore.work instanceof Effect.ListMarkers)
        .filter(chore -> context.since(chore.askedAtMs) >= patienceMs)
        .min(Comparator.comparingLong(chore -> chore.askedAtMs))
        .map(
            chore ->
                chore.problem != null
                    ? chore.problem
                    : "it has not answered for %d s"
                        .formatted(Math.ceilDiv(context.since(chore.askedAtMs), 1000)));
  }

  /** What storage last said against a chore that the job still waits for. */
  public Optional<String> problem(Job job) {
    return telling.stream()
        .filter(chore -> (chore.job == null || chore.job.equals(job)) && chore.problem != null)
        .findFirst()
        .map(chore -> chore.problem);
  }
}
