package dev.mayfly.gateway;

import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.gateway.flow.User;
import dev.mayfly.gateway.planning.PlanAnswer;
import dev.mayfly.gateway.planning.PlannerTask;
import dev.mayfly.gateway.planning.Planners;
import dev.mayfly.gateway.protocol.Json;
import dev.mayfly.http.Response;
import dev.mayfly.scheduler.api.SignedIn;
import dev.mayfly.statements.Handover;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Plans the statements of trusted users' commands, which start cold. It blocks its caller. */
record Handovers(Planners planners) {
  private static final Logger LOG = LoggerFactory.getLogger(Handovers.class);

  /** Converts its messages once, which takes a tenth of a second the first time. */
  static void warmUp() {
    var user = new SignedIn("", false, false, List.of(), List.of());
    var _ = Json.MAPPER.writeValueAsBytes(new PlannerTask.FirstTry("", user, new byte[0]));
    var _ =
        Json.MAPPER.readValue(
            Json.MAPPER.writeValueAsBytes(new PlanAnswer.Taken(Handover.Answer.DECLINED)),
            PlanAnswer.class);
    SchedulerApi.rehearse(List.of(), List.of(user));
  }

  /** Its status is 202 while it plans, and the command then repeats its request. */
  Response answer(User user, byte @Nullable [] body) throws IOException, InterruptedException {
    if (!user.signedIn().trusted()) {
      return Response.text(403, "Only a trusted user's command may hand a statement over");
    }
    Handover handover;
    try {
      handover = body == null ? null : Handover.decode(body).orElse(null);
    } catch (IOException | IllegalArgumentException malformed) {
      handover = null;
    }
    if (body == null || handover == null) {
      return Response.text(400, "This is too long, or is no statement of this gateway's release");
    }
    String key = user.name() + " hands over " + handover.key();
    if (!planners.has(key) && !planners.areReadyFor(user.name())) {
      // A lost answer may be asked for again, and that of a statement with a job is not this.
      return user.api().key(handover.key()).job() == null
          ? taken(Handover.Answer.DECLINED)
          : unsettled(user);
    }
    return switch (planners
        .answer(
            user.name(), key, () -> new PlannerTask.FirstTry(user.token(), user.signedIn(), body))
        .orElse(null)) {
      case null -> Response.empty(202);
      case PlanAnswer.Taken(Handover.Answer answer) -> taken(answer);
      default -> unsettled(user);
    };
  }

  private static Response taken(Handover.Answer answer) {
    return Response.json(200, Json.MAPPER.writeValueAsBytes(answer));
  }

  /** The command then closes the submit key, which tells it of any job. */
  private static Response unsettled(User user) {
    LOG.info("a statement of {} is left to its command", user.name());
    return Response.text(500, "The statement could not be planned here");
  }
}
