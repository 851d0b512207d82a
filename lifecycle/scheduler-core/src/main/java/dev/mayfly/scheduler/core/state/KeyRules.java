package dev.mayfly.scheduler.core.state;

import static dev.mayfly.protocol.OutputSites.readable;

import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.Refusal.Reason;
import dev.mayfly.scheduler.core.state.Lineage.Result;
import dev.mayfly.scheduler.core.state.Lineage.Version;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Whether a key's request repeats a job, may start one, or is refused. A retry applies its work
 * once: that is decided by the versions that jobs read and published, never by their paths alone.
 */
final class KeyRules {
  private final State state;
  private final Lineage lineage;
  private final AppendRules appends;
  private final Sameness sameness;

  KeyRules(State state) {
    this.state = state;
    lineage = state.lineage;
    appends = new AppendRules(state);
    sameness = new Sameness(state);
  }

  /** The job that answers a request, unless the request is for a new one. */
  Optional<Job> repeatedBy(ReserveJob request) {
    SubmitKey key = SubmitKey.of(request);
    if (!request.getRetry()) {
      // An abandoned job can never start, so a new try may have its key. A late old one may not.
      return state
          .keys
          .last(key)
          .filter(
              job ->
                  job.state != JobState.ABANDONED
                      || request.getTryId().isEmpty()
                      || job.tries.containsKey(request.getTryId()));
    }
    if (state.earlierRules) {
      return EarlierKeys.repeatedBy(state, request);
    }
    return state.keys.jobs(key).stream()
        .filter(job -> job.tries.containsKey(request.getTryId()))
        .findFirst()
        .or(
            () ->
                alreadyInInput(request)
                    .filter(_ -> restagedProblem(request).isEmpty())
                    .map(result -> state.job(result.job)))
        .or(() -> lastThatCounts(key).filter(job -> stillServes(job, request)));
  }

  /** A later job may have failed, or been lost, on a disk that lacked an earlier one's result. */
  private Optional<Job> lastThatCounts(SubmitKey key) {
    return state.keys.jobs(key).reversed().stream()
        .filter(job -> job.state == JobState.SUCCEEDED || !job.state.ended())
        .findFirst()
        .filter(job -> !hasForgottenSuccessor(job));
  }

  /** An old log has its own jobs in its history, and may have no room for all that it has lost. */
  private boolean hasForgottenSuccessor(Job job) {
    return job.state.ended()
        && lineage.of(SubmitKey.of(job.reservation)).reversed().stream()
            .takeWhile(result -> !result.job.equals(job.id()))
            .anyMatch(later -> !later.lost && state.job(later.job) == null)
        && lineage.of(job).isPresent();
  }

  /** The key's result that the plan would read back, and so apply twice. */
  private Optional<Result> alreadyInInput(ReserveJob request) {
    List<Result> own = lineage.of(SubmitKey.of(request));
    if (own.isEmpty()) {
      return Optional.empty();
    }
    Set<Result> read = lineage.ancestry(sourcesOf(request).numbers, own.getFirst().number);
    return own.reversed().stream().filter(read::contains).findFirst();
  }

  private boolean stillServes(Job job, ReserveJob request) {
    // A source that was only made again is no reason to put an old day over a newer one.
    boolean sameInput =
        sameness.hasSameInput(job, request)
            || (isSuperseded(job, request)
                && lineage.of(job).filter(sameness.of(request)::isUnchanged).isPresent());
    boolean sameQuery = job.reservation.getRequestHash().equals(request.getRequestHash());
    return switch (job.state) {
      case RESERVED, RUNNING, PUBLISHING -> true;
      case FAILED, CANCELLED, ABANDONED -> false;
      case SUCCEEDED ->
          ((sameQuery && sameInput && !job.reservation.getContested())
                  || appendedFromTheSameVersions(job, request))
              && (state.keepsResult(job) || isSuperseded(job, request))
              && readable(PathRules.newestAt(state, request)) >= job.seal.getVersion();
    };
  }

  /** Running a removed result again would put it over one that was published since. */
  private boolean isSuperseded(Job job, ReserveJob request) {
    return readable(PathRules.newestAt(state, request)) > job.seal.getVersion()
        && lineage.of(job).filter(result -> result.appends).isEmpty();
  }

  /** Late data in its files does not make a step of an append run again. */
  private boolean appendedFromTheSameVersions(Job job, ReserveJob request) {
    return lineage
        .of(job)
        .filter(result -> result.appends && !wentNowhere(result, request))
        .filter(result -> Arrays.equals(result.sources.numbers, sourcesOf(request).numbers))
        .isPresent();
  }

