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
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a member's clock at the leader's time, so that the times in a job's records all come from
 * one clock, whoever leads. A leader returns to its machine's time once it has no jobs.
 */
final class LeadersTime implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LeadersTime.class);
  private static final Duration PERIOD = Duration.ofSeconds(1);

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("leaders-time").daemon().factory());
  private final MemberClock clock;
  private final Peers peers;

  /** Holds the clock's offset, for when all members start together. */
  private final Path file;

  private Duration stored = Duration.ZERO;

  LeadersTime(MemberClock clock, Peers peers, Path file) {
    this.clock = clock;
    this.peers = peers;
    this.file = file;
  }

  /**
   * Takes the time from the first of the other members to answer, or else from its own last run. A
   * member may lead before it has followed, so this comes before it opens its log.
   */
  void recall(List<String> otherUrls) throws IOException {
    try {
      stored = Files.exists(file) ? Duration.parse(Files.readString(file)) : Duration.ZERO;
    } catch (DateTimeParseException | CharacterCodingException e) {
      LOG.warn("{} is damaged, so this member starts with its machine's time", file);
      Files.delete(file);
    }
    clock.setOffset(stored);
    ExecutorService askers = Executors.newVirtualThreadPerTaskExecutor();
    try {
      var _ = askers.invokeAny(otherUrls.stream().map(this::alignment).toList());
    } catch (ExecutionException e) {
      LOG.debug("No other member has told the time", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      askers.shutdownNow();
    }
  }

  private Callable<Peers.Greeting> alignment(String url) {
    return () -> alignWith(url).orElseThrow();
  }

  private Optional<Peers.Greeting> alignWith(String url) {
    long askedAt = System.nanoTime();
    Optional<Peers.Greeting> answer = peers.greet(url);
    answer.ifPresent(
        other -> clock.alignWith(other.time(), Duration.ofNanos(System.nanoTime() - askedAt)));
    return answer;
  }

  void follow(Directory directory, BooleanSupplier leadsNoJob) {
    Runnable align =
        () -> {
          if (leadsNoJob.getAsBoolean()) {
            clock.setOffset(Duration.ZERO);
          }
          var _ = directory.otherLeaderUrl().flatMap(this::alignWith);
          store(clock.offset());
        };
    var _ = timer.scheduleWithFixedDelay(align, 0, PERIOD.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void store(Duration offset) {
    try {
      if (offset.minus(stored).abs().compareTo(MemberClock.STEP) > 0) {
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
