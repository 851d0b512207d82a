package dev.mayfly.chaos.load;

import dev.mayfly.chaos.history.Event;
import dev.mayfly.chaos.history.Event.Verb;
import dev.mayfly.chaos.history.Recorder;
import dev.mayfly.client.RefusedException;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Records requests to the scheduler with whichever of the three outcomes they have. */
record Calls(Recorder history) {
  interface Request {
    JobStatus send() throws IOException;
  }

  /** The job, or else whether the request was refused rather than left unanswered. */
  record Reply(@Nullable JobStatus status, boolean refused) {
    Optional<JobStatus> job() {
      return Optional.ofNullable(status);
    }

    boolean unknown() {
      return status == null && !refused;
    }
  }

  Reply send(Verb verb, String key, Request request) {
    long sent = history.now();
    try {
      JobStatus job = request.send();
      history.add(
          new Event.Answered(
              history.since(sent),
              verb,
              key,
              job.id(),
              job.state(),
              job.submittedAt() != 0,
              job.counts().grants(),
              job.manifest(),
              job.failure() == null ? null : job.failure().message()));
      return new Reply(job, false);
    } catch (RefusedException e) {
      history.add(
          new Event.Refused(
              history.since(sent), verb, key, e.refusal().reason(), e.refusal().message()));
      return new Reply(null, true);
    } catch (IOException e) {
      history.add(new Event.Unanswered(history.since(sent), verb, key, e.toString()));
      return new Reply(null, false);
    }
  }
}
