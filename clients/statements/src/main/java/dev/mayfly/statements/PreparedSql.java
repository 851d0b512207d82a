package dev.mayfly.statements;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.catalogs.TableCreation;
import dev.mayfly.catalogs.reading.CatalogReader;
import dev.mayfly.catalogs.reading.RowShelf;
import dev.mayfly.catalogs.reading.SystemTables;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.RefusedException;
import dev.mayfly.client.input.StoreCatalog;
import dev.mayfly.client.submit.PlannedTransaction;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.OnChange;
import dev.mayfly.scheduler.api.PhaseStatus;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.CommitKeyStatus;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.sql.script.ExternalTable;
import dev.mayfly.sql.script.Place;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.statements.local.LocalRun;
import dev.mayfly.statements.plan.PlanText;
import dev.mayfly.statements.plan.RetryGuard;
import dev.mayfly.statements.plan.StatementPlanner;
import dev.mayfly.statements.plan.UsedNames;
import dev.mayfly.statements.transaction.Phase;
import dev.mayfly.statements.transaction.PhaseSender;
import dev.mayfly.tables.MaterializedView;
import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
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

  /** A refresh looks through this many for one that found a stored part damaged. */
  private static final int RECENT_FAILURES = 200;

  private final MayflyClient client;
  private final SystemTables system;
  private final FilePart file;
  private final Session session;
  private final Script script;

  /** Where a query leaves its clock if its planning fails, since no job then has that. */
  private final @Nullable CommitKey unplanned;

  PreparedSql(MayflyClient client, SystemTables system, FilePart file) {
    this(client, system, file, null);
  }

  private PreparedSql(
      MayflyClient client, SystemTables system, FilePart file, @Nullable CommitKey unplanned) {
    this.unplanned = unplanned;
    this.client = client;
    this.system = system;
    this.file = file;
    session = file.session();
    script = file.script();
    if (!session.trusted()) {
      script.steps().forEach(PreparedSql::refuseLocations);
      refuseLocations(script);
    }
  }

  private static void refuseLocations(Script script) {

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

  /**
   * Whether it is EXPLAIN ANALYZE. Its job is its query's, and its answer is {@link #analysisOf}
   * that.
   */
  public boolean isAnalysis() {
    return script.statement() instanceof Statement.Explain explain && explain.runs();
  }

  /** Where a job's time went. This removes the rows that it has written to a path. */
  public Outcome.Rows analysisOf(JobStatus job, String path) throws IOException {
    List<String> lines = PlanText.ofJob(client.api(), job.id());
    var _ = client.remove(path);
    return new Outcome.Rows(PlanText.COLUMNS, PlanText.rowsOf(lines));
  }

  /** The columns of its answer. A change has none. */
  public Schema columns() throws IOException {
    if (script.statement() instanceof Statement.Explain) {
      return PlanText.COLUMNS;
    }
    return changeType().isPresent() ? Schema.of() : rows().schema();
  }

  /** Whether it is a {@code SHOW} or the like, which seldom needs a job. This plans nothing. */
  public boolean onlyAsks() {
    return !(script.statement() instanceof Statement.Query) && system.answers(script);
  }

  /** Its rows, if it only asks about the catalog and they need no job. */
  public Optional<Outcome.Rows> answer() throws IOException {
    if (!system.answers(script)) {
      return Optional.empty();
    }
    try {
      Plan rows = new PreparedSql(client, system.withoutShelf(), file).rows();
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
                planningAt(file.received())
                    .run(storage, catalog -> plannerIn(catalog).rows().findFirst().orElseThrow()));
  }

  /**
   * Plans its job, and changes nothing.
   *
   * @param write how a query's rows are written
   */
  public PlannedTransaction plan(StoreCatalog storage, Function<Plan, Output> write)
      throws IOException {
    TableCreation.refuseToExplain(script.statement());
    return changeType().isPresent()
        ? plan(storage, commitKey(), EarlierTry.NONE, _ -> {})
        : planningAt(file.received()).run(storage, catalog -> plannerIn(catalog).query(write));
  }

  private PlannedTransaction plan(
      StoreCatalog storage,
      @Nullable CommitKey key,
      EarlierTry earlier,
      Consumer<@Nullable Follower> rest)
      throws IOException {
    file.requireUpkeepLast();
    Place place = ((Statement.Change) script.statement()).target().place();
    boolean isRetry = !earlier.equals(EarlierTry.NONE);
    if (script.statement() instanceof Statement.RefreshMaterializedView
        && earlier.resumes().isEmpty()) {
      // A refresh reads the clock after its view's head, so no earlier refresh had a later time.
      var read = new AtomicReference<>(file.received());
      InstantSource clock = () -> read.updateAndGet(_ -> session.clock().instant());
      return new Planning(client, system, clock, session.sql().timeZone())
          .run(
              storage,
              catalog ->
                  plannerIn(catalog).change(key, isRetry, EarlierTry.NONE.guard(session, place)))
          .noting(SessionOrigin.ofClock(Objects.requireNonNull(read.get())));
    }
    Planning planning = planningAt(earlier.clock().orElse(file.received()));
    RetryGuard guard = earlier.guard(session, place);
    return planning.run(
        storage,
        catalog ->
            script.statement() instanceof Statement.Transaction
                ? firstPhase(
                    planning, Phase.first(script, key, guard, catalog), catalog.level(), rest)
                : plannerIn(catalog).change(key, isRetry, guard));
  }

  private PlannedTransaction firstPhase(
      Planning planning, Phase first, int level, Consumer<@Nullable Follower> rest)
      throws IOException {
    if (file.isJoined() && level < PhaseStatus.LEVEL) {
      throw script
          .place()
          .error(
              SqlException.Code.NOT_SUPPORTED,
              "A file with a key is one transaction, which needs the cluster to be at level %d. Until it is, send each statement under a key of its own"
                  .formatted(PhaseStatus.LEVEL));
    }
    PlannedTransaction planned = first.plan();
    var sender = new PhaseSender(client, (storage, phase) -> planning.run(storage, phase::with));
    rest.accept(planned.phase() == null ? null : job -> sender.sendAfter(first, job));
    return planned;
  }

  private @Nullable CommitKey commitKey() throws IOException {
    return session.key() == null
        ? null
        : new EarlierKeys(client.api().catalog()).of(session.key(), script);
  }

  /**
   * The same query as a retry of an output's key, with any clock that it keeps from a failed try. A
   * key that may run again takes none from a try with no job, which a later success would not end.
   */
  public PreparedSql retrying(String key, OnChange onChange) throws IOException {
    JobStatus last = client.api().key(key).job();
    if (last != null && (!last.state().ended() || last.state() == JobState.SUCCEEDED)) {
      return this;
    }
    EarlierTry before = last == null ? EarlierTry.NONE : Recipes.earlierTry(client, last.id());
    CommitKey notes = onChange == OnChange.RERUN ? null : KeyedSends.ofOutput(key);
    if (notes != null && before.day().isEmpty()) {
      var _ = new KeyedSends(client, notes, file.sentAt()).ask();
    }
    return new PreparedSql(
        client,
        system,
        before
            .forRetry(
                new EarlierTry(SessionOrigin.of(session, file.received())), file.sentAt().get())
            .clock()
            .map(file::receivedAt)
            .orElse(file),
        notes);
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
        : (_, options, reserved) ->
            startQuery(
                true,
                output::write,
                planning ->
                    inSession(
                        output.submission("query", List.of(hash()), planning), file.received()),
                options,
                reserved);
  }

  private Outcome startQuery(
      boolean mayAnswer,
      Function<Plan, Output> output,
      Function<Submission.Transacting, Submission> submission,
      UnaryOperator<Submission> options,
      Consumer<String> reserved)
      throws IOException {
    Optional<Outcome.Rows> answer = mayAnswer ? answer() : Optional.empty();
    if (answer.isPresent()) {
      return answer.get();
    }
    AtomicReference<@Nullable Schema> columns = new AtomicReference<>();
    Function<Plan, Output> write =
        rows -> {
          columns.set(rows.schema());
          return output.apply(rows);
        };
    JobStatus job =
        client.submit(options.apply(submission.apply(storage -> plan(storage, write))), reserved);
    return new Outcome.Query(job, columns.get());
  }

  /** The commit that it would repeat, as things stand. This starts nothing. */
  public Optional<Outcome.Finished> earlierCommit() throws IOException {
    String type = changeType().orElse(null);
    CommitKey key = type == null ? null : commitKey();
    return type == null || key == null
        ? Optional.empty()
        : Optional.ofNullable(client.api().catalog().key(key, List.of()).repeat())
            .map(
                commit ->
                    new Outcome.Finished(type, commit.rows(), commit.job(), true, commit.files()));
  }

  /** Only for a statement that has a {@link #changeType}. */
  public PreparedChange asChange() throws IOException {
    CommitKey key = commitKey();
    List<EntryName> targets = UsedNames.writtenBy(script);
    return new PreparedChange(
        client,
        changeType().orElseThrow(),
        new KeyedSends(client, key, targets, file.sentAt(), asked -> statusOf(asked, targets)),
        (earlier, rest) -> submission(key, earlier, rest));
  }

  private CommitKeyStatus statusOf(CommitKey key, List<EntryName> targets) throws IOException {
    CommitKeyStatus known;
    try {
      known = client.api().catalog().key(key, targets);
    } catch (RefusedException e) {
      known =
          new CommitKeyStatus(
              new EarlierKeys(client.api().catalog()).repeatOf(file, e), null, null);
    }
    if (known.repeat() == null) {
      file.requireUpkeepLast();
    } else if (!file.isJoined()) {
      new UndoneColumns(
              planningAt(file.received()),
              script.steps().stream().map(step -> (Statement.Change) step.statement()).toList())
          .refuse(known.repeat());
    }
    return known;
  }

  private Submission submission(
      @Nullable CommitKey key, EarlierTry earlier, Consumer<@Nullable Follower> rest) {
    Submission.Transacting work =
        storage -> {
          PlannedTransaction planned = plan(storage, key, earlier, rest);
          if (planned.transaction().writes().isEmpty() && key == null && planned.phase() == null) {
            throw new PreparedChange.NothingToCommit();
          }
          return planned;
        };
    String name = changeType().orElseThrow().toLowerCase(Locale.ROOT);
    Submission plain = Submission.transacting(name, List.of(hash()), work, Submission.NO_OUTPUT);
    return inSession(plain, earlier.clock().orElse(file.received()));
  }

  private Submission inSession(Submission plain, Instant now) {
    return plain
        .limitedTo(session.limits())
        .describedAs(description())
        .madeFrom(SessionOrigin.of(session, now))
        .madeFrom(file.origin());
  }

  /**
   * What makes the tries of a query that is published. One that is only printed may need no job.
   */
  TryPlanner publisher(String name, ResultFiles files, String output) {
    return (_, options, reserved) ->
        startQuery(
            output.startsWith(Layout.PRINTED),
            files::write,
            planning -> publishing(name, files, planning, output),
            options,
            reserved);
  }

  /** The submit of a query that is published. Its planning must write the same files. */
  public Submission publishing(
      String name, ResultFiles files, Submission.Transacting query, String output) {
    Submission.Transacting work =
        storage -> {
          PlannedTransaction planned;
          try {
            planned = query.plan(storage);
          } catch (SqlException | BadInputException e) {
            new KeyedSends(client, unplanned)
                .leaveNotes(SessionOrigin.of(session, file.received()), e);
            throw e;
          }
          if (file.first() > 0 && session.key() != null && !output.startsWith(Layout.PRINTED)) {
            new EarlierInputs(planningAt(file.received()), file.earlierSteps(), output)
                .noteIn(storage);
          }
          return planned;
        };
    return inSession(
            Submission.transacting(name, files.source(file.sql(), session.sql()), work, output),
            file.received())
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
    return text + file.sql();
  }
}
