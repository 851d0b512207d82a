package dev.mayfly.scheduler.core.leader.fleet;

import dev.mayfly.scheduler.api.ClusterStatus;
import dev.mayfly.scheduler.api.FunctionStatus;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.Metric;
import dev.mayfly.scheduler.core.WorkerClass;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.sharing.FairQueue;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Invokes workers for the work at hand, and replaces invocations that never dial in. */
public final class Fleet {
  /** An invocation is always waited for this long, and longer when others are slow too. */
  private static final long LEAST_PATIENCE_MS = 2000;

  /** The patience while no later invocation has dialled in to compare with. */
  private static final long BLIND_PATIENCE_MS = 10_000;

  /** A worker that has left holds its place this long, unless the platform reports its end. */
  private static final long LEAVING_MS = 300;

  /** The same for an earlier leader's worker, whose end is never reported to this one. */
  private static final long INHERITED_LEAVING_MS = 50;

  /**
   * An invocation that has not dialled in.
   *
   * @param probe only tests a broken function, so nothing waits for it
   */
  private record Call(WorkerFunction function, long sentAtMs, boolean probe) {}

  private final LeaderContext context;
  private final Map<WorkerClass, Functions> byClass = new TreeMap<>();
  private final BooleanSupplier watchEnds;

  // Invocations, in the order in which they entered each set.
  private final SequencedMap<Long, Call> starting = new LinkedHashMap<>();
  private final SequencedMap<Long, Call> overdue = new LinkedHashMap<>();
  private final SequencedMap<Long, Long> leaving = new LinkedHashMap<>();

  /** The invocations that may still run, and whose end the platform has yet to report. */
  private final SequencedMap<Long, Call> unanswered = new LinkedHashMap<>();

  /** Follows the slowest recent dial-back: it rises at once and falls gradually. */
  private long slowDialMs;

  private long newestDialledSentAtMs = LeaderContext.NEVER;
  private List<Functions> awaited;
  private final Map<WorkerClass, Integer> expected = new TreeMap<>();
  private long invoked;
  private long throttled;
  private long neverDialled;

  /** While {@code watchEnds} holds, the platform is asked how each new worker ends. */
  public Fleet(LeaderContext context, BooleanSupplier watchEnds) {
    this.context = context;
    this.watchEnds = watchEnds;
    context.classes.all().forEach(each -> byClass.put(each, new Functions(context, each)));
    awaited = List.of(functionsOf(context.classes.usual()));
  }

  private Functions functionsOf(WorkerClass workerClass) {
    return Objects.requireNonNull(byClass.get(workerClass));
  }

  /** Whether the platform gives more workers of a class, as far as is known. */
  public boolean gives(WorkerClass workerClass) {
    Functions functions = byClass.get(workerClass);
    return functions != null && !functions.allBroken() && !functions.saturated();
  }

  /** Says which classes tasks wait for. Only their functions limit the fleet, or explain a wait. */
  public void await(Collection<WorkerClass> classes) {
    List<Functions> asked = classes.stream().map(byClass::get).filter(Objects::nonNull).toList();
    awaited = asked.isEmpty() ? awaited : asked;
  }

  /** How long before a hand-off its successor is invoked. Quick starts so far promise no other. */
  public Duration leadTime() {
    long startMs = Math.max(LEAST_PATIENCE_MS, slowDialMs + 300);
    return Duration.ofMillis(Math.min(startMs, context.settings.workerLifetime().toMillis() / 10));
  }

  /** How many workers can be had now, given how many are alive. */
  public int capacity(int alive) {
    int slots = context.settings.slots();
    if (awaited.stream().allMatch(Functions::allBroken)) {
      // Those on their way may wait in the platform's queue, which never says that it is full.
      return Math.min(slots, alive + leaving.size());
    }
    return awaited.stream().allMatch(each -> each.saturated() || each.allBroken())
        ? Math.min(slots, alive + starting.size() + leaving.size())
        : slots;
  }

  /** Whether no more workers can be had now, given how many are alive. */
  public boolean full(int alive) {
    return alive + starting.size() + leaving.size() >= capacity(alive);
  }

