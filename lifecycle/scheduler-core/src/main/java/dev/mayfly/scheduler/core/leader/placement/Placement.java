package dev.mayfly.scheduler.core.leader.placement;

import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Metric;
import dev.mayfly.scheduler.core.WorkerClass;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.Executor;
import dev.mayfly.scheduler.core.leader.sharing.FairQueue;
import dev.mayfly.scheduler.core.leader.sharing.FleetMix;
import dev.mayfly.scheduler.core.leader.sharing.JobQueue;
import dev.mayfly.scheduler.core.leader.sharing.ReadBudget;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Lease;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.scheduler.core.state.jobs.Task;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Matches free executors with runnable tasks, and lets go of those that nothing needs. */
public final class Placement {
  /** How many idle executors to look through for one on a better host. */
  private static final int HOST_SEARCH = 32;

  /** The same for a narrow stage. The newest finished last, so they crowd the slowest hosts. */
  private static final int WIDE_HOST_SEARCH = 512;

  /** Each busy worker is taken to slow its host's others by this part. */
  private static final double CROWDING = 0.1;

  // Each outweighs any slowness and any number of busy workers on a host.
  private static final double SUSPECT = 1e6;
  private static final double SILENT = 2 * SUSPECT;

  public final ReadBudget reads;
  public final FleetMix mix;
  public final Committers committers;
  public final HostSpeeds speeds;

  private final LeaderContext context;
  private final FairQueue queue;
  private final StageOpener stages;
  private final Hosts hosts;

  /** The newest is used first, so that a surplus grows old and is let go. */
  private final IdleExecutors idle = new IdleExecutors();

  /**
   * Idle on a bad host. They are kept so that the platform does not offer their sandboxes again.
   */
  private final Set<Executor> parked = new LinkedHashSet<>();

  private final Set<Executor> lapsed = new HashSet<>();

  /** By host, those that have a task. */
  private final Map<String, Set<Executor>> busy = new HashMap<>();

  /** Tasks that a record in the log's queue is about. */
  private final Set<Task> pending = new HashSet<>();

  /** Tasks that have lost their worker and their unsaved work, until they are granted again. */
  private final Set<Task> lost = new HashSet<>();

  /** The leases for which a backup waits in the queue. */
  private final Set<Lease> toBackUp = new HashSet<>();

  /** The idle executors that the last round kept for small jobs. */
  private int standby;

  public Placement(
      LeaderContext context,
      FairQueue queue,
      StageOpener stages,
      Hosts hosts,
      Predicate<Job> hasTurnToCommit) {
    this.context = context;
    this.queue = queue;
    this.stages = stages;
    this.hosts = hosts;
    reads = new ReadBudget(context);
    speeds = new HostSpeeds(context);
    mix = new FleetMix(queue);
    committers = new Committers(context, hasTurnToCommit);
  }

  public int idle() {
    return idle.size();
  }

  public int idle(WorkerClass workerClass) {
    return idle.size(workerClass);
  }

  public int parked() {
    return parked.size() + lapsed.size();
  }

  /** Brings the executor's place here, and its job's share, in line with what it is doing. */
  public void update(Executor executor) {
    Job job = executor.lapsed() ? null : executor.worksFor();
    if (job != null && queue.isCharged(executor, job)) {
      // It is busy as before, as after nearly every heartbeat.
      return;
    }
    queue.charge(executor, job);
    if (executor.lapsed()) {
      lapsed.add(executor);
    } else {
      lapsed.remove(executor);
    }
    if (executor.worksFor() != null) {
      busy.computeIfAbsent(executor.host(), _ -> new HashSet<>()).add(executor);
    } else {
      busy.computeIfPresent(
          executor.host(), (_, own) -> own.remove(executor) && own.isEmpty() ? null : own);
    }
    if (!executor.available()) {
      idle.remove(executor);
      parked.remove(executor);
    } else if (isShunned(executor)) {
      idle.remove(executor);
      parked.add(executor);
    } else {
      parked.remove(executor);
      idle.add(executor, context.nowMs());
    }
  }

  /** Whether its host keeps it from every waiting task that it could otherwise take. */
  private boolean isShunned(Executor executor) {
    String host = executor.host();
    String own = executor.dedicatedTo();
    return hosts.quarantined(host)
        || (hosts.avoided(host)
            && queue
                .next(
                    job -> (own == null || own.equals(job.job.id())) && hosts.suits(host, job.job))
                .isEmpty());
  }

  /** Keeps the lease's job off its host for a moment. */
  public void avoid(Lease lease) {
    hosts.avoid(lease);
  }

