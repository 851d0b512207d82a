package dev.mayfly.gateway;

import dev.mayfly.gateway.planning.PlanAnswer;
import dev.mayfly.gateway.planning.PlannerTask;
import dev.mayfly.gateway.planning.Planners;
import dev.mayfly.gateway.protocol.StatementError;
import dev.mayfly.scheduler.api.DueTry;
import dev.mayfly.scheduler.api.SignedIn;
import dev.mayfly.scheduler.api.StatementTry;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the tries that the leader finds due, so that a statement needs no client. Thread-safe. */
final class Adoptions {
  private static final Logger LOG = LoggerFactory.getLogger(Adoptions.class);

  /** After a try has failed here and nowhere else, as for want of a planner's memory. */
  private static final Duration REST = Duration.ofMinutes(5);

  private static final Duration PAUSE = Duration.ofSeconds(2);

  private final Cluster cluster;
  private final Planners planners;

  /** The jobs whose tries are being made here, or rest. */
  private final Set<String> taken = ConcurrentHashMap.newKeySet();

  Adoptions(Cluster cluster, Planners planners) {
    this.cluster = cluster;
    this.planners = planners;
  }

  void takeUp() throws IOException {
    if (cluster.own().api().lastLevel() < StatementTry.LEVEL) {
      return;
    }
    for (DueTry due : cluster.own().api().dueTries()) {
      if (taken.add(due.after())) {
        Thread.startVirtualThread(
            () ->
                CompletableFuture.delayedExecutor(make(due).toMillis(), TimeUnit.MILLISECONDS)
                    .execute(() -> taken.remove(due.after())));
      }
    }
  }

  /** Returns how long to leave it alone, should it still be due. */
  private Duration make(DueTry due) {
    try {
      SignedIn user = cluster.actingFor(due.token()).api().me();
      var task = new PlannerTask.NextTry(due.token(), user, due.after());
      if (planners.await("after " + due.after(), task)
          instanceof PlanAnswer.Failed(StatementError error)) {
        LOG.info("the try after job {} is left to its sender: {}", due, error.name());
        return REST;
      }
    } catch (IOException | InterruptedException | RuntimeException e) {
      LOG.warn("cannot make the try after job {}: {}", due, e.toString());
    }
    return PAUSE;
  }
}
