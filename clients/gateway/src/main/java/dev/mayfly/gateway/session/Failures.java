package dev.mayfly.gateway.session;

import dev.mayfly.api.data.ValueException;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.RefusedException;
import dev.mayfly.client.UnavailableException;
import dev.mayfly.gateway.planning.PlanAnswer;
import dev.mayfly.gateway.planning.PlannerTask;
import dev.mayfly.gateway.protocol.ErrorName;
import dev.mayfly.gateway.protocol.StatementError;
import dev.mayfly.gateway.protocol.StatementException;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.storage.http.StorageDownException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns what a planning throws into what its user may be told. */
record Failures(PlannerTask request) {
  private static final Logger LOG = LoggerFactory.getLogger(Failures.class);

  PlanAnswer answerOf(Parallel.Call<PlanAnswer> planning) {
    try {
      return planning.run();
    } catch (UncheckedIOException e) {
      return answerTo(Objects.requireNonNull(e.getCause()));
    } catch (IOException | RuntimeException e) {
      return answerTo(e);
    }
  }

  private PlanAnswer answerTo(Exception failure) {
    String message = String.valueOf(failure.getMessage());
    return switch (failure) {
      case StatementException e -> new PlanAnswer.Failed(e.error());
      case SqlException e ->
          new PlanAnswer.Failed(
              new StatementError(
                  ErrorName.named(e.code().name()), e.problem(), e.line(), e.column()));
      case UnavailableException _ -> new PlanAnswer.Unavailable(message);
      case Exception e when StorageDownException.isBehind(e) -> storageIsDown(e);
      case RefusedException e ->
          switch (e.refusal().reason()) {
            case OVERLOADED -> new PlanAnswer.Queued();
            case UNAVAILABLE, STALE -> new PlanAnswer.Unavailable(message);
            case FORBIDDEN, UNAUTHENTICATED ->
                failed(ErrorName.PERMISSION_DENIED, "Access Denied: " + message);
            default -> failed(ErrorName.QUERY_REJECTED, message);
          };
      case Exception e when e.getCause() instanceof ArithmeticException cause ->
          failed(ErrorName.named(ValueException.Reason.of(cause).name()), message);
      case BadInputException e
          when e.getCause() instanceof RefusedException cause
              && cause.refusal().reason() == Refusal.Reason.TOO_LARGE ->
          answerTo(cause);
      case BadInputException _ -> failedInPrivate(ErrorName.GENERIC_USER_ERROR, failure);
      case IllegalArgumentException _ -> failed(ErrorName.GENERIC_USER_ERROR, message);
      default -> failedInPrivate(ErrorName.GENERIC_INTERNAL_ERROR, failure);
    };
  }

  /** It may quote a file, and the scheduler has not yet said that this user may read that. */
  private PlanAnswer failedInPrivate(ErrorName name, Exception failure) {
    LOG.warn("{} of {} could not be planned", request, request.user().name(), failure);
    return failed(
        name,
        request.user().trusted()
            ? String.valueOf(failure.getMessage())
            : "The statement could not be planned. The gateway's log says why, under " + request);
  }

  /** The failure may name a file that this user may not see. */
  private PlanAnswer storageIsDown(Exception failure) {
    LOG.warn("{} waits for storage: {}", request, failure.getMessage());
    return new PlanAnswer.Unavailable(
        request.user().trusted()
            ? String.valueOf(failure.getMessage())
            : "storage does not answer; the gateway's log says more");
  }

  private static PlanAnswer failed(ErrorName name, String message) {
    return new PlanAnswer.Failed(new StatementError(name, message));
  }
}
