package dev.mayfly.scheduler.core.leader.retries;

import static dev.mayfly.protocol.OutputSites.readable;

import dev.mayfly.proto.KeyDecision;
import dev.mayfly.proto.KeyRefusal;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.protocol.KeyMarks;
import dev.mayfly.scheduler.api.InputListing;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.OnChange;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.Refusal.Reason;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.scheduler.core.leader.retries.KeyHistory.Success;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.keys.SubmitKey;
import dev.mayfly.scheduler.core.state.outputs.Result;
import dev.mayfly.scheduler.core.state.rules.PathRules;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Decides one request. A retry applies its work exactly once, or is refused:
 *
 * <ol>
 *   <li>A running job is joined, and a key that has only failed starts again.
 *   <li>The last success is returned if nothing has changed.
 *   <li>Anything else is refused, unless the caller has said what a change means.
 *   <li>A job that replaces a path is refused if it closes an unsound {@linkplain Loops loop}.
 * </ol>
 */
public final class KeyPolicy {
  /** Above all that an upgrade or an accepted loss can add at once. */
  private static final int MOST_UNMARKED = 250_000;

  private static final String TABLE =
      "keep the rows in a table, where INSERT INTO name SELECT ... with --key commits once";

  private final State state;
  private final ReserveJob request;
  private final ReserveRequest asked;
  private final KeyHistory history;

  private KeyPolicy(State state, ReserveJob request, ReserveRequest asked, KeyMarks marks) {
    this.state = state;
    this.request = request;
    this.asked = asked;
    history = new KeyHistory(state, request, marks);
  }

  /** Returns the record for a request, with the decision in it if one is needed. */
  public static ReserveJob decide(
      State state, ReserveJob request, ReserveRequest asked, KeyMarks marks) {
    InputListing listing = asked.inputListing();
    ReserveJob whole =
        listing != null && state.level() >= InputListing.LEVEL_OF_HEADS
            ? request.toBuilder().setListingHash(listing.textWithHeads()).build()
            : request;
    KeyPolicy policy = new KeyPolicy(state, whole, asked, marks);
    return (asked.goesOn() ? policy.goOn() : policy.byKey()).build();
  }

  /** Each user has keys of their own, but an administrator may take over another's workflow. */
  private ReserveJob.Builder byKey() {
    return history
        .anotherUsersResult()
        .map(
            result ->
                refuse(
                    Reason.CONFLICT,
                    "job %s has published at '%s' under the key '%s', which only %s can repeat; give a new key only if its rows are missing"
                        .formatted(
                            result.getJob(),
                            result.getPath(),
                            request.getKey(),
                            result.getAnalyst())))
        .orElseGet(() -> request.getRetry() ? retry() : plain());
  }

  /** A failed job goes on only over what it found, so the decision and the seal rest on that. */
  private ReserveJob.Builder goOn() {
    Optional<String> overtaken = laterSuccess().or(() -> Overtaking.of(state, request));
    if (overtaken.isPresent()) {
      return refuse(
          Reason.CONFLICT,
          "job %s can't be resumed: %s. Submit it anew only if its rows are still missing"
              .formatted(request.getResumes(), overtaken.get()));
    }
    ReserveJob.Builder record = byKey().setJudgedVersion(state.newestAt(request).getVersion());
    return record.setDecision(record.getDecision().toBuilder().setBasis(state.basisOf(request)));
  }

  /** Only a rerun can have started after its key had succeeded. */
  private Optional<String> laterSuccess() {
    return history
        .lastSuccess()
        .filter(_ -> asked.onChange() != OnChange.RERUN)
        .map(success -> "job " + success.mark().getJob() + " has since succeeded under its key");
  }

  /** Without a retry, a key stands for its job, also once that has left the history. */
  private ReserveJob.Builder plain() {
    // A job that has come back from beyond the history has no hash to compare.
    boolean hasJob =
        lastJob()
            .filter(job -> job.holdsKeyAgainst(request) && !job.requestHash().isEmpty())
            .isPresent();
    Optional<Success> success = hasJob ? Optional.empty() : history.lastSuccess();
    if (success.isEmpty()) {
      return asked.unplanned() == null
          ? whileMarksHaveRoom(request.toBuilder())
          : nothingToReturn();
    }
    if (!request.hasPlannedAfter()) {
      return refuse(
          Reason.EXPIRED,
          since(success.get(), "it has left the job history")
              + "; give a new key only if its rows are missing");
    }
    if (success.get().lost()) {
      return refuse(
          Reason.CONFLICT,
          since(success.get(), "storage has lost its result")
              + ". Add --retry --on-change rerun, or give a new key");
    }
    return history.hasSameQuery(success.get())
        ? answer(success.get())
        : refuse(
            Reason.CONFLICT,
            "the submit key '%s' was used for a different request, job %s"
                .formatted(request.getKey(), success.get().mark().getJob()));
  }

  private ReserveJob.Builder retry() {
    Optional<Job> unfinished = lastJob().filter(job -> !job.state().ended());
    // A reservation has no plan yet, so one that read other input is judged as a new job is.
    if (unfinished
        .filter(job -> job.state() != JobState.RESERVED || job.hasInputOf(request))
        .isPresent()) {
      return asked.unplanned() == null ? decided(KeyDecision.newBuilder()) : nothingToReturn();
    }
    List<Result> inputs = state.lineage().inputsOf(request);
    Optional<Success> success = history.lastSuccess();
    if (asked.unplanned() != null && success.filter(its -> !its.lost()).isEmpty()) {
      return nothingToReturn();
    }
    if (success.isPresent()) {
      return after(success.get(), inputs);
    }
    // Others may have read the manifest of a job that a loss ended before its success was logged.
    return outdated()
        .or(
            () ->
                history
                    .feedback(inputs)
                    .map(
                        why ->
                            refuse(
                                Reason.CONFLICT,
                                "the key '%s' can't run again, since %s; give a new key only if its rows are missing"
                                    .formatted(request.getKey(), why))))
        .orElseGet(() -> run(inputs, false));
  }

