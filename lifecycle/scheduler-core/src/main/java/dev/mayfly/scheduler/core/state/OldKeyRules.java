package dev.mayfly.scheduler.core.state;

import dev.mayfly.proto.ReserveJob;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.Refusal.Reason;
import dev.mayfly.scheduler.core.state.Lineage.Result;
import java.util.Optional;
import java.util.Set;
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
    sameness = new Sameness(lineage);
  }

  /** {@code newest} is the version that the request would replace, or zero. */
  Optional<Refusal> problem(ReserveJob request, long newest) {
    Optional<Result> replaced = lineage.at(request.getOutput(), newest).filter(_ -> newest > 0);
    return sameness
        .toCompareWith(SubmitKey.of(request))
        .filter(last -> !last.lost && newest >= last.version)
        .flatMap(last -> problem(request, last, replaced.filter(its -> isLater(its, last))))
        .or(() -> replaced.flatMap(its -> forgottenCopy(request, its)));
  }

  /** An append has rules of its own, and a staging path is there to be replaced. */
  private boolean isLater(Result other, Result own) {
    return !own.appends
        && !lineage.isStaging(own.path)
        && lineage.firstOfItsKey(other).number > lineage.firstOfItsKey(own).number;
  }

  private Optional<Refusal> problem(ReserveJob request, Result last, Optional<Result> later) {
    if (sameness.doesSameWork(last, request)) {
      return later.filter(_ -> state.job(last.job) == null).map(its -> forgotten(last, its));
    }
    return doubt(request, last, later.isPresent())
        .map(
            doubt ->
                new Refusal(
                    Reason.CONFLICT,
                    "job %s has published under the key '%s', but %s; give a new key only to run it again"
                        .formatted(last.job, request.getKey(), doubt)));
  }

  private static Refusal forgotten(Result own, Result later) {
    return new Refusal(
        Reason.EXPIRED,
        "job %s has already published under the key '%s', and has since left the history; a later job has published version %s of '%s', so give a new key only to replace that"
            .formatted(own.job, own.key.key(), later.version, later.path));
  }

  /** Why it is not known whether a request that seems to differ from a result's job really does. */
  private Optional<String> doubt(ReserveJob request, Result last, boolean replacesLater) {
    Job job = state.job(last.job);
    String copied = "the bucket has been copied since, and nothing shows whether ";
    if (request.getQueryUnsure()
        && sameness.hasSameSources(last, request)
        && (job == null || !job.reservation.getInputHash().equals(request.getInputHash()))) {
      return Optional.of(copied + "its code has changed, as it has no source");
    }
    if (!Sameness.hasSameQuery(last, request) || request.getListingHash().isEmpty()) {
      return Optional.empty();
    }
    if (!Sameness.isKnownByEtags(last)) {
      return Optional.of(copied + "its files have changed, as their bytes don't give their ETags")
          .filter(_ -> request.getFilesUnsure() && sameness.hasSameSources(last, request));
    }
    String etags = "its input has changed, as Mayfly 0.3.0 kept only ETags";
    if ((job != null || replacesLater) && state.markers().wasCopiedSince(last.listedAtMs)) {
      return Optional.of(copied + etags);
    }
    return Optional.of("what it read has been made again, and nothing shows whether " + etags)
        .filter(_ -> replacesLater && sameness.readsOnlyRemakes(request, last));
  }

  /**
   * 0.3.0 kept the key of an append's first step, and not that of its copy. Such a copy reads what
   * a spent key staged, at a path that the table's later appends have nothing to do with.
   */
  private Optional<Refusal> forgottenCopy(ReserveJob request, Result newest) {
    if (!newest.appends || lineage.isStaging(newest.path)) {
      return Optional.empty();
    }
    var reads = lineage.readBy(request);
    var unknown =
        reads.keySet().stream()
            .filter(read -> lineage.find(read).filter(Result::isOfAKnownKey).isEmpty())
            .toList();
    if (unknown.isEmpty()
        || lineage.ancestry(lineage.known(reads).numbers, newest.number).contains(newest)) {
      return Optional.empty();
    }
    Set<String> usual =
        lineage.ancestry(newest.sources.numbers, 0).stream()
            .map(result -> result.path)
            .collect(Collectors.toSet());
    Set<String> spent = state.keys.spentJobs();
    return unknown.stream()
        .filter(read -> !usual.contains(read.path()) && spent.contains(read.job()))
        .findFirst()
        .map(
            read ->
                new Refusal(
                    Reason.EXPIRED,
                    "'%s' holds a step of an append that has left the history, and other jobs have added to '%s', so replacing it would lose rows. If this is no append, run it once without --retry"
                        .formatted(read.path(), newest.path)));
  }
}
