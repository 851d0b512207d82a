package dev.mayfly.scheduler.core.leader.placement;

import dev.mayfly.proto.CommitAhead;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.scheduler.core.WorkerClass;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.Executor;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.scheduler.core.state.jobs.Task;
import dev.mayfly.scheduler.core.state.rules.Groups;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sees to it that a job's commit stage finds a worker that is ready for it. Loading Iceberg's
 * library takes a second, and reading a table's metadata two or three trips. So a worker or two of
 * each job that will commit do both beside one of its earlier tasks.
 */
public final class Committers {
  /** A job this wide is long enough to lose a worker, and can spare a second one's time. */
  private static final int TASKS_FOR_TWO = 8;

  /** The library is loaded by then, even beside a task. */
  private static final long LOADING_MS = 3000;

  /** A table that has had no commit for so long is no longer kept with one worker. */
  private static final long BUSY_MS = 2000;

  /** A job that has had no task for so long is not about to commit. */
  private static final long STALLED_MS = 5000;

  private final LeaderContext context;
  private final Predicate<Job> hasTurn;

  /** For each job, those that prepare for it, and when each will have loaded the library. */
  private final Map<Job, Map<Executor, Long>> chosen = new LinkedHashMap<>();

  /** By a table's id, who ran its last commit stage, and so knows its metadata. Oldest first. */
  private final SequencedMap<String, Last> lastOf = new LinkedHashMap<>();

  private record Last(Executor executor, long atMs) {}

  Committers(LeaderContext context, Predicate<Job> hasTurn) {
    this.hasTurn = hasTurn;
    this.context = context;
  }

  private static boolean willCommit(Job job) {
    return job.changesCatalog()
        && (job.isOpen()
            || job.transaction().getWritesList().stream().anyMatch(WriteSpec::getStaged));
  }

  /** Whether the task's worker will commit, or be told to prepare for that. */
  boolean areWantedFor(Task task, WorkerClass size) {
    return task.stage().commits() || (willCommit(task.job()) && lacksOne(task, size));
  }

  /** The commit stage may ask for any of the sizes that the job has used. */
  private boolean lacksOne(Task task, WorkerClass size) {
    Map<Executor, Long> own = chosen.computeIfAbsent(task.job(), _ -> new LinkedHashMap<>());
    own.keySet().removeIf(executor -> !executor.serves());
    return own.keySet().stream().filter(executor -> executor.workerClass().equals(size)).count()
        < (task.stage().taskCount() < TASKS_FOR_TWO ? 1 : 2);
  }

  /** What the grant of a task tells its worker of the job's commit, if anything. */
  public Optional<CommitAhead> hint(Executor executor, Task task) {
    Job job = task.job();
    if (task.stage().commits()) {
      executor.becomeCommitter();
      return Optional.empty();
    } else if (!willCommit(job)) {
      return Optional.empty();
    }
    boolean wanted = lacksOne(task, executor.workerClass());
    Map<Executor, Long> own = Objects.requireNonNull(chosen.get(job));
    if (wanted) {
      own.putIfAbsent(executor, context.nowMs() + (executor.isCommitter() ? 0 : LOADING_MS));
      executor.becomeCommitter();
    }
    if (!own.containsKey(executor)) {
      return Optional.empty();
    }
    CommitAhead.Builder hint = CommitAhead.newBuilder().setAppends(Groups.appends(job));
    job.intent().basesIn(context.state.catalog().sealed()).stream()
        .filter(base -> base.getVersion() > 0)
        .forEach(base -> hint.addHeads(base.getHead()));
    return Optional.of(hint.build());
  }

  /** Call when an executor is given a commit stage that is to make new heads, and no offer. */
  public void commits(Executor executor, String table) {
    lastOf.putLast(table, new Last(executor, context.nowMs()));
    while (context.since(lastOf.firstEntry().getValue().atMs()) > BUSY_MS) {
      lastOf.pollFirstEntry();
    }
  }

  private @Nullable Executor lastFor(Job job) {
    Last last =
        job.transaction().getWritesList().stream()
            .filter(WriteSpec::getStaged)
            .findFirst()
            .map(write -> lastOf.get(write.getId()))
            .orElse(null);
    return last == null || context.since(last.atMs()) > BUSY_MS ? null : last.executor();
  }

  /** Of some idle committers, those that are best placed for a task. */
  SequencedSet<Executor> bestOf(SequencedSet<Executor> idle, Task task) {
    Map<Executor, Long> own = chosen.getOrDefault(task.job(), Map.of());
    Executor last = lastFor(task.job());
    if (task.stage().commits() && idle.contains(last) && hasTurn.test(task.job())) {
      return new LinkedHashSet<>(List.of(last));
    }
    SequencedSet<Executor> loaded = new LinkedHashSet<>(idle);
    // It is wanted for whichever job has the table's turn.
    loaded.remove(last);
    loaded.removeIf(each -> own.getOrDefault(each, 0L) > context.nowMs());
    SequencedSet<Executor> prepared = new LinkedHashSet<>(loaded);
    prepared.retainAll(own.keySet());
    return !prepared.isEmpty() ? prepared : !loaded.isEmpty() ? loaded : idle;
  }

  /** Those that are not to be let go, although they have no task. */
  Set<Executor> awaited() {
    Set<Executor> awaited = new HashSet<>();
    chosen.forEach(
        (job, own) -> {
          if (job.stages().stream().anyMatch(this::isAtWork)) {
            awaited.addAll(own.keySet());
          }
        });
    return awaited;
  }

  private boolean isAtWork(Stage stage) {
    return !stage.commits()
        && (!stage.leases().isEmpty() || context.wallMs() - stage.lastEndedAtMs() < STALLED_MS);
  }

  void jobEnded(Job job) {
    chosen.remove(job);
  }
}
