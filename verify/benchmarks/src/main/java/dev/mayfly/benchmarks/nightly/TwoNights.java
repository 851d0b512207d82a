package dev.mayfly.benchmarks.nightly;

import dev.mayfly.api.data.Row;
import dev.mayfly.benchmarks.data.Answer;
import dev.mayfly.benchmarks.data.Clickstream;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.statements.Session;
import dev.mayfly.statements.Statements;
import java.io.IOException;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * The main job as a materialized view. The first night reads all days, and the next only its own.
 */
final class TwoNights {
  private static final int ACCOUNTS = 10_000;
  private static final int CLICKS_A_DAY = 200_000;

  private static final String VIEW =
      """
      CREATE MATERIALIZED VIEW usage AS
      SELECT account_id, ts / 86400000 AS day,
             count(*) AS clicks, sum(bytes) AS bytes, sum(bytes * rate) AS cost
      FROM clicks JOIN billing USING (account_id) GROUP BY account_id, day\
      """;

  private final String schema = "demo_" + UUID.randomUUID().toString().substring(0, 8);
  private final String folder = "bench/" + schema;
  private final Session session = Session.DEFAULT.inSchema(schema);
  private final Testbed bed;
  private final Statements sql;
  private final Clickstream source;
  private final Answer answer;

  TwoNights(Testbed bed, long seed) {
    this.bed = bed;
    sql = new Statements(bed.client());
    source = new Clickstream(seed, ACCOUNTS);
    answer = new Answer(source.billing());
  }

  void show(Report report) throws IOException {
    int lastDay = Clickstream.DAYS - 1;
    bed.client().store().put(folder + "/billing/rates.csv", source.billing());
    for (int day = 0; day < lastDay; day++) {
      store(day);
    }
    var _ = sql.execute("CREATE SCHEMA " + schema, Session.DEFAULT);
    String tables =
        """
        CREATE EXTERNAL TABLE %2$s.clicks (ts BIGINT, account_id BIGINT, user_id BIGINT, url VARCHAR,
          bytes BIGINT, duration_ms BIGINT, dt DATE) LOCATION '%1$s/clicks/';
        CREATE EXTERNAL TABLE %2$s.billing (account_id BIGINT, plan VARCHAR, region VARCHAR,
          rate DECIMAL(8,4)) LOCATION '%1$s/billing/'
        """
            .formatted(folder, schema);
    var _ = sql.execute(tables, session);
    Report.progress("%nThe first night keeps that join of %d days as a view:", lastDay);
    run(VIEW, report.labelled("first night: "));

    store(lastDay);
    Report.progress("%nThe next night, one more day has arrived:");
    run("REFRESH MATERIALIZED VIEW usage", report.labelled("next night: "));
  }

  private void store(int day) throws IOException {
    byte[] clicks = source.clicksOfDay(day, CLICKS_A_DAY);
    answer.add(clicks);
    bed.client().store().put(folder + "/clicks/dt=" + Clickstream.date(day) + "/all.csv", clicks);
  }

  private void run(String statement, Report report) throws IOException {
    Report.progress("%s", statement.indent(4).stripTrailing());
    String id = Objects.requireNonNull(sql.execute(statement, session).job());
    JobStatus job = bed.client().await(id);
    job.stages().forEach(stage -> Report.progress("  - %s", stage.name()));
    int rows =
        answer.checkLines(
            sql.query("SELECT * FROM usage", session).rows().stream().map(TwoNights::asLine));
    report.figure("output", Demo.exact(rows));
    report.figure(
        "input", String.format(Locale.ROOT, "%.1f MB", (double) job.counts().inputBytes() / 1e6));
  }

  private static String asLine(Row row) {
    return row.values().stream().map(String::valueOf).collect(Collectors.joining(","));
  }
}
