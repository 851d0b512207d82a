package dev.mayfly.system.commands;

import static dev.mayfly.system.fixture.Exports.rows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.client.Profile;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Exports;
import dev.mayfly.system.fixture.HttpProxy;
import dev.mayfly.system.fixture.SlowLink;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A put takes effect before or after all that it touches, and a plan sees one state. */
class RacingPutsTest {
  @TempDir static Path folder;
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder);
  }

  @Test
  void ofTwoReplacementsAtOnceTheTableHoldsOne() throws Exception {
    try (SlowLink first =
        slowPut("POST .*/both/.*uploads.*", export("first", "a", "b"), "both", "--replace")) {
      mayfly("put", export("second", "c", "d"), "both", "--replace").assertSucceeded();
      first.finish().assertFailedWith("overtaken");
    }
    assertThat(rows(cluster, "both")).containsExactly("second-c", "second-d");
  }

  @Test
  void aSlowReplacementDeletesNothingOfALaterPut() throws Exception {
    mayfly("put", export("old", "mon", "tue"), "sales").assertSucceeded();
    try (SlowLink slow =
        slowPut("PUT .*/sales/.*partNumber.*", export("slow", "mon"), "sales", "--replace")) {
      mayfly("put", export("later", "tue", "wed"), "sales").assertSucceeded();
      assertThat(slow.finish().status()).isOne();
    }
    assertThat(rows(cluster, "sales")).containsExactly("later-tue", "later-wed", "old-mon");
  }

  @Test
  void putsOfOtherNamesSucceedTogether() throws Exception {
    try (SlowLink slow = slowPut("POST .*/days/b.csv.uploadId.*", export("x", "a", "b"), "days")) {
      mayfly("put", export("y", "c", "d"), "days").assertSucceeded();
      slow.finish().assertSucceeded();
    }
    assertThat(rows(cluster, "days")).containsExactly("x-a", "x-b", "y-c", "y-d");
  }

  @Test
  void anOvertakenPutSendsNoFileAgain() throws Exception {
    try (SlowLink cut = slowPut("POST .*/cut/b.csv.uploadId.*", export("old", "a", "b"), "cut")) {
      mayfly("put", export("new", "a", "b"), "cut").assertSucceeded();
      cut.release(HttpProxy.Fate.LOSE_REQUEST);
      assertThat(cut.finish().status()).isOne();
    }
    assertThat(rows(cluster, "cut")).containsExactly("new-a", "new-b");
  }

  @Test
  void aLateCompletionIsFencedThoughStorageDoesNotListItsUpload() throws Exception {
    try (SlowLink late = slowPut("POST .*/late/a.csv.uploadId.*", export("old", "a"), "late");
        HttpProxy forgetful = new HttpProxy()) {
      forgetful.follow(
          request ->
              request.matches("GET .*[?&]uploads.*")
                  ? HttpProxy.Fate.NO_UPLOADS
                  : HttpProxy.Fate.PASS);
      Command.run(SlowLink.profileThrough(forgetful, cluster), "put", export("new", "a"), "late")
          .assertSucceeded();
      assertThat(late.finish().status()).isOne();
    }
    assertThat(rows(cluster, "late")).containsExactly("new-a");
  }

  @Test
  void aSlowPutDoesNotLandAmongOutputs() throws Exception {
    try (SlowLink slow = slowPut("PUT .*/bill/.*partNumber.*", export("x", "a"), "bill/day=1")) {
      mayfly("sql", "SELECT 'result' AS v", "--output", "bill/day=1").assertSucceeded();
      slow.finish().assertFailedWith("table of published outputs");
    }
    assertThat(rows(cluster, "bill")).containsExactly("result");
  }

  @Test
  void aPutGivesWayToAJobThatHasReservedItsPlace() throws Exception {
    var reservation =
        ReserveRequest.of("early", "hash", System.currentTimeMillis(), "held/day=1").build();
    cluster.client().api().reserve(reservation);
    mayfly("put", export("x", "a"), "held/day=1").assertFailedWith("a job is about to publish");
    assertThat(cluster.keys("held/")).isEmpty();
  }

  @Test
  void aPutThatHasSucceededKeepsNoJobAwayThoughItsEndWasLost() throws Exception {
    try (HttpProxy link = new HttpProxy()) {
      AtomicInteger ends = new AtomicInteger();
      link.follow(
          request -> {
            if (!request.endsWith("/finish") || ends.incrementAndGet() > 1) {
              return HttpProxy.Fate.PASS;
            }
            Thread.sleep(Duration.ofSeconds(7));
            return HttpProxy.Fate.LOSE_REQUEST;
          });
      Profile direct = cluster.nodes().profile();
      URI scheduler = link.forwardTo(direct.schedulers().getFirst());
      Path profile = folder.resolve("lossy");
      new Profile(List.of(scheduler), direct.token(), direct.environment()).export(profile);
      Command.run(profile, "put", export("x", "a"), "ended", "--replace").assertSucceeded();
      assertThat(ends).hasPositiveValue();
    }
    mayfly("sql", "SELECT 1 AS n", "--output", "ended/summary").assertSucceeded();
  }

  @Test
  void aQueryOfTwoTablesSeesAllOfAPut() throws Exception {
    mayfly("put", export("mon", "orders/1", "items/1"), "shop").assertSucceeded();
    String sql =
        """
        CREATE EXTERNAL TABLE orders (v VARCHAR) LOCATION 'shop/orders/';
        CREATE EXTERNAL TABLE items (v VARCHAR) LOCATION 'shop/items/';
        SELECT (SELECT count(*) FROM orders) AS o, (SELECT count(*) FROM items) AS i\
        """;
    AtomicInteger listings = new AtomicInteger();
    try (SlowLink query =
        new SlowLink(
            cluster,
            request -> request.matches("GET .*prefix=shop%2F.*") && listings.incrementAndGet() > 1,
            "sql",
            sql,
            "--no-header")) {
      mayfly("put", export("tue", "orders/2", "items/2"), "shop").assertSucceeded();
      assertThat(query.finish().assertSucceeded()).isEqualTo("2,2");
    }
  }

  @Test
  void anOvertakenAppendKeepsNewColumnsHoweverItSpellsItsInput() throws Exception {
    String path = "spelled";
    mayfly("sql", "SELECT 1 AS day", "--output", path).assertSucceeded();
    mayfly("sql", "SELECT 0 AS zero", "--output", "beside-" + path).assertSucceeded();
    // The columns of the second table are looked up after those of the first, and before any files.
    String sql =
        "CREATE EXTERNAL TABLE t LOCATION '%s'; CREATE EXTERNAL TABLE u LOCATION '%s'; SELECT t.* FROM t, u"
            .formatted("s3://mayfly/" + path, "beside-" + path);
    try (SlowLink append =
        new SlowLink(cluster, "GET .*prefix=beside.*", "sql", sql, "--output", path, "--replace")) {
      mayfly("sql", "SELECT 2 AS day, 50 AS refund", "--output", path, "--replace")
          .assertSucceeded();
      append.finish().assertSucceeded();
    }
    assertThat(cluster.lines(path)).containsExactly("day,refund", "2,50");
  }

  @Test
  void aTablesColumnsAndRowsAreOfOneVersion() throws Exception {
    mayfly("sql", "SELECT 1 AS day", "--output", "read").assertSucceeded();
    mayfly("sql", "SELECT 0 AS zero", "--output", "other").assertSucceeded();
    String sql =
        "CREATE EXTERNAL TABLE t LOCATION 'read'; CREATE EXTERNAL TABLE u LOCATION 'other'; SELECT"
            + " t.* FROM t, u";
    try (SlowLink query = new SlowLink(cluster, "GET .*prefix=other.*", "sql", sql)) {
      mayfly("sql", "SELECT 2 AS day, 50 AS refund", "--output", "read", "--replace")
          .assertSucceeded();
      assertThat(query.finish().assertSucceeded().lines()).containsExactly("day,refund", "2,50");
    }
  }

  @Test
  void aCommandThatTakesNoTurnsIsRefused() throws Exception {
    HttpResponse<String> answer =
        TestCluster.send(
            cluster
                .request(TestCluster.SCHEDULER, "/v1/vouch")
                .header("User-Agent", "Java/25.0.1")
                .header("Accept", "application/json"));
    assertThat(answer.statusCode()).isEqualTo(400);
    assertThat(answer.body()).contains("0.3.0 or earlier");
  }

  private static SlowLink slowPut(String held, Object... arguments) throws Exception {
    return new SlowLink(
        cluster, held, Stream.concat(Stream.of("put"), Stream.of(arguments)).toArray());
  }

  private static Path export(String name, String... files) throws IOException {
    return Exports.folder(folder, name, files);
  }

  private static Command mayfly(Object... arguments) throws Exception {
    return Command.run(cluster.folder(), arguments);
  }
}
