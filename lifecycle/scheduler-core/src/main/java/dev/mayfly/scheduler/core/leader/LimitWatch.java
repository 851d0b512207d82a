package dev.mayfly.scheduler.core.leader;

import dev.mayfly.proto.Ending;
import dev.mayfly.proto.FailJob;
import dev.mayfly.protocol.Limits;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.ExecutorProxy;
import dev.mayfly.scheduler.core.leader.executors.Executors;
import dev.mayfly.scheduler.core.report.JobCosts;
import dev.mayfly.scheduler.core.report.LiveView;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import java.math.BigDecimal;
import java.util.stream.Stream;

/** Fails a running job that has passed its deadline, its cost limit or its room in the log. */
record LimitWatch(LeaderContext context, Executors executors, Bundling bundling) {
  LimitWatch(LeaderContext context, Executors executors) {
    this(context, executors, new Bundling(context, executors));
  }

  /** Takes the view that says why a job waits, which is often why it is late. */
  void review(LiveView view) {
    bundling.review();
    for (Job job : context.state.activeJobs()) {
      if (job.state() != JobState.RUNNING) {
        continue;
      }
      long deadlineMs = job.spec().getDeadlineMs();
      double maxDollars = job.spec().getMaxDollars();
      boolean late = deadlineMs > 0 && context.wallMs() - job.submittedAtMs() >= deadlineMs;
      boolean dear =
          maxDollars > 0
              && !job.readyToSeal()
              && JobCosts.of(job, context.wallMs()).dollars() >= maxDollars;
      if ((late || dear) && lostWorkers(job).findAny().isPresent()) {
        continue;
      }
      if (late) {
        LiveView.Wait wait = view.waitOf(job);
        context.failJob(
            job,
            FailJob.newBuilder().setErrorName("EXCEEDED_TIME_LIMIT").setDeadlineMs(deadlineMs),
            "the job passed its deadline of %s s%s; --deadline gives it longer"
                .formatted(
                    plain((double) deadlineMs / 1000),
                    wait == null ? "" : " while it waited for " + wait.reason()));
      } else if (job.stages().stream().mapToLong(Stage::noteBytes).sum() > Limits.JOB_NOTE_BYTES) {
        context.failJob(
            job,
            "the notes of the job's segments have passed the limit of %s MiB; divide it into smaller jobs"
                .formatted(Limits.JOB_NOTE_BYTES >> 20));
      } else if (dear) {
        context.failJob(
            job,
            FailJob.newBuilder().setErrorName("EXCEEDED_CPU_LIMIT").setMaxDollars(maxDollars),
            "the job reached its cost limit of $%s; --max-cost allows more"
                .formatted(plain(maxDollars)));
      }
    }
  }

  /** Ends the leases that an outage has left a job, since its cancel would bill all their time. */
  void beforeCancel(Event.Cancel request) {
    Job job = context.state.job(request.job());
    if (job != null
        && (request.caller().admin() || request.caller().analyst().equals(job.analyst()))) {
      lostWorkers(job).toList().forEach(lost -> lost.revoke(Ending.JOB_ENDED, ""));
    }
  }

  /** Until their leases end, which is within one term, the job's cost includes the whole outage. */
  private Stream<ExecutorProxy> lostWorkers(Job job) {
    return job.stages().stream()
        .flatMap(Stage::attempts)
        .map(executors::holder)
        .filter(holder -> holder.presumedGoneMs() > 0);
  }

  private static String plain(double number) {
    return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
  }
}
