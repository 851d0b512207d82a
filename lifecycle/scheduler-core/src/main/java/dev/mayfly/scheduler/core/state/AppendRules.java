package dev.mayfly.scheduler.core.state;

import static dev.mayfly.protocol.OutputSites.readable;

import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.core.state.Lineage.Result;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps the steps of appends that overtake each other from losing rows. It concerns a retried job
 * whose input was made from an earlier version of its own output, through other jobs.
 */
final class AppendRules {
  private final State state;
  private final Lineage lineage;

  AppendRules(State state) {
    this.state = state;
    lineage = state.lineage;
  }

  /** Why a job may not replace the newest version, if its input was made from an older one. */
  Optional<Refusal> problem(ReserveJob job, Sources sources, PublishedVersion seen) {
    // PathRules refuses a plan that read an older version itself.
    if (!job.getRetry()
        || readable(seen) == 0
        || (job.hasReadVersion() && job.getReadVersion() != seen.getVersion())) {
      return Optional.empty();
    }
    return lineage
        .base(sources.numbers, job.getOutput())
        .flatMap(base -> problem(job, sources, base, seen.getVersion()));
  }

  private Optional<Refusal> problem(ReserveJob job, Sources sources, Result base, long version) {
    Result newest = lineage.at(base.path, version).orElse(null);
    // A version of unknown number is the newest until a job that the log knows replaces it.
    boolean isOld =
        base.version < version
            && (base.version > 0 || (newest != null && !newest.key.key().isEmpty()));
    Optional<Refusal> refusal = Optional.of(overtaken("the job's input", base, version));
    if (newest == null) {
      // A plan that reads it makes it known, and is then judged at its seal.
      return refusal.filter(_ -> isOld && !job.hasReadVersion());
    }
    StaleInputs inputs = new StaleInputs(lineage, newest, sources);
    if (isOld && !mayReplace(job, inputs, sources.numbers, base, newest)) {
      return refusal;
    }
    return inputs
        .besideACurrentOne()
        .flatMap(
            stale ->
                lineage
                    .base(new long[] {stale.number}, newest.path)
                    .map(its -> overtaken("'" + stale.path + "'", its, version)))
        .or(
            () ->
                hasSameQuery(job, newest) ? Optional.empty() : ambiguous(inputs.rivals(), newest));
  }

  private boolean hasSameQuery(ReserveJob job, Result result) {
    Job other = state.job(result.job);
    return other != null && other.reservation.getRequestHash().equals(job.getRequestHash());
  }

  private static Refusal overtaken(String input, Result base, long newest) {
    return new Refusal(
        Refusal.Reason.OUTDATED,
        "%s was made from %s of '%s', which now holds version %s, so replacing it would lose rows; finish the append that published that version, and then run this one again from its first task. If this is no append, run it once without --retry"
            .formatted(
                input,
                base.version > 0 ? "version " + base.version : "an earlier version",
                base.path,
                newest));
  }

  private static Optional<Refusal> ambiguous(List<Result> rivals, Result newest) {
    return rivals.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Refusal(
                Refusal.Reason.CONFLICT,
                "the job picks rows among '%s' and '%s', which were made from the same earlier version of '%s', so replacing it could lose rows; remove those two, and add any day that it lacks under new keys. A copy that names its day's path, or filters by a folder's name, avoids this. If this is no append, run it without --retry"
                    .formatted(rivals.getFirst().path, rivals.getLast().path, newest.path)));
  }

  private boolean mayReplace(
      ReserveJob job, StaleInputs inputs, long[] sources, Result base, Result newest) {
    if (newest.key.equals(SubmitKey.of(job))) {
      return lineage.ancestry(sources, 0).containsAll(inputs.fedBack());
    }
    return inputs.lacksNothing(sources)
        ? !awaitsItsCopy(newest) && !copiesAgain(job, newest, inputs.fedBack())
        : passedThrough(base, newest);
  }

  /**
   * Of two paths that feed each other, either may be the one that stages rows. One round is too few
   * to tell, since a daily job may just have met the weekly table that is made from its output.
   */
  boolean mayBeStaged(Result result) {
    return lineage.isStaging(result.path)
        || lineage.numbered(result.sources.numbers).stream()
            .anyMatch(
                source -> lineage.isStaging(source.path) && lineage.at(source.path).size() > 1);
  }

  /** Whether rows lie at a staging path from which every earlier version has gone on. */
  private boolean awaitsItsCopy(Result newest) {
    return mayBeStaged(newest)
        && !lineage.passedOn().contains(newest.number)
        && skippedBefore(newest).isEmpty();
  }

  /** Whether another key has copied this very input, while some staged rows were never copied. */
  private boolean copiesAgain(ReserveJob job, Result newest, List<Result> fedBack) {
    Job other = state.job(newest.job);
    return (other == null || state.hasSameInput(other, job))
        && fedBack.stream().anyMatch(staged -> !skippedBefore(staged).isEmpty());
  }

  /** Earlier versions at a path that went nowhere, and whose keys have not run since. */
  private List<Result> skippedBefore(Result later) {
    Set<Long> passedOn = lineage.passedOn();
    return lineage.at(later.path).stream()
        .filter(result -> result.number < later.number && !passedOn.contains(result.number))
        .filter(result -> lineage.of(result.key).stream().noneMatch(r -> r.number > result.number))
        .toList();
  }

  /** Whether the newest version is a step of another table's append, at a shared staging path. */
  private boolean passedThrough(Result base, Result newest) {
    Set<Result> before = lineage.ancestry(newest.sources.numbers, 0);
    Set<String> tables = before.stream().map(result -> result.path).collect(Collectors.toSet());
    return lineage.isStaging(newest.path)
        && !before.contains(base)
        && lineage.offspring(List.of(newest)).stream()
            .anyMatch(made -> !made.path.equals(newest.path) && tables.contains(made.path));
  }

  /**
   * The rows that wait in a job's input, if they were first staged before its key's own result, and
   * were replaced by the ones that it took. Its success may then have been another day's.
   */
  Optional<Result> stagedAgain(Result own, long[] sources) {
    Set<Long> passedOn = lineage.passedOn();
    List<Result> taken = lineage.numbered(own.sources.numbers);
    return lineage.numbered(sources).stream()
        .filter(waiting -> !waiting.path.equals(own.path))
        .filter(waiting -> waiting.number > own.number && !passedOn.contains(waiting.number))
        .filter(
            waiting ->
                lineage.of(waiting.key).stream()
                    .filter(first -> !passedOn.contains(first.number))
                    .anyMatch(first -> taken.stream().anyMatch(its -> replaced(its, first))))
        .findFirst();
  }

  private boolean replaced(Result later, Result earlier) {
    return later.path.equals(earlier.path)
        && later.number > earlier.number
        && !later.key.equals(earlier.key)
        && !beganAnew(later, earlier);
  }

  /** Whether the path's table was removed or lost between two results, and then built again. */
  private boolean beganAnew(Result later, Result earlier) {
    return lineage
        .base(earlier.sources.numbers, earlier.path)
        .filter(base -> base.gone)
        .filter(base -> !lineage.ancestry(later.sources.numbers, base.number).contains(base))
        .isPresent();
  }
}
