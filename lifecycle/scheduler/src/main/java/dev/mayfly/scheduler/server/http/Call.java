package dev.mayfly.scheduler.server.http;

import dev.mayfly.http.Exchange;
import dev.mayfly.proto.LogEntry;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.replication.AppendOutcome;
import dev.mayfly.replication.ReplicatedLog;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.core.Event.Caller;
import dev.mayfly.scheduler.server.loop.Driver;
import dev.mayfly.scheduler.server.loop.Proposals;
import dev.mayfly.scheduler.server.loop.RefusedException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An authenticated request, on a virtual thread of its own.
 *
 * @param job the id in its path, or empty
 */
record Call(Exchange exchange, Access access, String job, byte[] body) {
  private static final Logger LOG = LoggerFactory.getLogger(Call.class);
  private static final Duration DEADLINE = Duration.ofSeconds(20);

  Caller caller() {
    return access.caller();
  }

  <T> T json(Class<T> type) {
    return Json.read(body, type);
  }

  /** A whole, non-negative query parameter. */
  long number(String name, long otherwise) {
    String value = exchange.query(name);
    if (value == null) {
      return otherwise;
    }
    Json.check(value.matches("\\d{1,18}"), name + " must be a whole number, zero or more");
    return Long.parseLong(value);
  }

  void requireAdmin() {
    if (!caller().admin()) {
      throw new RefusedException(Refusal.Reason.FORBIDDEN, "only an administrator may do this");
    }
  }

  /** Waits for the loop or the log. Past the deadline, the outcome is unknown. */
  static <T> T await(CompletableFuture<T> future) {
    return await(future, DEADLINE)
        .orElseThrow(
            () ->
                RefusedException.unavailable(
                    "the log did not answer in "
                        + DEADLINE.toSeconds()
                        + " s; repeat the request"));
  }

  /** Returns once this member has applied all that the log held at the call, if it still leads. */
  static void confirmLead(ReplicatedLog log) {
    if (!await(log.readBarrier())) {
      throw RefusedException.unavailable("this member could not confirm that it leads");
    }
  }

  /** The details are for the operator, and would tell a user nothing. */
  static RefusedException failed(Exception unexpected) {
    LOG.error("a request failed", unexpected);
    return RefusedException.unavailable("the scheduler failed at this request; its log says why");
  }

  /** Returns nothing, and cancels the future, if it is not complete in time. */
  static <T> Optional<T> await(CompletableFuture<T> future, Duration limit) {
    try {
      return Optional.of(future.get(limit.toNanos(), TimeUnit.NANOSECONDS));
    } catch (TimeoutException | CancellationException e) {
      future.cancel(false);
      return Optional.empty();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw RefusedException.unavailable("the scheduler is stopping");
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RefusedException refused ? refused : failed(e);
    }
  }

  /** Logs a record on which the leader has nothing to decide. False if that is unsure. */
  static boolean append(Driver driver, ReplicatedLog log, long term, LogRecord.Builder record) {
    LogEntry entry =
        Proposals.alone(record.setAtMs(driver.now().toEpochMilli()).build(), driver.level());
    return await(log.append(term, entry.toByteArray())) == AppendOutcome.DONE;
  }
}
