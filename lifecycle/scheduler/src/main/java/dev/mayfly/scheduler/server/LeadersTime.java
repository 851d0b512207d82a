package dev.mayfly.scheduler.server;

import dev.mayfly.scheduler.server.members.Directory;
import dev.mayfly.scheduler.server.members.Peers;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a member's clock at the leader's time, so that the times in a job's records all come from
 * one clock, whoever leads. A leader returns to the majority's time once it has no jobs.
 */
final class LeadersTime implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LeadersTime.class);
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final Duration RETRY = Duration.ofMillis(50);

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("leaders-time").daemon().factory());
  private final MemberClock clock;
  private final Peers peers;

  /** Holds the clock's offset, for when all members start together. */
  private final Path file;

  private Duration stored = Duration.ZERO;

  /** Whether its time still comes from its own machine and disk alone. */
  private volatile boolean own = true;

  LeadersTime(MemberClock clock, Peers peers, Path file) {
    this.clock = clock;
    this.peers = peers;
    this.file = file;
  }

  /** Takes the cluster's time from a member that has it, or else the offset of its own last run. */
  void recall(List<String> otherUrls) throws IOException {
    try {
      stored = Files.exists(file) ? Duration.parse(Files.readString(file)) : Duration.ZERO;
    } catch (DateTimeParseException | CharacterCodingException e) {
      LOG.warn("{} is damaged, so this member starts with its machine's time", file);
      Files.delete(file);
    }
    clock.setOffset(stored);
    var _ = ask(otherUrls);
  }

  boolean isOwn() {
    return own;
  }

  /**
   * Comes before this member leads. If no member has the cluster's time, as after an outage of all,
   * it takes the median of their own times, so that one wrong clock is outvoted. A member opens its
   * log before its API, so it may be asked again.
   */
  void settle(List<String> otherUrls) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (own) {
      List<Duration> ahead = ask(otherUrls);
      ahead.add(Duration.ZERO);
      Collections.sort(ahead);
      // Of two, the earlier fails no job.
      Duration median = ahead.get((ahead.size() - 1) / 2);
      long agreeing = ahead.stream().filter(each -> isSmall(each.minus(median))).count();
      if (own
          && (agreeing > otherUrls.size() / 2
              || ahead.size() > otherUrls.size()
              || System.nanoTime() - deadline > 0)) {
        clock.alignWith(clock.instant().plus(median), Duration.ZERO);
        own = false;
      } else if (own) {
        LockSupport.parkNanos(RETRY.toNanos());
      }
    }
  }

  /**
   * Takes the cluster's time from the first member that has it. Returns how far ahead of this
   * member's time those are that have only their own.
   */
  private List<Duration> ask(List<String> urls) {
    Queue<Duration> ahead = new ConcurrentLinkedQueue<>();
    ExecutorService askers = Executors.newVirtualThreadPerTaskExecutor();
    try {
      var _ = askers.invokeAny(urls.stream().map(url -> question(url, ahead::add)).toList());
    } catch (ExecutionException e) {
      LOG.debug("No other member has told the time", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      askers.shutdownNow();
    }
    return new ArrayList<>(ahead);
  }

  private Callable<Peers.Greeting> question(String url, Consumer<Duration> ownTimes) {
    return () -> alignWith(url, ownTimes).filter(other -> !other.ownTime()).orElseThrow();
  }

  private Optional<Peers.Greeting> alignWith(String url, Consumer<Duration> ownTimes) {
    long askedAt = System.nanoTime();
    Optional<Peers.Greeting> answer = peers.greet(url);
    Duration age = Duration.ofNanos(System.nanoTime() - askedAt);
    answer.ifPresent(
        other -> {
          if (other.ownTime()) {
            Duration ahead = Duration.between(clock.instant(), other.time());
            ownTimes.accept(ahead.abs().compareTo(age) <= 0 ? Duration.ZERO : ahead);
          } else {
            clock.alignWith(other.time(), age);
            own = false;
          }
        });
    return answer;
  }

  private static boolean isSmall(Duration difference) {
    return difference.abs().compareTo(MemberClock.STEP) <= 0;
  }

  void follow(Directory directory, BooleanSupplier mayReturn) {
    Runnable align =
        () -> {
          if (mayReturn.getAsBoolean()) {
            clock.setOffset(Duration.ZERO);
          }
          var _ = directory.otherLeaderUrl().flatMap(url -> alignWith(url, _ -> {}));
          store(clock.offset());
        };
    var _ = timer.scheduleWithFixedDelay(align, 0, PERIOD.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void store(Duration offset) {
    try {
      if (!isSmall(offset.minus(stored))) {
        Path draft = Files.writeString(Path.of(file + ".partial"), offset.toString());
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        stored = offset;
      }
    } catch (IOException e) {
      LOG.warn("Cannot note the clock's offset: {}", e.toString());
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
