package dev.mayfly.system.statements;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Parallel;
import dev.mayfly.statements.Outcome;
import dev.mayfly.statements.Session;
import dev.mayfly.statements.Statements;
import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A nightly pipeline, whose steps are the files in {@code resources/pipeline}. DuckDB runs each
 * step once. The cluster gets it under a key, perhaps twice at once, and again on later nights.
 */
final class Pipeline {
  static final LocalDate FIRST_DAY = LocalDate.of(2027, 1, 1);
  private static final int EVENTS = Integer.getInteger("mayfly.pipeline.events", 300);

  private final MayflyClient client;
  private final Analyst analyst;
  private final Statement reference;
  private final Random random;
  private final List<Step> done = new ArrayList<>();
  private long nextId;

  private record Step(String file, String key, Map<String, String> parameters) {
    String sql() throws IOException {
      try (InputStream in = Pipeline.class.getResourceAsStream("/pipeline/" + file + ".sql")) {
        return new String(in.readAllBytes(), UTF_8);
      }
    }
  }

  Pipeline(MayflyClient client, Connection duckDb, long seed) throws IOException, SQLException {
    this.client = client;
    analyst = new Analyst(new Statements(client), Session.DEFAULT.inSchema("shop"));
    reference = duckDb.createStatement();
    random = new Random(seed);
    analyst.run("CREATE SCHEMA shop");
    reference.execute("CREATE SCHEMA shop; USE shop");
  }

  /** Stores a day's events. Some come twice, and some are up to three days late. */
  void land(LocalDate day) throws IOException, SQLException {
    StringBuilder csv = new StringBuilder("id,customer,seen,cents\n");
    List<String> values = new ArrayList<>();
    for (int event = 0; event < EVENTS; event++) {
      LocalDate of = day.minusDays(random.nextInt(10) == 0 ? random.nextInt(4) : 0);
      String seen = "%s %02d:%02d:00".formatted(of, random.nextInt(24), random.nextInt(60));
      Object[] row = {nextId++, random.nextInt(EVENTS / 10), seen, random.nextInt(1000), day};
      for (int copies = random.nextInt(20) == 0 ? 2 : 1; copies > 0; copies--) {
        csv.append(
            Stream.of(row)
                .limit(4)
                .map(String::valueOf)
                .collect(Collectors.joining(",", "", "\n")));
        values.add(
            Stream.of(row).map(String::valueOf).collect(Collectors.joining("','", "('", "')")));
      }
    }
    client.store().put("raw/landed=" + day + "/events.csv", csv.toString().getBytes(UTF_8));
    if (day.equals(FIRST_DAY)) {
      run("create", day, Map.of());
    }
    reference.execute("INSERT INTO raw VALUES " + String.join(",", values));
  }

  void run(String file, LocalDate day, Map<String, String> more) throws IOException, SQLException {
    Step step = step(file, day, more);
    sendWithRepeats(step);
    String sql = step.sql().replaceAll("EXTERNAL |LOCATION '.*'|WITH \\(partitioning.*\\)", "");
    for (Map.Entry<String, String> each : step.parameters().entrySet()) {
      sql = sql.replace("$" + each.getKey(), "'" + each.getValue() + "'");
    }
    // DuckDB's MERGE leaves out some inserts unless this source, which reads the target, is stored.
    sql =
        sql.replaceAll(
            "(?s)(MERGE INTO .* USING) \\((.*)\\) s ON",
            "CREATE OR REPLACE TABLE s AS $2; $1 s ON");
    reference.execute(
        sql.replaceAll(
            "INSERT OVERWRITE events (.*)\n(.*);",
            "DELETE FROM events WHERE day IN (SELECT day FROM ($2)); INSERT INTO events $1 $2;"));
  }

  /** Loads a day a second time, by mistake, and takes that back. DuckDB does neither. */
  void loadTwiceAndRollBack(LocalDate day) throws IOException {
    Step mistake = step("load", day, Map.of("by", "mistake"));
    send(mistake);
    String before =
        analyst.rows("SELECT parent_id FROM \"events$snapshots\" ORDER BY committed_at").getLast();
    sendWithRepeats(step("roll-back", day, Map.of("snapshot", before)));
    assertThatThrownBy(() -> send(mistake)).hasMessageContaining("rolled back");
  }

  /** It changes no row, so it may run at any time, on any thread. */
  Outcome.Finished tidy(LocalDate day) throws IOException {
    return send(step("tidy", day, Map.of()));
  }

  private static Step step(String file, LocalDate day, Map<String, String> more) {
    Map<String, String> parameters = new TreeMap<>(more);
    parameters.put("day", day.toString());
    return new Step(file, file + "/" + String.join("/", parameters.values()), parameters);
  }

  private void sendWithRepeats(Step step) throws IOException {
    done.add(step);
    List<Step> sends = new ArrayList<>(Collections.nCopies(1 + random.nextInt(2), step));
    sends.add(done.get(random.nextInt(done.size())));
    var _ = Parallel.map(sends, sends.size(), this::send);
  }

  private Outcome.Finished send(Step step) throws IOException {
    Session session = analyst.session().withKey(step.key()).withParameters(step.parameters());
    return analyst.statements().execute(step.sql(), session);
  }

  void assertEveryStepIsARepeat() throws IOException {
    for (Step step : done) {
      assertThat(send(step).repeat()).as(step.key()).isTrue();
    }
  }

  void assertEqualsReference() throws IOException, SQLException {
    for (String table :
        List.of(
            "day, id, customer, hour(seen), minute(seen), cents, visit, campaign) FROM events",
            "id, tier, since, ended) FROM customers",
            "id) FROM forgotten",
            "day, tier, cents) FROM week_by_tier",
            "day, cents) FROM week_total")) {
      String query = "SELECT concat('', " + table.replace(", ", ", '|', ");
      List<String> expected = new ArrayList<>();
      try (ResultSet rows = reference.executeQuery(query)) {
        while (rows.next()) {
          expected.add(rows.getString(1));
        }
      }
      assertThat(analyst.rows(query).stream().sorted().toList())
          .as(query)
          .isNotEmpty()
          .isEqualTo(expected.stream().sorted().toList());
    }
  }
}
