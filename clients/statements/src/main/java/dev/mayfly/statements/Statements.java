package dev.mayfly.statements;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.RefusedException;
import dev.mayfly.client.submit.PlannedTransaction;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.catalog.Read;
import dev.mayfly.sql.script.Script;
import dev.mayfly.statements.catalog.RowShelf;
import dev.mayfly.statements.catalog.SystemTable;
import dev.mayfly.statements.catalog.SystemTables;
import dev.mayfly.statements.local.LocalRun;
import dev.mayfly.tables.metadata.MetadataCache;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Runs SQL on a cluster. Thread-safe. A statement that is wrong throws {@link SqlException}.
 *
 * {@snippet :
 * Statements sql = new Statements(client);
 * sql.execute("INSERT INTO web.days SELECT * FROM raw.today", Session.DEFAULT.withKey("days/4"));
 * List<Row> rows = sql.query("SELECT count(*) FROM web.days", Session.DEFAULT).rows();
 * }
 */
public final class Statements {
  private static final int MOST_ROWS = 1_000_000;
  private static final int MOST_BYTES = 64_000_000;

  private final MayflyClient client;
  private final SystemTables system;

  public Statements(MayflyClient client) {
    this(client, List.of());
  }

  /** With more tables about the catalog than those of {@code information_schema}. */
  public Statements(MayflyClient client, List<SystemTable> more) {
    this(client, new SystemTables(more));
  }

  /** The same, where a question with very long comments is to be answered by a job. */
  public Statements(MayflyClient client, List<SystemTable> more, RowShelf shelf) {
    this(client, new SystemTables(more, shelf));
  }

  private Statements(MayflyClient client, SystemTables system) {
    this.client = client;
    this.system = system;
  }

  /** Lets a process that plans many statements keep so many bytes of tables' metadata. */
  public static void cacheMetadata(long bytes) {
    MetadataCache.keep(bytes);
  }

  /** Reads a statement's text, and asks the cluster nothing. */
  public PreparedSql prepare(String sql, Session session) {
    return prepare(sql, session, session.clock().instant());
  }

  /** The same for a statement that was received earlier, and takes that time for the present. */
  public PreparedSql prepare(String sql, Session session, Instant received) {
    var file = new SqlFile(sql, List.of(Script.read(sql, session.sql())), session, received);
    return new PreparedSql(client, system, file, 0);
  }

  /**
   * The same for a file of statements, each of which commits by itself. The first has the session's
   * key, so that a file which grows does not run it again. The second has that key and {@code #2}.
   */
  public List<PreparedSql> prepareAll(String sql, Session session) {
    var file =
        new SqlFile(sql, Script.readAll(sql, session.sql()), session, session.clock().instant());
    return IntStream.range(0, file.size())
        .mapToObj(at -> new PreparedSql(client, system, file, at))
        .toList();
  }

  /** Makes {@linkplain PreparedSql#start one try} of a statement. */
  public Outcome start(String sql, Session session, Launch launch) throws IOException {
    return prepare(sql, session).start(launch);
  }

  /**
   * How many bad records a change left out. It gives 0 if its job has left the history, or is one
   * that this user may not see.
   */
  public long badRecordsOf(Outcome.Finished change) throws IOException {
    String job = change.job();
    try {
      return job == null || change.rows() == null
          ? 0
          : client.api().status(job).counts().badRecords();
    } catch (RefusedException e) {
      return switch (e.refusal().reason()) {
        case NOT_FOUND, EXPIRED, FORBIDDEN -> 0;
        default -> throw e;
      };
    }
  }

  /** The columns of a statement's answer. A change has none. */
  public Schema describe(String sql, Session session) throws IOException {
    return prepare(sql, session).columns();
  }

  /**
   * Runs changes in turn, and returns what the last did. One that meets a conflict is planned
   * again.
   *
   * @throws StatementFailedException if a job fails. After another IOException it may still commit
   */
  public Outcome.Finished execute(String sql, Session session) throws IOException {
    List<PreparedSql> all = prepareAll(sql, session);
    if (all.getLast().changeType().isEmpty()) {
      throw new IllegalArgumentException("this is a query, so call query");
    }
    for (PreparedSql earlier : all.subList(0, all.size() - 1)) {
      var _ = earlier.asChange().commit();
    }
    return all.getLast().asChange().commit();
  }

  /** Runs a query whose result fits in memory: up to a million rows, and 64 MB of Parquet. */
  public Outcome.Rows query(String sql, Session session) throws IOException {
    PreparedSql query = prepare(sql, session);
    if (query.changeType().isPresent()) {
      throw new IllegalArgumentException("this is no query, so call execute");
    }
    String path = newPath();
    TryPlanner planner = query.planner(new QueryOutput.Parquet(path));
    Outcome outcome = planner.start(EarlierTry.NONE, plain -> plain, _ -> {});
    if (!(outcome instanceof Outcome.Query started)) {
      return (Outcome.Rows) outcome;
    }
    Manifest result = resultOf(started.job(), planner, path);
    if (result.rows() > MOST_ROWS || result.bytes() > MOST_BYTES) {
      throw new IOException("the result is too large to hold in memory; it is kept at " + path);
    }
    Schema columns = Objects.requireNonNull(started.columns());
    List<Row> rows = client.catalog().inOneState(storage -> LocalRun.read(storage, path, columns));
    var _ = client.remove(path);
    return new Outcome.Rows(columns, rows);
  }

  /** Counts the rows of a plan that reads some data files of one table. */
  long count(Plan rows, Read table) throws IOException {
    String path = newPath();
    Submission query =
        Submission.transacting(
            "check of a keyed file",
            List.of(path),
            storage ->
                PlannedTransaction.ofQuery(
                    Planner.plan(LocalRun.asParquet(rows), storage), List.of(table)),
            path);
    long count = resultOf(client.submit(query), TryPlanner.of(client, query), path).rows();
    var _ = client.remove(path);
    return count;
  }

  private String newPath() throws IOException {
    return Layout.PRINTED + client.api().me().name() + "/" + UUID.randomUUID();
  }

  private Manifest resultOf(JobStatus first, TryPlanner planner, String path) throws IOException {
    JobStatus job = new StatementDriver(client).finish(first, planner);
    if (job.state() != JobState.SUCCEEDED) {
      throw new StatementFailedException(job);
    }
    return client.newest(path);
  }
}
