package dev.mayfly.gateway.session;

import dev.mayfly.client.MayflyClient;
import dev.mayfly.gateway.planning.PlanAnswer;
import dev.mayfly.gateway.planning.PlanRequest;
import dev.mayfly.gateway.planning.PlannerTask;
import dev.mayfly.gateway.protocol.ErrorName;
import dev.mayfly.gateway.protocol.StatementError;
import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.scheduler.api.StatementStatus;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.sql.script.SqlSettings;
import dev.mayfly.sql.script.Tokens;
import dev.mayfly.statements.Handover;
import dev.mayfly.statements.Launch;
import dev.mayfly.statements.Outcome;
import dev.mayfly.statements.QueryOutput;
import dev.mayfly.statements.Session;
import dev.mayfly.statements.StatementDriver;
import dev.mayfly.statements.Statements;
import dev.mayfly.statements.Tries;
import java.io.IOException;

/** What a planner does with each kind of task. */
public final class PlannerTasks {
  private static final JobLimits AFTER_OTHER_JOBS = new JobLimits(null, null, -100);

  private PlannerTasks() {}

  public static PlanAnswer answer(MayflyClient client, PlannerTask task) {
    return switch (task) {
      case PlanRequest request -> new Interpreter(client, request).answer();
      case PlannerTask.FirstTry first ->
          new Failures(task)
              .answerOf(
                  () ->
                      new PlanAnswer.Taken(
                          Handover.decode(first.handover()).orElseThrow().start(client)));
      case PlannerTask.Upkeep upkeep -> new Failures(task).answerOf(() -> tend(client, upkeep));
      case PlannerTask.NextTry next -> new Failures(task).answerOf(() -> makeTry(client, next));
    };
  }

  private static PlanAnswer tend(MayflyClient client, PlannerTask.Upkeep task) throws IOException {
    EntryName table = task.table().name();
    String sql =
        "ALTER TABLE %s.%s EXECUTE upkeep"
            .formatted(Tokens.quoteName(table.schema()), Tokens.quoteName(table.name()));
    var session = new Session(SqlSettings.DEFAULT, null, AFTER_OTHER_JOBS, task.user().trusted());
    var launch =
        new Launch(task.toString(), task.table().key(), null, new QueryOutput.Parquet(""), _ -> {});
    return new Statements(client).start(sql, session, launch) instanceof Outcome.Change change
        ? new PlanAnswer.Started(change.job().id(), change.type(), false)
        : new PlanAnswer.NothingToDo("ALTER TABLE");
  }

  private static PlanAnswer makeTry(MayflyClient client, PlannerTask.NextTry task)
      throws IOException {
    StatementStatus due = client.api().catalog().statement(task.after());
    PlanAnswer answer =
        new Failures(task)
            .answerOf(
                () ->
                    due.next() == null
                            || new StatementDriver(client).startKept(due, task.user().trusted())
                        ? new PlanAnswer.Started(task.after(), null, false)
                        : new PlanAnswer.Failed(
                            new StatementError(
                                ErrorName.GENERIC_INTERNAL_ERROR,
                                "only its sender has its text or its JAR")));
    // A failure that is this gateway's own leaves the try to others.
    if (answer instanceof PlanAnswer.Failed(StatementError error)
        && error.name() != ErrorName.GENERIC_INTERNAL_ERROR) {
      Tries.end(client.api(), due, error.asClosing());
      return new PlanAnswer.Started(task.after(), null, false);
    }
    return answer;
  }
}
