package dev.mayfly.scheduler.server.http;

import static dev.mayfly.scheduler.server.http.Call.await;

import dev.mayfly.proto.Answer;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.MarkPruned;
import dev.mayfly.replication.ReplicatedLog;
import dev.mayfly.scheduler.api.QueryAnswer;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.rules.Answers;
import dev.mayfly.scheduler.server.loop.Driver;
import dev.mayfly.scheduler.server.loop.RefusedException;
import java.util.Optional;

/** Serves the results that the log holds, and drops them when a gateway says that they expire. */
record AnswerRoutes(Driver driver, ReplicatedLog log) {
  /** Another user's job is answered like one that has no answer, even to an administrator. */
  QueryAnswer answer(Call call) {
    Call.confirmLead(log);
    Answer answer =
        await(
                driver.query(
                    core ->
                        Optional.ofNullable(core.state().job(call.job()))
                            .filter(job -> job.analyst().equals(call.caller().analyst()))
                            .flatMap(Job::answer)))
            .orElseThrow(
                () ->
                    new RefusedException(
                        Refusal.Reason.NOT_FOUND, "the log has no rows of job " + call.job()));
    return new QueryAnswer(
        answer.getColumnsList().stream()
            .map(column -> new QueryAnswer.Column(column.getName(), column.getType()))
            .toList(),
        answer.getRows().toStringUtf8());
  }

  Object expire(Call call) {
    call.requireAdmin();
    QueryAnswer.Expiry asked = call.json(QueryAnswer.Expiry.class);
    Json.check(asked.ageMs() >= 0, "ageMs can't be negative");
    long term = log.status().term();
    long beforeMs = driver.now().toEpochMilli() - asked.ageMs();
    LogRecord.Builder record =
        LogRecord.newBuilder().setPruned(MarkPruned.newBuilder().setAnswersBeforeMs(beforeMs));
    if (await(driver.query(core -> Answers.before(core.state(), beforeMs).findAny().isPresent()))
        && !Call.append(driver, log, term, record)) {
      throw RefusedException.unavailable("the leader changed; repeat the request");
    }
    return asked;
  }
}
