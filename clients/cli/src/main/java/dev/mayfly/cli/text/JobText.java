package dev.mayfly.cli.text;

import static dev.mayfly.cli.text.Amounts.count;
import static dev.mayfly.cli.text.Amounts.format;

import dev.mayfly.client.submit.Submission;
import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.JobStatus.Stage;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A job's status in words. */
public final class JobText {
  private static final int BAR = 20;

  /** In dollars, more than a sum of doubles is off by, and less than anything costs. */
  private static final double ROUNDING = 1e-9;

  private JobText() {}

  /** All that {@code status} shows. */
  public static List<String> full(JobStatus job) {
    List<String> lines = new ArrayList<>(progress(job, withTasks(job)));
    lines.addAll(stageTotals(job));
    lines.add("analyst: " + job.analyst());
    lines.add(limits(job.limits()));
    lines.add(output(job));
    lines.addAll(account(job));
    lines.addAll(failure(job));
    return lines;
  }

  /** Leaves out the stages with nothing to do, such as early merges that were never needed. */
  public static List<Stage> withTasks(JobStatus job) {
    return job.stages().stream().filter(stage -> stage.tasks() > 0).toList();
  }

  /** Where the time and the money went, and what was decided while the job ran. */
  private static List<String> stageTotals(JobStatus job) {
    Table table = new Table().row("  STAGE", "TIME", "ROWS", "BYTES", "COST", "");
    double rest = job.cost().dollars();
    for (int i = 0; i < job.stages().size(); i++) {
      Stage stage = job.stages().get(i);
      if (stage.tasks() == 0) {
        continue;
      }
      long end = stage.endedAt() == 0 ? System.currentTimeMillis() : stage.endedAt();
      table.row(
          "  " + i,
          stage.startedAt() == 0 ? "-" : Amounts.seconds((end - stage.startedAt()) / 1000.0),
          format("%,d", stage.rows()),
          Amounts.bytes(stage.bytes()),
          Amounts.dollars(stage.cost().dollars()),
          stage.name() + (stage.plan() == null ? "" : " (" + stage.plan() + ")"));
      rest -= stage.cost().dollars();
    }
    table.row(
        "  -",
        "",
        "",
        "",
        Amounts.dollars(rest > ROUNDING ? rest : 0),
        "workers starting and idle");
    return withTasks(job).isEmpty() ? List.of() : table.lines();
  }

  public static String limits(JobLimits limits) {
    Long deadlineMs = limits.deadlineMs();
    Double maxDollars = limits.maxDollars();
    return format(
        "limits: deadline %s, cost %s, priority %d",
        deadlineMs == null ? "none" : Amounts.seconds(deadlineMs / 1000.0),
        maxDollars == null ? "any" : Amounts.dollars(maxDollars),
        Objects.requireNonNullElse(limits.priority(), 0));
  }

  private static String outlook(JobStatus job) {
    Double left = job.progress().secondsLeft();
    return left == null
        ? ""
        : format(
            ", %d%% done, about %s left",
            (int) (job.progress().done() * 100), Amounts.seconds(left));
  }

  /** A heading, a bar for each of some stages, and why the job waits. */
  public static List<String> progress(JobStatus job, List<Stage> stages) {
    Table table = new Table();
    for (Stage stage : stages) {
      int filled = Math.clamp((long) (stage.done() * BAR), 0, BAR);
      table.row(
          "  [" + "#".repeat(filled) + ".".repeat(BAR - filled) + "]",
          format("%3d%%", percent(stage)),
          stage.finished() + "/" + stage.tasks() + " tasks",
          activity(stage),
          // Last, so that a narrow terminal cuts the name and not the figures.
          stage.name());
    }
    List<String> lines = new ArrayList<>(List.of(heading(job) + outlook(job)));
    lines.addAll(table.lines());
    if (job.waitingFor() != null) {
      lines.add("  waiting: " + job.waitingFor());
    }
    return lines;
  }

  /** The stages that are moving, on one line, for a log. */
  public static String progressLine(JobStatus job) {
    String stages =
        job.stages().stream()
            .filter(stage -> stage.running() > 0)
            .map(
                stage ->
                    format(
                        "; %s %d%%, %d/%d tasks, %s",
                        stage.name(),
                        percent(stage),
                        stage.finished(),
                        stage.tasks(),
                        activity(stage)))
            .collect(Collectors.joining());
    String waiting = job.waitingFor() == null ? "" : "; waiting: " + job.waitingFor();
    return state(job) + " for " + time(job) + outlook(job) + stages + waiting;
  }

  /** Such as {@code job 3f2a (Nightly) succeeded in 12.0 s}. */
  public static String heading(JobStatus job) {
    String link =
        job.state() == JobState.SUCCEEDED ? " in " : job.state().ended() ? " after " : " for ";
    String name = job.name().isEmpty() ? "" : " (" + job.name() + ")";
    String by = job.cancelledBy() == null ? "" : " by " + job.cancelledBy();
    return "job " + job.id() + name + " " + state(job) + by + link + time(job);
  }

