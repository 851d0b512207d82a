package dev.mayfly.scheduler.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.scheduler.server.members.Peers;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.LoggerFactory;

/**
 * Asks the other members who has left. To a member that was down, or whose copy of the users file
 * skipped the removal, a new user under a leaver's name looks like a change of token.
 */
public final class LeaverWatch implements AutoCloseable {
  static final String PATH = "/v1/member/leavers";

  private static final Duration PAUSE = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private final Users users;
  private final Peers peers;
  private final String secret;
  private final ScheduledExecutorService timer;
  private final Map<String, Set<String>> told = new ConcurrentHashMap<>();

  public LeaverWatch(Users users, Peers peers, List<String> others, String gatewaySecret) {
    this.users = users;
    this.peers = peers;
    secret = gatewaySecret;
    others.forEach(url -> told.put(url, Set.of()));
    timer =
        Executors.newScheduledThreadPool(
            others.size(), Thread.ofVirtual().name("leavers").factory());
    for (String url : others) {
      var _ =
          timer.scheduleWithFixedDelay(
              () -> round(url), 0, PAUSE.toMillis(), TimeUnit.MILLISECONDS);
    }
  }

  private void round(String url) {
    try {
      told.put(url, ask(url));
      users.hear(told.values());
    } catch (IOException | RuntimeException e) {
      LoggerFactory.getLogger(LeaverWatch.class).debug("the leavers can't be noted now", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** The last words of a silent member would grow stale, so they do not count. */
  private Set<String> ask(String url) throws InterruptedException {
    try {
      HttpResponse<byte[]> answer =
          peers.send(
              HttpRequest.newBuilder(URI.create(url + PATH))
                  .header("Authorization", "Bearer " + secret)
                  .timeout(PATIENCE)
                  .build());
      return answer.statusCode() == 200
          ? new String(answer.body(), UTF_8).lines().collect(Collectors.toSet())
          : Set.of();
    } catch (IOException isDown) {
      return Set.of();
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