  /** Keeps a task from being granted until {@link #settle}. False if it already is kept. */
  public boolean hold(Task task) {
    return pending.add(task);
  }

  /** Queues a task, if it can run, once the log has decided what became of it. */
  public void settle(Task task) {
    pending.remove(task);
    requeue(task);
  }

  public void requeue(Task task) {
    if (!pending.contains(task) && stages.placeable(task)) {
      queue.add(task, true, lost.contains(task));
    }
  }

  /** Has a task go first when it is next queued, since it has fallen behind its stage. */
  public void lost(Task task) {
    lost.add(task);
  }

  /** Queues a backup of a lease, and returns whether it did. */
  public boolean requestBackup(Lease lease) {
    Task task = lease.task();
    boolean queued =
        task.canBackUp(lease.token()) && !pending.contains(task) && toBackUp.add(lease);
    if (queued) {
      queue.add(task, true);
    }
    return queued;
  }

  /** Takes a backup of the lease out of the queue, and returns whether one was there. */
  public boolean cancelBackup(Lease lease) {
    boolean queued = toBackUp.remove(lease);
    if (queued) {
      queue.remove(lease.task());
    }
    return queued;
  }

  /**
   * Proposes grants while there are both free executors and waiting tasks. A dedicated executor
   * stays with its job up to the job's share, whoever is next, since moving its slot costs a start.
   */
  public void place() {
    reads.unpark(this::workersOf).forEach(this::requeue);
    for (var own : idle.dedicated()) {
      JobQueue job = running(own.getKey().job());
      while (job != null
          && job.waiting(own.getKey().workerClass()) > 0
          && mix.mayStart(own.getKey().workerClass()) > 0
          && job.held < job.share
          && canUse(own.getValue(), job)
          && keepsItsTurn(job)) {
        launch(job, own.getValue());
      }
    }
    standby = 0;
    context.classes.all().forEach(this::placeShared);
  }

  private void placeShared(WorkerClass workerClass) {
    SequencedSet<Executor> shared = idle.shared(workerClass);
    Predicate<JobQueue> able = job -> job.waiting(workerClass) > 0 && canUse(shared, job);
    while (!shared.isEmpty() && mix.mayStart(workerClass) > 0) {
      boolean kept = shared.size() <= queue.standby(workerClass, idle());
      Optional<JobQueue> next = kept ? queue.nextSmall(able) : queue.next(able);
      if (next.isEmpty()) {
        standby += kept ? shared.size() : 0;
        return;
      }
      next.get().beginTurn(context.nowMs());
      launch(next.get(), shared);
      queue.launched(workerClass);
    }
  }

  /**
   * With more jobs than slots, a share of one is only what did not divide evenly. So a dedicated
   * executor keeps it for as long as a lease, and then only if its job is next.
   */
  private boolean keepsItsTurn(JobQueue job) {
    return job.share > 1
        || context.since(job.turnBeganMs()) < context.settings.lease().toMillis()
        || queue.next(_ -> true).filter(job::equals).isPresent();
  }

  /** Those that hold one of the stage's tasks, or are about to. */
  private int workersOf(Stage stage) {
    return stage.leases().size()
        + (int)
            pending.stream()
                .filter(task -> task.stage().equals(stage) && task.lease() == null)
                .count();
  }

  private @Nullable JobQueue running(@Nullable String id) {
    Job job = id == null ? null : context.state.job(id);
    return job == null ? null : queue.of(job);
  }

  private boolean canUse(SequencedSet<Executor> candidates, JobQueue job) {
    return queue.held() < context.settings.slots()
        && suitable(candidates, job.job).findFirst().isPresent();
  }

  /** Those on a host that the job does not keep off, the newest first. */
  private Stream<Executor> suitable(SequencedSet<Executor> candidates, Job job) {
    return candidates.reversed().stream().filter(executor -> hosts.suits(executor.host(), job));
  }

  /**
   * Names the task that a worker will probably get after this one, if there is one. It is of the
   * same stage, so the worker already has its code.
   */
  public @Nullable Task hint(Executor executor, Stage stage) {
    JobQueue job = queue.of(stage.job());
    if (job == null || job.held > job.share || !hosts.suits(executor.host(), job.job)) {
      return null;
    }
    // What is read for a task of a job that loses its turn is wasted.
    return executor.dedicatedTo() != null || queue.keepsItsWorker(job)
        ? job.hint(executor, stage, context.nowMs())
        : null;
  }

