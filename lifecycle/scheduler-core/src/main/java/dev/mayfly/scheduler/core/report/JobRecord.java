package dev.mayfly.scheduler.core.report;

import dev.mayfly.scheduler.api.Attempt;
import dev.mayfly.scheduler.api.ClusterSpeeds;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.times.Decision;
import dev.mayfly.scheduler.api.times.JobTimes;
import java.util.List;
import java.util.Map;

/**
 * All that a member remembers of how a job ran. It is a copy, so that any thread can make the job's
 * {@link TimeReport}.
 *
 * @param attempts in the order of their grants
 * @param operators by stage, the rows that each gave
 * @param slots the cluster's
 */
public record JobRecord(
    JobStatus job,
    List<Attempt> attempts,
    List<Decision> decisions,
    JobTimes.Requests reads,
    JobTimes.Requests writes,
    Map<Integer, Map<String, Long>> operators,
    int slots,
    ClusterSpeeds speeds) {

  public JobRecord with(List<Attempt> others) {
    return new JobRecord(job, others, decisions, reads, writes, operators, slots, speeds);
  }
}
