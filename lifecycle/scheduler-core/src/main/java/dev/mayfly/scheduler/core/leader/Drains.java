package dev.mayfly.scheduler.core.leader;

import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.leader.executors.ExecutorProxy;
import dev.mayfly.scheduler.core.leader.executors.Executors;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.leader.executors.Recalls;
import dev.mayfly.scheduler.core.leader.placement.Hosts;
import java.util.List;

/**
 * Moves the tasks off a host that is about to stop, so that they lose no work and use up none of
 * their tries. The operator repeats it until no task is left, so only its period is logged.
 */
record Drains(Executors executors, Hosts hosts, Recalls recalls, Workforce workforce) {
  void drain(Event.Drain drain) {
    hosts.drain(drain.host(), drain.period());
    for (ExecutorProxy proxy : List.copyOf(executors.all())) {
      if (proxy.host().equals(drain.host())) {
        LiveAttempt attempt = proxy.attempt();
        if (drain.period().isPositive() && attempt != null && attempt.working()) {
          recalls.move(attempt);
        }
        workforce.update(proxy);
      }
    }
  }
}
