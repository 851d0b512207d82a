package dev.mayfly.scheduler.server.http;

import static dev.mayfly.scheduler.server.http.Call.await;

import dev.mayfly.protocol.MarkerKey;
import dev.mayfly.replication.ReplicatedLog;
import dev.mayfly.scheduler.api.AcceptedLoss;
import dev.mayfly.scheduler.api.LoggedOutputs;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.Vouched;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event.Vouch.Kind;
import dev.mayfly.scheduler.core.SchedulerCore;
import dev.mayfly.scheduler.core.catalog.CancelledDeletions;
import dev.mayfly.scheduler.server.chores.StoredOutputs;
import dev.mayfly.scheduler.server.loop.Driver;
import dev.mayfly.scheduler.server.loop.RefusedException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the leader from answering as if the log and the bucket were current when one is not. */
final class VouchRoutes {
  private static final Logger LOG = LoggerFactory.getLogger(VouchRoutes.class);

  /** Any listing this recent serves a request, so that polling costs storage a few a second. */
  private static final Duration FRESH = Duration.ofMillis(250);

  /** Storage that does not answer is not stale, and people need a job's status most of all then. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** An acceptance can take far longer than a request may. A repeat waits for the same one. */
  private static final Duration ACCEPTANCE_WAIT = Duration.ofSeconds(15);

  private record Look(Instant began, CompletableFuture<Boolean> ended) {}

  private final Driver driver;
  private final ReplicatedLog log;
  private @Nullable Look recent;

  VouchRoutes(Driver driver, ReplicatedLog log) {
    this.driver = driver;
    this.log = log;
  }

  /** Refuses unless this leader has compared its log with the bucket, and found no loss. */
  void requireCurrent() {
    if (!requireNoKnownLoss()) {
      throw notYetKnown();
    }
  }

  /** Until a leader has looked, its log may be an old copy. */
  RefusedException notYetKnown() {
    String problem = await(driver.query(SchedulerCore::cluster)).storageProblem();
    return RefusedException.unavailable(
        "this leader has yet to check its log against storage"
            + (problem == null ? "" : ", which fails: " + problem));
  }

  /**
   * Refuses if a recent look found a loss, or the last one did and storage is now away. Returns
   * whether this leader has looked at all.
   */
  boolean requireNoKnownLoss() {
    record Standing(Optional<String> loss, boolean hasLooked, Instant lookedAt) {}
    Function<SchedulerCore, Standing> standing =
        core -> new Standing(core.loss(), core.hasLooked(), core.lookedAt());
    Standing now = await(driver.query(standing));
    if (driver.now().isAfter(now.lookedAt().plus(FRESH))) {
      Look look = recentLook();
      var _ =
          await(look.ended().copy(), Duration.between(driver.now(), look.began().plus(PATIENCE)));
      now = await(driver.query(standing));
    }
    if (now.loss().isPresent()) {
      throw new RefusedException(Refusal.Reason.STALE, now.loss().get());
    }
    return now.hasLooked();
  }

  private synchronized Look recentLook() {
    Instant now = driver.now();
    if (recent == null || (recent.ended().isDone() && now.isAfter(recent.began().plus(FRESH)))) {
      recent = new Look(now, driver.vouch(Kind.LOOK).handle((_, _) -> true));
    }
    return recent;
  }

  /** Vouches for all that the caller has read from the bucket so far. */
  Object look(Call call, StoredOutputs outputs) {
    String prefix = call.exchange().query("under");
    if (prefix != null) {
      call.access().require("GET /v1/vouch?under");
      Call.confirmLead(log);
      return new LoggedOutputs(new LostVersions(driver, outputs).pathsUnder(prefix));
    }
    Optional.ofNullable(call.exchange().query("output"))
        .ifPresent(new LostVersions(driver, outputs)::requireNoneAt);
    await(driver.vouch(Kind.LOOK));
    Call.confirmLead(log);
    return stamped();
  }

  /** Sees to it that a bucket without what the caller has written so far would be noticed. */
  Object mark() {
    await(driver.vouch(Kind.MARK));
    return stamped();
  }

  Object acceptLoss(Call call, StoredOutputs outputs, UserKeeper users, RequestLog requests) {
    call.requireAdmin();
    if (outputs.lacksBucket()) {
      throw new RefusedException(
          Refusal.Reason.CONFLICT,
          "storage has no bucket; put back its disk, or run 'mayfly create-bucket' and then accept"
              + " the loss");
    }
    try {
      // An old log must not serve a removed user, even for a moment.
      var _ = users.recall();
    } catch (IOException e) {
      throw RefusedException.unavailable(
          "the loss can't be accepted while storage fails: " + e.getMessage());
    }
    LOG.warn("{} accepts any loss of the log's or the bucket's history", call.caller().analyst());
    Kind kind =
        "true".equals(call.exchange().query("giveUpCommits"))
            ? Kind.GIVE_UP_COMMITS
            : Kind.ACCEPT_LOSS;
    requests.asked(call, kind.name());
    Optional<Effect.Vouched> accepted = await(driver.vouch(kind), ACCEPTANCE_WAIT);
    if (accepted.isEmpty()) {
      String problem = await(driver.query(SchedulerCore::cluster)).storageProblem();
      throw problem == null
          ? new RefusedException(
              Refusal.Reason.OVERLOADED,
              "the loss is still being accepted, which checks every output")
          : RefusedException.unavailable(
              "the loss can't be accepted while storage fails: " + problem);
    }
    accepted.get().givenUp().forEach(line -> LOG.warn("Given up: {}", line));
    boolean renewed =
        await(driver.query(core -> CancelledDeletions.renewal(core.state())))
            .map(record -> Call.append(driver, log, log.status().term(), record))
            .orElse(true);
    if (!renewed) {
      throw RefusedException.unavailable("the leader changed; repeat the request");
    }
    CancelledDeletions cancelled =
        await(driver.query(core -> CancelledDeletions.in(core.state().catalog())));
    return new AcceptedLoss(
        true, stamped().stamp(), accepted.get().givenUp(), cancelled.tables(), cancelled.views());
  }

  /** A loss may have been found since the look, and its stamp must not be given out. */
  private Vouched stamped() {
    record Standing(Optional<String> loss, String stamp, @Nullable MarkerKey marker) {}
    Standing now =
        await(
            driver.query(
                core ->
                    new Standing(
                        core.loss(), core.state().stamp(), core.state().markers().confirmed())));
    if (now.loss().isPresent()) {
      throw new RefusedException(Refusal.Reason.STALE, now.loss().get());
    }
    return new Vouched(true, now.stamp(), Objects.toString(now.marker(), null));
  }
}
