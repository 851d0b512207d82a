package dev.mayfly.benchmarks.fullsize;

import dev.mayfly.benchmarks.front.Fronts;
import dev.mayfly.benchmarks.harness.ProgressLines;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.harness.Run;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.benchmarks.pool.Click;
import dev.mayfly.benchmarks.pool.ClickFiles;
import dev.mayfly.benchmarks.pool.DailyClicks;
import dev.mayfly.benchmarks.pool.Table;
import dev.mayfly.platform.admin.FaultReport;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.statements.Session;
import dev.mayfly.statements.Statements;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** The nightly query as a materialized view over the last seven days, night after night. */
final class Nights {
  static final int MOST = 90;

  private static final String QUERY =
      """
      SELECT account_id, ts / 86400000 AS day,
             count(*) AS clicks, sum(bytes) AS bytes, sum(bytes * rate) AS cost
      FROM SCHEMA.week JOIN SCHEMA.billing USING (account_id) GROUP BY account_id, day
      """;

  /** Makes the platform cold, and spreads its faults over a job of this length. */
  interface Weather {
    void set(Ideal job, int night) throws IOException, InterruptedException;
  }

  /** Keeps a job's timeline as soon as it has ended, in case a later night fails. */
  interface Archive {
    void save(Timeline stages) throws IOException;
  }

  private final Testbed bed;
  private final List<URI> fronts;
  private final Weather weather;
  private final Archive archive;
  private final DailyClicks clicks;
  private final int slots;
  private final String schema = "nights_" + UUID.randomUUID().toString().replace("-", "");

  /** The seconds of the jobs so far. */
  private double timed;

  Nights(
      Testbed bed, List<URI> fronts, Weather weather, Archive archive, ClickFiles week, int nights)
      throws IOException {
    this.bed = bed;
    this.fronts = fronts;
    this.weather = weather;
    this.archive = archive;
    clicks = DailyClicks.like(week, Click.DAYS + nights - 1);
    slots = bed.client().api().cluster().slots();
  }

  void measure(Report report, boolean withPlainQuery) throws IOException, InterruptedException {
    long began = System.nanoTime();
    define("CREATE SCHEMA " + schema);
    declare("clicks", clicks.columns(), clicks);
    declare("billing", clicks.billing().columns(), clicks.billing());
    String query = QUERY.replace("SCHEMA", schema);
    DailyClicks week = moveWindowTo(0);
    report.figure("workers", slots);
    report.figure(
        "a week", "%d bytes in %d files, %s".formatted(week.bytes(), week.files(), week.origin()));

    Bill plain = null;
    if (withPlainQuery) {
      // It has the first night's faults, since that is measured against it.
      plain = time("plain query", 0, week, () -> Analyst.submit(bed.folder(), query), report);
      report.figure(
          "plain query: rows, all exact",
          bed.check(plain.run().status().output(), new Totals(Shape.NIGHTLY, week)));
    }
    for (int night = 0; night + Click.DAYS <= clicks.days(); night++) {
      String label = "night " + (night + 1);
      week = moveWindowTo(night);
      String sql =
          night == 0
              ? "CREATE MATERIALIZED VIEW usage AS " + query
              : "REFRESH MATERIALIZED VIEW usage";
      DailyClicks fresh = night == 0 ? week : clicks.window(night + Click.DAYS - 1, 1);
      Bill bill =
          time(label, night, fresh, () -> Analyst.change(bed.folder(), schema, sql), report);
      report.figure(label + ": rows, all exact", checkView(week));
      if (plain != null) {
        report.atMost(
            label + ", time against the plain query",
            night == 0 ? 1.05 : 0.25,
            bill.run().seconds() / plain.run().seconds());
        report.atMost(
            label + ", bill against the plain query",
            night == 0 ? 1.05 : 0.2,
            bill.dollars() / plain.dollars());
      }
    }
    report.figure("seconds outside these jobs", (double) (System.nanoTime() - began) / 1e9 - timed);
  }

  private void declare(String name, String columns, Table files) throws IOException {
    define(
        "CREATE EXTERNAL TABLE %s.%s (%s) LOCATION '%s'"
            .formatted(schema, name, columns, files.folder()));
  }

  /** A plan has {@code current_date} as a constant too, but the command's clock can't be set. */
  private DailyClicks moveWindowTo(int night) throws IOException {
    DailyClicks week = clicks.window(night, Click.DAYS);
    define(
        "CREATE OR REPLACE VIEW week AS SELECT * FROM clicks WHERE dt BETWEEN DATE '%s' AND DATE '%s'"
            .formatted(week.date(0), week.date(Click.DAYS - 1)));
    return week;
  }

  private void define(String sql) throws IOException {
    var _ = new Statements(bed.client()).execute(sql, Session.DEFAULT.inSchema(schema));
  }

  private Bill time(String label, int night, DailyClicks mustRead, Run.Submit submit, Report report)
      throws IOException, InterruptedException {
    Ideal ideal = Ideal.of(Shape.NIGHTLY, mustRead, slots, 1, bed.platform().profile());
    Report.progress(
        "%s: %.1f GB are new; the ideal is %.1f s",
        label, (double) mustRead.bytes() / 1e9, ideal.seconds());
    var _ = bed.awaitIdle();
    weather.set(ideal, night);
    FaultReport faultsBefore = bed.platform().faults();
    Fronts before = Fronts.ask(fronts, bed.tls(), Shape.NIGHTLY.tables(clicks));
    Report own = report.labelled(label + ": ");
    Run run =
        Run.time(
            bed,
            submit,
            new ProgressLines(Duration.ofSeconds(10)),
            (job, seconds) -> {
              own.figure("faults fired", bed.platform().faults().byKindSince(faultsBefore));
              Timeline stages = Timeline.of(bed.client().api(), job, slots);
              archive.save(stages);
              stages.addTo(own, seconds, ideal);
            });
    timed += run.seconds();
    Bill bill = new Bill(run, before.growth(), slots);
    Report.progress(
        "%s: %.1f s and $%.2f; checking the answer", label, run.seconds(), bill.dollars());
    bill.addTo(own, ideal);
    own.figure("seconds to plan and submit", run.secondsToSubmit());
    run.addHeadline(own);
    return bill;
  }

  private int checkView(DailyClicks week) throws IOException, InterruptedException {
    String rows =
        "SELECT account_id, day - %d AS day, clicks, bytes, cost FROM %s.usage"
            .formatted(week.first(), schema);
    // A fault in this query would only leave another zombie to wait for.
    bed.platform().changeProfile(Map.of("faults", "0%"));
    CompletableFuture<Totals> answer =
        CompletableFuture.supplyAsync(() -> new Totals(Shape.NIGHTLY, week));
    JobStatus job = bed.client().await(Analyst.submit(bed.folder(), rows));
    if (job.state() != JobState.SUCCEEDED) {
      throw new IOException("the view's query ended as " + job.state() + ": " + job.failure());
    }
    return bed.check(job.output(), answer.join());
  }
}