  private ReserveJob.Builder after(Success success, List<Result> inputs) {
    if (asked.onChange() == OnChange.KEEP && !success.lost()) {
      return answer(success);
    }
    Optional<String> change =
        success.lost()
            ? Optional.of("storage has lost its result")
            : Optional.ofNullable(asked.unplanned())
                .map(why -> "its input has changed (" + why + ")")
                .or(() -> history.change(success, inputs));
    if (change.isEmpty()) {
      return answer(success);
    }
    Optional<String> noRerun =
        asked.unplanned() == null
            ? history.rerunProblem(success, inputs)
            : Optional.of("that input can't be read");
    return outdated()
        .orElseGet(
            () ->
                asked.onChange() == OnChange.RERUN && noRerun.isEmpty()
                    ? run(inputs, true)
                    : refuse(
                        Reason.CONFLICT,
                        since(success, change.get()) + ". " + advice(success, noRerun)));
  }

  private String since(Success success, String change) {
    return "job %s has succeeded under the key '%s', but %s"
        .formatted(success.mark().getJob(), request.getKey(), change);
  }

  /** Names only the options that would be accepted. */
  private String advice(Success success, Optional<String> noRerun) {
    String keep = "--on-change keep to leave things as they are";
    if (noRerun.isPresent()) {
      return "It can't run again, since %s. %s a new key for rows that are missing, or %s"
          .formatted(noRerun.get(), success.lost() ? "Give" : "Add " + keep + ", give", TABLE);
    }
    boolean needsReplace = !request.getReplace() && readable(state.newestAt(request)) > 0;
    return "Add %s--on-change rerun%s to run on what is there now"
        .formatted(success.lost() ? "" : keep + ", or ", needsReplace ? " --replace" : "");
  }

  /** A plan that has been overtaken is made again before it is judged. */
  private Optional<ReserveJob.Builder> outdated() {
    if (asked.unplanned() == null
        && request.hasPlannedAfter()
        && !request.getPlannedAfter().equals(lastJob().map(Job::keyStamp).orElse(""))) {
      return Optional.of(
          refuse(
              Reason.OUTDATED,
              "another try of the key '%s' began while this one was being planned, and may have read newer input"
                  .formatted(request.getKey())));
    }
    return PathRules.outdatedProblem(request, readable(state.newestAt(request)))
        .map(refusal -> refuse(refusal.reason(), refusal.message()));
  }

  private ReserveJob.Builder run(List<Result> inputs, boolean again) {
    // A tombstone is a version too, and no input can have been made from it.
    long newest = state.newestAt(request).getVersion();
    Loops loops = new Loops(state.lineage(), request.getOutput(), inputs);
    Optional<String> problem =
        newest > 0 && request.getReplace() && !asked.allowLoop()
            ? problemOf(withoutLookups(loops, inputs), newest)
            : Optional.empty();
    if (problem.isPresent()) {
      return refuse(
          Reason.CONFLICT,
          "replacing '%s' could lose or double rows: %s. Make that input again from the newest version, at a path that only one key writes (with --on-change rerun if it has succeeded), or add --lookup with its path if any version of it will do, or --allow-loop to answer for every input yourself, or %s"
              .formatted(request.getOutput(), problem.get(), TABLE));
    }
    ReserveJob.Builder record = decided(KeyDecision.newBuilder());
    // No input can have been made from a path that never had a version.
    record.setNoLoop(loops.areNone() || newest == 0);
    if (again || !loops.areNone() || request.getReadsCut()) {
      record.setJudgedVersion(newest);
    }
    return whileMarksHaveRoom(record);
  }

  private Optional<String> problemOf(Loops loops, long newest) {
    return loops.problem(newest).or(loops::sharedInput).or(this::unlistedInputs);
  }

  private Loops withoutLookups(Loops all, List<Result> inputs) {
    List<String> lookups = asked.lookups();
    return lookups == null
        ? all
        : new Loops(state.lineage(), request.getOutput(), inputs, Set.copyOf(lookups));
  }

  private Optional<String> unlistedInputs() {
    return request.getReadsCut()
        ? Optional.of(
            "it reads a table that was made from an output, or more outputs than can be traced, so"
                + " the history of its input is not known")
        : Optional.empty();
  }

  private ReserveJob.Builder whileMarksHaveRoom(ReserveJob.Builder record) {
    return SubmitKey.lasts(request) && state.spentKeys().unmarkedCount() > MOST_UNMARKED
        ? record.setNoRoom("storage has yet to take the marks of many keys")
        : record;
  }

  private Optional<Job> lastJob() {
    return state.jobOf(request.getAnalyst(), request.getKey());
  }

  private ReserveJob.Builder answer(Success success) {
    return decided(KeyDecision.newBuilder().setReturned(success.mark()));
  }

  private ReserveJob.Builder nothingToReturn() {
    return refuse(Reason.NOT_FOUND, "the key '" + request.getKey() + "' needs a plan");
  }

  private ReserveJob.Builder refuse(Refusal.Reason reason, String message) {
    return decided(
        KeyDecision.newBuilder()
            .setRefusal(KeyRefusal.newBuilder().setReason(reason.name()).setMessage(message)));
  }

  private ReserveJob.Builder decided(KeyDecision.Builder decision) {
    return request.toBuilder().setDecision(decision.setBasis(state.basisOf(request)));
  }
}
