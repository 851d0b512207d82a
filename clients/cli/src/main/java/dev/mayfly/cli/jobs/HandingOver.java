package dev.mayfly.cli.jobs;

import dev.mayfly.client.UnavailableException;
import dev.mayfly.client.http.PlanningGateways;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.scheduler.api.CloseRequest;
import dev.mayfly.scheduler.api.Closing;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.statements.Handover;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * Has a gateway, which is warm, make the first try of one statement. If none does, nothing has
 * started and nothing will, so the command plans the statement itself.
 */
final class HandingOver {
  private final SchedulerApi api;
  private final PlanningGateways gateways;
  private final Handover statement;
  private final long sentAtMs = System.currentTimeMillis();

  /** The names are those of a query's columns, unless the gateway's answer was lost. */
  record Started(JobStatus job, @Nullable List<String> columns) {}

  HandingOver(SchedulerApi api, List<URI> gateways, Submission first) {
    this.api = api;
    this.gateways = api.planningAt(gateways);
    statement = Handover.of(first);
  }

  /** Returns a gateway's reply, which may take as long as planning does. It uses no JSON. */
  Optional<byte[]> send() throws IOException {
    return gateways.ask(statement.encode());
  }

  /** Settles what has come of it, and throws the statement's own errors. */
  Optional<Started> settle(Optional<byte[]> reply, Consumer<String> notices) throws IOException {
    Handover.Answer answer = reply.flatMap(HandingOver::read).orElse(null);
    String job;
    if (answer == null) {
      job = withdraw();
    } else {
      answer.notices().forEach(notices);
      answer.requireNoError();
      job = answer.job();
    }
    try {
      return job == null
          ? Optional.empty()
          : Optional.of(new Started(api.status(job), answer == null ? null : answer.columns()));
    } catch (UnavailableException e) {
      throw new UnavailableException(
          "%s; job %s is accepted, so run `mayfly wait %2$s`".formatted(e.getMessage(), job));
    }
  }

  /** A reply that was cut inside its headers can look whole, with no body. */
  private static Optional<Handover.Answer> read(byte[] reply) {
    try {
      return Optional.of(JsonMapper.shared().readValue(reply, Handover.Answer.class));
    } catch (JacksonException e) {
      return Optional.empty();
    }
  }

  /** Returns the job that a gateway has started. If there is none, there never will be. */
  @Nullable String withdraw() throws IOException {
    try {
      return gateways.mayHaveArrived()
          ? api.catalog()
              .close(
                  new CloseRequest(
                      statement.key(),
                      sentAtMs,
                      Closing.refused("its command took it back from a gateway")))
              .job()
          : null;
    } catch (UnavailableException e) {
      throw new UnavailableException(
          e.getMessage()
              + "; a gateway may have started the statement, so look for it with `mayfly jobs`"
              + " before you send it again, unless it has a key");
    }
  }
}
