package dev.mayfly.gateway;

import dev.mayfly.client.MayflyClient;
import dev.mayfly.manifest.Manifests;
import dev.mayfly.protocol.GatewayKeys;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.storage.ObjectInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the leader that this gateway runs, takes up statements, and deletes what has expired,
 * whichever gateway made it.
 */
record Housekeeping(
    MayflyClient client,
    Duration resultLifetime,
    Adoptions adoptions,
    OutsideErrands errands,
    Tending tending) {
  private static final Logger LOG = LoggerFactory.getLogger(Housekeeping.class);
  private static final Duration CALL_EVERY = Duration.ofSeconds(5);
  private static final Duration ADOPT_EVERY = Duration.ofSeconds(1);
  private static final Duration ASK_AGAIN = Duration.ofMillis(250);

  /** A statement that meets a conflict is planned again from its text, perhaps after hours. */
  private static final Duration STATEMENT_LIFETIME = Duration.ofDays(1);

  private static final Duration LISTING_LIFETIME = Duration.ofHours(1);

  private interface Chore {
    void run() throws IOException;
  }

  void start() {
    repeat("call the leader", CALL_EVERY, () -> client.api().cluster());
    repeat("ask for tries that are due", ADOPT_EVERY, adoptions::takeUp);
    repeat("ask for work at other catalogs", ASK_AGAIN, errands::serve);
    repeat("ask for the tables that declare upkeep", Tending.EVERY, tending::lookAtTables);
    repeat("delete what has expired", resultLifetime.dividedBy(10), this::sweep);
    repeat(
        "drop the answers that have expired",
        resultLifetime.dividedBy(10),
        () -> client.api().expireAnswers(resultLifetime));
  }

  private void sweep() throws IOException {
    for (ManifestKey begun : new Manifests(client.store()).beingPruned(GatewayKeys.RESULTS)) {
      client.expire(begun);
    }
    for (String key : olderThan(resultLifetime, GatewayKeys.RESULTS)) {
      Optional<ManifestKey> result = ManifestKey.parse(key);
      if (result.isPresent()) {
        client.expire(result.get());
      }
    }
    client.store().delete(olderThan(STATEMENT_LIFETIME, GatewayKeys.STATEMENTS));
    client.store().delete(olderThan(LISTING_LIFETIME, GatewayKeys.LISTINGS));
  }

  private List<String> olderThan(Duration lifetime, String prefix) throws IOException {
    long limit = System.currentTimeMillis() - lifetime.toMillis();
    return client.store().list(prefix).stream()
        .filter(object -> object.storedAtMs() > 0 && object.storedAtMs() < limit)
        .map(ObjectInfo::key)
        .toList();
  }

  private static void repeat(String what, Duration pause, Chore chore) {
    var failing = new AtomicBoolean();
    Runnable once =
        () -> {
          try {
            chore.run();
            failing.set(false);
          } catch (IOException | RuntimeException e) {
            if (!failing.getAndSet(true)) {
              LOG.warn("cannot {}: {}", what, e.toString());
            }
          }
        };
    long pauseMs = Math.max(1, pause.toMillis());
    var _ =
        Executors.newSingleThreadScheduledExecutor()
            .scheduleWithFixedDelay(
                once, Math.min(pauseMs, CALL_EVERY.toMillis()), pauseMs, TimeUnit.MILLISECONDS);
  }
}