  /**
   * Has the next {@link #supply} invoke so many more, if there is room, for a job that is about to
   * be submitted. Should it not come, they idle and are dismissed, and nothing replaces them.
   */
  public void expect(WorkerClass workerClass, int workers) {
    expected.merge(workerClass, Math.clamp(workers, 0, context.settings.slots()), Integer::sum);
  }

  /**
   * Invokes so that {@code wanted} more workers of a class are on their way.
   *
   * @param alive the workers that hold a slot now
   */
  public void supply(WorkerClass workerClass, int wanted, int alive) {
    Functions functions = functionsOf(workerClass);
    int room = context.settings.slots() - alive - leaving.size();
    // Other classes have taken its slots, so the try that finds it mended needs one more.
    boolean displaced = awaited.size() > 1 && functions.allBroken() && functions.starting == 0;
    int early = Objects.requireNonNullElse(expected.remove(workerClass), 0);
    int missing =
        Math.min(
            wanted + early - functions.starting,
            Math.max(displaced ? 1 : 0, room - starting.size()));
    if (missing <= 0) {
      return;
    }
    for (; missing > 0; missing--) {
      WorkerFunction function = functions.take();
      if (function == null) {
        break;
      }
      invoke(new Call(function, context.nowMs(), false), starting);
      functions.starting++;
    }
    WorkerFunction doubted = room > starting.size() ? functions.dueForProbe() : null;
    if (doubted != null) {
      invoke(new Call(doubted, context.nowMs(), true), overdue);
    }
  }

  private void invoke(Call call, Map<Long, Call> waiting) {
    WorkerFunction function = call.function();
    long invocation = context.uniqueNumber();
    waiting.put(invocation, call);
    unanswered.put(invocation, call);
    function.invoked();
    invoked++;
    context.count(Metric.INVOCATIONS, "sent");
    context.emit(new Effect.Invoke(invocation, function.name, watchEnds.getAsBoolean()));
  }

  /** Whether it has given up waiting for an invocation, which may yet dial in. */
  public boolean isOverdue(long invocation) {
    return overdue.containsKey(invocation);
  }

  /** The class of the function that this leader called, if the invocation is its own. */
  public Optional<WorkerClass> classOf(long invocation) {
    return Optional.ofNullable(unanswered.get(invocation)).map(call -> call.function().workerClass);
  }

  private @Nullable Call stopWaitingFor(long invocation) {
    Call call = starting.remove(invocation);
    if (call != null) {
      functionsOf(call.function().workerClass).starting--;
    }
    return call;
  }

  public void dialled(long invocation) {
    Call call = stopWaitingFor(invocation);
    if (call != null) {
      slowDialMs = Math.max(context.since(call.sentAtMs()), slowDialMs - slowDialMs / 100);
      newestDialledSentAtMs = Math.max(newestDialledSentAtMs, call.sentAtMs());
    } else {
      call = overdue.remove(invocation);
      if (call != null && !call.probe()) {
        // Patience ran out too soon. One very late start must not make it endless, though.
        slowDialMs =
            Math.min(slowDialMs + slowDialMs / 4 + 100, context.settings.dialTimeout().toMillis());
      }
    }
    if (call != null) {
      call.function().dialled(call.sentAtMs());
    }
  }

  public void left(long invocation) {
    leaving.putIfAbsent(invocation, context.nowMs());
  }

  public void ended(Event.InvocationEnded end) {
    context.count(Metric.INVOCATIONS, end.result().name().toLowerCase(Locale.ROOT));
    Call sent = unanswered.remove(end.invocation());
    leaving.remove(end.invocation());
    Call call =
        starting.containsKey(end.invocation())
            ? stopWaitingFor(end.invocation())
            : overdue.remove(end.invocation());
    if (call == null) {
      placeFreed(sent == null ? null : sent.function());
      return;
    }
    switch (end.result()) {
      case THROTTLED -> {
        throttled++;
        call.function().throttled("the platform has no more capacity: " + end.detail());
      }
      case UNKNOWN -> call.function().refused("the platform cannot be invoked: " + end.detail());
      case RETURNED, DIED -> {
        call.function().throttle.refused();
        failed(call, "a worker ended without dialling back: " + end.detail());
      }
    }
  }

