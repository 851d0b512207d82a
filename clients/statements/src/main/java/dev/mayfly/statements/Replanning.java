package dev.mayfly.statements;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.submit.ClassOrigin;
import dev.mayfly.client.submit.Recipe;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.statements.catalog.SystemTables;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Makes a job's planner again from its {@link Recipe}, for a resume or for its next try. */
final class Replanning {
  private Replanning() {}

  /**
   * The planner of a job, with the recipe's options.
   *
   * @param jar where a Java job's JAR is now, or null if it has not moved
   * @throws BadInputException if this client can't plan it
   */
  static TryPlanner of(MayflyClient client, JobStatus job, Recipe recipe, @Nullable Path jar)
      throws IOException {
    return plain(client, job, recipe.origin(), jar).with(plain -> withOptions(plain, recipe));
  }

  private static Submission withOptions(Submission plain, Recipe recipe) {
    Submission same = plain.repeatable(recipe.repeatable()).replacing(recipe.replace());
    return recipe.key().isEmpty()
        ? same
        : same.withKey(recipe.key())
            .retrying(true)
            .onChange(recipe.onChange())
            .allowingLoop(recipe.allowLoop())
            .withLookups(Recipe.lookupsIn(recipe.origin()));
  }

  private static TryPlanner plain(
      MayflyClient client, JobStatus job, Map<String, String> origin, @Nullable Path jar)
      throws IOException {
    String output = job.output();
    boolean commits = output.equals(Submission.NO_OUTPUT);
    PreparedSql sql =
        FilePart.in(origin)
            .map(part -> new PreparedSql(client, new SystemTables(List.of()), part))
            .orElse(null);
    ResultFiles files = ResultFiles.in(origin).orElse(null);
    if (sql != null && commits) {
      return sql.asChange();
    } else if (sql != null && files != null) {
      return TryPlanner.of(
          client,
          sql.publishing(job.name(), files, storage -> sql.plan(storage, files::write), output));
    }
    ClassOrigin code =
        ClassOrigin.in(origin, jar)
            .orElseThrow(
                () ->
                    new BadInputException(
                        "only the program that planned it can plan it again, with"
                            + " Submission.resuming"));
    String description = client.api().source(job.id()).text();
    Optional<Session> session = SessionOrigin.in(origin);
    if (session.isEmpty()) {
      return TryPlanner.of(
          client,
          Submission.of(code.jar(), code.className(), code.arguments(), output)
              .describedAs(description));
    }
    var tables =
        new PreparedJob(client, code.jar(), code.className(), code.arguments(), session.get());
    return (commits ? tables.appending() : TryPlanner.of(client, tables.publishingAt(output)))
        .with(plain -> plain.describedAs(description));
  }
}
