package dev.mayfly.scheduler.core.state.rules;

import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.Phases;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.SubmitJob;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.protocol.Limits;
import dev.mayfly.scheduler.api.Refusal.Reason;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Inheritance;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Phasing;
import dev.mayfly.scheduler.core.state.jobs.Verdict;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * How a job that is submitted in phases gets its next one.
 *
 * <p>All that a transaction writes before its seal is so a segment of one job, which checks, keeps
 * and sweeps it like any other. The first phase has pinned all that the later ones read.
 */
record PhaseRules(State state, Consumer<Change> changes) {

  private static final int MOST_STAGES = Limits.stagesFor(Limits.COMMIT_INPUTS);

  /** The job is the caller's. A repeat is looked for before anything that could refuse. */
  Verdict add(Job job, SubmitJob request) {
    Phases phases = job.spec.getPhases();
    JobSpec next = request.getSpec();
    if (request.hasSpec() && !next.getPhases().getSender().equals(phases.getSender())) {
      return Verdict.refused(Reason.CONFLICT, "another client plans job " + job.id());
    } else if (request.getPhase() <= phases.getNumber() || job.state.ended()) {
      return Verdict.repeat(job);
    } else if (!job.awaitsPhase(request.getPhase())) {
      return Verdict.refused(Reason.INVALID, "job " + job.id() + " does not wait for this phase");
    }
    Optional<Verdict> refusal = misfit(job, request);
    if (refusal.isPresent()) {
      return refusal.get();
    }
    job.spec =
        job.spec.toBuilder()
            .setTransaction(
                job.transaction().toBuilder()
                    .clearReads()
                    .addAllReads(next.getTransaction().getReadsList())
                    .clearWrites()
                    .addAllWrites(next.getTransaction().getWritesList()))
            .setPhases(
                phases.toBuilder()
                    .setNumber(request.getPhase())
                    .setOpen(next.getPhases().getOpen())
                    .setReadsOutputs(phases.getReadsOutputs() || next.getPhases().getReadsOutputs())
                    .addStarts(job.stages.size()))
            .build();
    job.planBytes += next.getSerializedSize();
    Inheritance.addStages(job, Phasing.placed(job, next.getStagesList()));
    changes.accept(new Change.Continued(job));
    return Verdict.done(job);
  }

  private Optional<Verdict> misfit(Job job, SubmitJob request) {
    List<StageSpec> stages = request.getSpec().getStagesList();
    long tasks = PlanLoad.tasks(job) + PlanLoad.tasks(stages);
    long mostTasks = Math.min(request.getMaxTasks(), Limits.JOB_TASKS);
    if (!request.getNoRoom().isEmpty()) {
      return Optional.of(Verdict.overloaded(request.getNoRoom()));
    } else if (stages.isEmpty() || !arePinned(request.getSpec().getTransaction(), job)) {
      return Optional.of(
          Verdict.refused(
              Reason.INVALID, "a phase needs a stage, and may read only what its job has pinned"));
    } else if (job.stages.size() + stages.size() > MOST_STAGES || tasks > mostTasks) {
      return Optional.of(
          Verdict.refused(
              Reason.TOO_LARGE,
              "the transaction needs more than %s stages or %s tasks; divide it into smaller ones"
                  .formatted(MOST_STAGES, mostTasks)));
    }
    return PlanLoad.shortage(state, request, 0).map(Verdict::overloaded);
  }

  private static boolean arePinned(TransactionSpec next, Job job) {
    Map<String, Long> pinned = new HashMap<>();
    job.transaction().getReadsList().forEach(read -> pinned.put(read.getId(), read.getVersion()));
    // A read of what it drops or replaces only has the seal compare the version.
    next.getWritesList().stream()
        .filter(write -> !write.getStaged() || write.getAction() == WriteSpec.Action.CREATE)
        .forEach(write -> pinned.putIfAbsent(write.getId(), write.getVersion()));
    return next.getReadsList().stream()
        .allMatch(read -> pinned.getOrDefault(read.getId(), -1L) == read.getVersion());
  }
}
