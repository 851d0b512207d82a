package dev.mayfly.gateway.flow;

import dev.mayfly.client.RefusedException;
import dev.mayfly.client.UnavailableException;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.gateway.protocol.ErrorName;
import dev.mayfly.gateway.protocol.StatementException;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.ReserveRequest;
import java.io.IOException;
import java.util.Optional;
import java.util.UUID;

/** Settles through the log whether a statement has a job. */
final class SubmitKeys {
  private static final int MOST_LOOKS = 10;

  /** Why a key is closed. It is the request's hash in the log, so every gateway can tell. */
  enum Closing {
    REFUSED,
    NOTHING_TO_DO
  }

  private SubmitKeys() {}

  /**
   * Returns the job that was submitted under a cursor's key. If there is none, there never will be:
   * the key then stands for a reservation that was cancelled.
   */
  static Optional<JobStatus> close(SchedulerApi api, Cursor.Planning cursor, Closing why)
      throws IOException {
    for (int look = 0; look < MOST_LOOKS; look++) {
      JobStatus job = api.key(cursor.submitKey()).job();
      if (job == null || job.state() == JobState.ABANDONED) {
        reserve(api, cursor, why);
      } else if (job.state() == JobState.RESERVED) {
        cancelUnlessTooLate(api, job.id());
      } else {
        return Optional.of(job).filter(SubmitKeys::hasStarted);
      }
    }
    throw new UnavailableException("it is not yet known whether the statement has started");
  }

  /** After a loss, a job may have succeeded although the log holds only its reservation. */
  static boolean hasStarted(JobStatus job) {
    return job.submittedAt() != 0 || job.state() == JobState.SUCCEEDED;
  }

  static boolean hadNothingToDo(SchedulerApi api, Cursor.Planning cursor) throws IOException {
    return Closing.NOTHING_TO_DO.name().equals(api.key(cursor.submitKey()).requestHash());
  }

  private static void reserve(SchedulerApi api, Cursor.Planning cursor, Closing why)
      throws IOException {
    try {
      var _ =
          api.reserve(
              ReserveRequest.of(
                      cursor.submitKey(), why.name(), cursor.receivedAt(), cursor.output())
                  .tryId(UUID.randomUUID().toString())
                  .build());
    } catch (RefusedException e) {
      if (e.refusal().reason() == Refusal.Reason.EXPIRED) {
        throw forgotten();
      }
      ignoreConflict(e);
    }
  }

  static void cancelUnlessTooLate(SchedulerApi api, String job) throws IOException {
    try {
      var _ = api.cancel(job);
    } catch (RefusedException e) {
      ignoreConflict(e);
    }
  }

  private static void ignoreConflict(RefusedException refused) throws RefusedException {
    if (refused.refusal().reason() != Refusal.Reason.CONFLICT) {
      throw refused;
    }
  }

  static StatementException forgotten() {
    return ErrorName.ABANDONED_QUERY.because(
        "The statement is older than the history of jobs, so it is not known whether it took"
            + " effect");
  }
}
