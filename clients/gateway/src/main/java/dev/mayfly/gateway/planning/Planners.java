package dev.mayfly.gateway.planning;

import dev.mayfly.client.Parallel;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * A gateway's planners. One user gets at most half of them at once. It keeps no queue: a statement
 * that finds none free waits with its client, which asks again. Thread-safe.
 */
public final class Planners {
  private static final Duration WAIT = Duration.ofSeconds(1);

  private final List<String> command;
  private final int count;
  private final Duration limit;
  private final PlanningTime time;
  private final Semaphore free;
  private final Map<String, Semaphore> shares = new ConcurrentHashMap<>();

  private final WaitingAnswers answers = new WaitingAnswers(256 << 20);

  /** The last one used comes first, since its code is the best compiled. */
  private final Deque<PlannerProcess> idle = new ArrayDeque<>();

  private int busy;

  public Planners(List<String> command, int count, Duration limit, PlanningTime time) {
    this.time = time;
    this.command = List.copyOf(command);
    this.count = count;
    this.limit = limit;
    free = new Semaphore(count, true);
  }

  /** Begins a try unless it is under way here, and waits a moment for its answer. */
  public Optional<PlanAnswer> answer(
      String user, String submitKey, Parallel.Call<PlannerTask> request)
      throws IOException, InterruptedException {
    CompletableFuture<PlanAnswer> answer = answers.find(submitKey);
    if (answer == null) {
      Semaphore share =
          shares.computeIfAbsent(user, _ -> new Semaphore(Math.max(1, count / 2), true));
      if (!share.tryAcquire(WAIT.toMillis(), TimeUnit.MILLISECONDS)) {
        return Optional.empty();
      }
      if (!free.tryAcquire(WAIT.toMillis(), TimeUnit.MILLISECONDS)) {
        share.release();
        return Optional.empty();
      }
      answer = answers.expect(user, submitKey);
      begin(answer, request, share);
    }
    try {
      return Optional.of(answer.get(WAIT.toMillis(), TimeUnit.MILLISECONDS));
    } catch (TimeoutException e) {
      answer = null;
      return Optional.empty();
    } catch (ExecutionException e) {
      throw Parallel.rethrown(e);
    } finally {
      answers.taken(submitKey, answer);
    }
  }

  /** The same for a task that has no client, which waits for as long as it takes. */
  public PlanAnswer await(String key, PlannerTask task) throws IOException, InterruptedException {
    Optional<PlanAnswer> answer = Optional.empty();
    while (answer.isEmpty()) {
      answer = answer(task.user().name(), key, () -> task);
    }
    return answer.get();
  }

  /** Whether a try is being planned here, or its answer waits. */
  public boolean has(String submitKey) {
    return answers.find(submitKey) != null;
  }

  /** Whether a try of this user's would be begun at once, by a planner that has warmed up. */
  public synchronized boolean areReadyFor(String user) {
    Semaphore share = shares.get(user);
    return (share == null || share.availablePermits() > 0)
        && idle.stream().anyMatch(PlannerProcess::isWarm);
  }

  private void begin(
      CompletableFuture<PlanAnswer> answer, Parallel.Call<PlannerTask> request, Semaphore share) {
    Thread.startVirtualThread(
        () -> {
          try {
            answer.complete(plan(request.run()));
          } catch (IOException | RuntimeException e) {
            answer.completeExceptionally(e);
          } finally {
            free.release();
            share.release();
          }
        });
  }

  private PlanAnswer plan(PlannerTask request) throws IOException {
    PlannerProcess planner = take();
    try {
      return planner.plan(request, limit);
    } finally {
      giveBack(planner);
    }
  }

  /** Starts a planner and a spare, so that the next two users find one that has warmed up. */
  public synchronized void warmUp() throws IOException {
    idle.removeIf(planner -> !planner.isAlive());
    while (idle.size() < Math.min(2, count - busy)) {
      idle.addLast(new PlannerProcess(command, time));
    }
  }

  private synchronized PlannerProcess take() throws IOException {
    warmUp();
    busy++;
    PlannerProcess next =
        idle.stream().filter(PlannerProcess::isWarm).findFirst().orElse(idle.getFirst());
    idle.remove(next);
    return next;
  }

  private synchronized void giveBack(PlannerProcess planner) {
    busy--;
    idle.addFirst(planner);
  }
}
