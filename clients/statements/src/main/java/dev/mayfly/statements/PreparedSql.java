package dev.mayfly.statements;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.input.StoreCatalog;
import dev.mayfly.client.submit.PlannedTransaction;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.sql.script.ExternalTable;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.statements.catalog.SystemTables;
import dev.mayfly.statements.local.LocalRun;
import dev.mayfly.statements.plan.StatementPlanner;
import dev.mayfly.tables.MaterializedView;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A statement that has been read, with its session. Each use of it looks at the catalog anew, but
 * its clock stays at the time when it was read.
 */
public final class PreparedSql {
  /** Each conflict means that a rival has committed, so this many racing writers all succeed. */
  public static final int MOST_TRIES = 10;

  /** A refresh looks through this many for one that found a stored part damaged. */
  private static final int RECENT_FAILURES = 200;

  private final MayflyClient client;
  private final SystemTables system;
  private final String sql;
  private final Session session;
  private final Script script;
  private final Planning planning;

  /** The statements that follow it in its file. */
  private final List<PreparedSql> later;

  PreparedSql(
      MayflyClient client,
      SystemTables system,
      String sql,
      Script script,
      Session session,
      List<PreparedSql> later) {
    this.later = later;
    this.client = client;
    this.system = system;
    this.sql = sql;
    this.session = session;
    this.planning = new Planning(client, system, session);
    this.script = script;
    if (!session.trusted()) {
      refuseLocations(script);
    }
  }

  private static void refuseLocations(Script script) {
    if (script.statement() instanceof Statement.Transaction(List<Script> steps)) {
      steps.forEach(PreparedSql::refuseLocations);
    }
    List<ExternalTable> named = new ArrayList<>(script.tables().values());
    if (script.statement() instanceof Statement.CreateExternalTable create) {
      named.add(create.table());
    }
    if (!named.isEmpty()) {
      throw named
          .getFirst()
          .place()
          .error(SqlException.Code.PERMISSION_DENIED, "Only a trusted user may name a location");
    }
  }

  /** The first words of a change, or nothing for a statement that gives rows. */
  public Optional<String> changeType() {
    return script.statement() instanceof Statement.Change change
        ? Optional.of(change.type())
        : Optional.empty();
  }

  /** The columns of its answer. A change has none. */
  public Schema columns() throws IOException {
    return changeType().isPresent() ? Schema.of() : rows().schema();
  }

  /** Its rows, if it only asks about the catalog. That starts no job. */
  public Optional<Outcome.Rows> answer() throws IOException {
    if (!system.answers(script)) {
      return Optional.empty();
    }
    Plan rows = rows();
    return Optional.of(new Outcome.Rows(rows.schema(), LocalRun.rows(rows)));
  }

  private Plan rows() throws IOException {
    return client
        .catalog()
        .inOneState(
            storage -> planning(storage, planner -> planner.rows().findFirst().orElseThrow()));
  }

  /**
   * Plans its job.
   *
   * @param write how a query's rows are written
   */
  public PlannedTransaction plan(StoreCatalog storage, Function<Plan, Output> write)
      throws IOException {
    return script.statement() instanceof Statement.Change change
        ? planning(storage, planner -> planner.change(change, commitKey()))
        : planning(storage, planner -> planner.query(write));
  }

  private <T> T planning(StoreCatalog storage, Planning.Step<StatementPlanner, T> step)
      throws IOException {
    return planning.run(
        storage,
        catalog ->
            step.with(new StatementPlanner(script, catalog, storage::columns, this::damagedParts)));
  }

  private List<MaterializedView.Damage> damagedParts() throws IOException {
    return client.api().failedJobs(RECENT_FAILURES).stream()
        .filter(JobStatus::metADamagedPart)
        .map(
            job ->
                new MaterializedView.Damage(
                    Objects.requireNonNull(job.failure()).message(),
                    Instant.ofEpochMilli(job.endedAt())))
        .toList();
  }

