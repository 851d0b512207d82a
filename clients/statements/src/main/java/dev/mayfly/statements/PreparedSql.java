package dev.mayfly.statements;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.input.StoreCatalog;
import dev.mayfly.client.submit.PlannedTransaction;
import dev.mayfly.client.submit.RecipeInSource;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.sql.script.ExternalTable;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.statements.catalog.CatalogReader;
import dev.mayfly.statements.catalog.RowShelf;
import dev.mayfly.statements.catalog.SystemTables;
import dev.mayfly.statements.local.LocalRun;
import dev.mayfly.statements.plan.StatementPlanner;
import dev.mayfly.tables.MaterializedView;
import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A statement that has been read, with its session. Each use of it looks at the catalog anew, but
 * its clock stays at the time when it was read.
 */
public final class PreparedSql {
  private static final String LATER = "later statements";

  /** A refresh looks through this many for one that found a stored part damaged. */
  private static final int RECENT_FAILURES = 200;

  /** The level from which a query's listing covers its {@link EarlierInputs}. */
  private static final int EARLIER_INPUTS_LEVEL = 6;

  private final MayflyClient client;
  private final SystemTables system;
  private final SqlFile file;
  private final int place;
  private final Session session;
  private final Script script;

  PreparedSql(MayflyClient client, SystemTables system, SqlFile file, int place) {
    this.client = client;
    this.system = system;
    this.file = file;
    this.place = place;
    session = file.sessionAt(place);
    script = file.scriptAt(place);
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

  /** Its rows, if it only asks about the catalog and they need no job. */
  public Optional<Outcome.Rows> answer() throws IOException {
    if (!system.answers(script)) {
      return Optional.empty();
    }
    try {
      Plan rows = new PreparedSql(client, system.withoutShelf(), file, place).rows();
      return Optional.of(new Outcome.Rows(rows.schema(), LocalRun.rows(rows)));
    } catch (RowShelf.Needed tooLarge) {
      if (system.hasShelf()) {
        return Optional.empty();
      }
      throw tooLarge;
    }
  }

  private Plan rows() throws IOException {
    return client
        .catalog()
        .inOneState(
            storage ->
                planningAt(file.received)
                    .run(storage, catalog -> plannerIn(catalog).rows().findFirst().orElseThrow()));
  }

  /**
   * Plans its job.
   *
   * @param write how a query's rows are written
   */
  public PlannedTransaction plan(StoreCatalog storage, Function<Plan, Output> write)
      throws IOException {
    return script.statement() instanceof Statement.Change change
        ? plan(storage, change, file.keyAt(place, client.api()), EarlierTry.NONE)
        : planningAt(file.received).run(storage, checked(planner -> planner.query(write)));
  }

  private PlannedTransaction plan(
      StoreCatalog storage, Statement.Change change, @Nullable CommitKey key, EarlierTry earlier)
      throws IOException {
    Planning.Step<CatalogReader, PlannedTransaction> step =
        checked(planner -> planner.change(change, key, !earlier.equals(EarlierTry.NONE)));
    if (!(change instanceof Statement.RefreshMaterializedView) || earlier.resumes().isPresent()) {
      Planning planning = planningAt(earlier.clock().orElse(file.received));
      return new NewerWork(earlier, StatementText.at(file, place), session)
          .plan(planning, storage, new Staging(planning, file, place).guarding(storage, step));
    }
    // A refresh reads the clock after its view's head, so no earlier refresh had a later time.
    var read = new AtomicReference<>(file.received);
    InstantSource clock = () -> read.updateAndGet(_ -> session.clock().instant());
    return new NewerWork(EarlierTry.NONE, StatementText.at(file, place), session)
        .plan(new Planning(client, system, clock, session.sql().timeZone()), storage, step)
        .noting(SessionOrigin.ofClock(Objects.requireNonNull(read.get())));
  }

  /**
   * The same query as a retry of an output's key, with any clock that it keeps from a failed job.
   */
  public PreparedSql retrying(String key) throws IOException {
    JobStatus last = client.api().key(key).job();
    if (last != null && (!last.state().ended() || last.state() == JobState.SUCCEEDED)) {
      return this;
    }
    return (last == null ? EarlierTry.NONE : Replanning.earlierTry(client, last.id()))
        .forRetry(new EarlierTry(SessionOrigin.of(session, file.received)), file.sentAt.get())
        .clock()
        .map(then -> new PreparedSql(client, system, file.receivedAt(then), place))
        .orElse(this);
  }

  private Planning.Step<CatalogReader, PlannedTransaction> checked(
      Planning.Step<StatementPlanner, PlannedTransaction> step) {
    return catalog -> {
      StatementPlanner planner = plannerIn(catalog);
      PlannedTransaction planned = step.with(planner);
      return new EarlierSteps(planningAt(file.received), file, place)
          .check(planned, planner.compiled(), catalog);
    };
  }

  private Planning planningAt(Instant now) {
    return new Planning(client, system, InstantSource.fixed(now), session.sql().timeZone());
  }

  private StatementPlanner plannerIn(CatalogReader catalog) {
    return new StatementPlanner(script, catalog, catalog.storage()::columns, this::damagedParts);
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

  /** Makes its first try, and returns as soon as its job is durable, if it needs one. */
  public Outcome start(Launch launch) throws IOException {
    return planner(launch.output())
        .start(
            EarlierTry.NONE,
            plain ->
                plain
                    .named(launch.name())
                    .withKey(launch.submitKey())
                    .firstTriedAt(launch.firstTriedAt()),
            launch.reserved());
  }

  /** What makes its tries. A query writes its rows to this output. */
  public TryPlanner planner(QueryOutput output) throws IOException {
    return changeType().isPresent()
        ? asChange()
        : (_, options, reserved) -> startQuery(output, options, reserved);
  }

  private Outcome startQuery(
      QueryOutput output, UnaryOperator<Submission> options, Consumer<String> reserved)
      throws IOException {
    Optional<Outcome.Rows> answer = answer();
    if (answer.isPresent()) {
      return answer.get();
    }
    AtomicReference<@Nullable Schema> columns = new AtomicReference<>();
    Function<Plan, Output> write =
        rows -> {
          columns.set(rows.schema());
          return output.write(rows);
        };
    Submission query = output.submission("query", List.of(hash()), storage -> plan(storage, write));
    JobStatus job = client.submit(options.apply(inSession(query, file.received)), reserved);
    return new Outcome.Query(job, columns.get());
  }

  /** The commit that it would repeat, as things stand. This starts nothing. */
  public Optional<Outcome.Finished> earlierCommit() throws IOException {
    String type = changeType().orElse(null);
    CommitKey key = type == null ? null : file.keyAt(place, client.api());
    return type == null || key == null
        ? Optional.empty()
        : Optional.ofNullable(client.api().catalog().key(key, List.of()).repeat())
            .map(commit -> new Outcome.Finished(type, commit.rows(), commit.job(), true));
  }

  /** Only for a statement that has a {@link #changeType}. */
  public PreparedChange asChange() throws IOException {
    CommitKey key = file.keyAt(place, client.api());
    Statement.Change change = (Statement.Change) script.statement();
    return new PreparedChange(
        client,
        change.type(),
        key,
        earlier -> submission(change, key, earlier),
        new OwnDrops(file, place),
        new FileNotes(planningAt(file.received), file, place),
        file.sentAt,
        commit -> {
          new UndoneColumns(planningAt(file.received), file.changesAt(place)).refuse(commit);
          file.committed(place, commit);
        });
  }

  private Submission submission(
      Statement.Change change, @Nullable CommitKey key, EarlierTry earlier) {
    Submission.Transacting work =
        storage -> {
          PlannedTransaction planned = plan(storage, change, key, earlier);
          if (planned.transaction().writes().isEmpty() && session.key() == null) {
            throw new PreparedChange.NothingToCommit();
          }
          return planned;
        };
    String name = change.type().toLowerCase(Locale.ROOT);
    Submission plain = Submission.transacting(name, List.of(hash()), work, Submission.NO_OUTPUT);
    return inSession(plain, earlier.clock().orElse(file.received));
  }

  private Submission inSession(Submission plain, Instant now) {
    return plain
        .limitedTo(session.limits())
        .describedAs(description())
        .madeFrom(SessionOrigin.of(session, now))
        .madeFrom(origin(file.sql, file.size() - place - 1));
  }

  /** What says which statement of a text a job was made from. */
  static Map<String, String> origin(String sql, int laterStatements) {
    return Map.of(RecipeInSource.SQL, sql, LATER, String.valueOf(laterStatements));
  }

  /** The statement that a job was made from, if it was. */
  static Optional<PreparedSql> in(Map<String, String> origin, MayflyClient client) {
    String later = origin.get(LATER);
    String sql = origin.get(RecipeInSource.SQL);
    if (later == null) {
      return Optional.empty();
    } else if (sql == null) {
      throw Replanning.tooLong();
    }
    Session session = SessionOrigin.in(origin).orElseThrow();
    List<Script> scripts = Script.readAll(sql, session.sql());
    int place = scripts.size() - Integer.parseInt(later) - 1;
    return Optional.of(
        new PreparedSql(
            client,
            new SystemTables(List.of()),
            SqlFile.around(sql, scripts, place, origin),
            place));
  }

  /** The submit of a query that is published. Its planning must write the same files. */
  public Submission publishing(
      String name, ResultFiles files, Submission.Transacting query, String output) {
    Submission.Transacting work =
        storage -> {
          PlannedTransaction planned = query.plan(storage);
          if (place > 0
              && session.key() != null
              && !output.startsWith(Layout.PRINTED)
              && client.api().level().level() >= EARLIER_INPUTS_LEVEL) {
            storage.willFollow(
                new EarlierInputs(planningAt(file.received), file, place, output).in(storage));
          }
          return planned;
        };
    return inSession(
            Submission.transacting(name, files.source(file.sql, session.sql()), work, output),
            file.received)
        .madeFrom(files.origin());
  }

  private String hash() {
    return StatementHash.of(script);
  }

  /** What the page of its job shows. */
  public String description() {
    StringBuilder text = new StringBuilder();
    new TreeMap<>(session.sql().parameters())
        .forEach((name, value) -> text.append("-- --param " + name + "=" + value + "\n"));
    return text + file.sql;
  }
}
