package dev.mayfly.cli.jobs;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.cli.jobs.PrintedResult.Style;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.http.GatewayClient;
import dev.mayfly.client.http.WaitLimits;
import dev.mayfly.client.input.StoreCatalog;
import dev.mayfly.client.submit.PlannedTransaction;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.sql.Dialect;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.SqlSettings;
import dev.mayfly.statements.Outcome;
import dev.mayfly.statements.PreparedSql;
import dev.mayfly.statements.ResultFiles;
import dev.mayfly.statements.Session;
import dev.mayfly.statements.Statements;
import java.io.IOException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mayfly sql}. */
@Command(
    description = {
      "Run SQL: changes, and perhaps a query. Under a --key, the changes are one transaction.",
      "With no --output, print a query's result if it is small."
    })
public final class SqlCommand extends SubmittingCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "SQL",
      description = "A file in UTF-8, or the SQL itself (default: standard input).")
  private String argument = QueryText.STANDARD_INPUT;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "csv (the default), jsonl or parquet.")
  private @Nullable String format;

  @Option(names = "--no-header", description = "Write CSV without a header.")
  private boolean headerless;

  @Option(
      names = "--param",
      paramLabel = "NAME=VALUE",
      description = "The value of $NAME in the SQL. It may be repeated.")
  private Map<String, String> parameters = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  @Option(
      names = "--dialect",
      paramLabel = "DIALECT",
      description = "mayfly (the default) or trino, which is all that a gateway reads.")
  private @Nullable String dialect;

  @Option(
      names = "--schema",
      paramLabel = "SCHEMA",
      description = "That of the stored tables whose names have none.")
  private @Nullable String schema;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description =
          "The session's zone, such as Europe/Oslo, for current_date and now() (default: UTC).")
  private ZoneId timeZone = ZoneOffset.UTC;

  @Option(names = "--replace-newer", description = ResumeCommand.REPLACE_NEWER)
  private boolean replacesNewer;

  @Option(names = "--explain", description = "Show the stages, and submit nothing.")
  private boolean explain;

  /** A query, and how its job writes the rows. */
  private record Request(QueryText text, PreparedSql sql, ResultFiles files) {}

  /** Those of the result, as the query was last planned. A gateway tells only their names. */
  private @Nullable Schema columns;

  private boolean hasCommitted;

  /** The parts of a keyed file tell each other their key's clock, so one process plans them all. */
  private boolean mayHandOver;

  @Override
  protected boolean run() throws IOException {
    QueryText text = QueryText.of(argument);
    Session session = session();
    if (!profile().hasStorage()) {
      return runOnGateway(text, session);
    }
    boolean succeeded = false;
    try (MayflyClient client = explain ? connect() : connectPatiently()) {

      List<PreparedSql> all = new Statements(client).prepareAll(text.sql(), session);
      mayHandOver =
          !explain && !profile().gateways().isEmpty() && (all.size() == 1 || key() == null);
      if (!mayHandOver) {
        loadPlanners();
      }
      succeeded =
          (all.size() == 1 || runAllButLast(client, text, all)) && run(client, text, all.getLast());
      return succeeded;
    } catch (SqlException e) {
      throw new IllegalArgumentException(text.origin() + ", " + e.getMessage(), e);
    } finally {
      if (hasCommitted && !succeeded) {
        terminal().note("the file's earlier changes have committed");
      }
    }
  }

  @Override
  protected Optional<JobStatus> handOver(MayflyClient client, Submission first) throws IOException {
    Optional<HandingOver.Started> started = Optional.empty();
    // An output's own key can't be closed, so no other process may be left with a try of it.
    if (mayHandOver && first.key() == null) {
      var handing = new HandingOver(client.api(), profile().gateways(), first);
      Thread withdrawal =
          atExit(
              () -> {
                String job = handing.withdraw();
                if (job != null && !first.output().startsWith(Layout.PRINTED)) {
                  terminal().note("job " + job + " is accepted, and goes on");
                } else if (job != null) {
                  var _ = client.api().cancel(job);
                }
                return true;
              },
              "the statement may still start");
      try {
        started = handing.settle(whileJsonLoads(handing::send), terminal()::note);
      } finally {
        Runtime.getRuntime().removeShutdownHook(withdrawal);
      }
    }
    if (started.isEmpty()) {
      loadPlanners();
    }
    started
        .map(HandingOver.Started::columns)
        .ifPresent(
            names ->
                columns =
                    new Schema(
                        names.stream()
                            .map(name -> new Schema.Column(name, Type.VARCHAR))
                            .toList()));
    return started.map(HandingOver.Started::job);
  }

  private Session session() {
    return Session.DEFAULT
        .withSql(settings())
        .withKey(key())
        .replacingNewer(replacesNewer)
        .limitedTo(limits());
  }

  /** Options that don't suit the last statement are refused before the first runs. */
  private boolean runAllButLast(MayflyClient client, QueryText text, List<PreparedSql> all)
      throws IOException {
    if (explain) {
      throw new IllegalArgumentException("--explain takes one statement or transaction");
    }
    Optional<String> lastChange = all.getLast().changeType();
    lastChange.ifPresent(this::requireNoOutput);
    if (lastChange.isEmpty()) {
      Object _ = publishes() ? output() : style();
    }
    for (PreparedSql earlier : all.subList(0, all.size() - 1)) {
      if (!changeFirst(client, earlier.asChange(), text.name())) {
        return false;
      }
      hasCommitted = true;
    }
    return true;
  }

  private Request request(QueryText text, PreparedSql sql) {
    return new Request(
        text, sql, new ResultFiles(Objects.requireNonNullElse(format, "csv"), headerless));
  }

  private boolean runOnGateway(QueryText text, Session session) throws IOException {
    requireOnlyGatewayOptions();
    if (explain || "mayfly".equalsIgnoreCase(dialect)) {
      throw new IllegalArgumentException(
          "--explain and --dialect mayfly need the bucket's keys, which this profile lacks"
              + (explain ? "; put EXPLAIN before the statement" : ""));
    } else if (dialect == null) {
      terminal().note("a gateway runs this, in Trino's dialect");
    }
    try (var gateway = new GatewayClient(profile(), WaitLimits.DEFAULT)) {
      Thread cancel =
          atExit(
              () -> {
                if (gateway.leave()) {
                  terminal()
                      .note(
                          "the statement is not cancelled, and may still commit; see 'mayfly"
                              + " jobs'");
                }
                return true;
              },
              "the statement may still run");
      try {
        new GatewaySql(terminal()).run(gateway, text, session, style());
      } finally {
        Runtime.getRuntime().removeShutdownHook(cancel);
      }
    }
    return true;
  }

  private boolean run(MayflyClient client, QueryText text, PreparedSql sql) throws IOException {
    Request request = request(text, sql);
    if (explain) {
      PlannedTransaction planned = client.catalog().inOneState(catalog -> plan(request, catalog));
      if (planned.phase() != null) {
        terminal().note("the later statements are planned only once these stages have run");
      }
      Explanation explanation = Explanation.of(planned.graph());
      report(explanation, explanation.lines());
      return true;
    } else if (sql.changeType().isPresent()) {
      return change(client, sql.asChange(), text.name());
    } else if (publishes() && sql.isAnalysis()) {
      throw new IllegalArgumentException(
          "EXPLAIN ANALYZE prints its answer, and takes no --output");
    } else if (publishes()) {
      String key = key();
      PreparedSql query = key != null && retries() ? sql.retrying(key, onChange()) : sql;
      return submit(client, submission(request(text, query), output()));
    }

    return print(client, text, sql);
  }

  private boolean print(MayflyClient client, QueryText text, PreparedSql sql) throws IOException {
    Style style = style();
    var request =
        new Request(text, sql, new ResultFiles(style.format(), style.format().equals("csv")));
    String path = PrintedResult.newPath(client);
    // Nothing of it is kept for a key to return.
    Submission unkeyed = withOptions(submission(request, path)).retrying(false).withKey(null);
    // A gateway hands back only jobs, so both would plan it.
    mayHandOver &= !sql.onlyAsks();
    JobStatus first = handOver(client, unkeyed).orElse(null);
    Optional<Outcome.Rows> answer = first == null ? sql.answer() : Optional.empty();
    if (answer.isPresent()) {
      PrintedResult.print(answer.get(), style, terminal());
      return true;
    }
    JobStatus job = runForItself(client, unkeyed, first).orElse(null);
    if (job == null) {
      return false;
    } else if (sql.isAnalysis()) {
      PrintedResult.print(sql.analysisOf(job, path), style, terminal());
      return true;
    }
    PrintedResult.print(client, path, columns == null ? sql.columns() : columns, style, terminal());
    return true;
  }

  private Style style() {
    if (format == null && !headerless && terminal().isScreen()) {
      return Style.TABLE;
    }
    return switch (Objects.requireNonNullElse(format, "csv").toLowerCase(Locale.ROOT)) {
      case "csv" -> headerless ? Style.HEADERLESS_CSV : Style.CSV;
      case "jsonl" -> Style.JSONL;
      default ->
          throw new IllegalArgumentException(
              "only csv and jsonl are printed, so '" + format + "' needs --output PATH");
    };
  }

  private Submission submission(Request request, String output) {
    return request
        .sql()
        .publishing(
            request.text().name(), request.files(), catalog -> plan(request, catalog), output);
  }

  private PlannedTransaction plan(Request request, StoreCatalog catalog) throws IOException {
    try {
      boolean isFirstTry = columns == null;
      PlannedTransaction planned = request.sql().plan(catalog, plan -> output(plan, request));

      if (isFirstTry && key() != null && publishes() && !catalog.clockReadings().isEmpty()) {
        terminal()
            .note(
                "the clock is one of this query's inputs (%s), so a later try of its key finds it changed; pass the time with --param to keep it"
                    .formatted(String.join(", ", catalog.clockReadings())));
      }
      return planned;
    } catch (SqlException e) {
      // A table that has gone is a missing input, so a retry is told if its key has succeeded.
      if (e.code() == SqlException.Code.TABLE_NOT_FOUND
          || e.code() == SqlException.Code.INVALID_VIEW) {
        throw new BadInputException(request.text().origin() + ", " + e.getMessage(), e);
      }
      throw e;
    }
  }

  private SqlSettings settings() {
    String dialect = Objects.requireNonNullElse(this.dialect, "mayfly");
    if (!dialect.matches("(?i)mayfly|trino")) {
      throw new IllegalArgumentException("--dialect is mayfly or trino, not '" + dialect + "'");
    }
    return SqlSettings.DEFAULT
        .inSchema(schema)
        .inTimeZone(timeZone)
        .withParameters(parameters)
        .inDialect(Dialect.valueOf(dialect.toUpperCase(Locale.ROOT)));
  }

  private Output output(Plan plan, Request request) {
    columns = plan.schema();
    return request.files().write(plan);
  }
}
