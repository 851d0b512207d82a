package dev.mayfly.chaos.check;

import static dev.mayfly.chaos.check.Promise.ALL_OR_NOTHING;
import static dev.mayfly.chaos.check.Promise.DURABLE_JOBS;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import dev.mayfly.chaos.check.JobModel.Phase;
import dev.mayfly.chaos.history.Event.Answered;
import dev.mayfly.chaos.history.Event.Planned;
import dev.mayfly.chaos.history.Event.Refused;
import dev.mayfly.chaos.history.Event.Unanswered;
import dev.mayfly.chaos.history.Event.Verb;
import dev.mayfly.chaos.history.History;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.Refusal.Reason;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks what the schedulers told analysts: against itself, and against the log. */
final class ClientCheck {
  private static final Comparator<Answered> PROGRESS =
      Comparator.comparing(Answered::state).thenComparingLong(Answered::grants);

  private final History history;
  private final Map<String, JobModel> log;
  private final Findings findings;
  private final Map<String, List<Answered>> byKey;
  private final Set<String> mayBeCancelled = new HashSet<>();

  ClientCheck(History history, Map<String, JobModel> log, Findings findings) {
    this.history = history;
    this.log = log;
    this.findings = findings;
    byKey = history.all(Answered.class).stream().collect(groupingBy(Answered::key));
    history.all(Answered.class).stream()
        .filter(answer -> answer.verb() == Verb.CANCEL)
        .forEach(answer -> mayBeCancelled.add(answer.key()));
    history.all(Unanswered.class).stream()
        .filter(request -> request.verb() == Verb.CANCEL)
        .forEach(request -> mayBeCancelled.add(request.key()));
  }

  void run() {
    history.all(Refused.class).forEach(this::refusal);
    byKey.forEach(this::job);
    log.forEach(
        (id, job) ->
            findings.require(
                DURABLE_JOBS,
                byKey.containsKey(job.plan.key()),
                "the log has job %s, and its analyst was never told",
                id));
  }

  private void refusal(Refused refused) {
    boolean known =
        byKey.getOrDefault(refused.key(), List.of()).stream()
            .anyMatch(answer -> answer.span().answered() < refused.span().sent());
    boolean fair =
        switch (refused.verb()) {
          case SUBMIT ->
              !known
                  && switch (refused.reason()) {
                    case CONFLICT, FORBIDDEN -> pathWasContested(refused.key());
                    default -> refused.reason() == Reason.OVERLOADED;
                  };
          case CANCEL -> refused.reason() == Reason.CONFLICT && wasSealed(refused.key());
          case STATUS -> refused.reason() == Reason.OVERLOADED;
        };
    findings.require(
        DURABLE_JOBS,
        fair,
        "a %s of key %s was refused as %s: %s",
        refused.verb(),
        refused.key(),
        refused.reason(),
        refused.message());
    findings.count(refused.verb() == Verb.CANCEL ? "cancels too late" : "submits refused");
  }

  private boolean pathWasContested(String key) {
    return history.all(Planned.class).stream()
        .filter(plan -> plan.key().equals(key))
        .anyMatch(
            plan ->
                log.values().stream()
                    .anyMatch(
                        job -> !job.plan.equals(plan) && job.plan.output().equals(plan.output())));
  }

  private boolean wasSealed(String key) {
    return log.values().stream().anyMatch(job -> job.plan.key().equals(key) && job.files != null);
  }

  private void job(String key, List<Answered> answers) {
    Set<String> ids = answers.stream().map(Answered::job).collect(toSet());
    findings.require(DURABLE_JOBS, ids.size() == 1, "key %s got the jobs %s", key, ids);
    Timeline.compare(answers, Answered::span, PROGRESS, this::inOrder);
    Answered last =
        answers.stream().max(Comparator.comparingLong(a -> a.span().sent())).orElseThrow();
    findings.require(
        DURABLE_JOBS,
        last.state() == JobState.SUCCEEDED
            || (last.state() == JobState.CANCELLED && mayBeCancelled.contains(key)),
        "job %s was acknowledged, and is %s after healing%s",
        last.job(),
        last.state(),
        last.failure() == null ? "" : ": " + last.failure());
    for (Answered answer : answers) {
      findings.require(
          ALL_OR_NOTHING,
          answer.verb() != Verb.CANCEL || answer.state() == JobState.CANCELLED,
          "a cancel of job %s was accepted, and left it %s",
          answer.job(),
          answer.state());
      againstLog(answer, log.get(answer.job()));
    }
    findings.count("jobs " + last.state().name().toLowerCase(Locale.ROOT));
    long submits = answers.stream().filter(answer -> answer.verb() == Verb.SUBMIT).count();
    findings.count("submits repeated", Math.max(0, submits - 1));
  }

  private void inOrder(Answered earlier, Answered later) {
    findings.require(
        DURABLE_JOBS,
        PROGRESS.compare(earlier, later) <= 0
            && (!earlier.state().ended() || earlier.state() == later.state()),
        "job %s was %s with %d grants, and a later request found it %s with %d",
        earlier.job(),
        earlier.state(),
        earlier.grants(),
        later.state(),
        later.grants());
  }

  private void againstLog(Answered answer, @Nullable JobModel job) {
    findings.require(
        DURABLE_JOBS,
        job != null && (job.submitted || !answer.started()),
        "job %s was acknowledged, and is not in the log",
        answer.job());
    if (job != null && answer.state().ended()) {
      findings.require(
          ALL_OR_NOTHING,
          (answer.state() == JobState.SUCCEEDED) == (job.phase == Phase.PUBLISHED),
          "job %s was reported %s, and the log has it %s",
          answer.job(),
          answer.state(),
          job.phase);
    }
  }
}
