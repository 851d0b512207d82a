package dev.mayfly.scheduler.server;

import dev.mayfly.scheduler.server.members.Directory;
import dev.mayfly.scheduler.server.members.Peers;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Keeps a follower's clock at the leader's time, so that the times in a job's records all come from
 * one clock, whoever leads. A leader returns to its machine's time once it has no jobs.
 */
final class LeadersTime implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** A slower answer says too little about when it was given. */
  private static final Duration LONGEST_ANSWER = Duration.ofMillis(500);

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("leaders-time").daemon().factory());

  LeadersTime(MemberClock clock, Directory directory, Peers peers, BooleanSupplier leadsNoJob) {
    Runnable align =
        () -> {
          if (leadsNoJob.getAsBoolean()) {
            clock.alignWithMachine();
          }
          long askedAt = System.nanoTime();
          directory
              .otherLeaderUrl()
              .flatMap(peers::greet)
              .filter(_ -> System.nanoTime() - askedAt < LONGEST_ANSWER.toNanos())
              .ifPresent(leader -> clock.alignWith(leader.time()));
        };
    var _ = timer.scheduleWithFixedDelay(align, 0, PERIOD.toMillis(), TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
