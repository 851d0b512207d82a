package dev.mayfly.scheduler.core.leader.retries;

import static dev.mayfly.protocol.OutputSites.readable;

import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.proto.SpentKey;
import dev.mayfly.protocol.KeyMarks;
import dev.mayfly.scheduler.api.InputListing;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.keys.SubmitKey;
import dev.mayfly.scheduler.core.state.outputs.Lineage;
import dev.mayfly.scheduler.core.state.outputs.Result;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** What a key has published, and how one request under it compares with that. */
final class KeyHistory {
  private static final String FORGOTTEN = "the cluster no longer knows what that job read";

  /**
   * A job that has succeeded.
   *
   * @param result empty if only its mark is left
   */
  record Success(SpentKey mark, Optional<Result> result, boolean lost) {}

  private final State state;
  private final Lineage lineage;
  private final ReserveJob request;
  private final KeyMarks marks;
  private final SubmitKey key;
  private final List<Result> own;
  private final Set<String> ownJobs;

  KeyHistory(State state, ReserveJob request, KeyMarks marks) {
    this.state = state;
    this.request = request;
    this.marks = marks;
    lineage = state.lineage();
    key = SubmitKey.of(request);
    own = lineage.of(key);
    ownJobs = own.stream().map(Result::job).collect(Collectors.toSet());
  }

  /** A success whose result was lost counts only if the key has no other. */
  Optional<Success> lastSuccess() {
    List<Result> reported = own.reversed().stream().filter(state::wasReported).toList();
    Optional<Success> logged =
        reported.stream()
            .filter(result -> !result.isLost())
            .findFirst()
            .or(() -> reported.stream().findFirst())
            .map(result -> new Success(result.success(), Optional.of(result), result.isLost()));
    return Optional.ofNullable(marks.last())
        .or(() -> state.spentKeys().inherited(key))
        .filter(mark -> !ownJobs.contains(mark.getJob()))
        .map(mark -> new Success(mark, Optional.empty(), isLost(mark)))
        .filter(marked -> logged.isEmpty() || outranks(marked, logged.get()))
        .or(() -> logged);
  }

  /** What another user has published at this path under a key of this name, if this has nothing. */
  Optional<SpentKey> anotherUsersResult() {
    return SubmitKey.lasts(request) && lastSuccess().isEmpty()
        ? lineage.at(request.getOutput()).stream()
            .filter(result -> !result.isForeign() && !result.isLost())
            .filter(result -> result.key().key().equals(key.key()) && !result.key().equals(key))
            .map(Result::success)
            .findFirst()
            .or(
                () ->
                    marks.others().stream()
                        .filter(mark -> mark.getPath().equals(request.getOutput()))
                        .findFirst())
        : Optional.empty();
  }

  private static boolean outranks(Success one, Success other) {
    return one.lost() == other.lost()
        ? one.mark().getMarker() > other.mark().getMarker()
        : other.lost();
  }

  private boolean isLost(SpentKey mark) {
    Job job = state.job(mark.getJob());
    return marks.lost()
        || (job != null && job.lostItsResult())
        || (mark.getPath().equals(request.getOutput())
            && mark.getVersion() > state.newestAt(request).getVersion());
  }

  boolean hasSameQuery(Success success) {
    return success.mark().getQuery() == KeyMarks.queryOf(key.key(), request.getRequestHash())
        && success.mark().getPath().equals(request.getOutput());
  }

  /** What is not as it was for a success, if anything. */
  Optional<String> change(Success success, List<Result> inputs) {
    if (success.result().isEmpty() || success.result().get().files().isEmpty()) {
      return Optional.of(FORGOTTEN);
    }
    Result result = success.result().get();
    if (!result.path().equals(request.getOutput())) {
      return Optional.of("it published at '" + result.path() + "'");
    }
    if (!hasSameQuery(success)) {
      return Optional.of("the query, its parameters, its format or --replace has changed");
    }
    return outputChange(result)
        .or(() -> versionChange(result, inputs))
        .or(() -> fileChange(result.files()));
  }

  private Optional<String> outputChange(Result result) {
    PublishedVersion newest = state.newestAt(request);
    if (readable(newest) == 0) {
      return Optional.of("'" + result.path() + "' has been removed since");
    }
    List<Result> known = lineage.at(result.path(), newest.getVersion()).stream().toList();
    return Trace.back(lineage, known, result.number(), result::equals).met().isEmpty()
        ? Optional.of(
            "'%s' now holds version %s, which is not known to be made from its result"
                .formatted(result.path(), newest.getVersion()))
        : Optional.empty();
  }