  private void launch(JobQueue job, SequencedSet<Executor> candidates) {
    Executor newest = suitable(candidates, job.job).findFirst().orElseThrow();
    Task hinted = job.hintedTo(newest);
    JobQueue.Waiting next = queue.take(job, newest);
    Task task = next.task();
    if (stages.placeable(task) && reads.park(task, this::workersOf)) {
      return;
    }
    if (!(stages.placeable(task) || toBackUp.remove(task.lease())) || !hold(task)) {
      return;
    }
    SequencedSet<Executor> warm =
        committers.areWantedFor(task, newest.workerClass())
            ? committers.bestOf(idle.committersAmong(candidates, suspectFor(task)), task)
            : candidates;
    SequencedSet<Executor> preferred = warm.isEmpty() ? candidates : warm;
    Executor executor = task.equals(hinted) ? newest : executorFor(task, preferred).orElse(newest);

    if (task.equals(hinted)) {
      context.count(Metric.HINTS, "granted");
    }
    lost.remove(task);
    executor.launch(task);
    update(executor);
    context.emit(
        new Effect.Measured(
            Metric.QUEUE_WAIT,
            next.retry() ? "again" : "first",
            (double) Math.max(0, context.wallMs() - next.sinceWallMs()) / 1000));
  }

  /** The host that holds the task, or on which it last failed. */
  private @Nullable String suspectFor(Task task) {
    Lease holder = task.lease();
    return holder == null ? hosts.lastFailedOn(task) : holder.host();
  }

  /** Workers on one host share its network, so a narrow stage is spread over the quicker hosts. */
  private Optional<Executor> executorFor(Task task, SequencedSet<Executor> candidates) {
    String suspect = suspectFor(task);
    // An idle worker may be frozen or cut off too, and would then cost its task a backup.
    ToDoubleFunction<Executor> drawback =
        each ->
            (each.silenceMs() > 0 ? SILENT : 0)
                + (each.host().equals(suspect) ? SUSPECT : 0)
                + speeds.slowness(each.host())
                    * (1 + CROWDING * busy.getOrDefault(each.host(), Set.of()).size());
    boolean narrow = task.merge() != null || task.stage().taskCount() <= WIDE_HOST_SEARCH;
    Iterator<Executor> newestFirst = candidates.reversed().iterator();
    double unbeatable = speeds.differ() ? 0 : 1;
    Executor best = null;
    double least = Double.MAX_VALUE;
    for (int left = narrow ? WIDE_HOST_SEARCH : HOST_SEARCH;
        left > 0 && least > unbeatable && newestFirst.hasNext(); ) {
      Executor each = newestFirst.next();
      if (hosts.suits(each.host(), task.job())) {
        left--;
        double own = drawback.applyAsDouble(each);
        if (own < least) {
          best = each;
          least = own;
        }
      }
    }
    return Optional.ofNullable(best);
  }

  /**
   * Returns the idle executors that are in the way: all that are dedicated to jobs that have ended,
   * and enough others, dedicated or of a class that is not wanted, to free {@code wanted} slots. As
   * in {@link #surplus}, an engaged one stays.
   */
  public List<Executor> inTheWay(int wanted) {
    List<Executor> found = new ArrayList<>();
    for (var own : idle.dedicated()) {
      own.getValue().stream()
          .limit(
              running(own.getKey().job()) == null
                  ? Long.MAX_VALUE
                  : Math.max(0, wanted - found.size()))
          .filter(executor -> !executor.engaged())
          .forEach(found::add);
    }
    // If all started a new JVM, a large job would end in a storm of starts for nobody.
    found.stream().limit(queue.waiting()).forEach(Executor::keepSandbox);
    for (WorkerClass each : context.classes.all()) {
      if (found.size() < wanted && mix.mayStart(each) == 0) {
        Set<Executor> awaited = committers.awaited();
        idle.shared(each).stream()
            .sorted(Comparator.comparing(awaited::contains))
            .limit((long) wanted - found.size())
            .filter(executor -> !executor.engaged())
            .forEach(found::add);
      }
    }
    return found;
  }

  /**
   * Returns the idle executors that nothing needs, beyond those to be kept in reserve. One whose
   * last commit is not yet durable stays: it may have to repeat it to the next leader.
   */
  public List<Executor> surplus(int reserve) {
    List.copyOf(parked).forEach(this::update);
    return Stream.concat(
            new Surplus(context, idle, speeds, committers).of(reserve + standby),
            queue.waiting() + queue.held() == 0 ? parked.stream() : Stream.empty())
        .filter(executor -> !executor.engaged())
        .toList();
  }

  public void jobEnded(Job job) {
    pending.removeIf(task -> task.job().equals(job));
    lost.removeIf(task -> task.job().equals(job));
    committers.jobEnded(job);
  }
}