  /** Where its result is, or will be. */
  public static String output(JobStatus job) {
    if (job.output().equals(Submission.NO_OUTPUT)) {
      return CommitText.of(job);
    } else if (job.unverified()) {
      return "output: gone from "
          + job.output()
          + "; the job left no receipt, so whether it was pruned or lost can't be verified";
    }
    if (job.pruned()) {
      return "output: pruned or removed from " + job.output();
    }
    return "output: " + (job.manifest() == null ? job.output() : job.manifest());
  }

  /** Says that a later try or a resume stands for the job that a user has named. */
  public static String goesOnAs(String named, JobStatus later) {
    return "job " + named + " has gone on as job " + later.id();
  }

  /** Says that a submit started nothing. */
  public static String repeat(JobStatus job) {
    return format(
        "this is a repeat: the key already names job %s of %s, so nothing new was started%s",
        job.id(),
        Instant.ofEpochMilli(job.reservedAt()).truncatedTo(ChronoUnit.SECONDS),
        job.unverified()
            ? "; its result is gone, and may have been lost"
            : job.pruned() ? "; its result has since been pruned or removed" : "");
  }

  /** What went wrong and where, or nothing. */
  public static List<String> failure(JobStatus job) {
    JobStatus.Failure failure = job.failure();
    List<String> lines = new ArrayList<>();
    if (failure == null) {
      return lines;
    }
    ("error: " + failure.message()).lines().forEach(lines::add);
    if (failure.stage() != null) {
      lines.add(
          "  in stage '"
              + failure.stage()
              + "'"
              + (failure.task() == null ? "" : ", task " + failure.task())
              + (failure.position() == null ? "" : ", at input position " + failure.position()));
    }
    if (failure.stackTrace() != null) {
      failure.stackTrace().lines().map(line -> "  " + line).forEach(lines::add);
    }
    if (job.resume() instanceof JobStatus.Resume(_, _, long keptUntil, String by, boolean same)) {
      if (keptUntil > 0) {
        lines.add(
            format(
                "its work is kept until %s: `mayfly resume %s` goes on from there",
                Instant.ofEpochMilli(keptUntil).truncatedTo(ChronoUnit.SECONDS), job.id()));
      } else if (by != null) {
        lines.add((same ? "resumed by job " : "its work went to another request, job ") + by);
      }
    }
    return lines;
  }

  public static String cost(JobStatus.Cost cost) {
    return format(
        "cost: %s for %.1f GB-seconds, %s and %s",
        Amounts.dollars(cost.dollars()),
        cost.gbSeconds(),
        count(cost.storageReads(), "storage read"),
        count(cost.storageWrites(), "write"));
  }

  /**
   * What the job read and set aside, what it waited for, what its attempts did, and what they cost.
   */
  public static List<String> account(JobStatus job) {
    List<String> lines = new ArrayList<>();
    if (job.resume() instanceof JobStatus.Resume(String from, long tasks, _, _, _)
        && from != null) {
      lines.add("resumes job " + from + ", with the work of " + count(tasks, "task"));
    }
    if (job.counts().inputBytes() > 0) {
      lines.add("read: " + Amounts.bytes(job.counts().inputBytes()) + " of input");
    }
    if (job.counts().badRecords() > 0) {
      String where = job.manifest() == null ? "" : "; `mayfly get --bad-records` lists them";
      lines.add("set aside: " + count(job.counts().badRecords(), "bad record") + where);
    }
    Optional.ofNullable(job.notice()).ifPresent(text -> lines.add("notice: " + text));
    waited(job.waited()).ifPresent(lines::add);
    lines.add(lifecycle(job.counts()));
    lines.add(cost(job.cost()));
    return lines;
  }

  private static Optional<String> waited(JobStatus.Waited waited) {
    return Stream.of(
            Map.entry("a free slot", waited.slotMs()),
            Map.entry("workers", waited.workersMs()),
            Map.entry("storage", waited.storageMs()))
        .filter(wait -> wait.getValue() > 0)
        .map(wait -> Amounts.seconds(wait.getValue() / 1000.0) + " for " + wait.getKey())
        .reduce((first, second) -> first + ", " + second)
        .map(waits -> "waited: " + waits);
  }

  private static String lifecycle(JobStatus.Counts counts) {
    return format(
        "attempts: %d (%d resumed, %d handed off, %d lost, %d failed), %s, %s, %d fenced",
        counts.grants(),
        counts.resumes(),
        counts.handoffs(),
        counts.lost(),
        counts.failures(),
        count(counts.checkpoints(), "checkpoint"),
        count(counts.splits(), "split"),
        counts.fenced());
  }

  public static String state(JobStatus job) {
    return job.queued() ? "queued" : job.state().name().toLowerCase(Locale.ROOT);
  }

  /** How long it has run, or ran. */
  public static String time(JobStatus job) {
    long start = job.submittedAt() == 0 ? job.reservedAt() : job.submittedAt();
    long end = job.endedAt() == 0 ? System.currentTimeMillis() : job.endedAt();
    return Amounts.seconds((end - start) / 1000.0);
  }

  private static int percent(Stage stage) {
    return (int) (stage.done() * 100);
  }

  private static String activity(Stage stage) {
    return stage.running() == 0 ? "" : stage.running() + " running";
  }
}
