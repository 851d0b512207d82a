package dev.mayfly.scheduler.core.state;

import static dev.mayfly.protocol.OutputSites.readable;
import static java.util.function.Predicate.not;

import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.core.state.Lineage.Result;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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
  Optional<Refusal> problem(ReserveJob job, long[] sources, PublishedVersion seen) {
    if (!job.getRetry() || keepsItsRows(job) || readable(seen) == 0) {
      return Optional.empty();
    }
    Optional<Result> newest = lineage.at(job.getOutput(), seen.getVersion());
    return lineage
        .base(sources, job.getOutput())
        .filter(base -> base.version < seen.getVersion())
        // A version of unknown number is the newest until a job that the log knows replaces it.
        .filter(
            base -> base.version > 0 || newest.filter(now -> !now.key.key().isEmpty()).isPresent())
        .filter(base -> newest.filter(now -> mayReplace(job, sources, base, now)).isEmpty())
        .or(() -> newest.flatMap(now -> hiddenBase(sources, now)))
        .map(
            base ->
                new Refusal(
                    Refusal.Reason.OUTDATED,
                    "the job's input was made from %s of '%s', which now holds version %s, so replacing it would lose rows; finish the append that published that version, and then run this one again from its first task. If this is no append, run it once without --retry"
                        .formatted(
                            base.version > 0 ? "version " + base.version : "an earlier version",
                            job.getOutput(),
                            seen.getVersion())));
  }

  /**
   * Whether the plan takes the rows of the version that it replaces, and does not only consult it.
   * A reservation that was granted names no reads, and that version has stayed the newest.
   */
  private static boolean keepsItsRows(ReserveJob job) {
    return job.hasReadVersion()
        && (job.getReadsCount() == 0
            || job.getReadsList().stream()
                .map(read -> ManifestKey.parse(read).map(ManifestKey::path).orElse(read))
                .anyMatch(job.getOutput()::equals));
  }

  /**
   * One input of any step may be made from the newest version, as a lookup is, and hide that
   * another was staged from an older one. A step that reads the newest version itself has its rows.
   */
  private Optional<Result> hiddenBase(long[] sources, Result newest) {
    Set<Result> current = lineage.offspring(List.of(newest));
    Set<Result> fromThePath = lineage.offspring(lineage.at(newest.path));
    Stream<long[]> earlierSteps =
        lineage.ancestry(sources, newest.number + 1).stream()
            .filter(step -> !lineage.numbered(step.sources).contains(newest))
            .map(step -> step.sources);
    return Stream.concat(Stream.of(sources), earlierSteps)
        .flatMap(read -> staleAmong(lineage.numbered(read), current, fromThePath).stream())
        .findFirst()
        .flatMap(stale -> lineage.base(new long[] {stale.number}, newest.path));
  }

  /** An old input is harmless only if the newest version, or a current input, was made from it. */
  private Optional<Result> staleAmong(
      List<Result> read, Set<Result> current, Set<Result> fromThePath) {
    long[] fresh = read.stream().filter(current::contains).mapToLong(each -> each.number).toArray();
    List<Result> old =
        read.stream().filter(fromThePath::contains).filter(not(current::contains)).toList();
    if (fresh.length == 0 || old.isEmpty()) {
      return Optional.empty();
    }
    return old.stream().filter(not(lineage.ancestry(fresh, 0)::contains)).findFirst();
  }

  private boolean mayReplace(ReserveJob job, long[] sources, Result base, Result newest) {
    Set<Result> fromThePath = lineage.offspring(lineage.at(newest.path));
    List<Result> fedBack =
        lineage.numbered(newest.sources).stream().filter(fromThePath::contains).toList();
    boolean readsAllThat = lineage.ancestry(sources, 0).containsAll(fedBack);
    if (newest.key.equals(SubmitKey.of(job))) {
      return readsAllThat;
    }
    // The newest version then got nothing from the path that this job does not get too.
    boolean isSibling =
        readsAllThat
            && !fedBack.isEmpty()
            && fedBack.stream().noneMatch(source -> source.path.equals(newest.path));
    return isSibling
        ? !awaitsItsCopy(newest) && !copiesAgain(job, newest, fedBack)
        : passedThrough(base, newest);
  }

  /**
   * Of two paths that feed each other, either may be the one that stages rows. One round is too few
   * to tell, since a daily job may just have met the weekly table that is made from its output.
   */
  boolean mayBeStaged(Result result) {
    return lineage.isStaging(result.path)
        || lineage.numbered(result.sources).stream()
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
    return (other == null || other.reservation.getInputHash().equals(job.getInputHash()))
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
    Set<Result> before = lineage.ancestry(newest.sources, 0);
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
    List<Result> taken = lineage.numbered(own.sources);
    return lineage.numbered(sources).stream()
        .filter(waiting -> waiting.number > own.number && !passedOn.contains(waiting.number))
        .filter(
            waiting ->
                lineage.of(waiting.key).stream()
                    .filter(first -> !passedOn.contains(first.number))
                    .anyMatch(first -> taken.stream().anyMatch(its -> replaced(its, first))))
        .findFirst();
  }

  private static boolean replaced(Result later, Result earlier) {
    return later.path.equals(earlier.path)
        && later.number > earlier.number
        && !later.key.equals(earlier.key);
  }
}
