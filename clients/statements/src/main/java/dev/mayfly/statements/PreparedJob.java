package dev.mayfly.statements;

import dev.mayfly.catalogs.reading.SystemTables;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.protocol.Hashes;
import dev.mayfly.scheduler.api.OutputPaths;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.statements.plan.DataflowPlanner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link TableJob} in a JAR, with its arguments and its session. */
public record PreparedJob(
    MayflyClient client, Path jar, String className, List<String> arguments, Session session) {
  /** For a job that ends with {@code write}. */
  public Submission publishingAt(String output) {
    return submission(OutputPaths.normalise(output), null);
  }

  /**
   * For a job that ends with {@code appendTo}. Its key stands for these very bytes and arguments.
   */
  public PreparedChange appending() throws IOException {
    CommitKey key =
        session.key() == null
            ? null
            : new CommitKey(
                session.key(), StatementHash.of(session.sql(), wordsOf(Files.readAllBytes(jar))));
    return new PreparedChange(
        client,
        "INSERT",
        new KeyedSends(client, key),
        (_, _) -> submission(Submission.NO_OUTPUT, key));
  }

  private List<String> wordsOf(byte[] code) {
    String digest = HexFormat.of().formatHex(Hashes.sha256().digest(code));
    return Stream.concat(Stream.of(digest, className), arguments.stream()).toList();
  }

  private Submission submission(String output, @Nullable CommitKey key) {
    Instant now = session.clock().instant();
    var scope =
        new Planning(
            client,
            new SystemTables(List.of()),
            InstantSource.fixed(now),
            session.sql().timeZone());
    boolean appends = output.equals(Submission.NO_OUTPUT);
    Submission.TablePlanning planning =
        (job, storage) ->
            scope.run(
                storage,
                catalog ->
                    new DataflowPlanner(catalog, session.sql()).plan(job, arguments, appends, key));
    return Submission.ofTableJob(jar, className, arguments, planning, output)
        .limitedTo(session.limits())
        .madeFrom(SessionOrigin.of(session, now));
  }
}
