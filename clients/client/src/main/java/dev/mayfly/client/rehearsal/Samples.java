package dev.mayfly.client.rehearsal;

import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.api.ClusterSpeeds;
import dev.mayfly.scheduler.api.ClusterStatus;
import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.scheduler.api.SubmitRequest;
import dev.mayfly.scheduler.api.catalog.CommitStatus;
import java.util.List;

/** Made-up messages of the scheduler's API, with every part filled in, to practise on. */
public final class Samples {
  private static final JobLimits LIMITS = new JobLimits(1L, 1.0, 1);

  private Samples() {}

  public static JobStatus job(JobState state) {
    JobStatus.Cost cost = JobStatus.Cost.of(1234, 2468, 1, 7, 3);
    return new JobStatus(
        "job",
        "name",
        "analyst",
        "output",
        state,
        false,
        1,
        2,
        3,
        LIMITS,
        new JobStatus.Progress(1, 1.0),
        List.of(
            new JobStatus.Stage("stage", 1, 1, 1, 1, 1.0, 1, 2, 1, 1, cost, "plan", List.of(0))),
        null,
        new JobStatus.Waited(1, 1, 1),
        null,
        new JobStatus.Failure("message", "stage", 0, 0L, "trace", "name"),
        "manifest",
        false,
        false,
        false,
        new JobStatus.Counts(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0),
        cost,
        new CommitStatus(CommitStatus.Outcome.COMMITTED, "job", 1L, 1),
        new JobStatus.Resume("job", 1, 1, "job", true),
        null);
  }

  public static ClusterStatus cluster() {
    return new ClusterStatus(
        1000,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        0,
        null,
        null,
        List.of(),
        ClusterSpeeds.DEFAULTS,
        Release.CURRENT.level());
  }

  public static ReserveRequest reservation() {
    return ReserveRequest.of("key", "hash", 1, "output").readVersion(1L).tryId("try").build();
  }

  public static SubmitRequest plan() {
    var part = new SubmitRequest.Part(new byte[1], new SubmitRequest.Stored("name", 0, 1, "", 1L));
    var task = new SubmitRequest.Task(0, 1, 1, part, List.of(1L));
    return new SubmitRequest(
        "name",
        part,
        List.of(new SubmitRequest.Stage("stage", part, List.of(0), List.of(task), 1)),
        "csv",
        List.of(new SubmitRequest.Column("name", "BIGINT")),
        "source",
        LIMITS,
        null,
        new SubmitRequest.Resumable(part, false));
  }
}
