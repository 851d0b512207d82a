package dev.mayfly.scheduler.core.leader.sharing;

import dev.mayfly.scheduler.core.WorkerClass;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.Executor;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Task;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the next task. Jobs with a head start go first. Otherwise it comes from the waiting
 * analyst who holds the least memory, and among that analyst's jobs of the highest priority from
 * the one that holds the least. Ties go to whoever has waited longest.
 */
public final class FairQueue {
  /** One analyst's running jobs. */
  static final class Analyst {
    final List<JobQueue> jobs = new ArrayList<>();
    int held;
    long heldMb;
    int waiting;
  }

  /** About as long as a yield takes. */
  private static final long SOON_MS = 250;

  private final LeaderContext context;
  private final RecentRate turnover;
  private final Standby standby;
  private final HeadStarts headStarts;
  private final Map<String, Analyst> analysts = new LinkedHashMap<>();
  private final Map<Job, JobQueue> jobs = new LinkedHashMap<>();
  private final Map<Executor, JobQueue> charged = new HashMap<>();
  private final Set<Analyst> waitingAnalysts = new LinkedHashSet<>();
  private final ClassCounts waiting = new ClassCounts();
  private final ClassCounts held = new ClassCounts();

  /** The classes whose workers can't be had now, though others can. Their tasks claim no slots. */
  private Set<WorkerClass> lacking = Set.of();

  private long tickedAtMs;

  public FairQueue(LeaderContext context) {
    this.context = context;
    headStarts = new HeadStarts(context);
    turnover = new RecentRate(context);
    standby = new Standby(context);
  }

  public void tick() {
    long elapsedMs = context.since(tickedAtMs);
    tickedAtMs = context.nowMs();
    jobs.values().forEach(job -> job.usedMs += job.held * elapsedMs);
    headStarts.tick(analysts, elapsedMs);
  }

  /** The slot time that a running job has had. */
  public long usedMs(Job job) {
    JobQueue queue = jobs.get(job);
    return queue == null ? 0 : queue.usedMs;
  }

  /** Whether a task with a head start has no worker. */
  boolean urgent() {
    return firstAhead().isPresent();
  }

  /** Like {@link #next}, for a worker on standby. */
  public Optional<JobQueue> nextSmall(Predicate<JobQueue> able) {
    return firstAhead()
        .filter(able)
        .or(
            () ->
                headStarts.firstSmall(
                    queue -> queue.analyst.held < evenShare() && able.test(queue)));
  }

  private Optional<JobQueue> firstAhead() {
    return headStarts.firstWaiting(evenShare());
  }

  private int evenShare() {
    return Math.ceilDiv(context.settings.slots(), Math.max(1, analysts.size()));
  }

  /** A task has finished. A slot that a small job frees says nothing of when another will be. */
  public void finished(Job job) {
    JobQueue queue = jobs.get(job);
    if (queue != null && headStarts.slots(queue) == 0 && !headStarts.isSmall(queue)) {
      turnover.note();
    }
  }

  /** How many slots head starts lack, beyond those that finishing tasks will soon give them. */
  public int pressing() {
    List<JobQueue> lacking = headStarts.lacking().toList();
    int firstSlots = (int) lacking.stream().filter(queue -> queue.held == 0).count();
    int allSlots = lacking.stream().mapToInt(headStarts::lack).sum();
    // Where many slots come free, each has its taker, and a yield only reorders them.
    int soon = turnover.within(SOON_MS);
    return soon == 0 ? allSlots : Math.max(0, firstSlots - soon);
  }

  public void launched(WorkerClass workerClass) {
    if (scarce()) {
      standby.used(workerClass, headStarts.held(workerClass));
    }
  }

  /** How many idle workers only small jobs may take. None are kept while tasks finish often. */
  public int standby(WorkerClass workerClass, int idle) {
    return scarce() ? standby.slots(workerClass, headStarts.held(workerClass), held() + idle) : 0;
  }

  private boolean scarce() {
    return held() + waiting() >= context.settings.slots() && turnover.within(SOON_MS) == 0;
  }

