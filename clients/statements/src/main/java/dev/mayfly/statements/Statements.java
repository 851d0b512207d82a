package dev.mayfly.statements;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.catalogs.reading.RowShelf;
import dev.mayfly.catalogs.reading.SystemTable;
import dev.mayfly.catalogs.reading.SystemTables;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.RefusedException;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.statements.local.LocalRun;
import dev.mayfly.tables.metadata.MetadataCache;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.UUID;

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
    return new PreparedSql(client, system, FilePart.only(sql, session, received));
  }

  /**
   * The same for a file, as the parts that commit in turn. Under a key its changes are one part,
   * and upkeep that follows them as the file's third statement has that key and {@code #3}.
   */
  public List<PreparedSql> prepareAll(String sql, Session session) {
    return FilePart.all(sql, session, session.clock().instant()).stream()
        .map(part -> new PreparedSql(client, system, part))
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
    Outcome.Finished done = all.getFirst().asChange().commit();
    for (PreparedSql later : all.subList(1, all.size())) {
      try {
        done = later.asChange().commit();
      } catch (StatementFailedException e) {
        throw e.afterACommit();
      } catch (SqlException e) {
        throw new SqlException(
            e.code(),
            e.line(),
            e.column(),
            e.problem() + " (" + StatementFailedException.AFTER_A_COMMIT + ")");
      }
    }
    return done;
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
    JobStatus job = new StatementDriver(client).finish(started.job(), planner);
    if (job.state() != JobState.SUCCEEDED) {
      throw new StatementFailedException(job);
    } else if (query.isAnalysis()) {
      return query.analysisOf(job, path);
    }
    Manifest result = client.newest(path);
    if (result.rows() > MOST_ROWS || result.bytes() > MOST_BYTES) {
      throw new IOException("the result is too large to hold in memory; it is kept at " + path);
    }
    Schema columns = Objects.requireNonNull(started.columns());
    List<Row> rows = client.catalog().inOneState(storage -> LocalRun.read(storage, path, columns));
    var _ = client.remove(path);
    return new Outcome.Rows(columns, rows);
  }

  private String newPath() throws IOException {
    return Layout.PRINTED + client.api().me().name() + "/" + UUID.randomUUID();
  }
}
