package dev.mayfly.statements;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.catalogs.reading.SystemTables;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.submit.ClassOrigin;
import dev.mayfly.client.submit.Recipe;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Makes a planner from a {@link Recipe}: for a resume, for a next try, or in a gateway. */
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

  /**
   * The same in a gateway, which has no JAR, and goes on to other statements while a thread plans
   * the later phases. It is empty unless the recipe has a statement's whole text.
   */
  static Optional<TryPlanner> inGateway(
      MayflyClient client, String name, Recipe recipe, boolean trusted) throws IOException {
    Map<String, String> origin = new HashMap<>(recipe.origin());
    if (!origin.containsKey(Recipe.SQL)) {
      return Optional.empty();
    }
    origin.put(SessionOrigin.TRUSTED, String.valueOf(trusted));
    return ofSql(client, name, recipe.output(), origin)
        .map(
            planner ->
                planner instanceof PreparedChange change ? change.withPhasesBeside() : planner)
        .map(planner -> planner.with(plain -> withOptions(plain, recipe)));
  }

  private static Optional<TryPlanner> ofSql(
      MayflyClient client, String name, String output, Map<String, String> origin)
      throws IOException {
    PreparedSql sql =
        FilePart.in(origin)
            .map(part -> new PreparedSql(client, new SystemTables(List.of()), part))
            .orElse(null);
    if (sql == null) {
      return Optional.empty();
    }
    return output.equals(Submission.NO_OUTPUT)
        ? Optional.of(sql.asChange())
        : ResultFiles.in(origin).map(files -> sql.publisher(name, files, output));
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
    Optional<TryPlanner> sql = ofSql(client, job.name(), output, origin);
    if (sql.isPresent()) {
      return sql.get();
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
