package dev.mayfly.gateway.session;

import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.http.WaitLimits;
import dev.mayfly.client.rehearsal.MadeUpCluster;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.gateway.planning.PlanAnswer;
import dev.mayfly.gateway.protocol.Json;
import dev.mayfly.statements.Handover;
import dev.mayfly.statements.PreparedSql;
import dev.mayfly.statements.ResultFiles;
import dev.mayfly.statements.Session;
import dev.mayfly.statements.Statements;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;

/**
 * Takes a new planner through the usual kinds of statement, against a made-up cluster. Without
 * this, the first of each kind is slower in a gateway than in a command, which has a start-up
 * cache.
 */
public final class Rehearsal {
  private static final String NIGHTLY =
      "SELECT k, t / 86400000 AS day, count(*) AS n, sum(v * d) AS total FROM week JOIN b USING (k)"
          + " GROUP BY k, day";

  private static final List<String> STATEMENTS =
      List.of(
          "CREATE OR REPLACE EXTERNAL TABLE s.days (k BIGINT, t BIGINT, v INTEGER, u VARCHAR, dt"
              + " DATE) LOCATION 'days/'",
          "CREATE OR REPLACE EXTERNAL TABLE s.b (k BIGINT, d DECIMAL(8,4)) LOCATION 'b/'",
          "CREATE OR REPLACE VIEW week AS SELECT * FROM days WHERE dt BETWEEN DATE '2027-01-02' AND"
              + " DATE '2027-01-08'",
          NIGHTLY,
          "CREATE MATERIALIZED VIEW m AS " + NIGHTLY,
          "CREATE OR REPLACE TABLE t (k BIGINT, u VARCHAR, dt DATE) WITH (partitioning ="
              + " ARRAY['dt'])",
          "INSERT OVERWRITE t SELECT k, u, dt FROM week WHERE u LIKE 'a%' ORDER BY k LIMIT 10",
          "MERGE INTO t USING week w ON t.k = w.k WHEN MATCHED THEN UPDATE SET u = w.u");

  private Rehearsal() {}

  /** Runs one statement at a time on the planner's thread, so that a real one waits for no more. */
  public static void run(ExecutorService planner)
      throws IOException, InterruptedException, ExecutionException {
    try (var cluster = new MadeUpCluster();
        MayflyClient client = MayflyClient.connect(cluster.profile(), WaitLimits.BRIEF, _ -> {})) {
      for (String sql : STATEMENTS) {
        planner.submit(() -> plan(client, sql)).get();
      }
    }
  }

  private static String plan(MayflyClient client, String sql) throws IOException {
    PreparedSql prepared = new Statements(client).prepare(sql, Session.DEFAULT.inSchema("s"));
    var files = new ResultFiles("csv", false);
    Submission first =
        prepared.changeType().isPresent()
            ? prepared.asChange().firstTry()
            : prepared.publishing(
                "query", files, storage -> prepared.plan(storage, files::write), "out");
    Handover.Answer answer =
        Handover.decode(Handover.of(first).encode()).orElseThrow().start(client);
    answer.requireNoError();
    return Json.MAPPER.writeValueAsString(new PlanAnswer.Taken(answer));
  }
}
