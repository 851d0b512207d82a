package dev.mayfly.fleetmodel;

import static java.util.stream.Collectors.groupingBy;

import dev.mayfly.scheduler.api.Attempt;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.times.JobTimes;
import dev.mayfly.simulation.world.World;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads a run's figures from the leader's reports, as they are read of a real job. */
final class Tallies {
  /** How the leader takes a task from a worker. */
  private static final Set<String> TAKEN = Set.of("EXPIRED", "STUCK", "OVERTAKEN", "DISCONNECTED");

  private final Run run;
  private final JobStatus job;
  private final List<Attempt> attempts;
  private final JobTimes times;
  private final SequencedMap<String, Double> figures = new LinkedHashMap<>();

  Tallies(Run run, JobStatus job, List<Attempt> attempts) {
    this.run = run;
    this.job = job;
    this.attempts = attempts;
    times = run.times();
  }

  Figures figures(double dollars) {
    double published = secondsOf(times.wholeMs());
    figures.put(Figures.SECONDS, secondsOf(job.endedAt() - World.EPOCH_MS));
    figures.put(Figures.DOLLARS, dollars);
    figures.put(
        Figures.TAIL,
        published - secondsOf(Objects.requireNonNull(ends("scan clicks")).ninetyMs()));
    phase("Workers have a task", times.firstTasks());
    phase("The scan is done", ends("scan clicks"));
    phase("Early merges are done", ends("merge early"));
    phase("Levels of merges are done", ends("merge ("));
    phase("The join and the write are done", ends("write"));
    phase("The commit task is done", ends("commit"));
    figures.put("Published", published);
    counts();
    return new Figures(figures);
  }

  private void counts() {
    figures.put("Stages", (double) job.stages().size());
    figures.put("Tasks that write the result", tasksOf("write"));
    figures.put("Tasks of early merges", tasksOf("merge early"));
    figures.put("Tasks of levels of merges", tasksOf("merge ("));
    figures.put(Figures.ATTEMPTS, (double) attempts.size());
    figures.put("Splits", (double) job.counts().splits());
    figures.put("Checkpoints", (double) job.counts().checkpoints());
    figures.put("Yields", (double) job.counts().yields());
    figures.put("Backups", count(this::isBackup));
    Map<List<Integer>, List<Attempt>> byTask =
        attempts.stream().collect(groupingBy(each -> List.of(each.stage(), each.task())));
    figures.put(
        "Backups of healthy workers",
        count(
            backup ->
                isBackup(backup)
                    && byTask
                        .getOrDefault(List.of(backup.stage(), backup.task()), List.of())
                        .stream()
                        .noneMatch(each -> isBefore(each, backup) && !isHealthy(each))));
    figures.put(
        "Leases of healthy workers that were ended",
        count(each -> TAKEN.contains(String.valueOf(each.ending())) && isHealthy(each)));
    figures.put("Workers", (double) run.platform.invocations());
    figures.put(Figures.GB_WRITTEN, run.store.writes.bytes() / 1e9);
    figures.put("Writes", (double) run.store.writes.requests());
    figures.put("Reads of input", (double) run.store.input.requests());
    figures.put("Other reads", (double) run.store.reads.requests());
    figures.put("Input read, in hundredths of its size", 100 * run.partScanned());
  }

  private static boolean isBefore(Attempt holder, Attempt backup) {
    return holder.token() < backup.token() && holder.endedAt() >= backup.startedAt();
  }

  private boolean isBackup(Attempt attempt) {
    return run.platform.wasBackup(attempt.token());
  }

  private boolean isHealthy(Attempt attempt) {
    return !run.platform.wasHarmed(attempt.worker());
  }

  private double count(Predicate<Attempt> which) {
    return (double) attempts.stream().filter(which).count();
  }

  private double tasksOf(String name) {
    return job.stages().stream()
        .filter(stage -> stage.name().contains(name))
        .mapToInt(JobStatus.Stage::tasks)
        .sum();
  }

  private void phase(String name, JobTimes.@Nullable Marks marks) {
    if (marks != null) {
      figures.put(name + ": half", secondsOf(marks.halfMs()));
      figures.put(name + ": 90%", secondsOf(marks.ninetyMs()));
      figures.put(name + ": last", secondsOf(marks.lastMs()));
    }
  }

  /** Those of the last stage that has this in its name. */
  private JobTimes.@Nullable Marks ends(String name) {
    return times.stages().reversed().stream()
        .filter(stage -> stage.name().contains(name))
        .findFirst()
        .map(JobTimes.Stage::done)
        .orElse(null);
  }

  private static double secondsOf(long millis) {
    return (double) millis / 1000;
  }
}