  /** All functions share the account's concurrency, so any class may take the place. */
  private void placeFreed(@Nullable WorkerFunction own) {
    byClass.forEach(
        (workerClass, functions) ->
            functions.placeFreed(own != null && own.workerClass.equals(workerClass) ? own : null));
  }

  public void tick() {
    byClass.values().forEach(Functions::tick);
    for (var each = leaving.entrySet().iterator(); each.hasNext(); ) {
      Map.Entry<Long, Long> left = each.next();
      boolean own = unanswered.containsKey(left.getKey());
      if (context.since(left.getValue()) >= (own ? LEAVING_MS : INHERITED_LEAVING_MS)) {
        each.remove();
        if (!own) {
          placeFreed(null);
        }
      }
    }
    while (!starting.isEmpty() && late(starting.firstEntry().getValue().sentAtMs())) {
      Map.Entry<Long, Call> oldest = starting.firstEntry();
      stopWaitingFor(oldest.getKey());
      overdue.put(oldest.getKey(), oldest.getValue());
      oldest.getValue().function().late(oldest.getValue().sentAtMs());
    }
    long timeoutMs = context.settings.dialTimeout().toMillis();
    // The end of an asynchronous invocation is never reported.
    long longestMs = timeoutMs + 2 * context.settings.workerLifetime().toMillis();
    while (!unanswered.isEmpty()
        && context.since(unanswered.firstEntry().getValue().sentAtMs()) > longestMs) {
      unanswered.pollFirstEntry();
    }
    while (!overdue.isEmpty()
        && context.since(overdue.firstEntry().getValue().sentAtMs()) >= timeoutMs) {
      Call call = overdue.pollFirstEntry().getValue();
      failed(
          call,
          Objects.requireNonNullElse(
              call.function().problem(),
              "an invocation did not dial back in " + timeoutMs / 1000 + " s"));
    }
  }

  /** How many invocations it remembers as running. */
  int unanswered() {
    return unanswered.size();
  }

  private boolean late(long sentAtMs) {
    long patienceMs =
        sentAtMs <= newestDialledSentAtMs
            ? Math.max(LEAST_PATIENCE_MS, 3 * slowDialMs)
            : Math.max(BLIND_PATIENCE_MS, 3 * slowDialMs);
    return context.since(sentAtMs)
        >= Math.min(patienceMs, context.settings.dialTimeout().toMillis());
  }

  private void failed(Call call, String how) {
    neverDialled++;
    call.function().failed(call.sentAtMs(), how);
  }

  /** Why no workers are arriving, if that is known. */
  public @Nullable String problem() {
    return awaited.stream()
        .map(Functions::problem)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Why workers may arrive more slowly than they could. */
  public Optional<String> brokenFunction() {
    return statuses().stream()
        .filter(FunctionStatus::broken)
        .map(FunctionStatus::describe)
        .findFirst();
  }

  /** An earlier release's aliases matter only while it has jobs. */
  private List<FunctionStatus> statuses() {
    int own = context.classes.usual().level();
    return byClass.entrySet().stream()
        .filter(each -> each.getKey().level() == own || hasJobsOf(each.getKey().level()))
        .flatMap(each -> each.getValue().statuses().stream())
        .toList();
  }

  private boolean hasJobsOf(int level) {
    return context.state.level() <= level
        && context.state.activeJobs().stream().anyMatch(job -> job.planFormat() == level);
  }

  public ClusterStatus status(int workers, FairQueue queue, @Nullable String storageProblem) {
    return new ClusterStatus(
        context.settings.slots(),
        workers,
        queue.held(),
        starting.size(),
        context.state.activeJobs().size(),
        queue.waiting(),
        invoked,
        throttled,
        neverDialled,
        problem(),
        storageProblem,
        statuses(),
        context.settings.speeds());
  }
}