  /** Makes one try, and returns as soon as its job is durable, if it needs one. */
  public Outcome start(Launch launch) throws IOException {
    UnaryOperator<Submission> keyed =
        plain -> plain.withKey(launch.submitKey()).firstTriedAt(launch.firstTriedAt());
    if (changeType().isPresent()) {
      return asChange().start(plain -> keyed.apply(plain).named(launch.name()), launch.reserved());
    }
    Optional<Outcome.Rows> answer = answer();
    if (answer.isPresent()) {
      return answer.get();
    }
    AtomicReference<@Nullable Schema> columns = new AtomicReference<>();
    Function<Plan, Output> write =
        rows -> {
          columns.set(rows.schema());
          return launch.output().write(rows);
        };
    Submission query =
        launch.output().submission(launch.name(), List.of(hash()), storage -> plan(storage, write));
    JobStatus job = client.submit(inSession(keyed.apply(query)), launch.reserved());
    return new Outcome.Query(job, columns.get());
  }

  /** Only for a statement that has a {@link #changeType}. */
  public PreparedChange asChange() {
    Statement.Change change = (Statement.Change) script.statement();
    Submission.Transacting work =
        storage -> {
          PlannedTransaction planned =
              planning(storage, planner -> planner.change(change, commitKey()));
          if (planned.transaction().writes().isEmpty() && session.key() == null) {
            throw new PreparedChange.NothingToCommit();
          }
          return planned;
        };
    String name = change.type().toLowerCase(Locale.ROOT);
    Submission plain = Submission.transacting(name, List.of(hash()), work, Submission.NO_OUTPUT);
    return new PreparedChange(client, change.type(), commitKey(), inSession(plain), ownDrops());
  }

  /** Null unless it is a change with a key. */
  @Nullable OwnDrops ownDrops() {
    CommitKey key = commitKey();
    return key != null && script.statement() instanceof Statement.Change change
        ? new OwnDrops(change, key, later)
        : null;
  }

  private Submission inSession(Submission plain) {
    return plain
        .limitedTo(session.limits())
        .describedAs(description())
        .madeFrom(SessionOrigin.of(session, planning.now()))
        .madeFrom(Map.of("sql", sql, "later statements", String.valueOf(later.size())));
  }

  /** The statement that a job was made from, if it was, without the others of its file. */
  static Optional<PreparedSql> in(Map<String, String> origin, MayflyClient client) {
    String sql = origin.get("sql");
    if (sql == null) {
      return Optional.empty();
    }
    Session session = SessionOrigin.in(origin).orElseThrow();
    Script script =
        Script.readAll(sql, session.sql())
            .reversed()
            .get(Integer.parseInt(origin.get("later statements")));
    return Optional.of(
        new PreparedSql(client, new SystemTables(List.of()), sql, script, session, List.of()));
  }

  /** The submit of a query that is published. Its planning must write the same files. */
  public Submission publishing(
      String name, ResultFiles files, Submission.Transacting work, String output) {
    return inSession(Submission.transacting(name, files.source(sql, session.sql()), work, output))
        .madeFrom(files.origin());
  }

  /**
   * Whether a job has met a conflict or a damaged part of a view, and its statement has tries left
   * after this many.
   */
  public static boolean isTriedAgain(JobStatus ended, int tries) {
    return ended.needsANewPlan() && tries < MOST_TRIES;
  }

  private @Nullable CommitKey commitKey() {
    return session.key() == null ? null : new CommitKey(session.key(), hash());
  }

  private String hash() {
    return StatementHash.of(script);
  }

  /** What the page of its job shows. */
  public String description() {
    StringBuilder text = new StringBuilder();
    new TreeMap<>(session.sql().parameters())
        .forEach((name, value) -> text.append("-- --param " + name + "=" + value + "\n"));
    return text + sql;
  }
}