  /** Why a request's plan may not run under its key, if it may not. */
  Optional<Refusal> problem(ReserveJob request) {
    Optional<Refusal> restaged = restagedProblem(request);
    if (restaged.isPresent()) {
      return restaged;
    }
    SubmitKey key = SubmitKey.of(request);
    Optional<Refusal> spent =
        state
            .keys
            .spentBy(key)
            .or(() -> forgottenAppend(request).map(result -> result.job))
            .map(
                job ->
                    new Refusal(
                        Reason.EXPIRED,
                        "job %s has already appended under the key '%s', and has since left the history; give a new key only to append again"
                            .formatted(job, key.key())));
    if (spent.isPresent() || !request.getRetry() || state.earlierRules) {
      return spent;
    }
    String last = state.keys.last(key).map(Job::keyStamp).orElse("");
    if (request.hasPlannedAfter() && !request.getPlannedAfter().equals(last)) {
      return refusal(
          Reason.OUTDATED,
          "another try of the key '%s' began while this one was being planned, and may have read newer input"
              .formatted(key.key()));
    }
    PublishedVersion newest = PathRules.newestAt(state, request);
    Set<Version> reads = lineage.readBy(request).keySet();
    return lineage.of(key).stream()
        .flatMap(result -> rerunProblem(result, reads, newest, request).stream())
        .findFirst()
        .or(() -> appends.problem(request, sourcesOf(request), newest))
        .or(() -> new OldKeyRules(state).problem(request, readable(newest)));
  }

  private Optional<Refusal> restagedProblem(ReserveJob request) {
    return alreadyInInput(request)
        .flatMap(own -> appends.stagedAgain(own, sourcesOf(request).numbers))
        .flatMap(
            waiting ->
                refusal(
                    Reason.CONFLICT,
                    "the key '%s' has already copied other rows from '%s', and those of the key '%s' have been staged again there; copy them under a new key"
                        .formatted(request.getKey(), waiting.path, waiting.key.key())));
  }

  private Optional<Result> forgottenAppend(ReserveJob request) {
    return alreadyInInput(request)
        .or(
            () ->
                lineage.of(SubmitKey.of(request)).stream()
                    .filter(result -> result.appends && !result.gone)
                    .filter(result -> state.job(result.job) == null)
                    .filter(result -> !isStranded(result, request))
                    .findFirst());
  }

  /** Whether a retried step's rows are staged and have gone no further. */
  private boolean isStranded(Result result, ReserveJob request) {
    return wentNowhere(result, request) && appends.mayBeStaged(result);
  }

  /** Running such a step again replaces its result, and so applies nothing twice. */
  private boolean wentNowhere(Result result, ReserveJob request) {
    return request.getRetry()
        && !request.hasReadVersion()
        && lineage.offspring(List.of(result)).size() == 1;
  }

  /** A result that the plan does not read back may still have gone into something that stands. */
  private Optional<Refusal> rerunProblem(
      Result own, Set<Version> reads, PublishedVersion newest, ReserveJob request) {
    Map<String, Long> versionRead = new HashMap<>();
    reads.forEach(read -> versionRead.merge(read.path(), read.version(), Math::max));
    if (request.hasReadVersion()) {
      versionRead.put(request.getOutput(), request.getReadVersion());
    }
    for (Result made : lineage.offspring(List.of(own))) {
      if (made.gone) {
        continue;
      }
      Long read = versionRead.get(made.path);
      if (read != null) {
        return refusal(
            read < made.version ? Reason.OUTDATED : Reason.CONFLICT,
            "the rows of job %s, under the key '%s', reached version %s of '%s', but this try reads version %s, which is not known to be made from that; give a new key only if those rows are missing"
                .formatted(own.job, request.getKey(), made.version, made.path, read));
      }
      if (made.path.equals(request.getOutput())
          && made.version == newest.getVersion()
          && !made.key.equals(own.key)) {
        return refusal(
            Reason.CONFLICT,
            "other jobs have added to what job %s published under the key '%s', so running it again would drop their rows from '%s'; give a new key only to start that output anew"
                .formatted(own.job, request.getKey(), made.path));
      }
    }
    return Optional.empty();
  }

  private Sources sourcesOf(ReserveJob request) {
    return lineage.known(lineage.readBy(request));
  }

  private static Optional<Refusal> refusal(Reason reason, String message) {
    return Optional.of(new Refusal(reason, message));
  }
}
