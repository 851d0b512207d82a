package dev.mayfly.statements;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.UnavailableException;
import dev.mayfly.client.WholeObjects;
import dev.mayfly.client.input.StoreCatalog;
import dev.mayfly.client.submit.PlannedTransaction;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.operators.scalar.SessionTime;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.CommitKeyStatus;
import dev.mayfly.scheduler.api.catalog.CommitStatus;
import dev.mayfly.sql.script.ExternalTable;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.statements.catalog.CatalogReader;
import dev.mayfly.statements.catalog.SystemTables;
import dev.mayfly.statements.local.LocalRun;
import dev.mayfly.statements.plan.StatementPlanner;
import dev.mayfly.tables.MaterializedView;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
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

  /** A mistake in a statement about a busy table is met this often too. */
  private static final int MOST_PLANS = 3;

  private final MayflyClient client;
  private final SystemTables system;
  private final String sql;
  private final Session session;
  private final Script script;
  private final Instant now;

  /** Stays with a job until it has ended. */
  @FunctionalInterface
  public interface Follower {
    JobStatus follow(JobStatus job) throws IOException;
  }

  /** Stops the submit of a statement that turns out to have nothing to commit. */
  private static final class NothingToCommit extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  PreparedSql(MayflyClient client, SystemTables system, String sql, Session session) {
    this.client = client;
    this.system = system;
    this.sql = sql;
    this.session = session;
    this.now = session.clock().instant();
    this.script = Script.read(sql, session.sql());
    if (!session.trusted()) {
      refuseLocations();
    }
  }

  private void refuseLocations() {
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

  private interface Step<T> {
    T with(StatementPlanner planner) throws IOException;
  }

  /** Plans under the statement's clock and zone, and again if it fails while a table changes. */
  private <T> T planning(StoreCatalog storage, Step<T> step) throws IOException {
    for (int plans = 1; ; plans++) {
      WatchedEntries entries = new WatchedEntries(client.api().catalog()::read);
      try {
        return new SessionTime(now, session.sql().timeZone(), storage::willReadClock)
            .during(() -> step.with(planner(storage, entries)));
      } catch (UnavailableException | InterruptedIOException e) {
        throw e;
      } catch (IOException | RuntimeException e) {
        if (plans == MOST_PLANS || !entries.haveMoved()) {
          throw e;
        }
      }
    }
  }

  private StatementPlanner planner(StoreCatalog storage, CatalogReader.Entries entries) {
    return new StatementPlanner(
        script,
        new CatalogReader(
            entries,
            storage,
            client.bucket(),
            new WholeObjects(client)::open,
            system,
            client.api()::me),
        storage::columns,
        this::recentFailures);
  }

  private List<String> recentFailures() throws IOException {
    return client.api().failedJobs(RECENT_FAILURES).stream()
        .flatMap(job -> Stream.ofNullable(job.failure()))
        .map(JobStatus.Failure::message)
        .toList();
  }

  /** Makes one try, and returns as soon as its job is durable, if it needs one. */
  public Outcome start(Launch launch) throws IOException {
    UnaryOperator<Submission> keyed =
        plain -> plain.withKey(launch.submitKey()).firstTriedAt(launch.firstTriedAt());
    if (changeType().isPresent()) {
      return hasStarted(launch.submitKey())
          ? submitChange(launch.name(), keyed, launch.reserved())
          : startChange(launch.name(), keyed, launch.reserved());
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
    JobStatus job = submit(keyed.apply(query), launch.reserved());
    return new Outcome.Query(job, columns.get());
  }

  /** A try that has spent the statement's key is no repeat of itself. */
  private boolean hasStarted(@Nullable String submitKey) throws IOException {
    return session.key() != null && submitKey != null && client.api().key(submitKey).job() != null;
  }

  /** Makes one try of a change. */
  public Outcome startChange(String name) throws IOException {
    return startChange(name, UnaryOperator.identity(), _ -> {});
  }

  private Outcome startChange(
      String name, UnaryOperator<Submission> keyed, Consumer<String> reserved) throws IOException {
    Optional<Outcome> earlier = earlierSend();
    try {
      return earlier.isPresent() ? earlier.get() : submitChange(name, keyed, reserved);
    } catch (SqlException | BadInputException e) {
      // Another send may have committed meanwhile, and taken the name that this one wants.
      return earlierSend().orElseThrow(() -> e);
    }
  }

  /** What has become of an earlier send of its key. */
  private Optional<Outcome> earlierSend() throws IOException {
    CommitKey key = commitKey();
    if (key == null) {
      return Optional.empty();
    }
    CommitKeyStatus known = client.api().catalog().key(key);
    if (known.repeat() != null) {
      return Optional.of(finished(known.repeat(), true));
    }
    return known.running() == null
        ? Optional.empty()
        : Optional.of(
            new Outcome.Change(change().type(), client.api().status(known.running()).asRepeat()));
  }

  private Outcome submitChange(
      String name, UnaryOperator<Submission> keyed, Consumer<String> reserved) throws IOException {
    Submission.Transacting planning =
        storage -> {
          PlannedTransaction planned =
              planning(storage, planner -> planner.change(change(), commitKey()));
          if (planned.transaction().writes().isEmpty() && session.key() == null) {
            throw new NothingToCommit();
          }
          return planned;
        };
    Submission plain =
        Submission.transacting(name, List.of(hash()), planning, Submission.NO_OUTPUT);
    try {
      return new Outcome.Change(change().type(), submit(keyed.apply(plain), reserved));
    } catch (NothingToCommit e) {
      return new Outcome.Finished(change().type(), null, null, false);
    }
  }

  private JobStatus submit(Submission plain, Consumer<String> reserved) throws IOException {
    return client.submit(plain.limitedTo(session.limits()).describedAs(description()), reserved);
  }

  /**
   * Runs a change to its end. After a conflict it is planned again, on the tables as they are then.
   *
   * @throws StatementFailedException if its last try has failed
   */
  public Outcome.Finished commit(String name, Follower follower) throws IOException {
    for (int tries = 1; ; tries++) {
      Outcome outcome = startChange(name);
      if (!(outcome instanceof Outcome.Change started)) {
        return (Outcome.Finished) outcome;
      }
      JobStatus job = follower.follow(started.job());
      CommitStatus commit = job.commit();
      if (job.state() == JobState.SUCCEEDED) {
        return finished(Objects.requireNonNull(commit), started.job().repeat());
      } else if (!isTriedAgain(job, tries)) {
        throw new StatementFailedException(job);
      }
    }
  }

  /**
   * Whether a job has met a conflict or a damaged part of a view, and its statement has tries left
   * after this many.
   */
  public static boolean isTriedAgain(JobStatus ended, int tries) {
    CommitStatus commit = ended.commit();
    JobStatus.Failure failure = ended.failure();
    return tries < MOST_TRIES
        && (commit != null
            ? commit.outcome() == CommitStatus.Outcome.CONFLICT
            : failure != null && MaterializedView.blamesAPart(failure.message()));
  }

  private Outcome.Finished finished(CommitStatus commit, boolean sentBefore) {
    return new Outcome.Finished(
        change().type(),
        commit.rows(),
        commit.job(),
        sentBefore || commit.outcome() == CommitStatus.Outcome.REPEAT);
  }

  private Statement.Change change() {
    return (Statement.Change) script.statement();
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