  /** Says of which classes more workers can be had. */
  public void setAvailable(Predicate<WorkerClass> available) {
    List<WorkerClass> awaited = waiting.classes();
    lacking =
        Stream.concat(awaited.stream(), held.classes().stream()).anyMatch(available)
            ? awaited.stream().filter(available.negate()).collect(Collectors.toSet())
            : Set.of();
  }

  boolean lacks(WorkerClass workerClass) {
    return lacking.contains(workerClass);
  }

  /** The workers that a job holds, or waits for and could get. */
  ClassCounts demand(JobQueue queue) {
    ClassCounts demand = new ClassCounts();
    queue.holds.classes().forEach(each -> demand.add(each, queue.holds.of(each)));
    queue
        .waiting
        .classes()
        .forEach(each -> demand.add(each, lacks(each) ? 0 : queue.waiting(each)));
    return demand;
  }

  Shares.Claim claim(JobQueue queue) {
    int slots = queue.held + queue.waiting();
    long megabytes = queue.holds.megabytes() + queue.waiting.megabytes();
    for (WorkerClass each : lacking) {
      slots -= queue.waiting(each);
      megabytes -= (long) queue.waiting(each) * each.memoryMb();
    }
    return new Shares.Claim(
        slots == 0 ? 0 : Math.min(slots, headStarts.slots(queue)),
        queue.held,
        slots,
        (double) megabytes / context.classes.all().getLast().memoryMb());
  }

  /** The classes that tasks wait for, the largest first. */
  public List<WorkerClass> awaited() {
    return waiting.classes();
  }

  /** The number of runnable tasks that have no worker. */
  public int waiting() {
    return waiting.total();
  }

  public int waiting(WorkerClass workerClass) {
    return waiting.of(workerClass);
  }

  /** The number of workers that count against a job. */
  public int held() {
    return held.total();
  }

  int held(WorkerClass workerClass) {
    return held.of(workerClass);
  }

  /** The part of the slots that other jobs leave to this one, or that it could take from them. */
  public double shareOfCluster(Job job) {
    JobQueue own = jobs.get(job);
    double others = held() - (own == null ? 0 : own.held);
    return Math.max(1 - others / context.settings.slots(), 1.0 / Math.max(1, jobs.size()));
  }

  /** How many jobs have been submitted, and have not ended. */
  public int jobs() {
    return jobs.size();
  }

  Collection<Analyst> analysts() {
    return analysts.values();
  }

  public @Nullable JobQueue of(Job job) {
    return jobs.get(job);
  }

  public void open(Job job) {
    JobQueue queue =
        new JobQueue(
            job, analysts.computeIfAbsent(job.analyst(), _ -> new Analyst()), context.wallMs());
    queue.analyst.jobs.add(queue);
    jobs.put(job, queue);
    headStarts.offer(queue);
    if (headStarts.isSmall(queue)) {
      standby.arrived();
    }
  }

  public void close(Job job) {
    clear(job);
    JobQueue queue = jobs.remove(job);
    if (queue != null) {
      headStarts.end(queue);
      queue.analyst.jobs.remove(queue);
      if (queue.analyst.jobs.isEmpty()) {
        analysts.remove(job.analyst());
      }
    }
  }

  public void clear(Job job) {
    JobQueue queue = jobs.get(job);
    if (queue != null) {
      for (WorkerClass each : queue.waiting.classes()) {
        countWaiting(queue, each, -queue.waiting(each));
        queue.queueOf(each).clear();
      }
    }
  }

  public void add(Task task, boolean retry) {
    add(task, retry, false);
  }

  /** A task that is {@code lost} has had its unsaved work taken from it. */
  public void add(Task task, boolean retry, boolean lost) {
    JobQueue queue = jobs.get(task.job());
    if (queue != null) {
      add(
          queue,
          new JobQueue.Waiting(
              task, task.lease() != null, lost, retry, task.weightLeft(), context.wallMs()));
    }
  }

