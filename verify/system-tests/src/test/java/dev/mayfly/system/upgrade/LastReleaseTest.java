package dev.mayfly.system.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.cluster.Installation;
import dev.mayfly.cluster.LocalCluster;
import dev.mayfly.protocol.Release;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Eventually;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** From the real last release to this build, back, forward again and through the raise. */
@EnabledIfSystemProperty(
    named = "mayfly.last",
    matches = ".+",
    disabledReason = "scripts/check-upgrade builds that release, and runs this")
class LastReleaseTest {
  private static final String LOAD = "INSERT INTO shop.days VALUES (CAST($day AS INTEGER))";
  private static final String NUMBERS =
      "CREATE EXTERNAL TABLE t (n BIGINT) LOCATION 'numbers';"
          + " INSERT INTO shop.numbers SELECT n FROM t WHERE n > (SELECT min(d) FROM shop.days)";

  private static final String BETWEEN_TRIES = "its next try";

  private final Installation last = new Installation(Path.of(System.getProperty("mayfly.last")));
  private final Installation now = Installation.find();
  private final List<String> days = new ArrayList<>();

  @TempDir Path folder;

  @Test
  void everyWriteLandsOnceAndEveryOldKeyIsARepeat() throws Exception {
    run(last, "up", "--workers=4", "--set=scheduler.snapshot-entries=50");
    try {
      defineTables();
      loadADayAndRepeatTheRest(last);
      String token = run(last, "user", "add", "loader", "--admin");
      String failed = failAWrite();
      try (Inserts inserts = new Inserts(LocalCluster.open(cluster()).url("gateway-1"), token)) {
        List<String> conflicting = leaveAStatementBetweenTries();
        String running = startALongJob();
        for (Installation release : List.of(now, last, now)) {
          run(release, "upgrade");
          inserts.awaitMore();
          loadADayAndRepeatTheRest(release);
          loadADayAndRepeatTheRest(last);
        }
        for (Installation release : List.of(now, last)) {
          for (String job : conflicting) {
            run(release, "wait", job);
          }
        }
        assertThat(rows("SELECT balance FROM shop.account")).containsExactly("989");
        run(now, "wait", running);
        assertThat(rows(linesOf("slow"))).hasSize(256).isEqualTo(rows(linesOf("quick")));
        putNumbers("n\n1\n2\n");
        run(now, "resume", failed);
        assertThat(rows("SELECT n FROM shop.numbers ORDER BY n")).containsExactly("1", "2");

        raise();
        loadADayAndRepeatTheRest(now);
        inserts.awaitMore();
        inserts.endAndCheck();
      }
    } finally {
      run(now, "down");
    }
  }

  private void defineTables() throws Exception {
    run(last, "user", "add", "ana", "--profile-dir", folder.resolve("ana"));
    run(
        last,
        "sql",
        """
        CREATE SCHEMA shop;
        CREATE TABLE shop.days (d INTEGER);
        CREATE TABLE shop.numbers (n BIGINT);
        CREATE TABLE shop.account (balance) AS VALUES (1000);
        CREATE VIEW shop.seen AS SELECT d FROM shop.days;
        CREATE MATERIALIZED VIEW shop.counts AS SELECT d, count(*) AS n FROM shop.days GROUP BY d;
        GRANT SELECT ON shop.seen TO ana;
        GRANT SELECT ON shop.counts TO ana;
        GRANT INSERT ON shop.days TO ana
        """);
  }

  /** Even days go through the gateway, from a user who has only a token. */
  private void loadADayAndRepeatTheRest(Installation release) throws Exception {
    days.add(String.valueOf(days.size()));
    Path ana = folder.resolve("ana");
    for (int day = 0; day < days.size(); day++) {
      Path profile = day % 2 == 0 ? ana : cluster();
      Command.run(release, profile, "sql", LOAD, "--param=day=" + day, "--key=load/" + day)
          .assertSucceeded();
    }
    run(release, "sql", "REFRESH MATERIALIZED VIEW shop.counts");
    for (String source : List.of("shop.seen", "shop.counts WHERE n = 1")) {
      Command read = Command.run(release, ana, "sql", "SELECT d FROM " + source + " ORDER BY d");
      assertThat(read.assertSucceeded().lines().skip(1)).containsExactlyElementsOf(days);
    }
  }

  private String failAWrite() throws Exception {
    putNumbers("n\n1\noops\n");
    String job = run(last, "sql", NUMBERS, "--detach");
    Command.run(last, cluster(), "wait", job).assertFailedWith("oops");
    return job;
  }

  private void putNumbers(String text) throws Exception {
    run(last, "put", Files.writeString(folder.resolve("n.csv"), text), "numbers");
  }

  /** Both are planned on the same rows, so one meets a conflict, and nobody tries it again yet. */
  private List<String> leaveAStatementBetweenTries() throws Exception {
    run(last, "stop", "host-1");
    List<String> jobs = new ArrayList<>();
    for (int amount : List.of(1, 10)) {
      jobs.add(
          run(last, "sql", "--detach", "UPDATE shop.account SET balance = balance - " + amount));
    }
    run(last, "start", "host-1");
    Eventually.until(
        "one has met a conflict",
        () -> List.of(stateOf(jobs.get(0)), stateOf(jobs.get(1))),
        states -> states.containsAll(List.of("SUCCEEDED", BETWEEN_TRIES)));
    return jobs;
  }

  private String startALongJob() throws Exception {
    Path jar = last.home().resolve("examples/target");
    try (var files = Files.newDirectoryStream(jar, "mayfly-examples-*.jar")) {
      jar = files.iterator().next();
    }
    String job = "dev.mayfly.examples.LongAggregation";
    run(last, "submit", jar, job, "--output=quick", "--", "state-mb=1");
    return run(
        last, "submit", jar, job, "--output=slow", "--detach", "--", "state-mb=1", "seconds=150");
  }

  private static String linesOf(String output) {
    return "CREATE EXTERNAL TABLE t (task BIGINT, bucket BIGINT, total BIGINT, digest BIGINT)"
        + " LOCATION '%s'; SELECT * FROM t ORDER BY bucket".formatted(output);
  }

  private void raise() throws Exception {
    int level = Release.CURRENT.level();
    assertThat(run(now, "level")).contains("is at level " + (level - 1));
    Eventually.until(
        "the old command has been silent for long enough",
        () -> Command.run(now, cluster(), "level", "--raise", level).status() == 0);
    Command.run(last, cluster(), "jobs").assertFailedWith("does not support level " + level);
  }

  private String stateOf(String job) throws Exception {
    var status =
        JsonMapper.shared().readTree(Command.run(last, cluster(), "status", job, "--json").out());
    return status.path("waitingFor").asString("").startsWith(BETWEEN_TRIES)
        ? BETWEEN_TRIES
        : status.path("state").asString();
  }

  private List<String> rows(String query) throws Exception {
    return run(now, "sql", query).lines().skip(1).toList();
  }

  private String run(Installation release, Object... arguments) throws Exception {
    return Command.run(release, cluster(), arguments).assertSucceeded();
  }

  private Path cluster() {
    return folder.resolve("cluster");
  }
}
