package dev.mayfly.scheduler.core.state;

import dev.mayfly.proto.ReserveJob;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.Refusal.Reason;
import dev.mayfly.scheduler.core.state.Lineage.Result;
import dev.mayfly.scheduler.core.state.Lineage.Version;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Refuses a retry that can't be answered with its key's job, and could put an old day over a newer
 * one. Either that job has left the history, or nothing shows whether its input has changed.
 */
final class OldKeyRules {
  private final State state;
  private final Lineage lineage;
  private final Sameness sameness;

  OldKeyRules(State state) {
    this.state = state;
    lineage = state.lineage;
    sameness = new Sameness(state);
  }

  /** {@code newest} is the version that the request would replace, or zero. */
  Optional<Refusal> problem(ReserveJob request, long newest) {
    if (newest == 0) {
      return Optional.empty();
    }
    Optional<Result> replaced = lineage.at(request.getOutput(), newest);
    return sameness
        .toCompareWith(SubmitKey.of(request))
        .filter(last -> !last.lost && newest > last.version)
        .flatMap(last -> replaced.flatMap(its -> problem(request, last, its)))
        .or(() -> forgottenCopy(request, replaced.filter(Result::isOfAKnownKey)));
  }

  /** An append has rules of its own, and a staging path is there to be replaced. */
  private boolean isLater(Result other, Result own) {
    return !own.appends
        && !lineage.isStaging(own.path)
        && lineage.firstOfItsKey(other).number > lineage.firstOfItsKey(own).number;
  }

  private Optional<Refusal> problem(ReserveJob request, Result last, Result newest) {
    Sameness.Reading reading = sameness.of(request);
    if (reading.isUnchanged(last)) {
      return Optional.of(forgotten(last, newest))
          .filter(_ -> state.job(last.job) == null && isLater(newest, last));
    }
    // A run by hand must not stop a task whose source has new rows every night.
    return reading
        .doubt(last)
        .filter(_ -> isFollowedByAnotherTask(last))
        .map(
            doubt ->
                new Refusal(
                    Reason.CONFLICT,
                    "job %s has published under the key '%s', but %s; a later job has published version %s of '%s', so give a new key only to replace that"
                        .formatted(
                            last.job, request.getKey(), doubt, newest.version, newest.path)));
  }

  private boolean isFollowedByAnotherTask(Result own) {
    return lineage.at(own.path).stream()
        .filter(other -> other.number > own.number && !other.gone && other.retried)
        .anyMatch(other -> isLater(other, own));
  }

  private static Refusal forgotten(Result own, Result later) {
    return new Refusal(
        Reason.EXPIRED,
        "job %s has already published under the key '%s', and has since left the history; a later job has published version %s of '%s', so give a new key only to replace that"
            .formatted(own.job, own.key.key(), later.version, later.path));
  }

  /**
   * 0.3.0 kept the key of an append's first step, and nothing of its later ones. Its copy reads a
   * forgotten result, at a path that the table's later appends have nothing to do with.
   *
   * @param newest empty if that is forgotten too. Only a kept key then shows an append
   */
  private Optional<Refusal> forgottenCopy(ReserveJob request, Optional<Result> newest) {
    var reads = lineage.readBy(request);
    List<Version> unknown =
        reads.keySet().stream()
            .filter(read -> !read.job().isEmpty())
            .filter(read -> lineage.find(read).filter(Result::isOfAKnownKey).isEmpty())
            .toList();
    if (unknown.isEmpty()
        || request.hasReadVersion()
        || !lineage.of(SubmitKey.of(request)).isEmpty()) {
      return Optional.empty();
    }
    Predicate<Version> isStaged =
        newest.map(end -> besideTheAppend(end, lineage.known(reads))).orElseGet(this::byASpentKey);
    return unknown.stream()
        .filter(isStaged)
        .findFirst()
        .map(
            read ->
                new Refusal(
                    Reason.EXPIRED,
                    "'%s' may hold a step of an append that has left the history, so replacing '%s' could lose rows. If this is no append, run it once without --retry"
                        .formatted(read.path(), request.getOutput())));
  }

  private Predicate<Version> byASpentKey() {
    Set<String> spent = state.keys.spentJobs();
    return read -> spent.contains(read.job());
  }

  private Predicate<Version> besideTheAppend(Result end, Sources sources) {
    if (!end.appends
        || lineage.isStaging(end.path)
        || lineage.ancestry(sources.numbers, end.number).contains(end)) {
      return _ -> false;
    }
    Set<String> usual =
        lineage.ancestry(end.sources.numbers, 0).stream()
            .map(result -> result.path)
            .collect(Collectors.toSet());
    return read -> !usual.contains(read.path());
  }
}
