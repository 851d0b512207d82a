package dev.mayfly.chaos.load;

import dev.mayfly.chaos.history.Event;
import dev.mayfly.chaos.history.Recorder;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.RefusedException;
import dev.mayfly.client.UnavailableException;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.statements.Outcome;
import dev.mayfly.statements.Session;
import dev.mayfly.statements.StatementFailedException;
import dev.mayfly.statements.Statements;
import dev.mayfly.storage.ObjectInfo;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Racing inserts and updates under repeated keys, and queries beside compaction, expiry and
 * replacement.
 */
public final class TableLoad {
  /** Each insert adds a row with a number of its own. */
  public static final String LEDGER = "ledger";

  /** Each update adds one to its only row. */
  public static final String COUNTER = "counter";

  /** Again and again, it is replaced by a copy of the ledger. */
  public static final String COPY = "copied";

  private static final List<String> TABLES = List.of(LEDGER, COUNTER, COPY);
  private static final int INSERTERS = 8;
  private static final int UPDATERS = 2;
  private static final int READERS = 2;
  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final Duration CLEAN_UP = Duration.ofMinutes(3);

  private final MayflyClient client;
  private final Statements statements;
  private final String schema;
  private final Session session;
  private final Recorder history;
  private final AtomicLong numbers = new AtomicLong();

  TableLoad(MayflyClient client, String schema, Recorder history) {
    this.client = client;
    this.schema = schema;
    this.history = history;
    statements = new Statements(client);
    session = Session.DEFAULT.inSchema(schema);
  }

  void start(Crew crew, SplittableRandom random) throws IOException {
    execute("CREATE SCHEMA " + schema);
    execute("CREATE TABLE " + LEDGER + " (n BIGINT)");
    execute("CREATE TABLE " + COPY + " (n BIGINT)");
    execute("CREATE TABLE " + COUNTER + " AS SELECT CAST(0 AS BIGINT) AS n");
    for (int i = 0; i < INSERTERS + UPDATERS; i++) {
      String table = i < INSERTERS ? LEDGER : COUNTER;
      SplittableRandom own = random.split();
      crew.repeat("table writer " + i, () -> write(table, own));
    }
    for (int i = 0; i < READERS; i++) {
      SplittableRandom own = random.split();
      crew.repeat("table reader " + i, () -> read(TABLES.get(own.nextInt(TABLES.size()))));
    }
    crew.repeat(
        "replacer",
        () -> execute("CREATE OR REPLACE TABLE " + COPY + " AS SELECT n FROM " + LEDGER));
    crew.repeat("upkeep", this::tend);
  }

  private void write(String table, SplittableRandom random) throws IOException {
    long number = numbers.incrementAndGet();
    int sends = random.nextInt(3) == 0 ? 2 : 1;
    Parallel.map(Collections.nCopies(sends, number), sends, each -> send(table, each));
    if (random.nextInt(4) == 0) {
      var _ = send(table, number);
    }
  }

  private Outcome.Finished send(String table, long number) throws IOException {
    long sent = history.now();
    Outcome.Finished outcome =
        execute(
            table.equals(LEDGER)
                ? "INSERT INTO " + table + " VALUES (" + number + ")"
                : "UPDATE " + table + " SET n = n + 1",
            number);
    history.add(
        new Event.Wrote(
            history.since(sent), table, number, String.valueOf(outcome.job()), outcome.repeat()));
    return outcome;
  }

  private void read(String table) throws IOException {
    long sent = history.now();
    String sql = "SELECT n FROM " + table;
    List<Long> found =
        untilKnown(sql, () -> statements.query(sql, session)).rows().stream()
            .map(row -> (Long) Objects.requireNonNull(row.get(0)))
            .toList();
    history.add(new Event.Selected(history.since(sent), table, found));
  }

  private void tend() throws IOException {
    execute("ALTER TABLE " + LEDGER + " EXECUTE optimize");
    for (String table : List.of(LEDGER, COUNTER)) {
      execute("ALTER TABLE " + table + " EXECUTE expire_snapshots(retention_threshold => '0s')");
    }
  }

  private void execute(String sql) throws IOException {
    var _ = execute(sql, numbers.incrementAndGet());
  }

  private Outcome.Finished execute(String sql, long key) throws IOException {
    return untilKnown(sql, () -> statements.execute(sql, session.withKey(schema + "/" + key)));
  }

  private <T> T untilKnown(String sql, Parallel.Call<T> statement) throws IOException {
    while (true) {
      try {
        return statement.run();
      } catch (IOException | RuntimeException e) {
        if (!mayBeSentAgain(e)) {
          history.add(new Event.StatementFailed(sql, e.toString()));
          throw e;
        }
      }
    }
  }

  private static boolean mayBeSentAgain(Exception failure) {
    return switch (failure) {
      case StatementFailedException failed -> failed.job().needsANewPlan();
      case RefusedException refused -> refused.refusal().reason() == Refusal.Reason.OVERLOADED;
      default -> failure instanceof UnavailableException;
    };
  }

  /**
   * Reads each table once more and drops it. In the end no job of a statement has any object left.
   */
  void settle() throws IOException, InterruptedException {
    for (String table : TABLES) {
      read(table);
      execute("DROP TABLE " + table);
    }
    long end = history.now() + CLEAN_UP.toMillis();
    while (!objects().isEmpty() && history.now() < end) {
      Thread.sleep(PAUSE);
    }
    history.add(new Event.Undeleted(objects()));
  }

  private List<String> objects() throws IOException {
    return client.store().list(Layout.ROOT).stream()
        .map(ObjectInfo::key)
        .filter(Layout::isOfCatalogJob)
        .toList();
  }
}
