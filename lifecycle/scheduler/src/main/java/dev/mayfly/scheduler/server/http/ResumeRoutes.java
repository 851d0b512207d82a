package dev.mayfly.scheduler.server.http;

import static dev.mayfly.scheduler.server.http.Call.await;

import dev.mayfly.proto.Blob;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.Slice;
import dev.mayfly.replication.ReplicatedLog;
import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.Refusal.Reason;
import dev.mayfly.scheduler.api.SubmitRequest;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.server.loop.Driver;
import dev.mayfly.scheduler.server.loop.RefusedException;
import java.util.HexFormat;
import java.util.Optional;

/** The routes that let a job go on past a failure or a limit. Each method blocks its caller. */
record ResumeRoutes(Driver driver, ReplicatedLog log, LimitPolicy policy) {
  JobStatus raiseLimits(Call call) {
    JobLimits limits = call.json(JobLimits.class);
    limits.problem().ifPresent(problem -> Json.check(false, problem));
    Json.check(
        limits.priority() == null && !limits.equals(JobLimits.DEFAULTS),
        "give a deadline, a cost limit or both. A running job's priority can't be changed");
    if (!call.caller().admin()) {
      JobSpec.Builder asked = JobSpec.newBuilder();
      Optional.ofNullable(limits.deadlineMs()).ifPresent(asked::setDeadlineMs);
      Optional.ofNullable(limits.maxDollars()).ifPresent(asked::setMaxDollars);
      policy.requireWithinCeilings(asked.build());
    }
    return await(
        driver.request(number -> new Event.Raise(number, call.caller(), call.job(), limits)));
  }

  /** What the client of a failed job left for planning it again. */
  SubmitRequest.Part recipe(Call call) {
    Call.confirmLead(log);
    Blob recipe =
        await(
                driver.query(
                    core ->
                        core.state()
                            .lastResumable(
                                call.caller().analyst(), job -> job.id().equals(call.job()))
                            .flatMap(Job::resumableWork)
                            .map(work -> work.spec().getResume().getRecipe())))
            .orElseThrow(
                () ->
                    new RefusedException(
                        Reason.NOT_FOUND,
                        "you have no job " + call.job() + " that can be resumed"));
    if (!recipe.hasStored()) {
      return new SubmitRequest.Part(recipe.getInline().toByteArray(), null);
    }
    Slice slice = recipe.getStored();
    String hash = HexFormat.of().formatHex(slice.getSha256().toByteArray());
    return new SubmitRequest.Part(
        null,
        new SubmitRequest.Stored(
            slice.getName(), slice.getOffset(), slice.getLength(), hash, null));
  }
}