  /**
   * A version that was made from the key's own results stands for an earlier one of its path. At
   * another path than the key's own, it does so only as the later step of a workflow, which has a
   * key too.
   */
  private Optional<String> versionChange(Result result, List<Result> inputs) {
    if (lineage.hasDroppedSourceOf(result, 0)) {
      return Optional.of(FORGOTTEN);
    }
    List<Result> before = lineage.sourcesOf(result);
    Set<Result> unmatched = new HashSet<>(before);
    Map<String, Result> earlierAt = new HashMap<>();
    List<Result> added = inputs.stream().filter(input -> !unmatched.contains(input)).toList();
    inputs.forEach(unmatched::remove);
    before.stream().filter(unmatched::contains).forEach(old -> earlierAt.put(old.path(), old));
    Trace fedBack = toOwnResults(added, List.of());
    Trace byKeyedSteps =
        toOwnResults(added, fedBack.onTheWay().stream().filter(step -> !step.needsMark()).toList());
    for (Result input : added) {
      Result earlier = earlierAt.remove(input.path());
      // The first job of an append in place found no version of its path, and read that.
      boolean hadPlace = earlier != null || input.path().equals(result.path());
      Trace ways = input.path().equals(result.path()) ? fedBack : byKeyedSteps;
      if (!hadPlace || !ways.leadsBack(input)) {
        return Optional.of(
            earlier == null
                ? "it did not read " + Trace.name(input)
                : "it read %s, and this try reads version %s"
                    .formatted(Trace.name(earlier), input.version()));
      }
      unmatched.remove(earlier);
    }
    return before.stream()
        .filter(unmatched::contains)
        .findFirst()
        .map(gone -> "it read " + Trace.name(gone) + ", which this try does not find");
  }

  private Optional<String> fileChange(String before) {
    if (before.equals(Result.wholeInputOf(request))) {
      return Optional.empty();
    }
    Optional<InputListing> earlier = InputListing.parse(before);
    Optional<InputListing> now = InputListing.parse(request.getListingHash());
    return earlier.isPresent() && now.isPresent()
        ? now.get().changeSince(earlier.get())
        : Optional.of("its input has changed");
  }

  /** Why running on these inputs could apply the key's rows twice, if it could. */
  Optional<String> feedback(List<Result> inputs) {
    Trace trace = toOwnResults(inputs, List.of());
    return inputs.stream()
        .filter(trace::leadsBack)
        .findFirst()
        .map(input -> "it reads " + Trace.name(input) + ", which was made from its own result")
        .or(() -> trace.unknown().map(at -> "the history of " + Trace.name(at) + " is not known"));
  }

  private Trace toOwnResults(List<Result> from, List<Result> notThrough) {
    boolean allKnown =
        ownJobs.containsAll(marks.jobs()) && state.spentKeys().inherited(key).isEmpty();
    if (allKnown && own.isEmpty()) {
      return Trace.back(lineage, List.of(), 0, _ -> false);
    }
    long floor = allKnown ? own.getFirst().number() : 0;
    return Trace.back(lineage, from, floor, result -> result.key().equals(key), notThrough);
  }

  /** Why the key may not run again after a success, if it may not. */
  Optional<String> rerunProblem(Success success, List<Result> inputs) {
    if (success.result().isEmpty()) {
      return success.lost() ? feedback(inputs) : Optional.of("its history is not known");
    }
    return feedback(inputs)
        .or(() -> success.result().filter(_ -> !success.lost()).flatMap(this::replacement));
  }

  private Optional<String> replacement(Result result) {
    Optional<Long> other =
        lineage.at(result.path()).stream()
            .filter(later -> later.version() > result.version() && !later.isLost())
            .filter(later -> !later.key().equals(key))
            .map(Result::version)
            .findFirst();
    // The newest version may be one of which the log knows nothing.
    return other
        .or(
            () ->
                Optional.of(readable(state.newestAt(request)))
                    .filter(_ -> result.path().equals(request.getOutput()))
                    .filter(newest -> newest > result.version()))
        .map(
            version ->
                "another key has replaced its result with version %s of '%s'"
                    .formatted(version, result.path()));
  }
}
