package dev.mayfly.scheduler.core.leader;

import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.PutStep;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.state.jobs.Verdict;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;

/** Logs the steps of puts, and answers their clients. */
final class PutRequests {
  private final LeaderContext context;

  /** The driver's number for the client that waits on each record. */
  private final Map<Long, Long> waiting = new HashMap<>();

  PutRequests(LeaderContext context) {
    this.context = context;
  }

  void received(Event.Put request) {
    long number = context.uniqueNumber();
    PutStep.Builder step = request.step().toBuilder();
    if (step.hasBegin()) {
      step.setToken(HexFormat.of().toHexDigits(number));
    }
    waiting.put(number, request.request());
    context.propose(LogRecord.newBuilder().setRequest(number).setPut(step));
  }

  void decided(LogRecord record, Verdict verdict) {
    Long request = waiting.remove(record.getRequest());
    if (request == null) {
      return;
    }
    Refusal refusal = verdict.refusal();
    context.emit(
        refusal != null
            ? new Effect.Refuse(request, refusal)
            : new Effect.PutAnswer(
                request,
                context
                    .state
                    .puts()
                    .status(record.getPut().getToken(), context.state.activeJobs())));
  }
}