  private void add(JobQueue queue, JobQueue.Waiting task) {
    WorkerClass needed = context.classes.of(task.task());
    if (queue.queueOf(needed).add(task)) {
      countWaiting(queue, needed, 1);
      remove(queue, task.task(), other -> !other.equals(needed));
    }
  }

  /** Moves the job's waiting tasks to the classes that they now need. */
  public void reclassify(Job job) {
    JobQueue queue = jobs.get(job);
    if (queue != null) {
      queue
          .waiting
          .classes()
          .forEach(each -> queue.queueOf(each).all().forEach(task -> add(queue, task)));
    }
  }

  public void remove(Task task) {
    JobQueue queue = jobs.get(task.job());
    if (queue != null) {
      remove(queue, task, _ -> true);
    }
  }

  private void remove(JobQueue queue, Task task, Predicate<WorkerClass> from) {
    for (WorkerClass each : queue.waiting.classes()) {
      if (from.test(each) && queue.queueOf(each).remove(task)) {
        countWaiting(queue, each, -1);
      }
    }
  }

  /** The job whose turn it is, among those that can use a worker and have a task waiting. */
  public Optional<JobQueue> next(Predicate<JobQueue> able) {
    return firstAhead().filter(able).or(() -> neediest(able));
  }

  /** Whether a worker that this job gives back now would surely be its own again. */
  public boolean keepsItsWorker(JobQueue queue) {
    return firstAhead()
        .map(queue::equals)
        .orElseGet(
            () ->
                waitingAnalysts.stream().allMatch(other -> other.heldMb >= queue.analyst.heldMb)
                    && !queue.outranked()
                    && queue.analyst.jobs.stream()
                        .filter(
                            other -> other.waiting() > 0 && other.priority() == queue.priority())
                        .allMatch(other -> other.holds.megabytes() >= queue.holds.megabytes()));
  }

  /** Removes the task of one job that is best for this worker. There must be one. */
  public JobQueue.Waiting take(JobQueue queue, Executor executor) {
    waitingAnalysts.remove(queue.analyst);
    countWaiting(queue, executor.workerClass(), -1);
    return queue.queueOf(executor.workerClass()).take(executor, context.nowMs());
  }

  private Optional<JobQueue> neediest(Predicate<JobQueue> able) {
    JobQueue best = null;
    for (Analyst analyst : waitingAnalysts) {
      if (best == null || analyst.heldMb < best.analyst.heldMb) {
        best =
            analyst.jobs.stream()
                .filter(each -> each.waiting() > 0 && able.test(each))
                .min(
                    Comparator.comparing(JobQueue::priority, Comparator.reverseOrder())
                        .thenComparingLong(each -> each.holds.megabytes()))
                .orElse(best);
      }
    }
    return Optional.ofNullable(best);
  }

  /** Counts the worker against a job, or against none. */
  public void charge(Executor executor, @Nullable Job job) {
    JobQueue queue = job == null ? null : jobs.get(job);
    countHeld(
        queue == null ? charged.remove(executor) : charged.put(executor, queue),
        executor.workerClass(),
        -1);
    countHeld(queue, executor.workerClass(), 1);
  }

  public boolean isCharged(Executor executor, Job job) {
    JobQueue queue = charged.get(executor);
    return queue != null && queue.equals(jobs.get(job));
  }

  private void countHeld(@Nullable JobQueue queue, WorkerClass workerClass, int change) {
    if (queue != null) {
      queue.held += change;
      queue.holds.add(workerClass, change);
      queue.analyst.held += change;
      queue.analyst.heldMb += (long) change * workerClass.memoryMb();
      held.add(workerClass, change);
    }
  }

  private void countWaiting(JobQueue queue, WorkerClass workerClass, int change) {
    Analyst analyst = queue.analyst;
    queue.waiting.add(workerClass, change);
    analyst.waiting += change;
    waiting.add(workerClass, change);
    if (analyst.waiting > 0) {
      waitingAnalysts.add(analyst);
    } else {
      waitingAnalysts.remove(analyst);
    }
  }
}
