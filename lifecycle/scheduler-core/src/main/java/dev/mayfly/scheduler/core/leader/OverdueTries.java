package dev.mayfly.scheduler.core.leader;

import dev.mayfly.proto.CancelJob;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.protocol.GatewayKeys;
import dev.mayfly.scheduler.api.Closing;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.statements.StatementLine;
import java.util.HexFormat;

/**
 * Ends a statement that has reached its deadline between two tries. It closes the key of the try
 * that is due, as a client would: one round reserves it, and the next cancels that. Both records
 * may be repeated, and lose to a try that has been reserved first.
 */
record OverdueTries(LeaderContext context) {
  private static final Closing OVERDUE =
      Closing.refused("EXCEEDED_TIME_LIMIT: no client planned it again before its deadline");

  void review() {
    for (Job job : context.state.jobs()) {
      long deadlineMs = job.spec().getDeadlineMs();
      if (job.state() == JobState.FAILED
          && deadlineMs > 0
          && context.wallMs() - job.submittedAtMs() >= deadlineMs) {
        StatementLine.keyDueAfter(context.state, job).ifPresent(key -> close(job.analyst(), key));
      }
    }
  }

  private void close(String analyst, String key) {
    Job reserved = StatementLine.reservedFor(context.state, analyst, key).orElse(null);
    if (reserved == null) {
      context.propose(LogRecord.newBuilder().setReserve(closing(analyst, key)));
    } else if (Closing.parse(reserved.requestHash()).isPresent()) {
      context.propose(
          LogRecord.newBuilder()
              .setCancel(CancelJob.newBuilder().setJob(reserved.id()).setAnalyst(analyst)));
    }
  }

  private ReserveJob.Builder closing(String analyst, String key) {
    byte[] random = new byte[Requests.JOB_ID_BYTES];
    context.random.nextBytes(random);
    String id = HexFormat.of().formatHex(random);
    return ReserveJob.newBuilder()
        .setJob(id)
        .setAnalyst(analyst)
        .setKey(key)
        .setPlanFormat(context.state.level())
        .setRequestHash(OVERDUE.text())
        .setFirstTriedAtMs(context.wallMs())
        .setOutput(GatewayKeys.CLOSED + id)
        .setTryId(id)
        .setExpiresAtMs(context.wallMs() + context.settings.reservation().toMillis())
        .setMaxJobs(Integer.MAX_VALUE)
        .setMaxJobsPerAnalyst(Integer.MAX_VALUE);
  }
}
