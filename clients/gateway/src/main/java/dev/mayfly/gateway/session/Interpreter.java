package dev.mayfly.gateway.session;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.formats.OutputFormat;
import dev.mayfly.gateway.planning.PlanAnswer;
import dev.mayfly.gateway.planning.PlanRequest;
import dev.mayfly.gateway.protocol.ClientStatement;
import dev.mayfly.gateway.protocol.Content;
import dev.mayfly.gateway.protocol.ResultColumn;
import dev.mayfly.gateway.protocol.TrinoTypes;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.scheduler.api.StatementStatus;
import dev.mayfly.sql.Dialect;
import dev.mayfly.sql.Sql;
import dev.mayfly.sql.script.SqlSettings;
import dev.mayfly.sql.script.TableName;
import dev.mayfly.sql.script.Tokens;
import dev.mayfly.statements.Launch;
import dev.mayfly.statements.Outcome;
import dev.mayfly.statements.PreparedSql;
import dev.mayfly.statements.QueryOutput;
import dev.mayfly.statements.Session;
import dev.mayfly.statements.StatementDriver;
import dev.mayfly.statements.Statements;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Takes one try of a statement as far as its answer or its job. */
public record Interpreter(MayflyClient client, PlanRequest request) {

  private static final int NAME_CHARACTERS = 60;

  /** A query's rows as JSON Lines, under names from which any gateway can tell their columns. */
  private record StoredRows(String path, boolean namesZones) implements QueryOutput {
    @Override
    public Output write(Plan rows) {
      Schema columns = rows.schema();
      // A result that no page could describe starts no job.
      var _ = TrinoTypes.describe(ResultColumn.allOf(columns));
      List<String> names =
          IntStream.range(0, columns.size())
              .mapToObj(at -> ResultColumn.storedName(at, columns.name(at)))
              .toList();
      return new Output(
          new Plan.Project(rows, Plans.identity(columns.types()), names),
          "jsonl",
          namesZones ? Map.of(OutputFormat.ZONE_NAMES, "true") : Map.of(),
          Tuning.AUTOMATIC);
    }

    @Override
    public Submission submission(
        String name, List<String> source, Submission.Transacting planning) {
      return Submission.transacting(name, source, planning, path);
    }
  }

  /** Loads the SQL compiler, which takes a second. */
  public static void warmUp() throws IOException {
    var _ =
        Sql.compile(
            "SELECT a, count(*) AS n FROM (VALUES 1, 2) t (a) WHERE a > 1 GROUP BY a ORDER BY a");
  }

  public PlanAnswer answer() {
    return new Failures(request).answerOf(this::run);
  }

  private PlanAnswer run() throws IOException {
    ClientStatement statement = request.statement();
    var runner =
        new Statements(
            client, SystemCatalog.TABLES, new StoredListings(client.store(), request.submitKey()));
    var own =
        new SessionStatements(
            statement, request.user().name(), client.api(), sql -> runner.describe(sql, session()));
    String sql = own.withoutExecute();
    if (request.onlyLooks()) {
      Outcome.Finished earlier = runner.prepare(sql, session()).earlierCommit().orElse(null);
      return earlier == null ? new PlanAnswer.Queued() : reportOf(earlier, runner);
    }
    Optional<Content> answered = own.answer(sql);
    if (answered.isPresent()) {
      return new PlanAnswer.Done(answered.get());
    }
    PreparedSql prepared = runner.prepare(sql, session(), Instant.ofEpochMilli(request.clock()));
    var output = new StoredRows(request.output(), statement.namesZones());
    if (request.after() != null) {
      StatementStatus due = client.api().catalog().statement(request.after());
      if (due.next() != null) {
        new StatementDriver(client).tries().start(due, prepared.planner(output));
      }
      return new PlanAnswer.Started(request.after(), typeOf(prepared), false);
    }
    var launch =
        new Launch(
            jobName(sql, own.tokensOf(sql)),
            request.submitKey(),
            request.receivedAt(),
            output,
            _ -> {});

    if (prepared.changeType().filter(type -> type.matches("COMMIT|ROLLBACK")).isPresent()) {
      throw SessionStatements.noTransactions();
    }
    return switch (prepared.start(launch)) {
      case Outcome.Rows rows -> new PlanAnswer.Done(own.contentOf(rows.columns(), rows.rows()));
      case Outcome.Query query -> new PlanAnswer.Started(query.job().id(), typeOf(prepared), false);
      case Outcome.Change change ->
          new PlanAnswer.Started(change.job().id(), change.type(), change.job().repeat());
      case Outcome.Finished done when done.job() == null -> new PlanAnswer.NothingToDo(done.type());
      case Outcome.Finished done -> reportOf(done, runner);
    };
  }

  private static @Nullable String typeOf(PreparedSql prepared) {
    return prepared.isAnalysis() ? PlanAnswer.Started.ANALYSIS : prepared.changeType().orElse(null);
  }

  private static PlanAnswer reportOf(Outcome.Finished done, Statements runner) throws IOException {
    return new PlanAnswer.Done(
        Content.ofChange(done.type(), done.rows(), done.job(), done.repeat())
            .withFiles(done.files())
            .withBadRecords(runner.badRecordsOf(done)));
  }

  private Session session() throws IOException {
    ClientStatement statement = request.statement();
    String catalog = Objects.requireNonNullElse(statement.catalog(), TableName.CATALOG);
    // SQLAlchemy names this one if its user names none.
    boolean isSystem = catalog.equalsIgnoreCase(JdbcTables.CATALOG);
    if (!isSystem) {
      SessionStatements.requireCatalog(catalog, client.api());
    }
    Map<String, String> properties = new TreeMap<>(statement.properties());
    if (statement.timeZone() != null) {
      properties.putIfAbsent(SessionProperties.TIME_ZONE, statement.timeZone());
    }
    SqlSettings settings =
        SqlSettings.DEFAULT
            .inDialect(Dialect.TRINO)
            .inCatalog(isSystem ? null : catalog)
            .inSchema(isSystem ? null : statement.schema());
    return SessionProperties.apply(
        properties, new Session(settings, null, JobLimits.DEFAULTS, request.user().trusted()));
  }

  /** Tools such as dbt start every statement with much the same comment. */
  private static String jobName(String sql, Tokens tokens) {
    return sql.substring(tokens.peek().offset())
        .strip()
        .replaceAll("[\\s\\p{C}]+", " ")
        .codePoints()
        .limit(NAME_CHARACTERS)
        .mapToObj(Character::toString)
        .collect(Collectors.joining());
  }
}
