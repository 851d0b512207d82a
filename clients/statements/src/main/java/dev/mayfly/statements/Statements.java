package dev.mayfly.statements;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.sql.script.Script;
import dev.mayfly.statements.catalog.SystemTable;
import dev.mayfly.statements.catalog.SystemTables;
import dev.mayfly.statements.local.LocalRun;
import dev.mayfly.tables.metadata.MetadataCache;
import java.io.IOException;
import java.util.Arrays;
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
    this.client = client;
    this.system = new SystemTables(more);
  }

  /** Lets a process that plans many statements keep so many bytes of tables' metadata. */
  public static void cacheMetadata(long bytes) {
    MetadataCache.keep(bytes);
  }

  /** Reads a statement's text, and asks the cluster nothing. */
  public PreparedSql prepare(String sql, Session session) {
    return new PreparedSql(
        client, system, sql, Script.read(sql, session.sql()), session, List.of());
  }

  /**
   * The same for a file of statements, each of which commits by itself. The first has the session's
   * key, so that a file which grows does not run it again. The second has that key and {@code #2}.
   */
  public List<PreparedSql> prepareAll(String sql, Session session) {
    List<Script> scripts = Script.readAll(sql, session.sql());
    List<PreparedSql> all = Arrays.asList(new PreparedSql[scripts.size()]);
    for (int at = 0; at < all.size(); at++) {
      Session own =
          session.key() == null || at == 0
              ? session
              : session.withKey(session.key() + "#" + (at + 1));
      all.set(
          at,
          new PreparedSql(
              client, system, sql, scripts.get(at), own, all.subList(at + 1, all.size())));
    }
    return all;
  }

  /** Makes {@linkplain PreparedSql#start one try} of a statement. */
  public Outcome start(String sql, Session session, Launch launch) throws IOException {
    return prepare(sql, session).start(launch);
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
    return query(query, 1);
  }

  private Outcome.Rows query(PreparedSql query, int tries) throws IOException {
    String path = Layout.PRINTED + client.api().me().name() + "/" + UUID.randomUUID();
    Outcome outcome =
        query.start(new Launch("query", null, null, new QueryOutput.Parquet(path), _ -> {}));
    if (!(outcome instanceof Outcome.Query started)) {
      return (Outcome.Rows) outcome;
    }
    JobStatus job = client.await(started.job().id());
    if (PreparedSql.isTriedAgain(job, tries)) {
      return query(query, tries + 1);
    } else if (job.state() != JobState.SUCCEEDED) {
      throw new StatementFailedException(job);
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
}
